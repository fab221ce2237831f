//! Loads a node's certificate, private key and trusted authorities.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use barrow_config::read_text_file;
use barrow_tls::{KeyExchange, create_client_config, create_server_config, parse_pem_items};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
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
    /// Starts with the node's own certificate.
    pub chain: Vec<CertificateDer<'static>>,
    pub authorities: Vec<CertificateDer<'static>>,
}

impl TlsIdentity {
    /// Reads the three PEM files, and verifies the certificate as a client of `host` would now.
    pub fn load_files(
        ca_certificate: &Path,
        certificate: &Path,
        private_key: &Path,
        host: &str,
    ) -> Result<Self, TlsError> {
        let authorities = read_items("ca_certificate", ca_certificate, "certificate")?;
        let chain: Vec<CertificateDer> = read_items("certificate", certificate, "certificate")?;
        let key: PrivateKeyDer =
            read_items("private_key", private_key, "unencrypted private key")?.remove(0);
        let mut roots = RootCertStore::empty();
        let result = authorities.iter().cloned().try_for_each(|authority| roots.add(authority));
        result.map_err(|error| TlsError::new("ca_certificate", ca_certificate, error))?;
        let client_config =
            create_client_config(roots.clone(), &[&rustls::version::TLS13], KeyExchange::Fast);
        let verify_chain = || -> Result<_, Box<dyn std::error::Error>> {
            let provider = client_config.crypto_provider().clone();
            let verifier =
                WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
            let name = ServerName::try_from(host)?;
            Ok(verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now())?)
        };
        verify_chain().map_err(|error| TlsError::new("certificate", certificate, error))?;
        let server_config = create_server_config(chain.clone(), key)
            .map_err(|error| TlsError::new("private_key", private_key, error))?;
        Ok(Self { server_config, client_config, chain, authorities })
    }
}

/// Returns at least one item of the PEM file at `path`. `key` and `kind` describe it in an error.
fn read_items<T: PemObject>(
    key: &'static str,
    path: &Path,
    kind: &str,
) -> Result<Vec<T>, TlsError> {
    let text = read_text_file(path).map_err(|error| TlsError::new(key, path, error))?;
    let items = parse_pem_items(&text).map_err(|error| TlsError::new(key, path, error))?;
    if items.is_empty() {
        return Err(TlsError::new(key, path, format!("the file contains no PEM {kind}")));
    }
    Ok(items)
}
