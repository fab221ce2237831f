//! Serves one client connection: TLS, HTTP/1.1, and closing it so that the client sees the last
//! response.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use barrow_tls::TlsStream;
use futures::FutureExt;
use http::header::CONNECTION;
use http::{Request, Version};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::audit::audit_unparsed_request;
use crate::connection::liveness::report_packets;
use crate::connection::slots::Slot;
use crate::connection::stream::ClientStream;
use crate::connection::{ConnectionState, ReceiveBuffer, proxy};
use crate::header_case::capitalize_header_names;
use crate::protocol::client::ClientProfile;
use crate::response::{Response, ResponseExt};
use crate::state::Service;

/// The limit on the request line and headers together.
pub(crate) const MAX_HEADER_SIZE: usize = 32 << 10;

pub(crate) const MAX_HEADER_COUNT: usize = 100;

/// The limit for another site. A presigned URL can give an object about 640 stored headers, and its copy
/// has each in a header.
const MAX_REPLICATION_HEADER_COUNT: usize = 700;

/// The most that one system call reads from a body. Its chunks reach the store without a copy.
pub(crate) const MAX_BUFFER_SIZE: usize = 512 << 10;

/// After a larger body, the read buffer is freed.
pub(crate) const MAX_RETAINED_SIZE: u64 = 128 << 10;

pub(crate) const MAX_DISCARD_SIZE: u64 = 1 << 30;

pub(crate) const DISCARD_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) const DISCARD_BUFFER_SIZE: usize = 32 << 10;

/// Longer than the delay of an early 200, so that a client gets only one of the two.
const MIN_INTERIM_INTERVAL: Duration = Duration::from_secs(30);

/// Is dropped with the body of a response.
pub(crate) struct ResponseGuard(Arc<ConnectionState>);

impl Drop for ResponseGuard {
    fn drop(&mut self) {
        self.0.is_response_buffered.store(true, Relaxed);
    }
}

/// Serves the connection of `peer` until it closes, or until its last response after `shutdown`.
pub(crate) async fn serve_client(
    service: Arc<Service>,
    mut socket: TcpStream,
    peer: SocketAddr,
    slot: Slot,
    tls: Option<Arc<rustls::ServerConfig>>,
    shutdown: CancellationToken,
) {
    let mut client = SocketAddr::new(peer.ip().to_canonical(), peer.port());
    if service.config.is_trusted_proxy(client.ip()) {
        let header = timeout(service.config.idle_timeout, proxy::read_client_address(&mut socket));
        match shutdown.run_until_cancelled(async { header.await? }).await {
            Some(Ok(address)) => client = address.unwrap_or(client),
            Some(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                return tracing::warn!(%peer, %error, "s3.trusted_proxies must send a PROXY v2 header");
            }
            Some(Err(error)) => return tracing::debug!(%peer, %error, "disconnected"),
            None => return,
        }
    }
    let state = ConnectionState {
        client,
        slot,
        receive_buffer: ReceiveBuffer::from_socket(&socket),
        download: Default::default(),
        has_unread_body: false.into(),
        needs_continue: false.into(),
        is_upload_answered: false.into(),
        is_flushed: false.into(),
        is_response_buffered: false.into(),
        needs_new_keys: false.into(),
        completion_watch: Default::default(),
        drain_token: None.into(),
    };
    let state = Arc::new(state);
    // SAFETY: `serve_socket` owns the socket, and the `select!` below ends as soon as that returns.
    #[allow(unsafe_code)]
    let descriptor = unsafe { BorrowedFd::borrow_raw(socket.as_raw_fd()) };
    let packet_reports = report_packets(descriptor, &state);
    let connection = Connection { service, state: state.clone(), shutdown };
    tokio::select! {
        biased;
        () = connection.serve_socket(socket, tls) => {}
        never = packet_reports => match never {},
    }
}

pub(crate) struct Connection {
    service: Arc<Service>,
    state: Arc<ConnectionState>,
    shutdown: CancellationToken,
}

