//! One node's view of the cluster: the map, and a client for each set.

pub(crate) mod isolation;

use std::sync::Arc;

use barrow_config::StoreConfig;
use barrow_placement::ClusterMap;
use barrow_protocol::envelope::NodeCall;
use barrow_rpc::Transport;
use barrow_runtime::Environment;
use barrow_types::version::NodeVersions;
use barrow_types::{NodeId, SetId};
use futures::future::join_all;

use crate::client::SetClient;
use crate::error::CallError;
use crate::nodes::NodeClient;
use crate::resources::Resources;

pub struct ClusterOptions {
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
    pub config: StoreConfig,
    pub environment: Environment,
    pub transport: Arc<dyn Transport>,
}

pub struct Cluster {
    /// The node that this process is.
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
    pub config: Arc<StoreConfig>,
    pub environment: Environment,
    pub versions: NodeVersions,
    nodes: NodeClient,
    resources: Arc<Resources>,
    /// By set id.
    sets: Vec<SetClient>,
}

impl Cluster {
    pub fn new(options: ClusterOptions) -> Self {
        let ClusterOptions { node, map, config, environment, transport } = options;
        let versions = transport.get_versions();
        let (nodes, resources) =
            (NodeClient { local_node: node, transport }, Arc::new(Resources::new(&config)));
        let config = Arc::new(config);
        let create_client = |id| {
            let (environment, config) = (environment.clone(), config.clone());
            SetClient::new(id, &map, environment, config, nodes.clone(), resources.clone())
        };
        let sets = map.list_sets().map(create_client).collect();
        Self { node, map, config, environment, versions, nodes, resources, sets }
    }

    /// Returns `None` if the map has no such set.
    pub fn find_set(&self, id: SetId) -> Option<SetClient> {
        self.sets.get(id.0 as usize).cloned()
    }

    /// Panics if the map has no such set.
    pub fn get_set(&self, id: SetId) -> SetClient {
        self.sets[id.0 as usize].clone()
    }

    pub fn list_sets(&self) -> Vec<SetClient> {
        self.sets.clone()
    }

    /// Returns the sets that may take keys.
    pub fn list_active_sets(&self) -> Vec<SetClient> {
        self.list_sets()
    }

    pub fn call_node<C: NodeCall>(
        &self,
        node: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + Send + use<C> {
        self.nodes.call_node(node, call)
    }

    /// Returns the nodes on which `call` failed.
    pub async fn notify_all_nodes(
        &self,
        call: &impl NodeCall<Reply = ()>,
    ) -> Vec<(NodeId, CallError)> {
        let replies = join_all(self.map.list_nodes().map(|node| self.call_node(node, call))).await;
        let replies = self.map.list_nodes().zip(replies);
        replies.filter_map(|(node, reply)| Some((node, reply.err()?))).collect()
    }

    /// Waits until no shard of a part that this node has acknowledged is still being written.
    pub async fn finish_background_writes(&self) {
        self.resources.background_writes.closed().await;
    }
}
