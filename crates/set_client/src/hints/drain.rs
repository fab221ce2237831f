//! What a node has to deliver before it stops.

use std::time::Duration;

use barrow_disk_types::DiskState;
use barrow_protocol::messages::{HINT_OFFER_INTERVAL, MAX_HINT_SHARE_PERCENT, Ping};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::store::Recipient;
use crate::cluster::Cluster;

/// A member that answers later gets no hints from a stopping node.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

impl Cluster {
    /// Waits until no shard of a part that this node has acknowledged is still being written, or is
    /// a hint for a healthy member. The node must be about to stop.
    pub async fn finish_background_writes(&self) {
        self.resources.hints.start_draining();
        self.resources.background_writes.closed().await;
        while self.predict_hint_delivery().await.is_some() {
            sleep(HINT_OFFER_INTERVAL).await;
        }
    }

    /// Returns how long a stop would take to deliver this node's hints, or `None` if no healthy member
    /// has any. It asks the members, because one may have returned a moment ago.
    pub async fn predict_hint_delivery(&self) -> Option<Duration> {
        let predict_for_member = |(recipient, byte_count): (Recipient, u64)| async move {
            let set = self.find_set(recipient.set)?;
            // A delivery reads the upload's register, which needs a read quorum.
            set.get_health().has_read_quorum().then_some(())?;
            let reply = timeout(REPORT_TIMEOUT, set.call_member(recipient.member, &Ping)).await;
            let report = reply.ok()?.ok()?.report;
            let is_serving = report.state == DiskState::Serving && !report.load.is_stalled();
            let queued_bytes = byte_count * 100 / u64::from(MAX_HINT_SHARE_PERCENT);
            (is_serving && !report.is_slow && !report.is_full)
                .then(|| report.writes.predict_delay(queued_bytes) - report.writes.delay)
        };
        let backlogs = self.resources.hints.list_backlogs().into_iter();
        join_all(backlogs.map(predict_for_member)).await.into_iter().flatten().max()
    }
}
