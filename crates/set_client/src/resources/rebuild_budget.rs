//! The memory that all rebuilds of a node share.

use std::collections::BTreeMap;
use std::sync::Arc;

use barrow_disk_types::IoClass;
use barrow_types::{Limit, SetId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::read::window::{MAX_WINDOW_BYTES, STANDARD_WINDOW_BYTES};

/// For the rebuilds at the clients' priority, and again for the others, which must not delay them.
const CLASS_BUDGET_BYTES: usize = 768 << 20;
/// That of the others. Its small value is the memory of one rebuild.
const REPAIR_BUDGET_BYTES: Limit<usize> = Limit::new(CLASS_BUDGET_BYTES, OVERHEAD_BYTES);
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

/// The memory of one rebuild in the budget of its set, but not yet in that of the node.
pub struct SetReservation {
    part_size: u64,
    permit: OwnedSemaphorePermit,
    node_semaphore: Arc<Semaphore>,
    node_bytes: usize,
}

impl RebuildBudget {
    /// Waits until the budget of `set` has the memory to rebuild a part of `part_size` bytes.
    pub async fn reserve_set_memory(
        &self,
        set: SetId,
        class: IoClass,
        part_size: u64,
    ) -> SetReservation {
        let is_client = class == IoClass::Client;
        let get_semaphore = |set, limit| {
            let mut semaphores = self.0.lock();
            semaphores
                .entry((is_client, set))
                .or_insert_with(|| Semaphore::new(limit).into())
                .clone()
        };
        let bytes = compute_memory(part_size, MAX_WINDOW_BYTES);
        let node_limit = if is_client { CLASS_BUDGET_BYTES } else { REPAIR_BUDGET_BYTES.get() };
        SetReservation {
            part_size,
            permit: acquire_bytes(get_semaphore(Some(set), SET_BUDGET_BYTES), bytes).await,
            node_semaphore: get_semaphore(None, node_limit),
            node_bytes: bytes.min(node_limit),
        }
    }
}

impl SetReservation {
    /// Returns whether [`Self::reserve_node_memory`] would return at once.
    pub fn has_node_memory(&self) -> bool {
        self.node_semaphore.available_permits() >= self.node_bytes
    }

    /// `choose_window_bytes` runs after the wait, in which the speed of the disks may have changed or
    /// become known.
    pub async fn reserve_node_memory(
        self,
        choose_window_bytes: impl FnOnce() -> usize,
    ) -> RebuildMemory {
        let mut permits = [self.permit, acquire_bytes(self.node_semaphore, self.node_bytes).await];
        let window_bytes = choose_window_bytes();
        let bytes = compute_memory(self.part_size, window_bytes);
        for permit in &mut permits {
            drop(permit.split(permit.num_permits().saturating_sub(bytes)));
        }
        RebuildMemory { window_bytes, permits: Mutex::new(permits.into()) }
    }
}

async fn acquire_bytes(semaphore: Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    semaphore.acquire_many_owned(bytes as u32).await.expect("the semaphore is never closed")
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

    impl RebuildBudget {
        async fn reserve_memory(
            &self,
            set: SetId,
            class: IoClass,
            part_size: u64,
            choose_window_bytes: impl FnOnce() -> usize,
        ) -> RebuildMemory {
            let reservation = self.reserve_set_memory(set, class, part_size).await;
            reservation.reserve_node_memory(choose_window_bytes).await
        }
    }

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
