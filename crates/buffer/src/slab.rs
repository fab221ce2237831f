//! Anonymous memory mappings, each divided into slots of equal size.
//!
//! Slabs of large slots are huge pages. A direct write from 4 KiB pages needs one scatter segment
//! per page, which halves the throughput of some devices. See `journal/cpu.md`.

#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut};
use std::slice;
use std::sync::Arc;

use memmap2::{Advice, MmapMut, MmapRaw};

use crate::ALIGNMENT;

const HUGE_PAGE_SIZE: usize = 2 << 20;
const MAX_SLOT_COUNT: usize = 16;

/// Exclusive access to one range of a slab. The slab is unmapped with its last slot.
pub(crate) struct Slot {
    slab: Arc<MmapRaw>,
    offset: usize,
    capacity: usize,
}

/// Returns the number of slots in a slab of slots of `capacity` bytes.
pub(crate) fn count_slots(capacity: usize) -> usize {
    (HUGE_PAGE_SIZE / capacity).clamp(1, MAX_SLOT_COUNT)
}

/// Maps a slab and returns its slots. `capacity` is a power of two of at least [`ALIGNMENT`].
pub(crate) fn allocate_slab(capacity: usize) -> Vec<Slot> {
    let size = capacity * count_slots(capacity);
    let alignment = if size >= HUGE_PAGE_SIZE { HUGE_PAGE_SIZE } else { ALIGNMENT };
    let mapping = MmapMut::map_anon(size + alignment - ALIGNMENT)
        .unwrap_or_else(|error| panic!("cannot allocate {size} bytes: {error}"));
    let slab = Arc::new(MmapRaw::from(mapping));
    let start = slab.as_ptr().align_offset(alignment);
    if alignment == HUGE_PAGE_SIZE {
        // A kernel without transparent huge pages refuses this, and uses small pages.
        let _ = slab.advise_range(Advice::HugePage, start, size);
    }
    let offsets = (start..start + size).step_by(capacity);
    offsets.map(|offset| Slot { slab: slab.clone(), offset, capacity }).collect()
}

impl Slot {
    /// Returns a number that is equal for the slots of one slab.
    pub(crate) fn get_slab_address(&self) -> usize {
        self.slab.as_ptr().addr()
    }
}

impl Deref for Slot {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is inside the initialized mapping, and no other slot overlaps it.
        unsafe { slice::from_raw_parts(self.slab.as_ptr().add(self.offset), self.capacity) }
    }
}

impl DerefMut for Slot {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(self.slab.as_mut_ptr().add(self.offset), self.capacity) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_disjoint_and_inside_their_slab() {
        for capacity in (12..24).map(|exponent| 1 << exponent) {
            let mut slots = allocate_slab(capacity);
            slots.iter_mut().zip(1..).for_each(|(slot, value)| slot.fill(value));
            for (slot, value) in slots.into_iter().zip(1..) {
                assert!(slot.offset + capacity <= slot.slab.len());
                assert!(*slot == vec![value; capacity]);
            }
        }
    }
}
