//! Returns every register to 12 copies while its disks vote.
//!
//! A disk misses changes while it is partitioned, stalled or overloaded. Each voting disk therefore
//! compares digests with one peer after another. At least 9 of its 11 peers have any acknowledged
//! change, so it finds a missed one within three comparisons.

use std::sync::Arc;
use std::time::Duration;

use barrow_types::SET_SIZE;
use tokio::time::sleep;

use super::transfer::Source;
use crate::replica::Replica;
use crate::state::Backlog;

/// In sync, one comparison costs one call of under 1 KB and no I/O.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(2);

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

    pub(crate) fn update_backlog<T>(&self, update: impl FnOnce(&mut Backlog) -> T) -> T {
        update(&mut self.backlog.lock())
    }

    pub(crate) async fn run_anti_entropy(self: Arc<Self>) {
        let worker = self.workers.register_worker("anti-entropy");
        let markers = self.workers.register_worker("markers");
        sleep(self.environment.generate_jitter(COMPARISON_INTERVAL)).await;
        for peer in (0..SET_SIZE).cycle().skip(self.member + 1) {
            sleep(COMPARISON_INTERVAL).await;
            if !self.is_serving() {
                continue;
            }
            markers.record_run(self.copy_remaining_markers().await);
            if peer != self.member {
                worker.record_run(self.compare_with_peer(Source::WithData(peer)).await);
            }
        }
    }
}
