//! MD5 and SHA-256 over whole blocks, for one message or for one message per SIMD lane.

mod constants;
mod rounds;
mod scalar;
#[cfg(target_arch = "x86_64")]
mod x86;

use barrow_types::Md5Digest;
use bytemuck::cast;
use sha2::block_api::compress256;

use crate::Sha256Digest;

pub(crate) const BLOCK_SIZE: usize = 64;
pub(crate) const MAX_LANE_COUNT: usize = 16;

pub(crate) type Block = [u8; BLOCK_SIZE];
/// The same number of blocks for every lane.
pub(crate) type LaneInputs<'a> = [&'a [Block]; MAX_LANE_COUNT];

/// The chaining values of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HashState {
    md5: Option<[u32; 4]>,
    sha256: Option<[u32; 8]>,
}

impl HashState {
    pub const MD5: Self = Self { md5: Some(constants::MD5_INITIAL_STATE), sha256: None };
    pub const SHA256: Self = Self { md5: None, sha256: Some(constants::SHA256_INITIAL_STATE) };
    pub const MD5_AND_SHA256: Self = Self { md5: Self::MD5.md5, ..Self::SHA256 };

    pub fn compress_blocks(&mut self, blocks: &[Block]) {
        if let Some(md5) = &mut self.md5 {
            scalar::compress_md5(md5, blocks);
        }
        if let Some(sha256) = &mut self.sha256 {
            compress256(sha256, blocks);
        }
    }

    /// Like [`Self::compress_blocks`] for two messages, whose inputs have the same length.
    pub fn compress_pair([first, second]: [&mut Self; 2], inputs: [&[Block]; 2]) {
        let (Some(first_md5), Some(second_md5)) = (&mut first.md5, &mut second.md5) else {
            first.compress_blocks(inputs[0]);
            return second.compress_blocks(inputs[1]);
        };
        scalar::compress_md5_pair([first_md5, second_md5], inputs);
        for (state, blocks) in [first, second].into_iter().zip(inputs) {
            if let Some(sha256) = &mut state.sha256 {
                compress256(sha256, blocks);
            }
        }
    }

    /// Pads `tail`, the bytes after the last whole block of a message of `length` bytes.
    pub fn finish(self, tail: &[u8], length: u64) -> (Option<Md5Digest>, Option<Sha256Digest>) {
        let bit_length = length * 8;
        let zero_count = (2 * BLOCK_SIZE - tail.len() - 1 - size_of::<u64>()) % BLOCK_SIZE;
        let pad_tail =
            |length: [u8; 8]| [tail, &[0x80], &[0; BLOCK_SIZE][..zero_count], &length].concat();
        let md5 = self.md5.map(|mut md5| {
            scalar::compress_md5(&mut md5, pad_tail(bit_length.to_le_bytes()).as_chunks().0);
            cast(md5.map(u32::to_le_bytes))
        });
        let sha256 = self.sha256.map(|mut sha256| {
            compress256(&mut sha256, pad_tail(bit_length.to_be_bytes()).as_chunks().0);
            cast(sha256.map(u32::to_be_bytes))
        });
        (md5, sha256)
    }
}

/// The chaining values of all lanes, indexed by word and then by lane.
#[derive(Default)]
pub(crate) struct LaneStates {
    md5: [[u32; MAX_LANE_COUNT]; 4],
    sha256: [[u32; MAX_LANE_COUNT]; 8],
    /// The number of lanes that were loaded.
    lane_count: usize,
    has_md5: bool,
    has_sha256: bool,
}

impl LaneStates {
    pub fn load_lane(&mut self, lane: usize, state: &HashState) {
        self.lane_count = self.lane_count.max(lane + 1);
        self.has_md5 |= state.md5.is_some();
        self.has_sha256 |= state.sha256.is_some();
        let md5 = self.md5.iter_mut().zip(state.md5.iter().flatten());
        let sha256 = self.sha256.iter_mut().zip(state.sha256.iter().flatten());
        md5.chain(sha256).for_each(|(row, word)| row[lane] = *word);
    }

    pub fn store_lane(&self, lane: usize, state: &mut HashState) {
        state.md5 = state.md5.map(|_| self.md5.each_ref().map(|row| row[lane]));
        state.sha256 = state.sha256.map(|_| self.sha256.each_ref().map(|row| row[lane]));
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Kernel {
    pub lane_count: usize,
    /// Compresses the first `lane_count` inputs. The states of further lanes become undefined.
    pub compress: fn(&mut LaneStates, &LaneInputs),
}

/// Returns the SIMD kernels that this CPU supports, fastest first.
pub(crate) fn list_kernels() -> Vec<Kernel> {
    cfg_select! {
        target_arch = "x86_64" => x86::list_kernels(),
        _ => Vec::new(),
    }
}
