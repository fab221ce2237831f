//! The frames of one member's shard, from the encoder until that member has committed them.
//!
//! One buffer serves every case in which a member is behind its part. A stream that lags reads its
//! frames from it, a stream that opens late or again starts at its first frame, and what is left
//! after the acknowledgement becomes a [hint](crate::hints).
//!
//! A frame at first shares its memory with the other 11 shards. It is copied under the node's budget
//! only if the part proceeds without it.

use std::collections::VecDeque;

use barrow_buffer::AlignedBuffer;
use barrow_erasure::ShardSegment;
use barrow_protocol::messages::Command;
use bytes::Bytes;

use crate::hints::store::{HintStore, Reservation};

pub struct BufferedFrame {
    pub command: Command,
    pub payload: ShardSegment,
    /// False once `payload` is a copy that shares no memory with the other shards.
    pub is_shared: bool,
    _reservation: Option<Reservation>,
}

impl BufferedFrame {
    pub fn new(command: Command, payload: ShardSegment) -> Self {
        Self { command, payload, is_shared: true, _reservation: None }
    }

    pub fn get_length(&self) -> u64 {
        self.payload.iter().map(|chunk| chunk.len() as u64).sum()
    }

    /// Returns false if the copy does not fit in `store`.
    fn copy_payload(&mut self, store: &HintStore) -> bool {
        if !self.payload.is_empty() {
            let Some(reservation) = store.reserve_bytes(self.get_length()) else { return false };
            self.payload = vec![AlignedBuffer::from_chunks(&self.payload).freeze()];
            self._reservation = Some(reservation);
        }
        self.is_shared = false;
        true
    }
}

pub struct ShardBuffer {
    frames: VecDeque<BufferedFrame>,
    /// How many of `frames` the current stream has taken. It is 0 unless `is_retained`.
    sent_count: usize,
    /// Whether the buffer keeps every frame of the attempt, and not only the unsent ones.
    is_retained: bool,
}

impl Default for ShardBuffer {
    fn default() -> Self {
        Self { frames: VecDeque::new(), sent_count: 0, is_retained: true }
    }
}

impl ShardBuffer {
    pub fn is_retained(&self) -> bool {
        self.is_retained
    }

    pub fn push_frame(&mut self, frame: BufferedFrame) {
        self.frames.push_back(frame);
    }

    /// Returns the next frame for the stream.
    pub fn take_frame(&mut self) -> Option<BufferedFrame> {
        if !self.is_retained {
            return self.frames.pop_front();
        }
        let frame = self.frames.get(self.sent_count)?;
        self.sent_count += 1;
        let (command, payload) = (frame.command.clone(), frame.payload.clone());
        Some(BufferedFrame { command, payload, is_shared: frame.is_shared, _reservation: None })
    }

    pub fn count_unsent_frames(&self) -> usize {
        self.frames.len() - self.sent_count
    }

    /// Lets a new stream start at the first frame. The buffer must be retained.
    pub fn rewind_frames(&mut self) {
        self.sent_count = 0;
    }

    /// Ends the retention. Later frames are released once they are sent.
    pub fn release_sent_frames(&mut self) {
        self.frames.drain(..std::mem::take(&mut self.sent_count));
        self.is_retained = false;
    }

    pub fn release_all_frames(&mut self) {
        *self = Self { is_retained: false, ..Self::default() };
    }

    /// Copies the shared frames under the budget of `store`. Returns false if some do not fit.
    pub fn copy_frames(&mut self, store: &HintStore) -> bool {
        let first_shared = self.frames.partition_point(|frame| !frame.is_shared);
        self.frames.range_mut(first_shared..).all(|frame| frame.copy_payload(store))
    }

    /// Returns the whole shard if it is retained and copied, and releases its reservations.
    pub fn take_shard(&mut self) -> Option<Vec<Bytes>> {
        let is_whole = self.is_retained && self.frames.iter().all(|frame| !frame.is_shared);
        // A hint lives for minutes, during which a pooled buffer would retain its whole slab.
        let chunks = self.frames.iter().flat_map(|frame| &frame.payload);
        let shard = is_whole.then(|| chunks.map(|chunk| Bytes::copy_from_slice(chunk)).collect());
        self.release_all_frames();
        shard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_buffer(payloads: &[&'static [u8]]) -> ShardBuffer {
        let mut buffer = ShardBuffer::default();
        for &payload in payloads {
            buffer.push_frame(BufferedFrame::new(Command::Append, vec![payload.into()]));
        }
        buffer
    }

    fn take_payload(buffer: &mut ShardBuffer) -> Vec<u8> {
        buffer.take_frame().expect("a frame is unsent").payload.concat()
    }

    #[test]
    fn retained_shard_can_be_sent_again_and_then_become_a_hint() {
        let (mut buffer, store) = (create_buffer(&[b"ab", b"cd"]), HintStore::new(4));
        assert_eq!(take_payload(&mut buffer), b"ab");
        buffer.rewind_frames();
        assert_eq!([take_payload(&mut buffer), take_payload(&mut buffer)], [b"ab", b"cd"]);
        assert!(buffer.copy_frames(&store) && store.reserve_bytes(1).is_none());
        assert_eq!(buffer.take_shard().unwrap().concat(), b"abcd");
        assert!(store.reserve_bytes(4).is_some());
    }

    #[test]
    fn shard_that_does_not_fit_keeps_its_unsent_frames_but_becomes_no_hint() {
        let (mut buffer, store) = (create_buffer(&[b"ab", b"cd", b"ef"]), HintStore::new(4));
        take_payload(&mut buffer);
        assert!(!buffer.copy_frames(&store));
        buffer.release_sent_frames();
        assert!(buffer.copy_frames(&store));
        assert_eq!(take_payload(&mut buffer), b"cd");
        assert_eq!(buffer.take_shard(), None);
    }
}
