//! The rustls configurations that a [`TlsStream`](crate::TlsStream) needs.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};

/// Prefers AES-128-GCM, the fastest cipher on server CPUs.
fn create_provider() -> CryptoProvider {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange; see docs/security.md")]
    let mut provider = rustls::crypto::ring::default_provider();
    let preferred = [
        CipherSuite::TLS13_AES_128_GCM_SHA256,
        CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        CipherSuite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
    ];
    provider.cipher_suites.sort_by_key(|suite| !preferred.contains(&suite.suite()));
    provider
}

/// The key exchange groups that a client offers.
#[derive(Clone, Copy)]
pub enum KeyExchange {
    /// For Barrow's own servers. A rustls server selects P-384 whenever it is offered, which costs more
    /// than the rest of a handshake.
    Fast,
    /// Also P-384. Some servers accept no other group, and TLS 1.2 needs it for a P-384 certificate.
    Compatible,
}

pub fn create_client_config(
    authorities: RootCertStore,
    versions: &[&'static SupportedProtocolVersion],
    key_exchange: KeyExchange,
) -> Arc<ClientConfig> {
    let kx_groups = match key_exchange {
        KeyExchange::Fast => vec![X25519, SECP256R1],
        KeyExchange::Compatible => vec![X25519, SECP256R1, SECP384R1],
    };
    let provider = CryptoProvider { kx_groups, ..create_provider() };
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(versions)
        .expect("ring supports all versions")
        .with_root_certificates(authorities)
        .with_no_client_auth();
    config.enable_secret_extraction = true;
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// Accepts TLS 1.2 and 1.3. Fails if `private_key` is invalid or does not match `certificates`.
pub fn create_server_config(
    certificates: Vec<CertificateDer<'static>>,
    private_key: PrivateKeyDer<'static>,
) -> Result<Arc<ServerConfig>, rustls::Error> {
    let mut config = ServerConfig::builder_with_provider(create_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, private_key)?;
    config.enable_secret_extraction = true;
    config.ignore_client_order = true;
    // After a session ticket, boto3 waits 60 s instead of 1 s for `100 Continue`. Connections are
    // long-lived, so resumption would gain little.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}
