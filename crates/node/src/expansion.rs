//! Adds this node's sets to a running cluster, and keeps every node's map current.
//!
//! Every step can be repeated, and any added node can finish the work of another.

use std::sync::Arc;
use std::time::Duration;

use barrow_maintenance::FormatError;
use barrow_placement::{Expansion, ExpansionNumber};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{AnnounceExpansions, ProbeAddedNodes};
use barrow_replica::NodeHandler;
use barrow_set_client::{MAX_CLOCK_OFFSET, SetClient};
use barrow_types::{NodeId, SET_SIZE, SetId};
use futures::TryFutureExt;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::node::Node;

const JOIN_WORKER: &str = "join";
const MAP_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The first added node tries at this interval, and the others ever more rarely.
const JOIN_INTERVAL: Duration = Duration::from_millis(500);
const MAX_JOIN_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
enum JoinError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("expansion {0} must finish first")]
    EarlierExpansion(ExpansionNumber),
    #[error("`barrow admin create-sets` has taken the number of expansion {0}")]
    CreatedSet(ExpansionNumber),
    #[error("{caller} cannot reach {cause}")]
    Unreachable { caller: String, cause: String },
    #[error("the clocks of set {} differ from the cluster's by {offset_seconds:+} s; correct them", set.0)]
    WrongClocks { set: SetId, offset_seconds: i64 },
}

impl Node {
    /// Returns once `expansion`, which has this node and ends its configured map, is active.
    pub async fn join_cluster(self: Arc<Self>, expansion: Expansion) {
        let number = (self.cluster.map.epoch - 1) as ExpansionNumber;
        let rank = self.cluster.node.0 - self.get_first_node(&expansion).0;
        let worker = self.cluster.workers.register_worker(JOIN_WORKER);
        loop {
            sleep(MAX_JOIN_INTERVAL.min(JOIN_INTERVAL * (1 + rank * rank))).await;
            let previous_reason = self.get_join_error();
            if worker.track_run(self.attempt_join(number, &expansion)).await.is_some() {
                return;
            }
            let reason = self.get_join_error();
            if reason != previous_reason {
                tracing::info!(expansion = number, reason, "waiting to join the cluster");
            }
        }
    }

    /// Returns why the last attempt to add this node to the cluster failed, until one succeeds.
    pub fn get_join_error(&self) -> Option<String> {
        self.cluster.workers.get_current_error(JOIN_WORKER)
    }

    fn get_first_node(&self, expansion: &Expansion) -> NodeId {
        NodeId((self.cluster.map.list_nodes().len() - expansion.nodes.len()) as u32)
    }

    async fn attempt_join(
        &self,
        number: ExpansionNumber,
        expansion: &Expansion,
    ) -> Result<(), JoinError> {
        let cluster = &*self.cluster;
        if cluster.count_active_expansions() < number {
            // One set may have missed the last phase, and an active set must never be formatted.
            let sets = cluster.list_active_sets();
            try_join_all(sets.iter().map(|set| cluster.refresh_map_from(set))).await?;
        }
        let next_number = cluster.count_active_expansions() + 1;
        if next_number > number {
            return Ok(());
        } else if next_number < number {
            return Err(JoinError::EarlierExpansion(next_number));
        }
        let list_sets = || Vec::from_iter(cluster.map.list_sets().map(|id| cluster.get_set(id)));
        let first_node = self.get_first_node(expansion);
        let first_index =
            list_sets().partition_point(|set| cluster.map.get_members(set.id)[0].node < first_node);
        let is_listed = cluster.list_expansions().len() >= number as usize;
        if !is_listed && cluster.get_membership().has_all_members(SetId(first_index as u32)) {
            // After a reset of the deciding set, only the moves show that the number is taken.
            return Err(JoinError::CreatedSet(number));
        }
        // Until the decision, the added nodes can be removed or configured differently.
        self.administration.format_added_sets(&list_sets()[first_index..], SET_SIZE).await?;
        if !is_listed {
            self.check_reachability(expansion).await?;
            try_join_all(list_sets()[first_index..].iter().map(|set| self.check_clocks(set)))
                .await?;
        }
        let proposal = self.administration.propose_expansion(number, expansion).await?;
        if proposal.is_created_set() {
            return Err(JoinError::CreatedSet(number));
        }
        let listed = self.administration.list_expansion(number, &proposal).await?;
        self.administration.activate_expansion(number, listed).await?;
        Ok(())
    }

