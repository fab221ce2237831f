//! CRC-64/NVME with 256-bit carry-less multiplication.
//!
//! `crc-fast` has kernels of 128 and 512 bits only, so it runs at half speed on a CPU with
//! VPCLMULQDQ but without AVX-512, such as Zen 3. See `journal/cpu.md`.

use crc_fast::{CrcAlgorithm, Digest};

use crate::crc_polynomial::CrcPolynomial;

/// The CRC-64/NVME of some bytes. The default is that of none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crc64(pub u64);

/// The effect that appending a fixed number of bytes has on a [`Crc64`].
#[derive(Clone, Copy)]
pub struct Crc64Shift(u64);

impl Crc64Shift {
    pub fn new(byte_count: usize) -> Self {
        Self(CrcPolynomial::CRC64_NVME.compute_shift(byte_count as u64))
    }
}

impl Crc64 {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::default().append_bytes(bytes)
    }

    #[must_use]
    pub fn append_bytes(self, bytes: &[u8]) -> Self {
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, !self.0);
        update_digest(&mut digest, bytes);
        Self(digest.finalize())
    }

    /// Given that `self` covers the bytes of `old_prefix` and then those of `shift`, returns the
    /// CRC with `new_prefix` in place of `old_prefix`. It reads no bytes.
    #[must_use]
    pub fn replace_prefix(self, old_prefix: Self, new_prefix: Self, shift: Crc64Shift) -> Self {
        Self(
            self.0 ^ CrcPolynomial::CRC64_NVME.multiply_terms(old_prefix.0 ^ new_prefix.0, shift.0),
        )
    }
}

fn update_digest(digest: &mut Digest, bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    let bytes =
        if is_x86_feature_detected!("avx512f") { bytes } else { x86::update_groups(digest, bytes) };
    digest.update(bytes);
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    /// Four vectors, which hide the latency of a multiplication.
    const GROUP_SIZE: usize = 128;
    /// Multiplying the two halves of a 128-bit lane by these moves it one group forward.
    const FOLD_CONSTANTS: [u64; 2] =
        [compute_power(8 * GROUP_SIZE + 63), compute_power(8 * GROUP_SIZE - 1)];

    type Group = [u8; GROUP_SIZE];

    /// Returns x to the power of `exponent` modulo the polynomial, with reflected bits.
    const fn compute_power(mut exponent: usize) -> u64 {
        let mut power = 1 << 63;
        while exponent > 0 {
            power = (power >> 1) ^ ((power & 1) * CrcPolynomial::CRC64_NVME.coefficients);
            exponent -= 1;
        }
        power
    }

    /// Appends the whole groups of `bytes` if the CPU has the instructions, and returns the rest.
    pub(super) fn update_groups<'a>(digest: &mut Digest, bytes: &'a [u8]) -> &'a [u8] {
        let ([first, groups @ ..], rest) = bytes.as_chunks() else { return bytes };
        if !(is_x86_feature_detected!("vpclmulqdq") && is_x86_feature_detected!("avx2")) {
            return bytes;
        }
        // SAFETY: the CPU has both features.
        let folded = unsafe { fold_groups(digest.get_state(), first, groups) };
        *digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, 0);
        digest.update(&folded);
        rest
    }

    /// Returns one group that has, from a state of 0, the CRC that all groups have from `state`.
    #[target_feature(enable = "vpclmulqdq,avx2")]
    fn fold_groups(state: u64, first: &Group, groups: &[Group]) -> Group {
        let constants: __m256i = cast([FOLD_CONSTANTS; 2]);
        let mut sums: [__m256i; 4] = cast(*first);
        sums[0] = _mm256_xor_si256(sums[0], cast([state, 0, 0, 0]));
        for group in groups {
            for (sum, data) in sums.iter_mut().zip(cast::<_, [__m256i; 4]>(*group)) {
                let low = _mm256_clmulepi64_epi128::<0x00>(*sum, constants);
                let high = _mm256_clmulepi64_epi128::<0x11>(*sum, constants);
                *sum = _mm256_xor_si256(_mm256_xor_si256(low, data), high);
            }
        }
        cast(sums)
    }

    #[test]
    fn folding_matches_the_library_at_every_length_and_from_any_state() {
        let mut bytes = vec![0; 70_000];
        fastrand::Rng::with_seed(1).fill(&mut bytes);
        for length in (0..1000).chain([65_528]) {
            let start = length % 67;
            let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
            digest.update(&bytes[..start]);
            let rest = update_groups(&mut digest, &bytes[start..start + length]);
            digest.update(rest);
            assert_eq!(
                digest.finalize(),
                crc_fast::crc64_nvme(&bytes[..start + length]),
                "length {length}"
            );
        }
    }
}
