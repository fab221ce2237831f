//! Free lists of anonymous memory mappings, one per power-of-two capacity.

use std::collections::{BTreeMap, VecDeque};

use memmap2::MmapMut;
use parking_lot::Mutex;

use crate::ALIGNMENT;

pub(crate) struct Pool {
    max_idle_bytes: usize,
    free_lists: Mutex<FreeLists>,
}

struct FreeLists {
    /// The back of each list was released last, so it is the most likely to be in the CPU cache.
    by_capacity: BTreeMap<usize, VecDeque<MmapMut>>,
    idle_bytes: usize,
}

impl Pool {
    pub(crate) const fn new(max_idle_bytes: usize) -> Self {
        let free_lists = FreeLists { by_capacity: BTreeMap::new(), idle_bytes: 0 };
        Self { max_idle_bytes, free_lists: Mutex::new(free_lists) }
    }

    /// Returns a mapping of at least `length` bytes.
    pub(crate) fn acquire_memory(&self, length: usize) -> MmapMut {
        let capacity = length.max(ALIGNMENT).next_power_of_two();
        let reused = self.free_lists.lock().pop_newest(capacity);
        reused.unwrap_or_else(|| {
            MmapMut::map_anon(capacity)
                .unwrap_or_else(|error| panic!("cannot allocate {capacity} bytes: {error}"))
        })
    }

    pub(crate) fn release_memory(&self, memory: MmapMut) {
        // Declared first, so that the mappings are unmapped after the lock is released.
        let mut evicted = Vec::new();
        let mut free_lists = self.free_lists.lock();
        free_lists.idle_bytes += memory.len();
        free_lists.by_capacity.entry(memory.len()).or_default().push_back(memory);
        while free_lists.idle_bytes > self.max_idle_bytes {
            evicted.push(free_lists.evict_memory());
        }
    }
}

impl FreeLists {
    fn pop_newest(&mut self, capacity: usize) -> Option<MmapMut> {
        let memory = self.by_capacity.get_mut(&capacity)?.pop_back()?;
        self.idle_bytes -= capacity;
        Some(memory)
    }

    /// Takes from the list with the most bytes, so that a capacity that is no longer in demand
    /// cannot occupy the whole pool.
    fn evict_memory(&mut self) -> Option<MmapMut> {
        let (capacity, list) =
            self.by_capacity.iter_mut().max_by_key(|(capacity, list)| *capacity * list.len())?;
        self.idle_bytes -= capacity;
        list.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_memory_is_reused_without_zeroing() {
        let pool = Pool::new(1 << 20);
        let mut memory = pool.acquire_memory(5000);
        memory[4999] = 7;
        pool.release_memory(memory);
        assert_eq!(pool.acquire_memory(8192)[4999], 7);
    }

    #[test]
    fn a_full_pool_stays_bounded_and_admits_another_capacity() {
        let pool = Pool::new(16 * ALIGNMENT);
        let mappings: Vec<_> = (0..100).map(|_| pool.acquire_memory(ALIGNMENT)).collect();
        mappings.into_iter().for_each(|memory| pool.release_memory(memory));
        pool.release_memory(pool.acquire_memory(4 * ALIGNMENT));

        let mut free_lists = pool.free_lists.lock();
        assert_eq!(free_lists.idle_bytes, 16 * ALIGNMENT);
        assert!(free_lists.pop_newest(4 * ALIGNMENT).is_some());
    }
}
