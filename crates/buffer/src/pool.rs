//! Free lists of slots, one per power-of-two capacity.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::ALIGNMENT;
use crate::slab::{Slot, allocate_slab, count_slots};

pub(crate) struct Pool {
    max_idle_bytes: usize,
    free_lists: Mutex<FreeLists>,
}

struct FreeLists {
    by_capacity: BTreeMap<usize, FreeList>,
    /// The size of all idle slabs.
    idle_bytes: usize,
}

#[derive(Default)]
struct FreeList {
    /// The free slots of slabs that are in use, by slab address. Taking from the lowest address
    /// lets the other slabs become idle.
    partial_slabs: BTreeMap<usize, Vec<Slot>>,
    idle_slabs: Vec<Vec<Slot>>,
}

impl Pool {
    pub(crate) const fn new(max_idle_bytes: usize) -> Self {
        let free_lists = FreeLists { by_capacity: BTreeMap::new(), idle_bytes: 0 };
        Self { max_idle_bytes, free_lists: Mutex::new(free_lists) }
    }

    /// Returns a slot of at least `length` bytes.
    pub(crate) fn acquire_slot(&self, length: usize) -> Slot {
        let capacity = length.max(ALIGNMENT).next_power_of_two();
        let FreeLists { by_capacity, idle_bytes } = &mut *self.free_lists.lock();
        let list = by_capacity.entry(capacity).or_default();
        let mut slots = if let Some((_, slots)) = list.partial_slabs.pop_first() {
            slots
        } else if let Some(slots) = list.idle_slabs.pop() {
            *idle_bytes -= capacity * slots.len();
            slots
        } else {
            allocate_slab(capacity)
        };
        let slot = slots.pop().expect("a listed slab has a free slot");
        if !slots.is_empty() {
            list.partial_slabs.insert(slot.get_slab_address(), slots);
        }
        slot
    }

    pub(crate) fn release_slot(&self, slot: Slot) {
        // Declared first, so that the slabs are unmapped after the lock is released.
        let mut evicted = Vec::new();
        let mut free_lists = self.free_lists.lock();
        free_lists.push_slot(slot);
        while free_lists.idle_bytes > self.max_idle_bytes {
            evicted.push(free_lists.evict_slab());
        }
    }
}

impl FreeLists {
    fn push_slot(&mut self, slot: Slot) {
        let (capacity, address) = (slot.len(), slot.get_slab_address());
        let list = self.by_capacity.entry(capacity).or_default();
        let slots = list.partial_slabs.entry(address).or_default();
        slots.push(slot);
        if slots.len() == count_slots(capacity) {
            self.idle_bytes += capacity * slots.len();
            list.idle_slabs.extend(list.partial_slabs.remove(&address));
        }
    }

    /// Takes from the list with the most idle bytes, so that a capacity that is no longer in demand
    /// cannot occupy the whole pool.
    fn evict_slab(&mut self) -> Option<Vec<Slot>> {
        let (capacity, list) = (self.by_capacity.iter_mut()).max_by_key(|(capacity, list)| {
            **capacity * count_slots(**capacity) * list.idle_slabs.len()
        })?;
        let slots = list.idle_slabs.pop()?;
        self.idle_bytes -= capacity * slots.len();
        Some(slots)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_released_slot_is_reused_without_zeroing() {
        let pool = Pool::new(1 << 20);
        let mut slot = pool.acquire_slot(5000);
        slot[4999] = 7;
        pool.release_slot(slot);
        assert_eq!(pool.acquire_slot(8192)[4999], 7);
    }

    #[test]
    fn a_full_pool_stays_bounded_and_admits_another_capacity() {
        let pool = Pool::new(1 << 20);
        let slots: Vec<_> = (0..1000).map(|_| pool.acquire_slot(ALIGNMENT)).collect();
        slots.into_iter().for_each(|slot| pool.release_slot(slot));
        pool.release_slot(pool.acquire_slot(4 * ALIGNMENT));

        let free_lists = pool.free_lists.lock();
        assert_eq!(free_lists.idle_bytes, 1 << 20);
        assert_eq!(free_lists.by_capacity[&(4 * ALIGNMENT)].idle_slabs.len(), 1);
        assert!(free_lists.by_capacity.values().all(|list| list.partial_slabs.is_empty()));
    }
}
