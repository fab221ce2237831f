//! An established connection, plain or encrypted, and its socket options.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::credentials::Authentication;
use super::handshake::Role;

/// The size requested for the kernel buffers from the opener of a stream to its server; Linux
/// doubles it. Autotuning would grow them to megabytes, which escape every memory budget and hide a
/// slow disk from the sender.
const REQUEST_BUFFER_SIZE: usize = 256 << 10;
/// The same for the other direction. It holds the whole reply to a shard read, which then needs
/// one wake-up. The opener has asked for those bytes and reads them at once.
const REPLY_BUFFER_SIZE: usize = 1 << 20;
/// Holds a frame's prefix and header, or a whole small frame. Larger reads bypass it.
const READ_BUFFER_SIZE: usize = 2 << 10;
/// A control connection ends when sent bytes stay unacknowledged this long. Reconnecting recovers
/// from a partition sooner than TCP's exponential retransmission backoff does.
const CONTROL_ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(6);
/// Detects a peer that lost power while this side had nothing to send.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(15))
    .with_interval(Duration::from_secs(3))
    .with_retries(5);
/// Large enough for every node of a large cluster to connect at once.
const LISTEN_BACKLOG: u32 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ConnectionKind {
    Control = 0,
    Stream = 1,
}

impl ConnectionKind {
    pub(super) fn configure_socket(self, stream: &TcpStream, role: Role) -> io::Result<()> {
        let socket = SockRef::from(stream);
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        match self {
            // The timeout also covers a closed receive window, which is normal for a stream.
            Self::Control => socket.set_tcp_user_timeout(Some(CONTROL_ACKNOWLEDGEMENT_TIMEOUT)),
            Self::Stream => {
                let (send_size, receive_size) = match role {
                    Role::Client => (REQUEST_BUFFER_SIZE, REPLY_BUFFER_SIZE),
                    Role::Server => (REPLY_BUFFER_SIZE, REQUEST_BUFFER_SIZE),
                };
                socket.set_send_buffer_size(send_size)?;
                socket.set_recv_buffer_size(receive_size)
            }
        }
    }
}

/// Logs a warning if the kernel grants smaller buffers than a stream requests.
pub(super) fn check_buffer_limits() -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    let required_size = REPLY_BUFFER_SIZE as u32;
    socket.set_send_buffer_size(required_size)?;
    socket.set_recv_buffer_size(required_size)?;
    let granted_size = socket.send_buffer_size()?.min(socket.recv_buffer_size()?) / 2;
    if granted_size < required_size {
        tracing::warn!(
            granted_size,
            required_size,
            "net.core.rmem_max or net.core.wmem_max is too low, which slows transfers between nodes"
        );
    }
    Ok(())
}

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {
    /// Returns the TCP socket unless the connection is encrypted.
    fn as_plain(&self) -> Option<&TcpStream> {
        None
    }
}

impl Socket for barrow_tls::TlsStream<TcpStream> {}

impl Socket for TcpStream {
    fn as_plain(&self) -> Option<&TcpStream> {
        Some(self)
    }
}

pub(super) type BufferedSocket = BufReader<Box<dyn Socket>>;

pub(super) struct Connection {
    pub(super) socket: BufferedSocket,
    pub(super) authentication: Authentication,
    open_count: metrics::Gauge,
}

impl Connection {
    pub(super) fn new(
        socket: Box<dyn Socket>,
        kind: ConnectionKind,
        authentication: Authentication,
    ) -> Self {
        let kind = match kind {
            ConnectionKind::Control => "control",
            ConnectionKind::Stream => "stream",
        };
        metrics::counter!("barrow_rpc_connections_opened_total", "kind" => kind).increment(1);
        let open_count = metrics::gauge!("barrow_rpc_connections", "kind" => kind);
        open_count.increment(1);
        Self {
            socket: BufReader::with_capacity(READ_BUFFER_SIZE, socket),
            authentication,
            open_count,
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.open_count.decrement(1);
    }
}

/// Returns a socket for bulk transfers in a local network.
///
/// It asks for CUBIC, because BBR arms a timer for every segment unless the interface has the `fq`
/// queue. That must precede the connection, or the timer stays in use. See `journal/cpu.md`.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // A host whose `net.ipv4.tcp_allowed_congestion_control` omits CUBIC keeps its default.
    let _ = SockRef::from(&socket).set_tcp_congestion(b"cubic");
    Ok(socket)
}

/// Connects to the first of `addresses` that accepts.
pub(super) async fn connect_socket(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in addresses {
        result = async { create_socket(address)?.connect(address).await }.await;
        if result.is_ok() {
            break;
        }
    }
    result
}

/// Listens on `address`, also if connections of a previous process remain on it.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Writes and flushes all of `slices`, with one system call if the socket has space.
pub(super) async fn write_slices(
    writer: &mut (impl AsyncWrite + Unpin),
    mut slices: &mut [IoSlice<'_>],
) -> io::Result<()> {
    while !slices.is_empty() {
        match writer.write_vectored(slices).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut slices, byte_count),
        }
    }
    writer.flush().await
}
