//! The memory that all rebuilds of a node share.

use std::collections::BTreeMap;
use std::sync::Arc;

use barrow_disk_types::IoClass;
use barrow_types::SetId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::read::window::{MAX_WINDOW_BYTES, STANDARD_WINDOW_BYTES};

/// For the rebuilds at the clients' priority, and again for the others, which must not delay them.
const CLASS_BUDGET_BYTES: usize = 768 << 20;
/// Eight whole parts of 64 MiB keep 11 hard disks reading. The rest is for other sets beside a slow one.
const SET_BUDGET_BYTES: usize = 640 << 20;
/// The streams, tasks and padding of a rebuild.
const OVERHEAD_BYTES: usize = 256 << 10;

/// Whether the class is that of clients, and the set. `None` stands for all sets.
type Scope = (bool, Option<SetId>);

#[derive(Default)]
pub struct RebuildBudget(Mutex<BTreeMap<Scope, Arc<Semaphore>>>);

/// The share of the budget that one rebuild holds.
pub struct RebuildMemory {
    /// The size of the windows that it may read.
    pub window_bytes: usize,
    permits: Mutex<Vec<OwnedSemaphorePermit>>,
}

impl RebuildMemory {
    /// Lets other rebuilds start, once this one holds no more blocks.
    pub fn release_memory(&self) {
        self.permits.lock().clear();
    }
}

impl RebuildBudget {
    /// Waits for the memory to rebuild a part of `size` bytes. `choose_window_bytes` runs after the
    /// wait, in which the speed of the disks may have changed or become known.
    pub async fn reserve_memory(
        &self,
        set: SetId,
        class: IoClass,
        size: u64,
        choose_window_bytes: impl FnOnce() -> usize,
    ) -> RebuildMemory {
        let (mut permits, max_bytes) = (Vec::new(), compute_memory(size, MAX_WINDOW_BYTES));
        for (set, limit) in [(Some(set), SET_BUDGET_BYTES), (None, CLASS_BUDGET_BYTES)] {
            let key = (class == IoClass::Client, set);
            let semaphore =
                self.0.lock().entry(key).or_insert_with(|| Semaphore::new(limit).into()).clone();
            permits.extend(semaphore.acquire_many_owned(max_bytes as u32).await);
        }
        let window_bytes = choose_window_bytes();
        let surplus_bytes = max_bytes - compute_memory(size, window_bytes);
        permits.iter_mut().for_each(|permit| drop(permit.split(surplus_bytes)));
        RebuildMemory { window_bytes, permits: Mutex::new(permits) }
    }
}

/// One window is read while the previous one is encoded to 12 shards, in standard windows.
fn compute_memory(part_size: u64, window_bytes: usize) -> usize {
    let read_bytes = part_size.min(2 * window_bytes as u64) as usize;
    read_bytes + read_bytes.min(STANDARD_WINDOW_BYTES) * 3 / 2 + OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn one_set_leaves_memory_to_other_sets_and_to_the_other_class() {
        let budget = RebuildBudget::default();
        let reserve_all = |set, class| {
            let reserve = || {
                budget
                    .reserve_memory(SetId(set), class, 64 << 20, || MAX_WINDOW_BYTES)
                    .now_or_never()
            };
            Vec::from_iter(std::iter::from_fn(reserve))
        };
        let reservations = [0, 1, 2].map(|set| reserve_all(set, IoClass::Repair));
        assert_eq!(reservations.each_ref().map(Vec::len), [8, 2, 0]);
        assert_eq!(reserve_all(0, IoClass::Client).len(), 8);
        reservations.iter().flatten().for_each(RebuildMemory::release_memory);
        assert_eq!(reserve_all(2, IoClass::Repair).len(), 8);
    }

    #[test]
    fn rebuild_with_standard_windows_returns_the_rest_of_its_memory() {
        let budget = RebuildBudget::default();
        let reserve = || {
            budget
                .reserve_memory(SetId(0), IoClass::Repair, 64 << 20, || STANDARD_WINDOW_BYTES)
                .now_or_never()
        };
        assert_eq!(Vec::from_iter(std::iter::from_fn(reserve)).len(), 20);
    }
}
