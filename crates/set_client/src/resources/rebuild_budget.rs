//! The memory that all rebuilds of a node share.

use std::collections::BTreeMap;
use std::sync::Arc;

use barrow_disk::IoClass;
use barrow_types::SetId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::read::window::STANDARD_WINDOW_BYTES;

/// For the rebuilds at the clients' priority, and again for the others, which must not delay them.
const CLASS_BUDGET_BYTES: usize = 768 << 20;
/// Leaves room for other sets beside a slow one.
const SET_BUDGET_BYTES: usize = CLASS_BUDGET_BYTES / 2;
/// The streams, tasks and padding of a rebuild.
const OVERHEAD_BYTES: usize = 256 << 10;

/// Whether the class is that of clients, and the set. `None` stands for all sets.
type Scope = (bool, Option<SetId>);

#[derive(Default)]
pub struct RebuildBudget(Mutex<BTreeMap<Scope, Arc<Semaphore>>>);

impl RebuildBudget {
    /// Waits for the memory to rebuild a part of `size` bytes, which the returned permits hold.
    pub async fn reserve_memory(
        &self,
        set: SetId,
        class: IoClass,
        size: u64,
    ) -> Vec<OwnedSemaphorePermit> {
        // One window is prefetched, one is decoded, and one is encoded to 12 shards.
        let window_bytes = size.min(STANDARD_WINDOW_BYTES as u64) as usize;
        let byte_count = (window_bytes * 7 / 2 + OVERHEAD_BYTES) as u32;
        let mut permits = Vec::new();
        for (set, limit) in [(Some(set), SET_BUDGET_BYTES), (None, CLASS_BUDGET_BYTES)] {
            let key = (class == IoClass::Client, set);
            let semaphore =
                self.0.lock().entry(key).or_insert_with(|| Semaphore::new(limit).into()).clone();
            permits.extend(semaphore.acquire_many_owned(byte_count).await);
        }
        permits
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn one_set_takes_half_of_its_class_and_none_of_the_other() {
        let budget = RebuildBudget::default();
        let reserve_all = |set, class| {
            let reserve = || budget.reserve_memory(SetId(set), class, u64::MAX).now_or_never();
            Vec::from_iter(std::iter::from_fn(reserve))
        };
        let reservations = [0, 1, 2].map(|set| reserve_all(set, IoClass::Repair));
        assert_eq!(reservations.each_ref().map(Vec::len), [13, 13, 1]);
        assert_eq!(reserve_all(0, IoClass::Client).len(), 13);
        drop(reservations);
        assert_eq!(reserve_all(2, IoClass::Repair).len(), 13);
    }
}
