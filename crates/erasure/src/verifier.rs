//! Verifies a shard while it arrives in chunks of any size.

use barrow_hashing::Crc64;

use crate::checksum::matches_checksum;
use crate::{CHECKSUM_SIZE, CorruptBlock, PartIdentity, STORED_BLOCK_SIZE};

/// Verifies each block of one shard as soon as its checksum has arrived. It copies no block.
pub struct ShardVerifier {
    identity: PartIdentity,
    shard_index: usize,
    shard_length: u64,
    /// Bytes of the shard that have arrived.
    offset: u64,
    /// Covers the bytes of the current block that have arrived.
    crc: Crc64,
    /// The bytes of the current block's checksum that have arrived.
    checksum: [u8; CHECKSUM_SIZE],
}

impl ShardVerifier {
    pub fn new(identity: PartIdentity, shard_index: usize, shard_length: u64) -> Self {
        let crc = identity.compute_position_crc(shard_index, 0);
        Self { identity, shard_index, shard_length, offset: 0, crc, checksum: [0; CHECKSUM_SIZE] }
    }

    /// Verifies the next bytes of the shard. Bytes past `shard_length` are an error.
    pub fn verify_chunk(&mut self, mut chunk: &[u8]) -> Result<(), CorruptBlock> {
        while !chunk.is_empty() {
            let stripe_index = self.offset / STORED_BLOCK_SIZE as u64;
            let block_end = self.shard_length.min((stripe_index + 1) * STORED_BLOCK_SIZE as u64);
            let remaining_size = (block_end - self.offset) as usize;
            let consumed_size;
            if remaining_size > CHECKSUM_SIZE {
                consumed_size = chunk.len().min(remaining_size - CHECKSUM_SIZE);
                self.crc = self.crc.append_bytes(&chunk[..consumed_size]);
            } else {
                consumed_size = chunk.len().min(remaining_size);
                self.checksum[CHECKSUM_SIZE - remaining_size..][..consumed_size]
                    .copy_from_slice(&chunk[..consumed_size]);
                let is_complete = consumed_size == remaining_size;
                if consumed_size == 0 || (is_complete && !matches_checksum(self.crc, self.checksum))
                {
                    return Err(CorruptBlock { shard_index: self.shard_index, stripe_index });
                }
            }
            chunk = &chunk[consumed_size..];
            self.offset += consumed_size as u64;
            if self.offset == block_end {
                self.crc = self.identity.compute_position_crc(self.shard_index, stripe_index + 1);
            }
        }
        Ok(())
    }
}
