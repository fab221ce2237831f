//! Finds the nodes and sets that this node cannot reach, although others can.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_protocol::messages::{GetGatewayLoad, ListUnreachableSets};
use barrow_types::{NodeId, SetId};
use futures::future::join_all;
use tokio::time::timeout;

use super::Cluster;
use crate::client::SetClient;

const SET_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Status waits this long for each node whose last call has failed.
const NODE_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const ASKED_PEER_COUNT: usize = 5;

impl Cluster {
    /// Returns the nodes whose last call has failed, and that do not answer a new one either.
    pub async fn list_unreachable_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.list_present_nodes();
        nodes.retain(|&node| self.nodes.liveness.is_silent(node));
        let probe_node = |&node| timeout(NODE_PROBE_TIMEOUT, self.call_node(node, &GetGatewayLoad));
        join_all(nodes.iter().map(probe_node)).await;
        nodes.retain(|&node| self.nodes.liveness.is_silent(node));
        nodes
    }

    /// Returns the nodes whose disks this node's writes keep skipping, because their replies are late.
    pub fn list_late_nodes(&self) -> BTreeSet<NodeId> {
        let list_nodes = |set: SetClient| {
            set.find_late_members().iter().map(move |member| set.get_disk(member).node)
        };
        self.list_sets().into_iter().flat_map(list_nodes).collect()
    }

    /// Probes `suspects`, and the sets that have just failed a request. Returns those of which this
    /// node reaches no write quorum.
    pub async fn list_unreachable_sets(&self, suspects: &BTreeSet<SetId>) -> BTreeSet<SetId> {
        let mut sets = self.list_sets();
        sets.retain(|set| suspects.contains(&set.id) || set.has_failed_recently());
        let probe_set = |set: SetClient| async move {
            let result = timeout(SET_PROBE_TIMEOUT, set.check_write_quorum()).await;
            (!matches!(result, Ok(Ok(())))).then_some(set.id)
        };
        join_all(sets.into_iter().map(probe_set)).await.into_iter().flatten().collect()
    }

    /// Returns those of this node's `unreachable` sets that its peers reach. It is empty unless at
    /// least half of the answering peers lack fewer sets, so some nodes always get an empty result.
    pub async fn select_sets_of_peers(&self, unreachable: &BTreeSet<SetId>) -> BTreeSet<SetId> {
        if unreachable.is_empty() {
            return BTreeSet::new();
        }
        let mut peers = self.list_present_nodes();
        peers.retain(|&peer| peer != self.node && !self.nodes.liveness.is_silent(peer));
        peers.sort_by_cached_key(|_| self.environment.generate_u64());
        let call = ListUnreachableSets(unreachable.clone());
        let calls = peers.iter().take(ASKED_PEER_COUNT).map(|&peer| self.call_node(peer, &call));
        let mut replies = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        replies.sort_by_key(BTreeSet::len);
        let median = replies.get(replies.len().saturating_sub(1) / 2);
        let better = median.filter(|sets| sets.len() < unreachable.len());
        let Some(sets_of_peers) = better.map(|sets| unreachable - sets) else {
            return BTreeSet::new();
        };
        // A set may have returned for all nodes while the peers were asked.
        &self.list_unreachable_sets(&sets_of_peers).await & &sets_of_peers
    }
}
