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
    /// Tells the tracker what has changed on `members`, and returns those that answered.
    pub(crate) async fn poll_changes(&self, members: MemberSet) -> DiskResult<MemberSet> {
        let (state, started_at) = (&self.backfill, Instant::now());
        let cursors = state.tracker.lock().get_cursors();
        let calls = members.iter().map(|member| {
            self.set.call_member(member, &ListChangedUploads { after: cursors[member] })
        });
        let replies: Vec<_> = (members.iter().zip(join_all(calls).await))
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
