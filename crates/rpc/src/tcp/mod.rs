//! The [`Transport`] over TCP, with optional TLS. journal/transport.md gives the measurements.
//!
//! Connections open on first use and close when idle, so their number follows the traffic and not
//! the size of the cluster.
//!
//! | Module | Job |
//! |---|---|
//! | `handshake`, `connection` | Authenticate and configure a connection |
//! | `credentials` | Replace the secrets and the certificate |
//! | `directory` | Find the peer of a node id |
//! | `peer` | Pool the connections to one node, and track its outages |
//! | `resolver` | Keep a node's addresses through a resolver outage |
//! | `server` | Accept connections |
//! | `control` | Multiplex calls |
//! | `replies` | Bound the memory of unsent replies |
//! | `stream`, `half`, `frame` | Carry a stream, and release its connection for reuse |
//! | `prefix` | Checksum messages and frame headers |
//! | `local` | Deliver a node's calls and streams to itself |

mod connection;
pub(crate) mod control;
mod credentials;
mod directory;
pub(crate) mod frame;
mod half;
mod handshake;
mod local;
mod peer;
pub(crate) mod prefix;
mod replies;
mod resolver;
mod server;
mod stream;
#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use barrow_config::ClusterSecrets;
use barrow_placement::ClusterMap;
use barrow_runtime::{Worker, Workers};
use barrow_types::NodeId;
use barrow_types::version::NodeVersions;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use self::directory::Directory;
use self::handshake::Authenticator;
use self::replies::ReplyQueues;
use crate::transport::NodeAddress;
use crate::{MAX_MESSAGE_SIZE, RpcError, Service, Stream, TlsIdentity, Transport};

pub use self::connection::bind_listener;

const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(15);
const NEW_PEER_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct TcpOptions {
    pub local_node: NodeId,
    pub map: Arc<ClusterMap>,
    /// Indexed by `NodeId`.
    pub addresses: Vec<NodeAddress>,
    pub secrets: ClusterSecrets,
    pub tls: Option<TlsIdentity>,
    pub versions: NodeVersions,
}

pub struct TcpTransport {
    authenticator: Arc<Authenticator>,
    directory: Directory,
    reply_queues: ReplyQueues,
    service: OnceLock<Arc<dyn Service>>,
    call_count: metrics::Counter,
    stream_count: metrics::Counter,
}

impl TcpTransport {
    pub fn new(options: TcpOptions) -> Arc<Self> {
        let authenticator = Arc::new(Authenticator::new(options));
        Arc::new(Self {
            directory: Directory::new(authenticator.clone()),
            authenticator,
            reply_queues: ReplyQueues::default(),
            service: OnceLock::new(),
            call_count: metrics::counter!("barrow_rpc_calls_total"),
            stream_count: metrics::counter!("barrow_rpc_streams_total"),
        })
    }

    /// Serves `service` on `listener` until the runtime stops. This is separate from `new` because
    /// the service itself needs the transport.
    pub fn start_server(
        self: &Arc<Self>,
        listener: TcpListener,
        service: Arc<dyn Service>,
        workers: &Workers,
    ) {
        assert!(self.service.set(service.clone()).is_ok(), "the server was already started");
        _ = connection::check_buffer_limits();
        let [accept, lookup, cleanup] = ["rpc-accept", "peer-lookup", "idle-connections"]
            .map(|name| workers.register_worker(name));
        tokio::spawn(server::accept_connections(self.clone(), listener, service, accept));
        tokio::spawn(self.clone().resolve_new_peers(lookup));
        let transport = self.clone();
        let close_connections = move || transport.close_idle_connections(Instant::now());
        tokio::spawn(cleanup.run_periodically(IDLE_CHECK_INTERVAL, close_connections));
    }

