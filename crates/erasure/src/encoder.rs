//! The streaming encoder: chunks of a part in, 12 shard byte streams out.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::{array, mem};

use barrow_buffer::AlignedBuffer;
use barrow_hashing::{Crc64, Crc64Shift};
use bytes::{Bytes, BytesMut};

use crate::checksum::encode_checksum;
use crate::cross_checksum::compute_cross_checksums;
use crate::reed_solomon::compute_parity;
use crate::{
    BLOCK_SIZE, CHECKSUM_SIZE, DATA_SHARD_COUNT, PARITY_SHARD_COUNT, PartIdentity, SHARD_COUNT,
    STRIPE_SIZE,
};

/// Shorter chunks are copied, so that a client that sends single bytes cannot inflate the number
/// of chunks in a segment.
const MIN_SHARED_CHUNK_SIZE: usize = 8 << 10;

/// Consecutive bytes of one shard, as chunks for a vectored write.
///
/// The chunks share memory with the other 11 segments, so one segment can retain 12 times its
/// length. [`AlignedBuffer::from_chunks`] makes an independent copy.
pub type ShardSegment = Vec<Bytes>;

/// Segments of equal length, by shard index.
pub type ShardSegments = [ShardSegment; SHARD_COUNT];

static FULL_BLOCK_SHIFT: LazyLock<Crc64Shift> = LazyLock::new(|| Crc64Shift::new(BLOCK_SIZE));

/// The CRC of a part's data blocks, combined from their block checksums.
#[derive(Clone, Copy, Default)]
pub struct DataCrc {
    crc: Crc64,
    padding_length: usize,
}

impl DataCrc {
    /// Returns whether the shards were encoded from a body that has `body_crc`.
    pub fn matches_body(self, body_crc: Crc64) -> bool {
        body_crc.append_bytes(&[0; DATA_SHARD_COUNT][..self.padding_length]) == self.crc
    }
}

/// Encodes one part. Data shards refer to the input chunks instead of copying them.
///
/// ```
/// # use barrow_erasure::{PartEncoder, PartIdentity, ShardSegments};
/// # fn encode(identity: PartIdentity, body: Vec<bytes::Bytes>, send: fn(ShardSegments)) {
/// let mut encoder = PartEncoder::new(identity);
/// for chunk in body {
///     encoder.push_chunk(chunk);
///     if encoder.get_segment_length() >= 256 << 10 {
///         send(encoder.take_segments());
///     }
/// }
/// send(encoder.finish());
/// # }
/// ```
pub struct PartEncoder {
    identity: PartIdentity,
    has_cross_checksums: bool,
    next_stripe_index: u64,
    input: ChunkQueue,
    segments: ShardSegments,
    segment_length: usize,
    data_crc: Crc64,
}

impl PartEncoder {
    pub fn new(identity: PartIdentity) -> Self {
        Self {
            identity,
            has_cross_checksums: true,
            next_stripe_index: 0,
            input: ChunkQueue::default(),
            segments: ShardSegments::default(),
            segment_length: 0,
            data_crc: Crc64::default(),
        }
    }

    /// With `false`, writes the blocks of releases before 0.3.0, for the tests that read those.
    pub fn with_cross_checksums(self, has_cross_checksums: bool) -> Self {
        Self { has_cross_checksums, ..self }
    }

    /// Appends `chunk` to the part, and encodes each stripe that it completes while the stripe is
    /// still in the CPU cache.
    pub fn push_chunk(&mut self, chunk: Bytes) {
        self.input.push_chunk(chunk);
        while self.input.length >= STRIPE_SIZE {
            self.encode_stripe(BLOCK_SIZE);
        }
    }

    /// Returns the length of each segment that [`Self::take_segments`] would return. It is a
    /// multiple of [`STORED_BLOCK_SIZE`](crate::STORED_BLOCK_SIZE).
    pub fn get_segment_length(&self) -> usize {
        self.segment_length
    }

    /// Returns the shard bytes that were encoded since the previous call.
    pub fn take_segments(&mut self) -> ShardSegments {
        self.segment_length = 0;
        mem::take(&mut self.segments)
    }

