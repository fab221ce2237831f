//! The compression functions of MD5 (RFC 1321) and SHA-256 (FIPS 180-4), for any lane count.
//!
//! Everything is inlined and unrolled, so that it compiles with the caller's CPU features and the
//! state stays in registers.

use seq_macro::seq;

use super::constants::{MD5_CONSTANTS, MD5_ROTATIONS, SHA256_CONSTANTS};

/// One 32-bit word of each lane.
pub(super) trait Words: Copy {
    fn splat(value: u32) -> Self;
    /// Wraps on overflow.
    fn add(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn shift_right(self, bit_count: u32) -> Self;
    fn rotate_right(self, bit_count: u32) -> Self;

    /// Returns `self`. Overrides stop the optimizer from reassociating a sum across this point.
    #[inline(always)]
    fn make_opaque(self) -> Self {
        self
    }

    #[inline(always)]
    fn not(self) -> Self {
        self.xor(Self::splat(u32::MAX))
    }

    /// Takes each bit from `if_set` or from `if_clear`, according to that bit of `self`.
    #[inline(always)]
    fn select_bits(self, if_set: Self, if_clear: Self) -> Self {
        self.and(if_set.xor(if_clear)).xor(if_clear)
    }
}

/// Twice the lanes of `W`. A step of MD5 waits for the previous one, so the second half costs little.
#[derive(Clone, Copy)]
pub(super) struct Pair<W>(pub W, pub W);

/// Defines methods that apply to both halves. Parameters after `;` are not pairs.
macro_rules! define_pair_methods {
    ($($name:ident($($vector:ident)? $(; $count:ident)?)),*) => {$(
        #[inline(always)]
        fn $name(self $(, $vector: Self)? $(, $count: u32)?) -> Self {
            Self(self.0.$name($($vector.0)? $($count)?), self.1.$name($($vector.1)? $($count)?))
        }
    )*};
}

impl<W: Words> Words for Pair<W> {
    #[inline(always)]
    fn splat(value: u32) -> Self {
        Self(W::splat(value), W::splat(value))
    }

    define_pair_methods! {
        add(other), and(other), or(other), xor(other),
        shift_right(; count), rotate_right(; count), make_opaque()
    }
}

/// Compresses one block, given as little-endian words, into `md5`, `sha256` or both.
///
/// MD5 is one chain of dependent instructions and leaves most execution units idle. Alternating
/// its steps with those of SHA-256 fills them.
#[inline(always)]
pub(super) fn compress_block<W: Words, const WITH_MD5: bool, const WITH_SHA256: bool>(
    md5: &mut [W; 4],
    sha256: &mut [W; 8],
    block: &[W; 16],
) {
    let (mut md5_variables, mut sha256_variables, mut schedule) = (*md5, *sha256, *block);
    seq!(STEP in 0..64 {
        if WITH_MD5 {
            md5_variables = run_md5_step(md5_variables, block, STEP);
        }
        if WITH_SHA256 {
            let word = advance_schedule(&mut schedule, STEP);
            sha256_variables = run_sha256_step(sha256_variables, word, STEP);
        }
    });
    if WITH_MD5 {
        seq!(INDEX in 0..4 { md5[INDEX] = md5[INDEX].add(md5_variables[INDEX]); });
    }
    if WITH_SHA256 {
        seq!(INDEX in 0..8 { sha256[INDEX] = sha256[INDEX].add(sha256_variables[INDEX]); });
    }
}

#[inline(always)]
fn run_md5_step<W: Words>([a, b, c, d]: [W; 4], block: &[W; 16], step: usize) -> [W; 4] {
    let round = step / 16;
    let word = block[[step, 5 * step + 1, 3 * step + 5, 7 * step][round] % 16];
    // Only `b` comes from the previous step. The other terms are summed first, off the critical path.
    let (early_term, late_term) = match round {
        0 => (W::splat(0), b.select_bits(c, d)),
        1 => (d.not().and(c), d.and(b)),
        2 => (W::splat(0), c.xor(d).make_opaque().xor(b)),
        _ => (W::splat(0), d.not().or(b).xor(c)),
    };
    let early_sum = word.add(W::splat(MD5_CONSTANTS[step])).add(a).add(early_term).make_opaque();
    let rotated = early_sum.add(late_term).rotate_right(32 - MD5_ROTATIONS[round][step % 4]);
    [d, rotated.add(b), b, c]
}

/// Returns word `step` of the SHA-256 message schedule. `schedule` holds the last 16 words.
#[inline(always)]
fn advance_schedule<W: Words>(schedule: &mut [W; 16], step: usize) -> W {
    let oldest = schedule[step % 16];
    schedule[step % 16] = if step < 16 {
        // SHA-256 reads big-endian words.
        W::splat(0xff00_ff00).select_bits(oldest.rotate_right(8), oldest.rotate_right(24))
    } else {
        let (x, y) = (schedule[(step + 1) % 16], schedule[(step + 14) % 16]);
        let sigma_0 = x.rotate_right(7).xor(x.rotate_right(18)).xor(x.shift_right(3));
        let sigma_1 = y.rotate_right(17).xor(y.rotate_right(19)).xor(y.shift_right(10));
        oldest.add(sigma_0).add(schedule[(step + 9) % 16]).add(sigma_1)
    };
    schedule[step % 16]
}

#[inline(always)]
fn run_sha256_step<W: Words>([a, b, c, d, e, f, g, h]: [W; 8], word: W, step: usize) -> [W; 8] {
    let sigma_0 = a.rotate_right(2).xor(a.rotate_right(13)).xor(a.rotate_right(22));
    let sigma_1 = e.rotate_right(6).xor(e.rotate_right(11)).xor(e.rotate_right(25));
    let majority = b.xor(c).select_bits(a, c);
    let early_sum = word.add(W::splat(SHA256_CONSTANTS[step])).add(h).make_opaque();
    let sum = early_sum.add(e.select_bits(f, g)).make_opaque().add(sigma_1);
    [sigma_0.add(majority).make_opaque().add(sum), a, b, c, d.add(sum), e, f, g]
}
