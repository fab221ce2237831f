//! Loads a node's certificate, private key and trusted authorities.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use barrow_tls::{create_client_config, create_server_config};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::{self, PemObject};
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
}

impl TlsIdentity {
    /// Reads the three PEM files.
    pub fn load_files(
        ca_certificate: &Path,
        certificate: &Path,
        private_key: &Path,
    ) -> Result<Self, TlsError> {
        let authorities = read_authorities(ca_certificate)?;
        let key = PrivateKeyDer::from_pem_file(private_key)
            .map_err(|error| TlsError::new("private_key", private_key, error))?;
        let server_config =
            create_server_config(read_certificates("certificate", certificate)?, key)
                .map_err(|error| TlsError::new("private_key", private_key, error))?;
        let client_config = create_client_config(authorities, &[&rustls::version::TLS13]);
        Ok(Self { server_config, client_config })
    }

    /// Like [`Self::load_files`], and verifies the certificate as a client of `host` would now.
    pub fn check_files(
        ca_certificate: &Path,
        certificate: &Path,
        private_key: &Path,
        host: &str,
    ) -> Result<(), TlsError> {
        let identity = Self::load_files(ca_certificate, certificate, private_key)?;
        let (authorities, chain) =
            (read_authorities(ca_certificate)?, read_certificates("certificate", certificate)?);
        let verify_chain = || -> Result<_, Box<dyn std::error::Error>> {
            let provider = identity.client_config.crypto_provider().clone();
            let verifier =
                WebPkiServerVerifier::builder_with_provider(authorities.into(), provider)
                    .build()?;
            let name = ServerName::try_from(host)?;
            Ok(verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now())?)
        };
        verify_chain().map(drop).map_err(|error| TlsError::new("certificate", certificate, error))
    }
}

fn read_authorities(path: &Path) -> Result<RootCertStore, TlsError> {
    let mut authorities = RootCertStore::empty();
    for authority in read_certificates("ca_certificate", path)? {
        authorities.add(authority).map_err(|error| TlsError::new("ca_certificate", path, error))?;
    }
    Ok(authorities)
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
