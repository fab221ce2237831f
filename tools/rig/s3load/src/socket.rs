//! A non-blocking TCP socket with optional TLS.

use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, RawFd};
use std::path::Path;
use std::sync::Arc;

use rustls::crypto::ring::kx_group::{SECP256R1, SECP384R1, X25519};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::content::BUFFER_SIZE;

/// Returns a configuration that trusts the certificates in the PEM file at `path`.
pub fn load_tls_config(path: &Path) -> Result<Arc<ClientConfig>, String> {
    let certificates = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .map_err(|error| format!("--ca-certificate {path:?}: {error}"))?;
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The order of OpenSSL and Go.
    provider.kx_groups = vec![X25519, SECP256R1, SECP384R1];
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config))
}

pub struct Socket {
    stream: BufReader<TcpStream>,
    tls: Option<ClientConnection>,
}

impl Socket {
    /// Runs the TLS handshake on the blocking `stream`, and makes it non-blocking.
    pub fn new(mut stream: TcpStream, tls_config: Option<&Arc<ClientConfig>>) -> io::Result<Self> {
        let mut tls = None;
        if let Some(config) = tls_config {
            let name = stream.peer_addr()?.ip().into();
            let connection = ClientConnection::new(config.clone(), name);
            let connection = tls.insert(connection.map_err(io::Error::other)?);
            connection.set_buffer_limit(Some(2 * BUFFER_SIZE));
            connection.complete_io(&mut stream)?;
        }
        stream.set_nonblocking(true)?;
        // rustls would read 4 KiB per system call.
        let capacity = if tls.is_some() { BUFFER_SIZE } else { 0 };
        Ok(Self { stream: BufReader::with_capacity(capacity, stream), tls })
    }

    /// Returns whether a read would not block. A session ticket makes only the descriptor readable.
    pub fn has_input(&mut self) -> bool {
        let result = match self.tls {
            None => self.stream.get_ref().peek(&mut [0]).map(drop),
            Some(_) => self.receive_plaintext(),
        };
        !result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    /// Decrypts records until plaintext is available or the connection has ended.
    fn receive_plaintext(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_read())
            && tls.read_tls(&mut self.stream)? > 0
        {
            tls.process_new_packets().map_err(io::Error::other)?;
        }
        Ok(())
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.get_ref().as_raw_fd()
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.receive_plaintext()?;
        match &mut self.tls {
            None => self.stream.read(buffer),
            Some(tls) => tls.reader().read(buffer),
        }
    }
}

impl Write for Socket {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match &mut self.tls {
            None => self.stream.get_ref().write(data),
            Some(tls) => tls.writer().write(data),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(self.stream.get_mut())?;
        }
        Ok(())
    }
}
