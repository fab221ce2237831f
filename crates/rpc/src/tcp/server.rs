//! Accepts connections from other nodes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_runtime::Worker;
use barrow_types::version::NodeVersions;
use bytes::Bytes;
use tokio::io::AsyncBufReadExt;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::TcpTransport;
use super::connection::{Connection, ConnectionKind};
use super::control::serve_calls;
use super::handshake::HandshakeError;
use super::stream::create_stream;
use crate::{Service, Stream};

/// Bounds the descriptors that unauthenticated connections hold.
const MAX_PENDING_HANDSHAKES: usize = 1024;
/// `accept` fails without waiting while the process is out of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) async fn accept_connections(
    transport: Arc<TcpTransport>,
    listener: TcpListener,
    service: Arc<dyn Service>,
    worker: Worker,
) {
    let handshake_permits = Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES));
    while let Ok(permit) = handshake_permits.clone().acquire_owned().await {
        let accepted = listener.accept().await;
        worker.record_run(accepted.as_ref());
        let (stream, address) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a node-to-node connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let (transport, service) = (transport.clone(), service.clone());
        tokio::spawn(async move {
            let (connection, hello) = match transport.authenticator.accept_connection(stream).await
            {
                Ok(accepted) => accepted,
                // A peer closes the connection when its caller is cancelled during the handshake.
                Err(HandshakeError::Io(error)) => {
                    return tracing::debug!(%address, %error, "the handshake was interrupted");
                }
                Err(error) => return tracing::warn!(%address, %error, "refused a connection"),
            };
            drop(permit);
            // A node connects before it is in the map, in order to join the cluster.
            if let Ok(peer) = transport.directory.find_peer(hello.node) {
                peer.record_handshake(hello.instance_id, hello.newest_version);
            }
            let closing = connection.authentication.secret.revocation.child_token();
            let service = Arc::new(VersionGuard {
                service,
                versions: transport.authenticator.options.versions.clone(),
                peer_version: hello.newest_version,
                closing: closing.clone(),
            });
            match hello.kind {
                ConnectionKind::Control => {
                    let serving = serve_calls(connection, service, &transport.reply_queues);
                    closing.run_until_cancelled(serving).await;
                }
                ConnectionKind::Stream => {
                    spawn_next_stream(&Handle::current(), connection, service)
                }
            }
        });
    }
}

/// Stops serving a connection once the cluster requires a version that its client lacks.
struct VersionGuard {
    service: Arc<dyn Service>,
    versions: NodeVersions,
    peer_version: u16,
    /// Closes a control connection.
    closing: CancellationToken,
}

#[async_trait]
impl Service for VersionGuard {
    async fn handle_call(&self, request: Bytes) -> Bytes {
        self.versions.record_call(self.peer_version);
        if self.versions.accepts_peer(self.peer_version) {
            return self.service.handle_call(request).await;
        }
        self.closing.cancel();
        // If this is still sent, the client fails to decode it.
        Bytes::new()
    }

    async fn handle_stream(&self, stream: Stream) {
        if self.versions.accepts_peer(self.peer_version) {
            self.service.handle_stream(stream).await;
        }
    }
}

/// Serves the next stream on `connection`. Only the client closes idle connections, so a stream
/// never starts on one that the server is closing. TCP keepalive detects a dead client.
fn spawn_next_stream(runtime: &Handle, mut connection: Connection, service: Arc<dyn Service>) {
    runtime.spawn(async move {
        if connection.socket.fill_buf().await.is_ok_and(|bytes| !bytes.is_empty())
            && !connection.authentication.secret.revocation.is_cancelled()
        {
            let (runtime, next_service) = (Handle::current(), service.clone());
            let release_connection =
                move |connection| spawn_next_stream(&runtime, connection, next_service);
            service.handle_stream(create_stream(connection, release_connection)).await;
        }
    });
}
