//! Loads a node's certificate, private key and trusted authorities.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

#[derive(Debug, thiserror::Error)]
#[error("tls.{key} = {path:?}: {reason}")]
pub struct TlsError {
    key: &'static str,
    path: PathBuf,
    reason: String,
}

impl TlsError {
    fn new(key: &'static str, path: &Path, reason: impl ToString) -> Self {
        Self { key, path: path.to_owned(), reason: reason.to_string() }
    }
}

/// What a node needs to accept and to open TLS connections.
#[derive(Clone)]
pub struct TlsIdentity {
    pub server_config: Arc<ServerConfig>,
    pub client_config: Arc<ClientConfig>,
}

impl TlsIdentity {
    /// Reads the three PEM files.
    pub fn load_files(
        ca_certificate: &Path,
        certificate: &Path,
        private_key: &Path,
    ) -> Result<Self, TlsError> {
        let mut authorities = RootCertStore::empty();
        for authority in read_certificates("ca_certificate", ca_certificate)? {
            authorities
                .add(authority)
                .map_err(|error| TlsError::new("ca_certificate", ca_certificate, error))?;
        }
        #[expect(deprecated, reason = "ring lacks post-quantum key exchange; see docs/security.md")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3")
            .with_root_certificates(authorities)
            .with_no_client_auth();

        let key = PrivateKeyDer::from_pem_file(private_key)
            .map_err(|error| TlsError::new("private_key", private_key, error))?;
        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_no_client_auth()
            .with_single_cert(read_certificates("certificate", certificate)?, key)
            .map_err(|error| TlsError::new("private_key", private_key, error))?;
        // After a session ticket, boto3 waits 60 s instead of 1 s for `100 Continue`. Connections
        // are long-lived, so resumption would gain little.
        server_config.send_tls13_tickets = 0;
        Ok(Self { server_config: Arc::new(server_config), client_config: Arc::new(client_config) })
    }
}

fn read_certificates(
    key: &'static str,
    path: &Path,
) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error: pem::Error| TlsError::new(key, path, error))?;
    if certificates.is_empty() {
        return Err(TlsError::new(key, path, "the file contains no PEM certificate"));
    }
    Ok(certificates)
}
