//! Tells a node that is cut off from the cluster from a cluster that has lost disks.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use barrow_placement::ClusterMap;
use barrow_types::{Membership, NodeId, READ_QUORUM};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::Cluster;

/// The timeout is counted in steps, so that a pause of this process does not use it up.
const STEP_DURATION: Duration = Duration::from_millis(250);
const STEP_COUNT: usize = 12;

impl Cluster {
    /// Probes other nodes for up to 3 s, and returns whether this node is isolated: it reaches no
    /// set's read quorum, so it can serve nothing, and under half of the nodes, so others may.
    pub async fn probe_isolation(&self) -> bool {
        // The nodes of one set normally decide, so the others are asked only from the second step.
        let (map, set) = (self.get_map(), self.get_local_set());
        let is_in_set = |&node: &NodeId| set.get_disks().iter().any(|disk| disk.node == node);
        let nodes = self.list_present_nodes();
        let node_count = nodes.len();
        // The calls of a busy node make probes unnecessary.
        let window_start = Instant::now() - STEP_DURATION;
        let has_replied =
            |&node: &NodeId| self.nodes.liveness.find_reply_since(node, window_start).is_some();
        let mut reachable: BTreeSet<_> = nodes.iter().copied().filter(has_replied).collect();
        if !is_isolated(&map, &self.get_membership(), node_count, &reachable) {
            return false;
        }
        let (set_nodes, other_nodes): (Vec<_>, Vec<_>) = nodes.into_iter().partition(is_in_set);
        let mut batches = [set_nodes, other_nodes].into_iter();
        // A node refuses the empty request, but any reply shows that it is reachable.
        let probe_node =
            |node| self.nodes.transport.call(node, Bytes::new()).map(move |reply| (node, reply));

        let (mut probes, mut failed_nodes) = (FuturesUnordered::new(), Vec::new());
        for _ in 0..STEP_COUNT {
            probes.extend(batches.next().into_iter().flatten().map(probe_node));
            if probes.is_empty() {
                break;
            }
            // A node whose probe failed may become reachable while another probe hangs.
            probes.extend(failed_nodes.drain(..).map(probe_node));
            let mut replies = pin!(probes.by_ref().take_until(sleep(STEP_DURATION)));
            while let Some((node, reply)) = replies.next().await {
                if reply.is_err() {
                    metrics::counter!("barrow_failed_node_probes_total").increment(1);
                    failed_nodes.push(node);
                    continue;
                }
                reachable.insert(node);
                if !is_isolated(&map, &self.get_membership(), node_count, &reachable) {
                    return false;
                }
            }
        }
        true
    }
}

fn is_isolated(
    map: &ClusterMap,
    membership: &Membership,
    node_count: usize,
    reachable: &BTreeSet<NodeId>,
) -> bool {
    let count_members = |set| {
        map.resolve_members(set, membership)
            .iter()
            .filter(|disk| reachable.contains(&disk.node))
            .count()
    };
    2 * reachable.len() < node_count && map.list_sets().all(|set| count_members(set) < READ_QUORUM)
}

#[cfg(test)]
mod tests {
    use barrow_types::{ClusterId, SetId};

    use super::*;

    #[test]
    fn read_quorum_of_one_set_or_half_of_the_nodes_rules_out_isolation() {
        for (node_count, required_count) in [(48, READ_QUORUM), (12, 6)] {
            let map = ClusterMap::new_uniform(ClusterId([0; 16]), node_count, 1).unwrap();
            let nodes = map.get_members(SetId(0)).map(|disk| disk.node);
            let take_nodes = |count| nodes.into_iter().take(count).collect();
            assert!(is_isolated(
                &map,
                &Membership::default(),
                node_count,
                &take_nodes(required_count - 1)
            ));
            assert!(!is_isolated(
                &map,
                &Membership::default(),
                node_count,
                &take_nodes(required_count)
            ));
        }
    }
}
