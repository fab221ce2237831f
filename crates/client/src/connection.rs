//! Endpoints and their pools of HTTP/1.1 connections.

use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};

use barrow_tls::{KeyExchange, TlsStream, create_client_config};
use http::Uri;
use http::uri::Authority;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use crate::body::RequestBody;
use crate::{ClientOptions, Error, Result};

/// Older connections are not reused, because a request could cross the server's idle close.
const MAX_IDLE_TIME: Duration = Duration::from_secs(15);
/// An object can have about 640 stored headers, and a response adds those of the server and its proxies.
const MAX_HEADER_COUNT: usize = 700;
/// Version 2 of the PROXY protocol with the command LOCAL: the sender is itself the client.
const LOCAL_PROXY_HEADER: &[u8] = b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0";

/// The URL of an S3 server, such as `http://store1:9000`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub(crate) uses_tls: bool,
    pub(crate) authority: Authority,
}

impl Endpoint {
    /// Returns the host and port in the form that `TcpStream::connect` takes.
    pub fn get_address(&self) -> (&str, u16) {
        let default_port = if self.uses_tls { 443 } else { 80 };
        let host = self.authority.host().trim_matches(['[', ']']);
        (host, self.authority.port_u16().unwrap_or(default_port))
    }
}

impl FromStr for Endpoint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_uri = |uri: Uri| {
            let scheme = uri.scheme_str().filter(|scheme| matches!(*scheme, "http" | "https"))?;
            let authority = uri.authority().filter(|_| uri.path() == "/")?.clone();
            let has_valid_port = authority.port().is_some() || authority == authority.host();
            has_valid_port.then_some(Self { uses_tls: scheme == "https", authority })
        };
        text.parse().ok().and_then(parse_uri).ok_or_else(|| {
            Error::InvalidOption(format!("endpoint {text:?} is not http[s]://HOST[:PORT]"))
        })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}://{}", if self.uses_tls { "https" } else { "http" }, self.authority)
    }
}

/// Builds a configuration that trusts the certificates in the PEM file at `path`.
pub(crate) fn build_tls_config(path: &Path, groups: KeyExchange) -> Result<Arc<ClientConfig>> {
    let describe_error = |error: &dyn fmt::Display| {
        Error::InvalidOption(format!("cannot load CA certificates from {path:?}: {error}"))
    };
    let mut roots = rustls::RootCertStore::empty();
    let text = barrow_config::read_text_file(path).map_err(|error| describe_error(&error))?;
    let certificates = barrow_tls::parse_pem_items::<CertificateDer>(&text)
        .map_err(|error| describe_error(&error))?;
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        return Err(describe_error(&"the file contains no valid certificate"));
    }
    Ok(create_client_config(roots, rustls::DEFAULT_VERSIONS, groups))
}

/// An open connection. Dropping it closes the socket.
pub(crate) struct Connection {
    pub sender: SendRequest<RequestBody>,
    _task: AbortOnDropHandle<hyper::Result<()>>,
}

pub(crate) struct ConnectionPool {
    pub endpoint: Endpoint,
    tls_config: Option<Arc<ClientConfig>>,
    idle_connections: Mutex<Vec<(Connection, Instant)>>,
}

impl ConnectionPool {
    pub fn new(endpoint: Endpoint, tls_config: Option<Arc<ClientConfig>>) -> Self {
        let tls_config = tls_config.filter(|_| endpoint.uses_tls);
        Self { endpoint, tls_config, idle_connections: Mutex::default() }
    }

    pub async fn take_connection(&self, options: &ClientOptions) -> Result<Connection> {
        while let Some(mut connection) = self.take_idle_connection() {
            if connection.sender.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let stream = self
            .open_stream(options)
            .await
            .map_err(|cause| Error::Connect { endpoint: self.endpoint.to_string(), cause })?;
        let (sender, driver) = http1::Builder::new()
            .max_headers(MAX_HEADER_COUNT)
            .handshake(TokioIo::new(stream))
            .await?;
        Ok(Connection { sender, _task: AbortOnDropHandle::new(tokio::spawn(driver)) })
    }

    pub fn return_connection(&self, connection: Connection) {
        self.idle_connections.lock().push((connection, Instant::now()));
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        let mut connections = self.idle_connections.lock();
        let expired_count = connections.partition_point(|(_, time)| time.elapsed() > MAX_IDLE_TIME);
        connections.drain(..expired_count);
        connections.pop().map(|(connection, _)| connection)
    }

    async fn open_stream(
        &self,
        options: &ClientOptions,
    ) -> io::Result<Either<TcpStream, TlsStream<TcpStream>>> {
        let (host, port) = self.endpoint.get_address();
        let mut stream = TcpStream::connect((host, port)).await?;
        stream.set_nodelay(true)?;
        if let Some(size) = options.send_buffer_size {
            socket2::SockRef::from(&stream).set_send_buffer_size(size)?;
        }
        let local_address = stream.local_addr()?.ip();
        if options.trusted_proxies.iter().any(|network| network.contains_address(local_address)) {
            stream.write_all(LOCAL_PROXY_HEADER).await?;
        }
        let Some(config) = &self.tls_config else { return Ok(Either::Left(stream)) };
        let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Either::Right(TlsStream::connect(config.clone(), server_name, stream).await?))
    }
}
