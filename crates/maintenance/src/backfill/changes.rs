//! Asks the members of a set which uploads have changed, and whether they have restarted.

use barrow_disk::{DiskResult, STALL_THRESHOLD};
use barrow_protocol::messages::ListChangedUploads;
use barrow_replica::list_open_uploads;
use barrow_set_client::compute_median;
use barrow_types::MemberSet;
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::maintained::MaintainedReplica;
use crate::upload_tracker::Poll;

impl MaintainedReplica {
    /// Tells the tracker what has changed on `members`, and returns those that answered.
    pub(crate) async fn poll_changes(&self, members: MemberSet) -> DiskResult<MemberSet> {
        let (state, started_at) = (&self.backfill, Instant::now());
        let cursors = state.tracker.lock().get_cursors();
        let calls = members.iter().map(|member| {
            self.set.call_member(member, &ListChangedUploads { after: cursors[member] })
        });
        let (replies, is_index_current) =
            tokio::join!(biased; join_all(calls), self.update_index(started_at));
        let replies = members.iter().zip(replies);
        let (replies, delays): (Vec<_>, Vec<_>) = replies
            .filter_map(|(member, reply)| {
                reply.ok().map(|reply| ((member, reply.value), reply.report.writes.delay))
            })
            .unzip();
        let live: MemberSet = replies.iter().map(|&(member, _)| member).collect();

        // The lock keeps an older scan from replacing a newer one.
        let mut scanned_digests = state.scanned_digests.lock().await;
        let digests = self.disk.get_registers().get_group_digests();
        let mut open_uploads = None;
        if scanned_digests.as_ref() != Some(&digests) {
            open_uploads = Some(list_open_uploads(self.disk.get_registers()).await?);
            *scanned_digests = Some(digests);
        }
        let health = self.set.get_health();
        state.tracker.lock().record_poll(Poll {
            started_at,
            replies,
            healthy: live - health.slow - health.failed,
            write_delay: compute_median(delays.into_iter()).unwrap_or_default(),
            is_index_current,
            open_uploads,
        });
        Ok(live)
    }

    /// Returns whether this disk's index has every change that was acknowledged before `time`, after
    /// a short attempt to copy them. A disk that cannot catch up proves nothing, but it too copies
    /// what its peers have, so that the survivors of a lost set name every object that one of them knows.
    pub(crate) async fn update_index(&self, time: Instant) -> bool {
        let is_serving = self.is_serving();
        !self.disk.is_blank()
            && timeout(STALL_THRESHOLD, self.synchronize_registers(time)).await == Ok(true)
            && is_serving
    }
}
