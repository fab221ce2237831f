//! The peers by node id. The list grows with the cluster.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use barrow_types::NodeId;
use parking_lot::RwLock;
use tokio::sync::Semaphore;

use super::NodeAddress;
use super::handshake::Authenticator;
use super::peer::Peer;
use super::resolver::Resolver;
use crate::RpcError;

/// The limit over all peers.
const MAX_IDLE_CONNECTIONS: usize = 4096;

pub(super) struct Endpoint {
    pub(super) node: NodeId,
    pub(super) name: String,
    pub(super) host: String,
    pub(super) port: u16,
    pub(super) resolver: Arc<Resolver>,
}

pub(super) struct Directory {
    authenticator: Arc<Authenticator>,
    pool_capacity: Arc<Semaphore>,
    peers: RwLock<Vec<Arc<Peer>>>,
    /// How many of `peers` the current configuration has.
    pub(super) configured_count: AtomicUsize,
}

impl Directory {
    pub(super) fn new(authenticator: Arc<Authenticator>) -> Self {
        let pool_capacity = Arc::new(Semaphore::new(MAX_IDLE_CONNECTIONS));
        let configured_count = authenticator.options.addresses.len().into();
        let directory =
            Self { authenticator, pool_capacity, peers: RwLock::default(), configured_count };
        let options = &directory.authenticator.options;
        for (node, address) in options.map.list_nodes().zip(&options.addresses) {
            directory.add_peer(node, &options.map.get_node(node).name, address.clone());
        }
        directory
    }

    /// [`Transport::add_node`](crate::Transport::add_node) has the rules.
    pub(super) fn add_peer(&self, node: NodeId, name: &str, address: NodeAddress) {
        if (node.0 as usize) < self.configured_count.load(Ordering::SeqCst) {
            self.insert_peer(node, name, address, |known| known.name == name);
        } else {
            self.set_address(node, name, address);
        }
    }

    /// Like [`Self::add_peer`], but also replaces a peer that has another address.
    pub(super) fn set_address(&self, node: NodeId, name: &str, address: NodeAddress) {
        self.insert_peer(node, name, address.clone(), |known| {
            known.name == name && known.host == address.host && known.port == address.port
        });
    }

    fn insert_peer(
        &self,
        node: NodeId,
        name: &str,
        address: NodeAddress,
        is_current: impl Fn(&Endpoint) -> bool,
    ) {
        let (name, host, port) = (name.to_owned(), address.host.clone(), address.port);
        let endpoint = Endpoint { node, name, host, port, resolver: Resolver::new(address) };
        let peer = Peer::new(endpoint, self.authenticator.clone(), self.pool_capacity.clone());
        let mut peers = self.peers.write();
        match peers.get_mut(node.0 as usize) {
            Some(known) if is_current(&known.endpoint) => {}
            Some(known) => *known = Arc::new(peer),
            None => peers.push(Arc::new(peer)),
        }
    }

    pub(super) fn find_peer(&self, node: NodeId) -> Result<Arc<Peer>, RpcError> {
        self.peers.read().get(node.0 as usize).cloned().ok_or_else(|| RpcError::Unreachable {
            reason: format!("node {} is not in this node's map", node.0),
        })
    }

    pub(super) fn list_peers(&self) -> Vec<Arc<Peer>> {
        self.peers.read().clone()
    }
}
