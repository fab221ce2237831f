//! The MD5 kernels for general-purpose registers.

use std::array;

use super::Block;
use super::rounds::{Pair, Words, compress_block};

pub(super) fn compress_md5(md5: &mut [u32; 4], blocks: &[Block]) {
    for block in blocks {
        compress_block::<u32, true, false>(md5, &mut [0; 8], &load_words(block));
    }
}

/// Compresses two messages, whose inputs have the same length.
pub(super) fn compress_md5_pair([first, second]: [&mut [u32; 4]; 2], inputs: [&[Block]; 2]) {
    let mut md5 = array::from_fn(|index| Pair(first[index], second[index]));
    for (first_block, second_block) in inputs[0].iter().zip(inputs[1]) {
        let blocks = (load_words(first_block), load_words(second_block));
        let words = array::from_fn(|index| Pair(blocks.0[index], blocks.1[index]));
        compress_block::<_, true, false>(&mut md5, &mut [Pair(0, 0); 8], &words);
    }
    (*first, *second) = (md5.map(|pair| pair.0), md5.map(|pair| pair.1));
}

#[inline(always)]
fn load_words(block: &Block) -> [u32; 16] {
    let words = block.as_chunks().0;
    array::from_fn(|index| u32::from_le_bytes(words[index]))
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
