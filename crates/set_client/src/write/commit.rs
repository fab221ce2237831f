//! The wait for an attempt's commits, after the command has been queued, and its markers.

use std::future::poll_fn;
use std::sync::Arc;

use barrow_admission::Permit;
use barrow_disk_types::STALL_THRESHOLD;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CommitReceipts, Progress, Record, ShardTarget};
use barrow_types::{MemberIndex, MemberSet, PartInfo, WRITE_QUORUM, mark_rare_branch};
use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::fanout::{Fanout, HintTrigger, Stragglers};
use super::sender::ShardSender;
use super::streams::{OUTAGE_TIMEOUT, REVIEW_INTERVAL};
use crate::client::SetClient;
use crate::retry::Retry;

pub(super) struct Commit {
    pub receipts: CommitReceipts,
    /// The members that still write their shard.
    pub pending: MemberSet,
    pub hint_trigger: HintTrigger,
}

/// Waits for 9 commits, and lets the other streams finish in the background.
pub(super) async fn finish_commit(mut fanout: Fanout) -> Result<Commit, StoreError> {
    fanout.wait_for_quorum(|fanout| fanout.states.committed).await?;
    let starts = fanout.states.starts.clone();
    let Stragglers { committed: members, pending, hint_trigger } =
        fanout.release_stragglers().await;
    Ok(Commit { receipts: CommitReceipts { members, starts }, pending, hint_trigger })
}

impl SetClient {
    /// Like [`finish_commit`], but also lets the first attempt `part` win, and continues under
    /// `permit` if the caller is cancelled.
    pub(super) async fn finish_first_commit(
        &self,
        fanout: Fanout,
        part: PartInfo,
        permit: Arc<Permit>,
    ) -> Result<CommitReceipts, StoreError> {
        let (set, target) = (self.clone(), fanout.states.target);
        let drain_guard = self.resources.background_writes.subscribe();
        let (sender, receiver) = oneshot::channel();
        self.environment.spawn_task(async move {
            let commit_and_mark = async {
                let Commit { receipts, hint_trigger, .. } = finish_commit(fanout).await?;
                set.store_marker(target, part.clone(), &receipts).await?;
                hint_trigger.create_hints(part);
                Ok(receipts)
            };
            let result = commit_and_mark.await;
            drop((permit, drain_guard));
            if sender.send(result).is_err() {
                mark_rare_branch!("a part commits after its client has left");
            }
        });
        receiver.await.unwrap_or(Err(StoreError::OutcomeUnknown))
    }

    /// Lets `marker` win after the `commits` of `target`. Like those, it outlasts a gap in the quorum.
    pub(super) async fn store_marker(
        &self,
        target: ShardTarget,
        marker: PartInfo,
        commits: &CommitReceipts,
    ) -> Result<(), StoreError> {
        let mut retry = Retry::new(&self.environment, "storing a marker", OUTAGE_TIMEOUT);
        let (build_record, mut commits) =
            (|| Record::Markers(vec![marker.clone()]), commits.clone());
        while let Err(cause) = self
            .store_record(target.upload, build_record(), WRITE_QUORUM, Some(commits.clone()))
            .await
        {
            retry.wait_for_delay(REVIEW_INTERVAL, cause).await?;
            // A member that has started again counts only if it still has its shard.
            let reports = MemberSet::ALL.iter().map(|member| self.confirm_commit(target, member));
            join_all(reports).await.iter().flatten().for_each(|it| commits.merge_receipts(it));
        }
        Ok(())
    }

    /// Asks `member` to report its commit of `target` again.
    async fn confirm_commit(
        &self,
        target: ShardTarget,
        member: MemberIndex,
    ) -> Option<CommitReceipts> {
        let (mut sender, mut buffer) = (ShardSender::for_commit_report(member), Default::default());
        let reply = poll_fn(|context| sender.poll_progress(context, self, &target, &mut buffer));
        let Ok(Ok(Progress::Committed { starts, .. })) = timeout(STALL_THRESHOLD, reply).await
        else {
            return None;
        };
        Some(CommitReceipts { members: MemberSet::from_iter([member]), starts })
    }
}
