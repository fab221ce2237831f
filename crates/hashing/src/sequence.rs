//! The SHA-256 of each of a sequence of messages, such as the signed chunks of one body.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use crate::Sha256Digest;
use crate::kernel::{HashState, Kernel, MAX_LANE_COUNT, list_kernels};
use crate::lanes::{BlockSplitter, Lane, MAX_QUEUED_RUNS, hash_lanes};

/// Bytes that may wait to be hashed. More bytes fill more lanes.
const MAX_QUEUED_BYTES: usize = 2 << 20;
/// What a queued run counts for at least.
const MIN_RUN_COST: usize = MAX_QUEUED_BYTES / MAX_QUEUED_RUNS;

/// Hashes consecutive messages in SIMD lanes, so a digest is late by up to 16 messages or 2 MiB.
pub struct Sha256Sequence {
    kernel: Option<Kernel>,
    current: Message,
    ended: Vec<Message>,
    queued_cost: usize,
    digests: VecDeque<Sha256Digest>,
}

struct Message {
    lane: Lane,
    splitter: BlockSplitter,
}

impl Default for Message {
    fn default() -> Self {
        let lane = Lane { state: HashState::SHA256, runs: VecDeque::new() };
        Self { lane, splitter: BlockSplitter::default() }
    }
}

impl Default for Sha256Sequence {
    fn default() -> Self {
        Self {
            kernel: list_kernels().first().copied(),
            current: Message::default(),
            ended: Vec::new(),
            queued_cost: 0,
            digests: VecDeque::new(),
        }
    }
}

impl Sha256Sequence {
    /// Appends `chunk` to the current message.
    pub fn update(&mut self, chunk: Bytes) {
        self.queued_cost += chunk.len().max(MIN_RUN_COST);
        self.current.lane.runs.extend(self.current.splitter.split_chunk(chunk));
        if self.queued_cost > MAX_QUEUED_BYTES {
            self.flush();
        }
    }

    /// Ends the current message and starts the next.
    pub fn end_message(&mut self) {
        self.ended.push(mem::take(&mut self.current));
        if self.ended.len() == MAX_LANE_COUNT {
            self.flush();
        }
    }

    /// Makes the digests of all ended messages available.
    pub fn flush(&mut self) {
        let messages = self.ended.iter_mut().chain([&mut self.current]);
        hash_lanes(self.kernel, messages.map(|message| &mut message.lane));
        self.queued_cost = 0;
        for Message { lane, splitter } in self.ended.drain(..) {
            self.digests.push_back(splitter.finish(lane.state).1.expect("the state has SHA-256"));
        }
    }

    /// Returns the digest of the oldest message, if it is available.
    pub fn pop_digest(&mut self) -> Option<Sha256Digest> {
        self.digests.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn digests_match_the_reference_in_order_with_every_kernel() {
        let mut random = fastrand::Rng::with_seed(1);
        let data: Bytes = (0..3 << 20).map(|_| random.u8(..)).collect();
        for kernel in list_kernels().into_iter().map(Some).chain([None]) {
            let mut sequence = Sha256Sequence { kernel, ..Default::default() };
            let mut expected: Vec<Sha256Digest> = Vec::new();
            for length in (0..130).chain([65_536; 40]).chain([data.len(), 8193, 0]) {
                let message = data.slice(random.usize(..=data.len() - length)..).slice(..length);
                expected.push(Sha256::digest(&message).into());
                for chunk in message.chunks(random.usize(1..=length + 1)) {
                    sequence.update(message.slice_ref(chunk));
                }
                sequence.end_message();
            }
            sequence.flush();
            assert!(std::iter::from_fn(|| sequence.pop_digest()).eq(expected));
        }
    }
}
