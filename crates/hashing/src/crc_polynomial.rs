//! The CRC of a concatenation, from the CRCs of its two halves.
//!
//! `crc_fast::checksum_combine` squares bit matrices, which is too slow for a Complete of 10,000
//! parts. See `journal/hashing.md`.

use barrow_types::ChecksumAlgorithm;

/// Arithmetic modulo the polynomial of a reflected CRC: the highest bit is the constant term.
#[derive(Clone, Copy)]
pub(crate) struct CrcPolynomial {
    pub coefficients: u64,
    width: u32,
}

impl CrcPolynomial {
    pub(crate) const CRC64_NVME: Self = Self { coefficients: 0x9a6c_9329_ac4b_c9b5, width: 64 };

    pub(crate) fn for_algorithm(algorithm: ChecksumAlgorithm) -> Option<Self> {
        let (coefficients, width) = match algorithm {
            ChecksumAlgorithm::Crc32 => (0xedb8_8320, 32),
            ChecksumAlgorithm::Crc32c => (0x82f6_3b78, 32),
            ChecksumAlgorithm::Crc64Nvme => return Some(Self::CRC64_NVME),
            ChecksumAlgorithm::Sha1 | ChecksumAlgorithm::Sha256 => return None,
        };
        Some(Self { coefficients, width })
    }

    /// Returns `first_crc * x^(8 * second_length) + second_crc`.
    pub(crate) fn combine_crcs(self, first_crc: u64, second_crc: u64, second_length: u64) -> u64 {
        self.multiply_terms(first_crc, self.compute_shift(second_length)) ^ second_crc
    }

    /// Returns `x^(8 * byte_count)`, by square and multiply.
    pub(crate) fn compute_shift(self, byte_count: u64) -> u64 {
        let mut shift = 1 << (self.width - 1);
        let mut power = 1 << (self.width - 1 - u8::BITS);
        for bit in 0..u64::BITS - byte_count.leading_zeros() {
            if byte_count >> bit & 1 == 1 {
                shift = self.multiply_terms(shift, power);
            }
            power = self.multiply_terms(power, power);
        }
        shift
    }

    pub(crate) fn multiply_terms(self, left: u64, right: u64) -> u64 {
        (0..self.width).fold(0, |product, bit| {
            (product >> 1) ^ ((product & 1) * self.coefficients) ^ ((right >> bit & 1) * left)
        })
    }
}
