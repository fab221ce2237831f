//! Scans many sets with one call per node.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskScanRequest, ScanIndexes};
use barrow_protocol::selection::Selection;
use barrow_types::{NodeId, READ_QUORUM, SetId};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::state::Gateway;

/// The first attempt does without slow disks. The second repeats only the sets that need them.
const DISK_TIMEOUTS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(5)];
/// Replies past the quorum are worth a short wait, because each disagreement that they outvote
/// saves a register read.
const MIN_EXTRA_WAIT: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct SetScanRequest {
    pub set: SetId,
    pub start: Bytes,
    pub limit: usize,
}

/// The encoded scans of the members of each set.
pub type SetScans = BTreeMap<SetId, Vec<Bytes>>;

impl Gateway {
    /// Returns the scans of at least 8 members of each requested set.
    pub(crate) async fn scan_sets(
        &self,
        selection: &Selection,
        mut requests: Vec<SetScanRequest>,
    ) -> Result<SetScans, StoreError> {
        let mut scans = SetScans::new();
        for disk_timeout in DISK_TIMEOUTS {
            scans.extend(self.call_scanning_nodes(selection, &requests, disk_timeout).await);
            requests.retain(|request| scans[&request.set].len() < READ_QUORUM);
            if requests.is_empty() {
                return Ok(scans);
            }
        }
        let (set, required_count) = (requests[0].set, READ_QUORUM);
        Err(StoreError::NoQuorum { set, available_count: scans[&set].len(), required_count })
    }

    async fn call_scanning_nodes(
        &self,
        selection: &Selection,
        requests: &[SetScanRequest],
        disk_timeout: Duration,
    ) -> SetScans {
        let mut batches = BTreeMap::<NodeId, (Vec<SetId>, Vec<DiskScanRequest>)>::new();
        for SetScanRequest { set, start, limit } in requests {
            let client = self.cluster.get_set(*set);
            if client.check_generation().await.is_err() {
                continue;
            }
            let members = client.get_members();
            for (member, disk) in members.disks.iter().enumerate() {
                let (sets, scans) = batches.entry(disk.node).or_default();
                sets.push(*set);
                scans.push(DiskScanRequest {
                    address: client.get_address(&members, member),
                    start: start.clone(),
                    limit: *limit,
                });
            }
        }
        let mut replies = FuturesUnordered::new();
        for (node, (sets, scans)) in batches {
            let call = ScanIndexes { selection: selection.clone(), scans, disk_timeout };
            replies.push(
                self.cluster.call_node(node, &call).map(|reply| (sets, reply.unwrap_or_default())),
            );
        }

        let mut scans: SetScans =
            requests.iter().map(|request| (request.set, Vec::new())).collect();
        let (started, mut incomplete_set_count) = (Instant::now(), requests.len());
        let mut deadline = started + 2 * disk_timeout;
        while let Ok(Some((sets, reply))) = timeout_at(deadline, replies.next()).await {
            for (set, scan) in sets.into_iter().zip(reply) {
                let (Some(set_scans), Some(scan)) = (scans.get_mut(&set), scan) else { continue };
                set_scans.push(scan);
                incomplete_set_count -= usize::from(set_scans.len() == READ_QUORUM);
            }
            if incomplete_set_count == 0 {
                deadline = deadline.min(Instant::now() + started.elapsed().max(MIN_EXTRA_WAIT));
            }
        }
        scans
    }
}
