//! An established connection, plain or encrypted, and its socket options.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The size requested for each kernel buffer of a stream; Linux doubles it. Autotuning would grow
/// them to megabytes, which escape every memory budget and hide a slow disk from the sender.
const STREAM_SOCKET_BUFFER_SIZE: usize = 256 << 10;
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
    pub(super) fn configure_socket(self, stream: &TcpStream) -> io::Result<()> {
        let socket = SockRef::from(stream);
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        match self {
            // The timeout also covers a closed receive window, which is normal for a stream.
            Self::Control => socket.set_tcp_user_timeout(Some(CONTROL_ACKNOWLEDGEMENT_TIMEOUT)),
            Self::Stream => {
                socket.set_send_buffer_size(STREAM_SOCKET_BUFFER_SIZE)?;
                socket.set_recv_buffer_size(STREAM_SOCKET_BUFFER_SIZE)
            }
        }
    }
}

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Unpin {
    /// Returns the TCP socket unless the connection is encrypted.
    fn as_plain(&self) -> Option<&TcpStream> {
        None
    }
}

impl Socket for tokio_rustls::TlsStream<TcpStream> {}

impl Socket for TcpStream {
    fn as_plain(&self) -> Option<&TcpStream> {
        Some(self)
    }
}

pub(super) type BufferedSocket = BufReader<Box<dyn Socket>>;

pub(super) struct Connection {
    pub(super) socket: BufferedSocket,
    open_count: metrics::Gauge,
}

impl Connection {
    pub(super) fn new(socket: Box<dyn Socket>, kind: ConnectionKind) -> Self {
        let kind = match kind {
            ConnectionKind::Control => "control",
            ConnectionKind::Stream => "stream",
        };
        metrics::counter!("barrow_rpc_connections_opened_total", "kind" => kind).increment(1);
        let open_count = metrics::gauge!("barrow_rpc_connections", "kind" => kind);
        open_count.increment(1);
        Self { socket: BufReader::with_capacity(READ_BUFFER_SIZE, socket), open_count }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.open_count.decrement(1);
    }
}

/// Listens on `address`, also if connections of a previous process remain on it.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Writes and flushes all of `slices`, with one system call if the socket has room.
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