impl Connection {
    async fn serve_socket(self, mut socket: TcpStream, tls: Option<Arc<rustls::ServerConfig>>) {
        let client = self.state.client;
        let result = match tls {
            None => self.serve_requests(&mut socket, |_| false).await,
            Some(config) => {
                let handshake = TlsStream::accept(config, &mut socket);
                let handshake = timeout(self.service.config.idle_timeout, handshake);
                match self.shutdown.run_until_cancelled(async { handshake.await? }).await {
                    Some(Ok(stream)) => {
                        self.serve_requests(stream, TlsStream::needs_replacement).await
                    }
                    Some(Err(error)) => {
                        return tracing::debug!(%client, %error, "TLS handshake failed");
                    }
                    None => return,
                }
            }
        };
        let result = result.inspect_err(|error| tracing::debug!(%client, %error, "disconnected"));
        let parse_error = result.err().filter(hyper::Error::is_parse);
        if let Some(error) = &parse_error {
            audit_unparsed_request(client, error);
        }
        if self.state.has_unread_body.load(Relaxed) || parse_error.is_some() {
            self.state.slot.set_idle(true);
            let discard = timeout(DISCARD_TIMEOUT, discard_input(socket));
            self.shutdown.run_until_cancelled(discard).await;
        }
    }

    async fn serve_requests<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        needs_new_keys: fn(&S) -> bool,
    ) -> hyper::Result<()> {
        let mut stream = ClientStream::new(stream, &self.state, needs_new_keys);
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(self.service.config.idle_timeout)
            .max_header_size(MAX_HEADER_SIZE)
            .max_headers(MAX_REPLICATION_HEADER_COUNT)
            .max_buf_size(MAX_BUFFER_SIZE);
        // hyper keeps the read buffer that a large body has grown, also while the connection is
        // idle or its next request waits for a permit. So each upload ends hyper's state, and a
        // new one continues on the same stream.
        loop {
            let handler = service_fn(|request| self.handle_request(request).boxed());
            let mut http = builder.serve_connection(TokioIo::new(&mut stream), handler);
            let run_until_upload_ends = poll_fn(|context| match http.poll_unpin(context) {
                Poll::Pending if self.state.is_upload_finished() => Poll::Ready(None),
                progress => progress.map(Some),
            });
            match self.shutdown.run_until_cancelled(run_until_upload_ends).await {
                Some(Some(result)) => return result,
                Some(None) => {
                    let unparsed_input = http.into_parts().read_buf;
                    stream.restore_input(&unparsed_input);
                    self.state.is_upload_answered.store(false, Relaxed);
                }
                None => {
                    Pin::new(&mut http).graceful_shutdown();
                    return http.await;
                }
            }
        }
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let is_large = request.size_hint().upper().is_none_or(|size| size > MAX_RETAINED_SIZE);
        self.state.is_upload_answered.store(false, Relaxed);
        self.state.is_response_buffered.store(false, Relaxed);
        self.state.download.finish_download();
        self.state.slot.set_idle(false);
        let profile = ClientProfile::from_headers(request.headers());
        let max_interim_interval =
            profile.max_interim_interval.filter(|_| request.version() > Version::HTTP_10);
        let mut response = tokio::select! {
            biased;
            response = self.service.handle_request(request, self.state.clone()) => response,
            never = self.send_interim_responses(max_interim_interval) => match never {},
        };
        if profile.needs_header_case {
            capitalize_header_names(&mut response);
        }
        // After a response that closes the connection, a new hyper state would parse the unread
        // body as requests.
        let is_closing = response.headers().contains_key(CONNECTION);
        self.state.is_upload_answered.store(is_large && !is_closing, Relaxed);
        self.state.is_flushed.store(false, Relaxed);
        Ok(response.hold_until_sent(ResponseGuard(self.state.clone())))
    }

    /// Repeats `100 Continue` during a long operation, such as a copy whose client cannot take an
    /// early 200. A load balancer would otherwise take this node for frozen. Sends nothing if
    /// `max_interval` is `None`.
    async fn send_interim_responses(&self, max_interval: Option<Duration>) -> Infallible {
        let Some(max_interval) = max_interval else { return std::future::pending().await };
        let interval = self.service.config.idle_timeout.max(MIN_INTERIM_INTERVAL).min(max_interval);
        loop {
            sleep(interval).await;
            self.state.needs_continue.fetch_or(!self.state.has_unread_body.load(Relaxed), Relaxed);
        }
    }
}

/// Reads until the client closes. Closing with unread input would send a reset, which most clients
/// report instead of the response that preceded it.
pub(crate) async fn discard_input(mut socket: TcpStream) -> io::Result<u64> {
    socket.shutdown().await?;
    let mut input = BufReader::with_capacity(DISCARD_BUFFER_SIZE, socket.take(MAX_DISCARD_SIZE));
    tokio::io::copy_buf(&mut input, &mut tokio::io::sink()).await
}
