//! Asks the members of a set which uploads have changed, and whether they have restarted.

use barrow_disk::DiskResult;
use barrow_protocol::messages::ListChangedUploads;
use barrow_replica::list_open_uploads;
use barrow_types::MemberSet;
use futures::future::join_all;
use tokio::sync::broadcast;
use tokio::time::Instant;

use crate::maintained::MaintainedReplica;
use crate::upload_tracker::Poll;

impl MaintainedReplica {
    /// Tells the tracker of `disk` what has changed, and returns the members that answered.
    pub(crate) async fn poll_changes(&self) -> DiskResult<MemberSet> {
        let (state, started_at) = (&self.backfill, Instant::now());
        let cursors = state.tracker.lock().get_cursors();
        let calls = cursors
            .into_iter()
            .enumerate()
            .map(|(member, after)| self.set.call_member(member, &ListChangedUploads { after }));
        let replies: Vec<_> = (join_all(calls).await.into_iter().enumerate())
            .filter_map(|(member, reply)| Some((member, reply.ok()?.value)))
            .collect();
        let live: MemberSet = replies.iter().map(|&(member, _)| member).collect();

        // After a restart of this disk, the subscription belongs to its previous opening.
        let is_continuous =
            replies.iter().any(|(member, reply)| *member == self.member && reply.uploads.is_some());
        let is_index_unchanged = is_continuous
            && state.index_changes.lock().as_ref().is_some_and(broadcast::Receiver::is_empty);
        let mut open_uploads = None;
        if !is_index_unchanged {
            let index_changes = self.disk.get_registers().subscribe_to_changes();
            open_uploads = Some(list_open_uploads(self.disk.get_registers()).await?);
            *state.index_changes.lock() = Some(index_changes);
        }
        let health = self.set.get_health();
        let healthy = live - health.slow - health.failed;
        state.tracker.lock().record_poll(Poll { started_at, replies, healthy, open_uploads });
        Ok(live)
    }
}