    /// Looks up each peer once, also those of later expansions, because a resolver outage may begin
    /// before the first connection to it.
    async fn resolve_new_peers(self: Arc<Self>, worker: Worker) {
        let mut node = NodeId(0);
        loop {
            while let Ok(peer) = self.directory.find_peer(node) {
                // The first connection repeats a failed lookup, and reports its error.
                _ = worker.track_step(peer.endpoint.resolver.resolve_addresses()).await;
                node.0 += 1;
            }
            worker.record_success();
            sleep(NEW_PEER_INTERVAL).await;
        }
    }

    /// Returns the names of the peers that answer within `probe_timeout` with a program that lacks
    /// the cluster version which this node requires.
    pub async fn list_incompatible_peers(&self, probe_timeout: Duration) -> Vec<String> {
        let TcpOptions { local_node, versions, .. } = &self.authenticator.options;
        let mut peers = self.directory.list_peers();
        peers.retain(|peer| peer.endpoint.node != *local_node);
        let probes = peers.iter().map(|peer| async {
            let probe = self.authenticator.probe_newest_version(&peer.endpoint);
            let newest_version = tokio::time::timeout(probe_timeout, probe).await.ok()??;
            (!versions.accepts_peer(newest_version)).then(|| peer.endpoint.name.clone())
        });
        future::join_all(probes).await.into_iter().flatten().collect()
    }

    /// Applies to new connections, and interrupts no call or stream.
    pub fn set_credentials(&self, secrets: &ClusterSecrets, tls: Option<TlsIdentity>) {
        self.authenticator.credentials.set_credentials(secrets, tls);
    }

    /// Makes later calls and streams to `node` use `address`. Every lower id must be known.
    pub fn set_address(&self, node: NodeId, name: &str, address: NodeAddress) {
        self.directory.set_address(node, name, address);
    }

    /// Lets [`Transport::add_node`] replace the addresses of all but the first `node_count` nodes.
    pub fn set_configured_count(&self, node_count: usize) {
        self.directory.configured_count.store(node_count, std::sync::atomic::Ordering::SeqCst);
    }

    fn close_idle_connections(&self, now: Instant) {
        self.authenticator.credentials.revoke_removed_secrets(now);
        self.directory.list_peers().iter().for_each(|peer| peer.close_idle_connections(now));
    }

    #[cfg(test)]
    fn get_peer(&self, node: NodeId) -> Arc<peer::Peer> {
        self.directory.find_peer(node).unwrap()
    }

    fn get_local_service(&self, node: NodeId) -> Option<Arc<dyn Service>> {
        self.service.get().filter(|_| node == self.authenticator.options.local_node).cloned()
    }
}

#[async_trait]
impl Transport for TcpTransport {
    fn call(&self, node: NodeId, request: Bytes) -> BoxFuture<'static, Result<Bytes, RpcError>> {
        if let Err(error) = check_size(request.len(), MAX_MESSAGE_SIZE) {
            return future::err(error).boxed();
        }
        self.call_count.increment(1);
        if let Some(service) = self.get_local_service(node) {
            return local::call_service(service, request);
        }
        let pending_reply =
            self.directory.find_peer(node).and_then(|peer| peer.start_call(request));
        async move { pending_reply?.receive_reply().await }.boxed()
    }

    fn add_node(&self, node: NodeId, name: &str, address: NodeAddress) {
        self.directory.add_peer(node, name, address);
    }

    fn get_versions(&self) -> NodeVersions {
        self.authenticator.options.versions.clone()
    }

    async fn open_stream(&self, node: NodeId) -> Result<Stream, RpcError> {
        self.stream_count.increment(1);
        match self.get_local_service(node) {
            Some(service) => Ok(local::open_stream(service)),
            None => self.directory.find_peer(node)?.open_stream().await,
        }
    }

    fn protects_payloads(&self) -> bool {
        self.authenticator.options.tls.is_some()
    }
}

fn check_size(size: usize, limit: usize) -> Result<(), RpcError> {
    if size <= limit { Ok(()) } else { Err(RpcError::TooLarge { size, limit }) }
}
