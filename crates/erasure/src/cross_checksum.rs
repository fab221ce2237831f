//! Checksums of data blocks that are stored on other shards, so that 8 shards verify each other.
//!
//! A data block stores the CRC-32C of the preceding data block of its stripe, cyclically. A parity
//! block stores the CRC-32C of all 8 such values. The polynomial differs from that of the block
//! checksums, so an error that preserves those is still detected.

use std::array;

use crc_fast::{CrcAlgorithm, Digest};

use crate::{CHECKSUM_SIZE, DATA_SHARD_COUNT, SHARD_COUNT, STORED_BLOCK_SIZE};

/// Returns the data shard that stores the cross-checksums of data shard `shard_index`.
pub fn get_verifying_shard(shard_index: usize) -> usize {
    (shard_index + 1) % DATA_SHARD_COUNT
}

/// Returns the cross-checksum that each shard stores for a stripe. Each block is a list of chunks.
pub(crate) fn compute_cross_checksums(
    data_blocks: &[Vec<impl AsRef<[u8]>>; DATA_SHARD_COUNT],
) -> [u32; SHARD_COUNT] {
    let crcs = data_blocks.each_ref().map(|chunks| compute_crc32c(chunks));
    let mut checksums = [combine_crcs(crcs); SHARD_COUNT];
    for (index, crc) in crcs.into_iter().enumerate() {
        checksums[get_verifying_shard(index)] = crc;
    }
    checksums
}

/// Returns whether cross-checksums confirm the data blocks `shard_indexes` of one stripe.
///
/// `false` means that a block is wrong, or that `stored_blocks` lack the cross-checksums.
/// `known_crcs` has the values of [`compute_block_crcs`] that the caller has for this stripe.
pub fn matches_cross_checksums(
    stored_blocks: [Option<&[u8]>; SHARD_COUNT],
    known_crcs: [Option<u32>; DATA_SHARD_COUNT],
    mut shard_indexes: impl Iterator<Item = usize>,
) -> bool {
    let blocks = stored_blocks.map(|stored| stored?.split_last_chunk::<CHECKSUM_SIZE>());
    let stored = blocks.map(|block| Some((u64::from_le_bytes(*block?.1) >> u32::BITS) as u32));
    let crcs: [_; DATA_SHARD_COUNT] = array::from_fn(|index| {
        let (block, _) = blocks[index]?;
        Some(known_crcs[index].unwrap_or_else(|| compute_crc32c(&[block])))
    });
    let has_all_data = crcs.iter().all(Option::is_some);
    let stripe_crc = combine_crcs(crcs.map(Option::unwrap_or_default));
    (has_all_data && stored[DATA_SHARD_COUNT..].contains(&Some(stripe_crc)))
        || shard_indexes
            .all(|index| crcs[index].is_some() && crcs[index] == stored[get_verifying_shard(index)])
}

/// Returns the CRC-32C of each of `stored_blocks`, a verified run of blocks.
pub fn compute_block_crcs(stored_blocks: &[u8]) -> Vec<u32> {
    // The last blocks are the most likely to be still in the CPU cache.
    let blocks = stored_blocks.chunks(STORED_BLOCK_SIZE).rev();
    let mut crcs: Vec<_> =
        blocks.map(|stored| compute_crc32c(&[&stored[..stored.len() - CHECKSUM_SIZE]])).collect();
    crcs.reverse();
    crcs
}

fn combine_crcs(crcs: [u32; DATA_SHARD_COUNT]) -> u32 {
    compute_crc32c(&[crcs.map(u32::to_le_bytes).as_flattened()])
}

/// Returns the CRC-32C of the concatenation of `chunks`.
pub fn compute_crc32c(chunks: &[impl AsRef<[u8]>]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    chunks.iter().for_each(|chunk| digest.update(chunk.as_ref()));
    digest.finalize() as u32
}
