//! Returns every register to 12 copies while its disks vote.
//!
//! A disk misses changes while it is partitioned, stalled or overloaded. Each voting disk therefore
//! compares digests with one peer after another. At least 9 of its 11 peers have any acknowledged
//! change, so it finds a missed one within three comparisons.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::registers::DigestGroup;
use barrow_types::{DiskId, MemberIndex, SET_SIZE, UploadRef};
use tokio::time::sleep;

use super::Peers;
use super::messages::ExchangeStarts;
use crate::local_disks::LocalDisk;
use crate::{CallError, Store};

/// In sync, one comparison costs one call of under 1 KB and no I/O.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);

/// What a disk knows that it still has to do.
#[derive(Default)]
pub(super) struct Backlog {
    /// Registers in which a peer was found to be ahead.
    pub lagging_counts: BTreeMap<DigestGroup, usize>,
    /// Uploads whose markers depend on a peer that did not answer.
    pub undecided_uploads: BTreeSet<UploadRef>,
    /// The disk's start, while it has merged too few peers to count toward a write quorum.
    pub read_only_start: Option<StartVector>,
}

pub(crate) fn start_tasks(store: &Store) {
    for disk in store.map.list_disks(store.node) {
        store.environment.spawn_task(store.clone().run_anti_entropy(disk));
    }
}

impl Store {
    /// Returns how many registers the local disk at `disk_index` is known to be behind in. A key
    /// counts while the disk lacks the markers of one of its uploads, because the set cannot
    /// tolerate 4 further state losses until it has them.
    pub fn get_lagging_register_count(&self, disk_index: u16) -> usize {
        let backlogs = self.catch_up.backlogs.lock();
        backlogs.get(&disk_index).map_or(0, |backlog| {
            backlog.lagging_counts.values().sum::<usize>() + backlog.undecided_uploads.len()
        })
    }

    pub(super) fn update_backlog<T>(
        &self,
        disk: &LocalDisk,
        update: impl FnOnce(&mut Backlog) -> T,
    ) -> T {
        update(self.catch_up.backlogs.lock().entry(disk.id.index).or_default())
    }

    async fn run_anti_entropy(self, id: DiskId) {
        let (set, member) = self.map.locate_disk(id);
        sleep(self.environment.generate_jitter(COMPARISON_INTERVAL)).await;
        for peer in (0..SET_SIZE).cycle().skip(member + 1) {
            sleep(COMPARISON_INTERVAL).await;
            let Some(disk) = self.get_ready_disk(id.index) else { continue };
            self.retry_undecided_markers(&disk).await;
            if peer != member
                && let Err(error) = self.compare_with_peer(&disk, peer).await
            {
                tracing::debug!(set = set.0, member, peer, %error, "anti-entropy failed");
            }
        }
    }

    async fn compare_with_peer(
        &self,
        disk: &LocalDisk,
        peer: MemberIndex,
    ) -> Result<(), CallError> {
        let peer_id = self.map.get_members(disk.set)[peer];
        let summary = self.call_disk(peer_id, &ExchangeStarts(StartVector::default())).await?;
        self.merge_peer(disk, peer, summary.value).await
    }

    async fn retry_undecided_markers(&self, disk: &LocalDisk) {
        let uploads = self.update_backlog(disk, |backlog| backlog.undecided_uploads.clone());
        if let Err(error) = self.copy_markers_of(disk, Peers::for_disk(disk), uploads).await {
            tracing::debug!(set = disk.set.0, disk.member, %error, "copying markers failed");
        }
    }
}
