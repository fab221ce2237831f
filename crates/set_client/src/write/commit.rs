//! The wait for an attempt's commits, after the command has been queued.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Permit;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CommitReceipts, Record, ShardTarget};
use barrow_protocol::versions::{describe_abandonment, needs_markers, needs_refusals};
use barrow_types::{MemberSet, PartInfo, READ_QUORUM, mark_rare_branch};
use tokio::sync::oneshot;

use super::fanout::Fanout;
use crate::client::SetClient;
use crate::retry::Retry;

/// How long a gateway tries to reach the disks with the refusal of a failed attempt.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_mins(5);

pub(super) struct Commit {
    pub receipts: CommitReceipts,
    /// The members that still write their shard.
    pub pending: MemberSet,
}

/// Waits for 9 commits, and lets the other streams finish in the background.
pub(super) async fn finish_commit(mut fanout: Fanout) -> Result<Commit, StoreError> {
    fanout.wait_for_quorum(|fanout| fanout.states.committed).await?;
    let starts = fanout.states.starts.clone();
    let (members, pending) = fanout.release_stragglers().await;
    Ok(Commit { receipts: CommitReceipts { members, starts }, pending })
}

impl SetClient {
    /// Like [`finish_commit`], but also lets the first attempt `part` win, and continues under
    /// `permit` if the caller is cancelled. Before cluster version 4 it wins by its commits, so one
    /// that stopped halfway could win without being readable.
    pub(super) async fn finish_first_commit(
        &self,
        fanout: Fanout,
        part: PartInfo,
        permit: Arc<Permit>,
    ) -> Result<Commit, StoreError> {
        let (set, target) = (self.clone(), fanout.states.target);
        let drain_guard = self.resources.background_writes.subscribe();
        let (sender, receiver) = oneshot::channel();
        self.environment.spawn_task(async move {
            let mut result = finish_commit(fanout).await;
            if needs_markers(part.version) && let Ok(commit) = &result {
                result = set.store_marker(target.upload, part, &commit.receipts).await.and(result);
            }
            drop((permit, drain_guard));
            let is_abandoned = result.is_err() && needs_refusals(target.version);
            if sender.send(result).is_err() {
                mark_rare_branch!("a part commits after its client has left");
            }
            if is_abandoned && let Err(error) = set.record_abandonment(target).await {
                tracing::warn!(%error, part = target.number, "cannot record that a part has failed");
            }
        });
        receiver.await.unwrap_or(Err(StoreError::OutcomeUnknown))
    }

    async fn record_abandonment(&self, target: ShardTarget) -> Result<(), StoreError> {
        let mut retry = Retry::new(&self.environment, "storing a refusal", ABANDONMENT_TIMEOUT);
        loop {
            let refusal = Record::Refusal(describe_abandonment(target.number, target.version));
            match self.store_record(target.upload, refusal, READ_QUORUM, None).await {
                Ok(()) => return Ok(()),
                Err(cause) => retry.wait_for_next_attempt(cause).await?,
            }
        }
    }
}
