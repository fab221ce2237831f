//! Keeps a full or read-only disk useful for reads of the registers whose changes it cannot store.
//!
//! Its outdated vote shows that it has no later value, but not that the value of the other votes is
//! committed. So it has its peers mark those commits while a write quorum of them is available.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::registers::{DigestGroup, Digests};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CheckWrites, ExchangeStarts};
use barrow_set_client::CallError;
use barrow_types::{MemberIndex, MemberSet, SET_SIZE, WRITE_QUORUM};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::replica::Replica;

const WORKER_NAME: &str = "commit-marks";
const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The groups that a pass works on at once, with one register each.
const GROUP_CONCURRENCY: usize = 8;

#[derive(Debug, thiserror::Error)]
enum CommitMarkError {
    #[error(transparent)]
    Peer(#[from] CallError),
    #[error(transparent)]
    Set(#[from] StoreError),
}

impl Replica {
    pub(crate) async fn run_commit_marks(self: Arc<Self>) {
        let worker = self.workers.register_worker(WORKER_NAME);
        let (mut marked_digests, mut pass_duration) = (None, Duration::ZERO);
        for peer in (0..SET_SIZE).filter(|&peer| peer != self.member).cycle() {
            self.environment.sleep_until_tick(PASS_INTERVAL + pass_duration).await;
            let started_at = Instant::now();
            if self.update_backlog(|it| it.has_refused_changes) {
                let pass = self.mark_missed_commits(peer, marked_digests.as_ref());
                marked_digests = worker.track_run(pass).await.or(marked_digests);
            } else if self.workers.get_current_error(WORKER_NAME).is_some() {
                worker.record_success();
            }
            pass_duration = started_at.elapsed();
        }
    }

    /// Skips the groups that still have the `marked_digests` of the previous pass, and returns the
    /// digests of this one.
    async fn mark_missed_commits(
        &self,
        peer: MemberIndex,
        marked_digests: Option<&Digests>,
    ) -> Result<Digests, CommitMarkError> {
        let reply = self.set.call_member(peer, &ExchangeStarts(Default::default())).await?;
        let digests = reply.value.group_digests;
        let mut groups =
            self.disk.get_registers().get_group_digests().list_differing_groups(&digests);
        if let Some(changed) = marked_digests.map(|it| it.list_differing_groups(&digests)) {
            groups.retain(|group| changed.contains(group));
        }
        let passes = stream::iter(groups).map(|group| self.mark_group(peer, group));
        // One register that fails must not keep the other groups from their marks.
        let results: Vec<_> = passes.buffer_unordered(GROUP_CONCURRENCY).collect().await;
        results.into_iter().collect::<Result<(), _>>().map(|()| digests)
    }

    async fn mark_group(
        &self,
        peer: MemberIndex,
        group: DigestGroup,
    ) -> Result<(), CommitMarkError> {
        let mut pages = Box::pin(self.list_peer_versions(peer, group));
        while let Some(mut versions) = pages.try_next().await? {
            versions.retain(|(_, version)| !version.accepted.is_commit_mark());
            let outdated = self.disk.get_registers().select_outdated(versions).await;
            for id in outdated.map_err(CallError::Disk)? {
                self.check_writable_peers().await?;
                self.set.mark_commit(id).await?;
            }
        }
        Ok(())
    }

    /// A round without a write quorum would only unsettle a register, and one on full disks would take
    /// the space that deletions need.
    async fn check_writable_peers(&self) -> Result<(), StoreError> {
        let replies = self.set.call_members(!MemberSet::from_iter([self.member]), &CheckWrites);
        let writable = replies.filter(|(_, reply)| {
            ready(reply.as_ref().is_ok_and(|it| !it.report.is_reserve_critical()))
        });
        match writable.take(WRITE_QUORUM).count().await {
            WRITE_QUORUM => Ok(()),
            count => Err(StoreError::from_write_quorum(self.set.id, count)),
        }
    }
}
