//! Digests of shards that the code relates in the same way as the shards themselves.
//!
//! A fingerprint is linear over GF(2^8), so those of a part's 12 shards form a codeword. Comparing
//! 8 bytes of each shard therefore shows whether the shards agree. It does not resist an attacker.
//!
//! The words of a shard are the coefficients of a polynomial over GF(2^64), and the fingerprint is
//! its value at a key that is random for each attempt. A polynomial of degree n has at most n roots, so
//! any errors in n words cancel for at most n of the 2^64 keys. The field is built on the code's own
//! field, because the linearity needs that: its elements are 8 bytes, modulo x^8 + x^3 + x + 9.

use std::array;

use crate::{
    CHECKSUM_SIZE, DATA_SHARD_COUNT, PartIdentity, SHARD_COUNT, STORED_BLOCK_SIZE, is_codeword,
};

/// The lowest bit of each byte.
const LOW_BITS: u64 = u64::MAX / 0xff;
/// The polynomial of GF(2^8) without its highest term.
const FIELD_POLYNOMIAL: u64 = 0x1d;

/// Multiplies each byte by 2 in GF(2^8).
fn double_bytes(word: u64) -> u64 {
    (word << 1 & !LOW_BITS) ^ ((word >> 7 & LOW_BITS) * FIELD_POLYNOMIAL)
}

fn multiply_by_x(word: u64) -> u64 {
    let carry = word >> 56;
    let carry_times_9 = double_bytes(double_bytes(double_bytes(carry))) ^ carry;
    word << 8 ^ carry << 24 ^ carry << 8 ^ carry_times_9
}

/// The products of one element of GF(2^64) with every value of each byte of a word.
struct ProductTable([[u64; 256]; 8]);

impl ProductTable {
    fn new(mut factor: u64) -> Self {
        Self(array::from_fn(|_| {
            let (mut products, mut bit_product) = ([0; 256], factor);
            for bit in (0..u8::BITS).map(|index| 1 << index) {
                (0..bit).for_each(|lower| products[bit + lower] = bit_product ^ products[lower]);
                bit_product = double_bytes(bit_product);
            }
            factor = multiply_by_x(factor);
            products
        }))
    }

    fn multiply_word(&self, word: u64) -> u64 {
        let bytes = word.to_le_bytes().into_iter().zip(&self.0);
        bytes.fold(0, |sum, (byte, products)| sum ^ products[usize::from(byte)])
    }
}

/// The default is the fingerprint of no blocks. Those of different parts are combined by XOR.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    /// Appends a run of whole blocks of the attempt `identity`. It skips their checksums, which are
    /// not linear in the field.
    pub fn append_blocks(&mut self, identity: PartIdentity, stored_blocks: &[u8]) {
        let key = ProductTable::new(identity.0);
        let append_word = |sum, word| key.multiply_word(sum ^ word);
        for stored in stored_blocks.chunks(STORED_BLOCK_SIZE) {
            let (words, rest) = stored[..stored.len() - CHECKSUM_SIZE].as_chunks();
            let words = words.iter().map(|&word| u64::from_le_bytes(word));
            self.0 = words.chain(rest.iter().map(|&byte| byte.into())).fold(self.0, append_word);
        }
    }

    /// Returns whether `fingerprints`, by shard index, prove that a shard is wrong. That takes 9.
    pub fn has_conflict(fingerprints: [Option<Self>; SHARD_COUNT]) -> bool {
        // The upper half stands in for a block checksum.
        let blocks = fingerprints.map(|it| Some(u128::from(it?.0).to_le_bytes()));
        blocks.iter().flatten().count() > DATA_SHARD_COUNT
            && !is_codeword(blocks.each_ref().map(|block| Some(&block.as_ref()?[..])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only in a field can an element have the order 2^64 - 1.
    #[test]
    fn x_generates_every_nonzero_element() {
        let compute_power = |exponent: u64| {
            (0..u64::BITS).rev().fold(1, |power, bit| {
                let square = ProductTable::new(power).multiply_word(power);
                if exponent >> bit & 1 == 1 { multiply_by_x(square) } else { square }
            })
        };
        let primes = [3, 5, 17, 257, 641, 65_537, 6_700_417];
        assert_eq!(primes.iter().product::<u64>(), u64::MAX);
        assert_eq!(compute_power(u64::MAX), 1);
        assert!(primes.iter().all(|prime| compute_power(u64::MAX / prime) != 1));
    }
}