    /// Fails if most clocks of the added `set` are wrong. It would store wrong dates and retentions, and
    /// the nodes of a large expansion would outvote the correct clocks of the cluster.
    async fn check_clocks(&self, set: &SetClient) -> Result<(), JoinError> {
        let cluster_time = self.cluster.read_any_set(async |set| set.read_clock().await).await?;
        let time = set.read_clock().await?;
        if time.get_distance(cluster_time) > MAX_CLOCK_OFFSET {
            let offset_seconds = time.count_seconds_since(cluster_time);
            return Err(JoinError::WrongClocks { set: set.id, offset_seconds });
        }
        Ok(())
    }

    /// Fails if a running node of the cluster cannot call an added one, which all its listings would need.
    async fn check_reachability(&self, expansion: &Expansion) -> Result<(), JoinError> {
        let call = &ProbeAddedNodes {
            first_node: self.get_first_node(expansion),
            expansion: expansion.clone(),
        };
        let ask_node = |node| async move {
            // A node that is down gives no verdict.
            let Ok(Err(cause)) = self.cluster.call_node(node, call).await else { return Ok(()) };
            Err(JoinError::Unreachable { caller: self.cluster.map.get_node_name(node), cause })
        };
        try_join_all((0..call.first_node.0).map(NodeId).map(ask_node)).await.map(drop)
    }
}

/// Learns of expansions, and passes them on to the nodes whose known sets are all lost.
pub(crate) async fn watch_map(node: Arc<Node>) {
    let cluster = &node.cluster;
    let worker = cluster.workers.register_worker("map");
    // Nodes start at different sets, so that together they cover all sets sooner.
    for index in 0.. {
        let other_set = cluster.select_active_set(cluster.node.0 as usize + index);
        let own_set = cluster.get_latest_generation(cluster.select_local_set(index).id);
        let refresh = cluster.refresh_map_from(&own_set);
        worker.track_run(refresh.or_else(|_| cluster.refresh_map_from(&other_set))).await;
        let expansions = cluster.list_expansions();
        if !expansions.is_empty() {
            let node_count = cluster.get_map().list_nodes().len() as u64;
            let peer = NodeId((cluster.environment.generate_u64() % node_count) as u32);
            drop(cluster.call_node(peer, &AnnounceExpansions(expansions)));
        }
        sleep(MAP_POLL_INTERVAL).await;
    }
}

impl NodeHandler<AnnounceExpansions> for Node {
    async fn handle_call(self: &Arc<Self>, call: AnnounceExpansions) {
        // A conflict with this node's configuration stops the node.
        let mut records = (1..).zip(&call.0);
        _ = records.try_for_each(|(number, record)| self.cluster.adopt_expansion(number, record));
    }
}

impl NodeHandler<ProbeAddedNodes> for Node {
    async fn handle_call(self: &Arc<Self>, call: ProbeAddedNodes) -> Result<(), String> {
        let ProbeAddedNodes { first_node, expansion } = &call;
        if !self.cluster.prepare_peers(*first_node, expansion) {
            return Err("the added nodes before it has learned of the previous expansion".into());
        }
        let probe_node = |index: usize| async move {
            let node = NodeId(first_node.0 + index as u32);
            let reply = self.cluster.call_node(node, &AnnounceExpansions(Vec::new()));
            let reason = match timeout(ProbeAddedNodes::PROBE_TIMEOUT, reply).await {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(error)) => error.to_string(),
                Err(_) => format!("no reply within {:?}", ProbeAddedNodes::PROBE_TIMEOUT),
            };
            Err(format!("{}: {reason}", expansion.nodes[index].layout.name))
        };
        try_join_all((0..expansion.nodes.len()).map(probe_node)).await.map(drop)
    }
}
