//! Hashes several messages at once, whatever the boundaries of their chunks.

use std::collections::VecDeque;
use std::{array, mem};

use barrow_types::Md5Digest;
use bytes::{Buf, Bytes};

use crate::Sha256Digest;
use crate::kernel::{BLOCK_SIZE, HashState, Kernel, LaneStates};

/// Runs of one body that may wait to be hashed. A short run may retain a larger receive buffer.
pub(crate) const MAX_QUEUED_RUNS: usize = 512;
/// The messages that general-purpose registers hash at once. A SIMD kernel costs the same however
/// few lanes are in use, so it is faster only for more.
pub(crate) const SCALAR_LANE_COUNT: usize = 2;

pub(crate) struct Lane {
    pub state: HashState,
    /// The input that is not hashed yet. Each run is one or more whole blocks.
    pub runs: VecDeque<Bytes>,
}

impl Lane {
    /// Removes `length` bytes of the first run.
    fn consume_bytes(&mut self, length: usize) {
        self.runs[0].advance(length);
        self.runs.pop_front_if(|run| run.is_empty());
    }
}

/// Cuts the chunks of a message into runs. It copies only the blocks that span chunks.
#[derive(Default)]
pub(crate) struct BlockSplitter {
    tail: Vec<u8>,
    length: u64,
}

impl BlockSplitter {
    pub fn split_chunk(&mut self, mut chunk: Bytes) -> impl Iterator<Item = Bytes> + use<> {
        self.length += chunk.len() as u64;
        let missing_length = (BLOCK_SIZE - self.tail.len()) % BLOCK_SIZE;
        self.tail.extend_from_slice(&chunk.split_to(missing_length.min(chunk.len())));
        let spanning_block =
            (self.tail.len() == BLOCK_SIZE).then(|| mem::take(&mut self.tail).into());
        let run = chunk.split_to(chunk.len() - chunk.len() % BLOCK_SIZE);
        self.tail.extend_from_slice(&chunk);
        spanning_block.into_iter().chain((!run.is_empty()).then_some(run))
    }

    /// Returns the bytes after the last run.
    pub fn get_tail(&self) -> &[u8] {
        &self.tail
    }

    /// Returns the digests of the message, given the `state` after all its runs.
    pub fn finish(&self, state: HashState) -> (Option<Md5Digest>, Option<Sha256Digest>) {
        state.finish(&self.tail, self.length)
    }
}

/// Returns `kernel` if it is the fastest way to hash `message_count` messages.
fn select_kernel(kernel: Option<Kernel>, message_count: usize) -> Option<Kernel> {
    kernel.filter(|_| message_count > SCALAR_LANE_COUNT)
}

/// Returns the size of a full batch when there are `message_count` messages.
pub(crate) fn count_usable_lanes(kernel: Option<Kernel>, message_count: usize) -> usize {
    let scalar_count = message_count.min(SCALAR_LANE_COUNT);
    select_kernel(kernel, message_count).map_or(scalar_count, |kernel| kernel.lane_count)
}

/// Hashes all runs of `lanes`.
pub(crate) fn hash_lanes<'a>(kernel: Option<Kernel>, lanes: impl Iterator<Item = &'a mut Lane>) {
    let mut active: Vec<_> = lanes.filter(|lane| !lane.runs.is_empty()).collect();
    while let Some(kernel) = select_kernel(kernel, active.len()) {
        let lane_count = kernel.lane_count.min(active.len());
        compress_shortest_run(kernel, &mut active[..lane_count]);
        active.retain(|lane| !lane.runs.is_empty());
    }
    while let [first, second, ..] = &mut active[..] {
        let length = first.runs[0].len().min(second.runs[0].len());
        let inputs = [&first.runs[0], &second.runs[0]].map(|run| run[..length].as_chunks().0);
        HashState::compress_pair([&mut first.state, &mut second.state], inputs);
        first.consume_bytes(length);
        second.consume_bytes(length);
        active.retain(|lane| !lane.runs.is_empty());
    }
    for lane in active {
        for run in lane.runs.drain(..) {
            lane.state.compress_blocks(run.as_chunks().0);
        }
    }
}

/// Advances every lane by the length of the shortest first run.
fn compress_shortest_run(kernel: Kernel, lanes: &mut [&mut Lane]) {
    let length = lanes.iter().fold(usize::MAX, |length, lane| length.min(lane.runs[0].len()));
    let mut states = LaneStates::default();
    lanes.iter().enumerate().for_each(|(index, lane)| states.load_lane(index, &lane.state));
    // Spare lanes repeat the input of others, and their results are ignored.
    let inputs = array::from_fn(|index| lanes[index % lanes.len()].runs[0][..length].as_chunks().0);
    (kernel.compress)(&mut states, &inputs);
    for (index, lane) in lanes.iter_mut().enumerate() {
        states.store_lane(index, &mut lane.state);
        lane.consume_bytes(length);
    }
}
