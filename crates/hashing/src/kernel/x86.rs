//! The AVX-512 kernel and the AVX2 kernel, each with 16 lanes.
//!
//! The vector types are private, and their methods run only below the `target_feature`
//! functions, which [`list_kernels`] offers only if the CPU has the feature.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use bytemuck::cast;
use seq_macro::seq;

use super::rounds::{Pair, Words, compress_block};
use super::{Block, Kernel, LaneInputs, LaneStates};

/// The hardware prefetcher alone does not keep 16 streams supplied from memory.
const PREFETCH_BLOCK_COUNT: usize = 4;

pub(super) fn list_kernels() -> Vec<Kernel> {
    let avx512 = is_x86_feature_detected!("avx512f").then_some(Kernel {
        lane_count: 16,
        // SAFETY: this kernel exists only if the CPU has AVX-512F.
        compress: |states, inputs| unsafe { compress_with_avx512(states, inputs) },
    });
    let avx2 = is_x86_feature_detected!("avx2").then_some(Kernel {
        lane_count: 16,
        // SAFETY: this kernel exists only if the CPU has AVX2.
        compress: |states, inputs| unsafe { compress_with_avx2(states, inputs) },
    });
    avx512.into_iter().chain(avx2).collect()
}

#[target_feature(enable = "avx512f")]
fn compress_with_avx512(states: &mut LaneStates, inputs: &LaneInputs) {
    select_algorithms::<Avx512>(states, inputs);
}

#[target_feature(enable = "avx2")]
fn compress_with_avx2(states: &mut LaneStates, inputs: &LaneInputs) {
    if states.lane_count <= 8 {
        compress_low_lanes(states, inputs);
    } else if !states.has_sha256 {
        compress_md5_pair(states, inputs);
    } else {
        // The state of SHA-256 for a pair does not fit in the registers.
        let mut inputs = *inputs;
        for _ in 0..2 {
            compress_low_lanes(states, &inputs);
            inputs.rotate_left(8);
            states.md5.iter_mut().chain(&mut states.sha256).for_each(|row| row.rotate_left(8));
        }
    }
}

// These two are separate functions, because one of their combined size takes minutes to compile.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn compress_low_lanes(states: &mut LaneStates, inputs: &LaneInputs) {
    select_algorithms::<Avx2>(states, inputs);
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn compress_md5_pair(states: &mut LaneStates, inputs: &LaneInputs) {
    compress_lanes::<Pair<Avx2>, true, false>(states, inputs);
}

trait Vector: Words {
    fn load_lanes(words: &[u32; 16]) -> Self;
    fn store_lanes(self, words: &mut [u32; 16]);

    /// Returns the 16 words of block `index` of each lane.
    fn load_block(inputs: &LaneInputs, index: usize) -> [Self; 16];
}

#[inline(always)]
fn select_algorithms<V: Vector>(states: &mut LaneStates, inputs: &LaneInputs) {
    match (states.has_md5, states.has_sha256) {
        (true, true) => compress_lanes::<V, true, true>(states, inputs),
        (true, false) => compress_lanes::<V, true, false>(states, inputs),
        (false, _) => compress_lanes::<V, false, true>(states, inputs),
    }
}

