//! Returns every register to 12 copies while its disks vote.
//!
//! A disk misses changes while it is partitioned, stalled or overloaded. Each voting disk therefore
//! compares digests with one peer after another. At least 9 of its 11 peers have any acknowledged
//! change, so it finds a missed one within three comparisons.

use std::sync::Arc;
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::DiskState;
use barrow_protocol::messages::{ExchangeStarts, PeerSummary};
use barrow_set_client::CallError;
use barrow_types::{MemberIndex, MemberSet, SET_SIZE, WRITE_QUORUM};
use futures::StreamExt;
use tokio::time::{Instant, sleep};

use crate::replica::Replica;
use crate::state::Backlog;

/// In sync, one comparison costs one call of under 1 KB and no I/O.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
const DIGEST_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A disk and this many serving peers include one that has any acknowledged change.
const WITNESS_COUNT: usize = SET_SIZE - WRITE_QUORUM;

impl Replica {
    /// Returns how many registers the disk is known to be behind in. A key counts while the disk lacks
    /// the markers of one of its uploads, because the set cannot tolerate 4 further state losses until
    /// it has them.
    pub fn get_lagging_register_count(&self) -> usize {
        let backlog = self.backlog.lock();
        backlog.lagging_counts.values().sum::<usize>()
            + backlog.undecided_uploads.len()
            + backlog.deferred_uploads.len()
    }

    /// Returns whether the disk lacks the markers of uploads that were open when it caught up.
    pub fn lacks_markers(&self) -> bool {
        let backlog = self.backlog.lock();
        !backlog.undecided_uploads.is_empty() || !backlog.deferred_uploads.is_empty()
    }

    /// Returns whether the disk has fsynced every change that was acknowledged before `time`. If
    /// the background comparisons do not prove that yet, it first merges the fastest peers.
    pub async fn synchronize_registers(&self, time: Instant) -> bool {
        let select_witnesses = || -> MemberSet {
            let compared_at = self.backlog.lock().compared_at;
            (0..SET_SIZE).filter(|&peer| compared_at[peer] >= Some(time)).collect()
        };
        if select_witnesses().len() >= WITNESS_COUNT {
            return true;
        }
        let peers = !(select_witnesses() | MemberSet::from_iter([self.member]));
        let started_at = Instant::now();
        let mut replies = self.set.call_members(peers, &ExchangeStarts(StartVector::default()));
        while select_witnesses().len() < WITNESS_COUNT {
            let Some((peer, reply)) = replies.next().await else { return false };
            if let Ok(reply) = reply {
                // If the merge fails, the next peer replaces this one.
                let _ = self.merge_witness(peer, reply.report.state, reply.value, started_at).await;
            }
        }
        true
    }

    /// Waits until `peer` has everything that this disk has now. Each group of their digests must be
    /// equal once, which also happens while both accept changes.
    pub async fn wait_until_peer_has_registers(&self, peer: MemberIndex) -> Result<(), CallError> {
        let list_differing_groups = async || {
            let reply = self.set.call_member(peer, &ExchangeStarts(StartVector::default())).await?;
            let digests = self.disk.get_registers().get_group_digests();
            Ok::<_, CallError>(digests.list_differing_groups(&reply.value.group_digests))
        };
        let mut remaining = list_differing_groups().await?;
        while !remaining.is_empty() {
            sleep(DIGEST_POLL_INTERVAL).await;
            let differing = list_differing_groups().await?;
            remaining.retain(|group| differing.contains(group));
        }
        Ok(())
    }

    async fn run_comparison(&self, peer: MemberIndex) -> Result<(), CallError> {
        let started_at = Instant::now();
        let reply = self.set.call_member(peer, &ExchangeStarts(StartVector::default())).await?;
        self.merge_witness(peer, reply.report.state, reply.value, started_at).await
    }

    /// `summary` answers a call that was sent at `started_at`.
    async fn merge_witness(
        &self,
        peer: MemberIndex,
        state: DiskState,
        summary: PeerSummary,
        started_at: Instant,
    ) -> Result<(), CallError> {
        self.merge_peer(peer, summary).await?;
        // A peer that is catching up may have been rolled back.
        if state == DiskState::Serving {
            let compared_at = &mut self.backlog.lock().compared_at[peer];
            *compared_at = Some(started_at).max(*compared_at);
        }
        Ok(())
    }

    pub(crate) fn update_backlog<T>(&self, update: impl FnOnce(&mut Backlog) -> T) -> T {
        update(&mut self.backlog.lock())
    }

    pub(crate) async fn run_anti_entropy(self: Arc<Self>) {
        let worker = self.workers.register_worker("anti-entropy");
        let markers = self.workers.register_worker("markers");
        sleep(self.environment.generate_jitter(COMPARISON_INTERVAL)).await;
        for peer in (0..SET_SIZE).cycle().skip(self.member + 1) {
            self.environment.sleep_until_tick(COMPARISON_INTERVAL).await;
            if !self.is_serving() {
                continue;
            }
            markers.track_run(self.copy_remaining_markers()).await;
            if peer != self.member {
                worker.track_run(self.run_comparison(peer)).await;
            }
        }
    }
}
