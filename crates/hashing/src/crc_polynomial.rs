//! The CRC of a concatenation, from the CRCs of its two halves.
//!
//! `crc_fast::checksum_combine` squares bit matrices, which is too slow for a Complete of 10,000
//! parts. See `journal/hashing.md`.

use barrow_types::ChecksumAlgorithm;

/// Arithmetic modulo the polynomial of a reflected CRC: the highest bit is the constant term.
#[derive(Clone, Copy)]
pub(crate) struct CrcPolynomial {
    coefficients: u64,
    width: u32,
}

impl CrcPolynomial {
    pub(crate) fn for_algorithm(algorithm: ChecksumAlgorithm) -> Option<Self> {
        let (coefficients, width) = match algorithm {
            ChecksumAlgorithm::Crc32 => (0xedb8_8320, 32),
            ChecksumAlgorithm::Crc32c => (0x82f6_3b78, 32),
            ChecksumAlgorithm::Crc64Nvme => (0x9a6c_9329_ac4b_c9b5, 64),
            ChecksumAlgorithm::Sha1 | ChecksumAlgorithm::Sha256 => return None,
        };
        Some(Self { coefficients, width })
    }

    /// Returns `first_crc * x^(8 * second_length) + second_crc`, by square and multiply.
    pub(crate) fn combine_crcs(self, first_crc: u64, second_crc: u64, second_length: u64) -> u64 {
        let mut shifted_crc = first_crc;
        let mut power = 1 << (self.width - 1 - u8::BITS);
        for bit in 0..u64::BITS - second_length.leading_zeros() {
            if second_length >> bit & 1 == 1 {
                shifted_crc = self.multiply_terms(shifted_crc, power);
            }
            power = self.multiply_terms(power, power);
        }
        shifted_crc ^ second_crc
    }

    fn multiply_terms(self, left: u64, right: u64) -> u64 {
        (0..self.width).fold(0, |product, bit| {
            (product >> 1) ^ ((product & 1) * self.coefficients) ^ ((right >> bit & 1) * left)
        })
    }
}