#[inline(always)]
fn compress_lanes<V: Vector, const WITH_MD5: bool, const WITH_SHA256: bool>(
    states: &mut LaneStates,
    inputs: &LaneInputs,
) {
    let mut md5 = seq!(INDEX in 0..4 { [#(V::load_lanes(&states.md5[INDEX]),)*] });
    let mut sha256 = seq!(INDEX in 0..8 { [#(V::load_lanes(&states.sha256[INDEX]),)*] });
    for index in 0..inputs[0].len() {
        compress_block::<V, WITH_MD5, WITH_SHA256>(
            &mut md5,
            &mut sha256,
            &V::load_block(inputs, index),
        );
    }
    seq!(INDEX in 0..4 { md5[INDEX].store_lanes(&mut states.md5[INDEX]); });
    seq!(INDEX in 0..8 { sha256[INDEX].store_lanes(&mut states.sha256[INDEX]); });
}

#[inline(always)]
fn get_block(input: &[Block], index: usize) -> &Block {
    let upcoming = input.as_ptr().wrapping_add(index + PREFETCH_BLOCK_COUNT);
    // SAFETY: a prefetch accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(upcoming.cast()) };
    &input[index]
}

/// Defines methods that each wrap the result of one expression of intrinsics.
macro_rules! define_methods {
    ($(fn $name:ident $parameters:tt $body:block)*) => {$(
        #[inline(always)]
        fn $name $parameters -> Self {
            // SAFETY: `$body` accesses no memory, and the CPU has its feature; see the module.
            Self(unsafe { $body })
        }
    )*};
}

#[derive(Clone, Copy)]
struct Avx512(__m512i);

impl Words for Avx512 {
    define_methods! {
        fn splat(value: u32) { _mm512_set1_epi32(value as i32) }
        fn add(self, other: Self) { _mm512_add_epi32(self.0, other.0) }
        fn and(self, other: Self) { _mm512_and_epi32(self.0, other.0) }
        fn or(self, other: Self) { _mm512_or_epi32(self.0, other.0) }
        fn xor(self, other: Self) { _mm512_xor_epi32(self.0, other.0) }
        fn shift_right(self, count: u32) { _mm512_srlv_epi32(self.0, Self::splat(count).0) }
        fn rotate_right(self, count: u32) { _mm512_rorv_epi32(self.0, Self::splat(count).0) }
        fn select_bits(self, if_set: Self, if_clear: Self) {
            _mm512_ternarylogic_epi32::<0xca>(self.0, if_set.0, if_clear.0)
        }
        fn make_opaque(self) { make_zmm_opaque(self.0) }
    }
}

impl Vector for Avx512 {
    #[inline(always)]
    fn load_lanes(words: &[u32; 16]) -> Self {
        Self(cast(*words))
    }

    #[inline(always)]
    fn store_lanes(self, words: &mut [u32; 16]) {
        *words = cast(self.0);
    }

    /// Interleaving the two halves of the rows 4 times transposes a 16 x 16 matrix.
    #[inline(always)]
    fn load_block(inputs: &LaneInputs, index: usize) -> [Self; 16] {
        let low = Self::load_lanes(&[0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
        let high = low.add(Self::splat(8));
        let mut rows = seq!(LANE in 0..16 { [#(Self(cast(*get_block(inputs[LANE], index))),)*] });
        for _ in 0..4 {
            rows = seq!(ROW in 0..8 {[#(
                low.permute_words(rows[ROW], rows[8..][ROW]),
                high.permute_words(rows[ROW], rows[8..][ROW]),
            )*]});
        }
        rows
    }
}

impl Avx512 {
    define_methods! {
        fn permute_words(self, first: Self, second: Self) {
            _mm512_permutex2var_epi32(first.0, self.0, second.0)
        }
    }
}

#[derive(Clone, Copy)]
struct Avx2(__m256i);

impl Words for Avx2 {
    define_methods! {
        fn splat(value: u32) { _mm256_set1_epi32(value as i32) }
        fn add(self, other: Self) { _mm256_add_epi32(self.0, other.0) }
        fn and(self, other: Self) { _mm256_and_si256(self.0, other.0) }
        fn or(self, other: Self) { _mm256_or_si256(self.0, other.0) }
        fn xor(self, other: Self) { _mm256_xor_si256(self.0, other.0) }
        fn shift_right(self, count: u32) { _mm256_srlv_epi32(self.0, Self::splat(count).0) }
        fn rotate_right(self, count: u32) {
            self.shift_right(count).or(Self(_mm256_sllv_epi32(self.0, Self::splat(32 - count).0))).0
        }
        fn make_opaque(self) { make_ymm_opaque(self.0) }
    }
}

impl Vector for Avx2 {
    #[inline(always)]
    fn load_lanes(words: &[u32; 16]) -> Self {
        Self(cast::<_, [__m256i; 2]>(*words)[0])
    }

    #[inline(always)]
    fn store_lanes(self, words: &mut [u32; 16]) {
        words[..8].copy_from_slice(&cast::<_, [u32; 8]>(self.0));
    }

    /// Each 128-bit half holds 4 lanes, and is transposed as a 4 x 4 matrix by interleaving twice.
    #[inline(always)]
    fn load_block(inputs: &LaneInputs, index: usize) -> [Self; 16] {
        let blocks: [[__m128i; 4]; 8] =
            seq!(LANE in 0..8 { [#(cast(*get_block(inputs[LANE], index)),)*] });
        let mut words = [Self::splat(0); 16];
        for (quarter, rows) in words.as_chunks_mut().0.iter_mut().enumerate() {
            *rows = seq!(LANE in 0..4 {
                [#(Self(cast([blocks[LANE][quarter], blocks[4..][LANE][quarter]])),)*]
            });
            for _ in 0..2 {
                let [a, b, c, d] = *rows;
                *rows = [a.unpack_low(c), a.unpack_high(c), b.unpack_low(d), b.unpack_high(d)];
            }
        }
        words
    }
}

impl Avx2 {
    define_methods! {
        fn unpack_low(self, other: Self) { _mm256_unpacklo_epi32(self.0, other.0) }
        fn unpack_high(self, other: Self) { _mm256_unpackhi_epi32(self.0, other.0) }
    }
}

impl Vector for Pair<Avx2> {
    #[inline(always)]
    fn load_lanes(words: &[u32; 16]) -> Self {
        let [low, high]: [__m256i; 2] = cast(*words);
        Self(Avx2(low), Avx2(high))
    }

    #[inline(always)]
    fn store_lanes(self, words: &mut [u32; 16]) {
        *words = cast([self.0.0, self.1.0]);
    }

    #[inline(always)]
    fn load_block(inputs: &LaneInputs, index: usize) -> [Self; 16] {
        let high_inputs = seq!(LANE in 8..16 { [#(inputs[LANE],)* #(inputs[LANE],)*] });
        let (low, high) = (Avx2::load_block(inputs, index), Avx2::load_block(&high_inputs, index));
        seq!(WORD in 0..16 { [#(Self(low[WORD], high[WORD]),)*] })
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn make_zmm_opaque(mut value: __m512i) -> __m512i {
    // SAFETY: the template contains no instruction.
    unsafe { asm!("/* {} */", inout(zmm_reg) value, options(pure, nomem, nostack)) };
    value
}

#[inline]
#[target_feature(enable = "avx2")]
fn make_ymm_opaque(mut value: __m256i) -> __m256i {
    // SAFETY: the template contains no instruction.
    unsafe { asm!("/* {} */", inout(ymm_reg) value, options(pure, nomem, nostack)) };
    value
}