    /// Ends the part and returns the remaining shard bytes, which may be none.
    pub fn finish(self) -> ShardSegments {
        self.finish_with_crc().0
    }

    /// Like [`Self::finish`], for a caller that checks which bytes were encoded.
    pub fn finish_with_crc(mut self) -> (ShardSegments, DataCrc) {
        let block_size = self.input.length.div_ceil(DATA_SHARD_COUNT);
        let padding_length = block_size * DATA_SHARD_COUNT - self.input.length;
        if block_size > 0 {
            self.input.push_chunk(vec![0; padding_length].into());
            self.encode_stripe(block_size);
        }
        (self.segments, DataCrc { crc: self.data_crc, padding_length })
    }

    fn encode_stripe(&mut self, block_size: usize) {
        let (identity, stripe_index) = (self.identity, self.next_stripe_index);
        let stored_size = block_size + CHECKSUM_SIZE;
        let data_blocks: [_; DATA_SHARD_COUNT] =
            array::from_fn(|_| self.input.pop_chunks(block_size));
        let cross_checksums =
            self.has_cross_checksums.then(|| compute_cross_checksums(&data_blocks));
        let get_cross_checksum = |index: usize| Some(cross_checksums?[index]);

        let mut parity = AlignedBuffer::allocate(PARITY_SHARD_COUNT * stored_size);
        let block_ranges = array::from_fn(|row| row * stored_size..row * stored_size + block_size);
        compute_parity(
            data_blocks.each_ref().map(Vec::as_slice),
            parity.get_disjoint_mut(block_ranges).expect("parity blocks do not overlap"),
        );
        for (shard_index, stored) in (DATA_SHARD_COUNT..).zip(parity.chunks_mut(stored_size)) {
            identity.write_checksum(
                shard_index,
                stripe_index,
                get_cross_checksum(shard_index),
                stored,
            );
        }

        // These come last, so that any earlier change of the input alters `data_crc`.
        let shift =
            if block_size == BLOCK_SIZE { *FULL_BLOCK_SHIFT } else { Crc64Shift::new(block_size) };
        let checksums: [_; DATA_SHARD_COUNT] = array::from_fn(|index| {
            let crc = identity.compute_block_crc(index, stripe_index, &data_blocks[index]);
            let position = identity.compute_position_crc(index, stripe_index);
            self.data_crc = crc.replace_prefix(position, self.data_crc, shift);
            encode_checksum(crc, get_cross_checksum(index))
        });
        let mut checksums = Bytes::copy_from_slice(checksums.as_flattened());
        for (segment, chunks) in self.segments.iter_mut().zip(data_blocks) {
            segment.extend(chunks);
            segment.push(checksums.split_to(CHECKSUM_SIZE));
        }
        let mut parity = parity.freeze();
        for segment in &mut self.segments[DATA_SHARD_COUNT..] {
            segment.push(parity.split_to(stored_size));
        }
        self.segment_length += stored_size;
        self.next_stripe_index += 1;
    }
}

/// Input that is not encoded yet: `chunks`, followed by `copied_tail`.
#[derive(Default)]
struct ChunkQueue {
    chunks: VecDeque<Bytes>,
    copied_tail: BytesMut,
    length: usize,
}

impl ChunkQueue {
    fn push_chunk(&mut self, chunk: Bytes) {
        self.length += chunk.len();
        if chunk.len() < MIN_SHARED_CHUNK_SIZE {
            self.copied_tail.extend_from_slice(&chunk);
            return;
        }
        if !self.copied_tail.is_empty() {
            self.chunks.push_back(self.copied_tail.split().freeze());
        }
        self.chunks.push_back(chunk);
    }

    /// Removes the first `length` bytes.
    fn pop_chunks(&mut self, mut length: usize) -> Vec<Bytes> {
        assert!(length <= self.length, "length {length} exceeds the {} queued bytes", self.length);
        self.length -= length;
        let mut popped = Vec::new();
        while length > 0 {
            let mut chunk =
                self.chunks.pop_front().unwrap_or_else(|| self.copied_tail.split().freeze());
            if chunk.len() > length {
                self.chunks.push_front(chunk.split_off(length));
            }
            length -= chunk.len();
            popped.push(chunk);
        }
        popped
    }
}
