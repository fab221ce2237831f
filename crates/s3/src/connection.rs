//! One client connection: TLS, HTTP/1.1, and closing it so that the client sees the last response.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::service::Service;

/// The limit on the request line and headers together.
const MAX_HEADER_SIZE: usize = 32 << 10;
const MAX_HEADER_COUNT: usize = 100;
/// The most that one system call reads from a body. Its chunks reach the store without a copy.
const MAX_BUFFER_SIZE: usize = 512 << 10;

const MAX_DISCARD_SIZE: u64 = 1 << 30;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(60);
const DISCARD_BUFFER_SIZE: usize = 32 << 10;

/// What a connection shares with the request that it is serving.
pub(crate) struct ConnectionState {
    pub client: SocketAddr,
    /// Set from the headers of a request until the end of its body.
    pub has_unread_body: AtomicBool,
    /// Set to send a `100 Continue` in a case where hyper sends none.
    pub needs_continue: AtomicBool,
}

pub(crate) struct Connection {
    service: Arc<Service>,
    state: Arc<ConnectionState>,
    shutdown: CancellationToken,
}

impl Connection {
    pub fn new(service: Arc<Service>, client: SocketAddr, shutdown: CancellationToken) -> Self {
        let state =
            ConnectionState { client, has_unread_body: false.into(), needs_continue: false.into() };
        Self { service, state: Arc::new(state), shutdown }
    }

    pub async fn serve_socket(self, mut socket: TcpStream, tls: Option<TlsAcceptor>) {
        let client = self.state.client;
        let result = match tls {
            None => self.serve_requests(&mut socket).await,
            Some(acceptor) => {
                let handshake = acceptor.accept(&mut socket);
                let handshake = timeout(self.service.config.idle_timeout, handshake);
                match self.shutdown.run_until_cancelled(async { handshake.await? }).await {
                    Some(Ok(stream)) => self.serve_requests(stream).await,
                    Some(Err(error)) => {
                        return tracing::debug!(%client, %error, "TLS handshake failed");
                    }
                    None => return,
                }
            }
        };
        let result = result.inspect_err(|error| tracing::debug!(%client, %error, "disconnected"));
        if self.state.has_unread_body.load(Relaxed) || result.is_err_and(|error| error.is_parse()) {
            let discard = timeout(DISCARD_TIMEOUT, discard_input(socket));
            self.shutdown.run_until_cancelled(discard).await;
        }
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> hyper::Result<()> {
        let stream = ContinueWriter { stream, state: &self.state, unsent: b"" };
        let handler = service_fn(|request| {
            let response = self.service.clone().handle_request(request, self.state.clone());
            response.map(Ok::<_, Infallible>).boxed()
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(self.service.config.idle_timeout)
                .max_header_size(MAX_HEADER_SIZE)
                .max_headers(MAX_HEADER_COUNT)
                .max_buf_size(MAX_BUFFER_SIZE)
                .serve_connection(TokioIo::new(stream), handler)
        );
        if let Some(result) = self.shutdown.run_until_cancelled(connection.as_mut()).await {
            return result;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

/// Reads until the client closes. Closing with unread input would send a reset, which most clients
/// report instead of the response that preceded it.
async fn discard_input(mut socket: TcpStream) -> io::Result<u64> {
    socket.shutdown().await?;
    let mut input = BufReader::with_capacity(DISCARD_BUFFER_SIZE, socket.take(MAX_DISCARD_SIZE));
    tokio::io::copy_buf(&mut input, &mut tokio::io::sink()).await
}

/// Sends a requested `100 Continue` ahead of the next read or write, since hyper has no call for it.
struct ContinueWriter<'a, S> {
    stream: S,
    state: &'a ConnectionState,
    unsent: &'static [u8],
}

impl<S: AsyncWrite + Unpin> ContinueWriter<'_, S> {
    /// Returns the stream once no `100 Continue` is outstanding.
    fn poll_stream(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Pin<&mut S>>> {
        if self.state.needs_continue.swap(false, Relaxed) {
            self.unsent = b"HTTP/1.1 100 Continue\r\n\r\n";
        }
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.unsent = &self.unsent[byte_count..],
            }
        }
        Poll::Ready(Ok(Pin::new(&mut self.stream)))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for ContinueWriter<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(context))?.poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ContinueWriter<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_stream(context))?.poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_stream(context))?.poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_stream(context))?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
