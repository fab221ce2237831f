//! The MD5 kernel for a single message.

use super::Block;
use super::rounds::{Words, compress_block};

pub(super) fn compress_md5(md5: &mut [u32; 4], blocks: &[Block]) {
    for block in blocks {
        let words = block.as_chunks().0;
        let words = std::array::from_fn(|index| u32::from_le_bytes(words[index]));
        compress_block::<u32, true, false>(md5, &mut [0; 8], &words);
    }
}

impl Words for u32 {
    #[inline(always)]
    fn splat(value: u32) -> Self {
        value
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        self & other
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        self | other
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        self ^ other
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        self >> bit_count
    }

    #[inline(always)]
    fn rotate_right(self, bit_count: u32) -> Self {
        u32::rotate_right(self, bit_count)
    }

    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    #[inline(always)]
    fn make_opaque(mut self) -> Self {
        // SAFETY: the template contains no instruction.
        unsafe {
            std::arch::asm!("/* {:e} */", inout(reg) self, options(pure, nomem, nostack, preserves_flags))
        };
        self
    }
}
