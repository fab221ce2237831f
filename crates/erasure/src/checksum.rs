//! Block checksums that are bound to the block's position.
//!
//! A block is intact if the XOR of the two halves of its checksum equals that of its CRC-64. From
//! cluster version 3, the upper half is a cross-checksum. Before, the checksum was the CRC-64 itself.

use barrow_hashing::Crc64;
use barrow_types::encoding::encode_value;
use barrow_types::{PartNumber, PartVersion, UploadId};

use crate::{CHECKSUM_SIZE, STORED_BLOCK_SIZE};

/// A digest of the upload id, part number and version of one attempt. Each block checksum covers
/// it, the shard index and the stripe index, so an intact block at a wrong position is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartIdentity(pub(crate) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {stripe_index} of shard {shard_index} does not match its checksum")]
pub struct CorruptBlock {
    pub shard_index: usize,
    pub stripe_index: u64,
}

fn fold_halves(value: u64) -> u32 {
    (value ^ value >> u32::BITS) as u32
}

/// Returns the stored checksum of a block that has `crc`.
pub(crate) fn encode_checksum(crc: Crc64, cross_checksum: Option<u32>) -> [u8; CHECKSUM_SIZE] {
    let insert = |upper: u32| u64::from(upper) << u32::BITS | u64::from(fold_halves(crc.0) ^ upper);
    cross_checksum.map_or(crc.0, insert).to_le_bytes()
}

pub(crate) fn matches_checksum(crc: Crc64, checksum: [u8; CHECKSUM_SIZE]) -> bool {
    fold_halves(crc.0) == fold_halves(u64::from_le_bytes(checksum))
}

impl PartIdentity {
    pub fn new(upload_id: UploadId, part_number: PartNumber, version: PartVersion) -> Self {
        Self(Crc64::from_bytes(&encode_value(&(upload_id, part_number, version))).0)
    }

    /// Verifies `stored_blocks`, a run of whole blocks of shard `shard_index` that begins at stripe
    /// `first_stripe`. The caller checks that the run has the expected length.
    pub fn verify_blocks(
        self,
        shard_index: usize,
        first_stripe: u64,
        stored_blocks: &[u8],
    ) -> Result<(), CorruptBlock> {
        for (stripe_index, stored) in (first_stripe..).zip(stored_blocks.chunks(STORED_BLOCK_SIZE))
        {
            let is_valid = stored.split_last_chunk().is_some_and(|(block, checksum)| {
                matches_checksum(
                    self.compute_block_crc(shard_index, stripe_index, &[block]),
                    *checksum,
                )
            });
            if !is_valid {
                return Err(CorruptBlock { shard_index, stripe_index });
            }
        }
        Ok(())
    }

    /// Sets the last bytes of `stored_block` to the checksum of the bytes before them.
    pub(crate) fn write_checksum(
        self,
        shard_index: usize,
        stripe_index: u64,
        cross_checksum: Option<u32>,
        stored_block: &mut [u8],
    ) {
        let (block, checksum) = stored_block.split_at_mut(stored_block.len() - CHECKSUM_SIZE);
        let crc = self.compute_block_crc(shard_index, stripe_index, &[block]);
        checksum.copy_from_slice(&encode_checksum(crc, cross_checksum));
    }

    /// Returns the CRC of the block that is the concatenation of `chunks`.
    pub(crate) fn compute_block_crc(
        self,
        shard_index: usize,
        stripe_index: u64,
        chunks: &[impl AsRef<[u8]>],
    ) -> Crc64 {
        let position = self.compute_position_crc(shard_index, stripe_index);
        chunks.iter().fold(position, |crc, chunk| crc.append_bytes(chunk.as_ref()))
    }

    /// Returns a block's CRC before the block's first byte.
    pub(crate) fn compute_position_crc(self, shard_index: usize, stripe_index: u64) -> Crc64 {
        let position = [self.0, shard_index as u64, stripe_index].map(u64::to_le_bytes);
        Crc64::from_bytes(position.as_flattened())
    }
}
