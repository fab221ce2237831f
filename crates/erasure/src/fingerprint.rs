//! Digests of shards that the code relates in the same way as the shards themselves.
//!
//! A fingerprint is linear over GF(2^8), so those of a part's 12 shards form a codeword. Comparing
//! 8 bytes of each shard therefore shows whether the shards agree. It does not resist an attacker.

use crate::{CHECKSUM_SIZE, DATA_SHARD_COUNT, SHARD_COUNT, STORED_BLOCK_SIZE, is_codeword};

/// The lowest bit of each byte.
const LOW_BITS: u64 = u64::MAX / 0xff;
/// The field's polynomial without its highest term.
const FIELD_POLYNOMIAL: u64 = 0x1d;

/// The default is the fingerprint of no blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    /// Appends a run of whole blocks. It skips their checksums, which are not linear in the field.
    pub fn append_blocks(&mut self, stored_blocks: &[u8]) {
        for stored in stored_blocks.chunks(STORED_BLOCK_SIZE) {
            let (words, rest) = stored[..stored.len() - CHECKSUM_SIZE].as_chunks();
            words.iter().for_each(|&word| self.append_word(u64::from_le_bytes(word)));
            rest.iter().for_each(|&byte| self.append_word(byte.into()));
        }
    }

    /// Appends 8 bytes, such as another fingerprint. The step is invertible, so it loses no error.
    pub fn append_word(&mut self, word: u64) {
        let high_bits = self.0 >> 7 & LOW_BITS;
        let doubled = (self.0 << 1 & !LOW_BITS) ^ (high_bits * FIELD_POLYNOMIAL);
        self.0 = doubled ^ self.0.rotate_left(u8::BITS) ^ word;
    }

    /// Returns whether `fingerprints`, by shard index, prove that a shard is wrong. That takes 9.
    pub fn has_conflict(fingerprints: [Option<Self>; SHARD_COUNT]) -> bool {
        // The upper half stands in for a block checksum.
        let blocks = fingerprints.map(|it| Some(u128::from(it?.0).to_le_bytes()));
        blocks.iter().flatten().count() > DATA_SHARD_COUNT
            && !is_codeword(blocks.each_ref().map(|block| Some(&block.as_ref()?[..])))
    }
}
