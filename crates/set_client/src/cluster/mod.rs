//! One node's view of the cluster: the map, and a client for each set.

mod broken_links;
mod growth;
pub(crate) mod isolation;
mod moves;
mod retirement;
mod search;
mod shared_read;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use barrow_config::StoreConfig;
use barrow_placement::ClusterMap;
use barrow_protocol::envelope::NodeCall;
use barrow_rpc::Transport;
use barrow_runtime::Environment;
use barrow_types::version::NodeVersions;
use barrow_types::{Membership, NodeId, Retirements, SetGeneration, SetId};
use futures::future::{Either, join_all, ready};
use parking_lot::RwLock;
use tokio::sync::{SetOnce, watch};

use self::growth::View;
pub use self::shared_read::SharedRead;
pub use self::upgrade::{ABSENCE_TIMEOUT, UpgradeError};
use crate::Workers;
use crate::client::SetClient;
use crate::client::members::Members;
use crate::error::CallError;
use crate::nodes::NodeClient;
use crate::peer_clocks::PeerClocks;
use crate::resources::Resources;
use crate::resources::emptied_keys::EmptiedKeys;
use crate::resources::new_queues::NewQueue;

pub struct ClusterOptions {
    pub node: NodeId,
    /// The epoch that added `node`.
    pub map: Arc<ClusterMap>,
    pub config: StoreConfig,
    pub environment: Environment,
    pub transport: Arc<dyn Transport>,
}

pub struct Cluster {
    /// The node that this process is.
    pub node: NodeId,
    /// The epoch that added this node, as configured. It has this node's disks and the home of
    /// every key. Whatever concerns other nodes or all sets needs [`Self::get_map`].
    pub map: Arc<ClusterMap>,
    pub config: Arc<StoreConfig>,
    pub environment: Environment,
    pub versions: NodeVersions,
    pub peer_clocks: PeerClocks,
    /// The background work of this node that belongs to no open disk.
    pub workers: Workers,
    nodes: NodeClient,
    pub(crate) resources: Arc<Resources>,
    view: RwLock<View>,
    /// Changes only while `view` is locked.
    retirements: watch::Sender<Retirements>,
    /// Changes only while `view` is locked.
    membership: watch::Sender<Arc<Membership>>,
    map_read: SharedRead,
    layout_conflict: SetOnce<String>,
}

impl Cluster {
    pub fn new(options: ClusterOptions) -> Self {
        let ClusterOptions { node, map, config, environment, transport } = options;
        let versions = transport.get_versions();
        let nodes = NodeClient { local_node: node, transport, liveness: Arc::default() };
        let resources = Arc::new(Resources::new(&config));
        resources.node_count.store(map.list_nodes().len(), Ordering::Relaxed);
        let config = Arc::new(config);
        let membership = Arc::<Membership>::default();
        let create_client = |id| {
            let (environment, config) = (environment.clone(), config.clone());
            SetClient::new(
                id,
                SetGeneration::FIRST,
                Members::new(&map, &membership, id),
                environment,
                config,
                nodes.clone(),
                resources.clone(),
            )
        };
        let configured_sets: Vec<_> = map.list_sets().map(create_client).collect();
        let initial_map = Arc::new(map.get_initial_map());
        let active_set_count = initial_map.list_sets().len();
        let sets = configured_sets[..active_set_count].to_vec();
        let view = View {
            map: initial_map,
            sets,
            configured_sets,
            forming_set: None,
            successors: Default::default(),
            active_set_count,
            expansions: Vec::new(),
            local_roles: moves::resolve_roles(&map, &membership, node),
        };
        Self {
            node,
            map,
            config,
            peer_clocks: PeerClocks::new(environment.clone()),
            environment,
            versions,
            workers: Workers::default(),
            nodes,
            resources,
            view: RwLock::new(view),
            retirements: watch::Sender::default(),
            membership: watch::Sender::new(membership),
            map_read: SharedRead::default(),
            layout_conflict: SetOnce::new(),
        }
    }

    /// Returns the latest map that this node has learned of. It lacks this node until its
    /// expansion is listed. Whoever must not miss a set calls [`Self::refresh_map`] first.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.view.read().map.clone()
    }

    /// Returns `None` if the map has no such set yet. [`Self::fetch_set`] then asks the cluster.
    pub fn find_set(&self, id: SetId) -> Option<SetClient> {
        self.view.read().sets.get(id.0 as usize).cloned()
    }

    /// Panics unless `id` comes from the latest map or from the configured one. The latest lacks an
    /// added node's own sets until their expansion is listed, and again after each start.
    pub fn get_set(&self, id: SetId) -> SetClient {
        self.view.read().find_possible_set(id).expect("a map of this node has the set")
    }

    pub fn list_sets(&self) -> Vec<SetClient> {
        self.view.read().sets.clone()
    }

    /// Returns the sets that may take keys.
    pub fn list_active_sets(&self) -> Vec<SetClient> {
        let view = self.view.read();
        view.sets[..view.active_set_count].to_vec()
    }

    pub fn find_active_set(&self, id: SetId) -> Option<SetClient> {
        let view = self.view.read();
        view.sets[..view.active_set_count].get(id.0 as usize).cloned()
    }

    /// Consecutive values of `index` cycle through the active sets.
    pub fn select_active_set(&self, index: usize) -> SetClient {
        let view = self.view.read();
        view.sets[index % view.active_set_count].clone()
    }

    /// The active sets are those with the lowest ids.
    pub fn count_active_sets(&self) -> usize {
        self.view.read().active_set_count
    }

    /// Returns a set that has a member on this node, or any set if the node has none.
    pub fn get_local_set(&self) -> SetClient {
        self.select_local_set(0)
    }

    /// Like [`Self::get_local_set`]. Consecutive values of `index` cycle through the node's members.
    pub fn select_local_set(&self, index: usize) -> SetClient {
        let view = self.view.read();
        let roles = view.local_roles.values();
        let role = roles.clone().nth(index % roles.len().max(1));
        role.and_then(|role| view.find_possible_set(role.set)).unwrap_or_else(|| {
            view.sets[(self.node.0 as usize + index) % view.active_set_count].clone()
        })
    }

    pub fn call_node<C: NodeCall>(
        &self,
        node: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + Send + use<C> {
        match self.is_node_removed(node) {
            true => Either::Left(ready(Err(CallError::NodeRemoved))),
            false => Either::Right(self.nodes.call_node(node, call)),
        }
    }

    /// Returns the nodes on which `call` failed.
    pub async fn notify_all_nodes(
        &self,
        call: &impl NodeCall<Reply = ()>,
    ) -> Vec<(NodeId, CallError)> {
        let nodes = self.list_present_nodes();
        let replies = join_all(nodes.iter().map(|&node| self.call_node(node, call))).await;
        let replies = nodes.into_iter().zip(replies);
        replies.filter_map(|(node, reply)| Some((node, reply.err()?))).collect()
    }

    /// Returns the next outbox queue that a swap of this node has created.
    pub async fn pop_new_queue(&self) -> NewQueue {
        self.resources.new_queues.pop_queue().await
    }

    pub fn get_emptied_keys(&self) -> &EmptiedKeys {
        &self.resources.emptied_keys
    }
}
