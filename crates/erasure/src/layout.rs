//! Conversions between offsets in a part and offsets in its shards.

use std::ops::Range;

use crate::{CHECKSUM_SIZE, DATA_SHARD_COUNT, STORED_BLOCK_SIZE, STRIPE_SIZE};

/// The stripes of a part of known size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartLayout {
    part_size: u64,
}

/// Bytes that are contiguous both in a part and in one of its data shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataExtent {
    pub stripe_index: u64,
    pub shard_index: usize,
    pub shard_offset: u64,
    pub length: usize,
}

impl PartLayout {
    pub fn new(part_size: u64) -> Self {
        Self { part_size }
    }

    pub fn get_stripe_count(self) -> u64 {
        self.part_size.div_ceil(STRIPE_SIZE as u64)
    }

    /// Returns the length of each of the 12 shards, checksums included.
    pub fn get_shard_length(self) -> u64 {
        self.part_size.div_ceil(DATA_SHARD_COUNT as u64)
            + self.get_stripe_count() * CHECKSUM_SIZE as u64
    }

    /// Returns the indexes of the stripes that the bytes `part_range` overlap.
    pub fn get_stripe_range(self, part_range: Range<u64>) -> Range<u64> {
        part_range.start / STRIPE_SIZE as u64..part_range.end.div_ceil(STRIPE_SIZE as u64)
    }

    /// Returns the byte range that `stripes` occupy in each shard.
    pub fn get_shard_range(self, stripes: Range<u64>) -> Range<u64> {
        let get_offset =
            |stripe: u64| self.get_shard_length().min(stripe * STORED_BLOCK_SIZE as u64);
        get_offset(stripes.start)..get_offset(stripes.end)
    }

    /// Returns where the bytes `part_range` are stored, in the order of the part.
    pub fn get_data_extents(self, part_range: Range<u64>) -> impl Iterator<Item = DataExtent> {
        let mut offset = part_range.start;
        let end = part_range.end.min(self.part_size);
        std::iter::from_fn(move || {
            let extent = (offset < end).then(|| self.get_first_extent(offset..end))?;
            offset += extent.length as u64;
            Some(extent)
        })
    }

    fn get_first_extent(self, part_range: Range<u64>) -> DataExtent {
        let stripe_index = part_range.start / STRIPE_SIZE as u64;
        let stripe_start = stripe_index * STRIPE_SIZE as u64;
        let stripe_size = (self.part_size - stripe_start).min(STRIPE_SIZE as u64);
        let block_size = stripe_size.div_ceil(DATA_SHARD_COUNT as u64);
        let offset_in_stripe = part_range.start - stripe_start;
        let offset_in_block = offset_in_stripe % block_size;
        DataExtent {
            stripe_index,
            shard_index: (offset_in_stripe / block_size) as usize,
            shard_offset: stripe_index * STORED_BLOCK_SIZE as u64 + offset_in_block,
            length: (block_size - offset_in_block).min(part_range.end - part_range.start) as usize,
        }
    }
}
