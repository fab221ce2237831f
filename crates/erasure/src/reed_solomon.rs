//! The systematic Cauchy Reed-Solomon code, on the best SIMD kernel that the CPU supports.

use std::iter;
use std::ops::Range;
use std::sync::LazyLock;

use barrow_buffer::AlignedBuffer;
use bytes::Bytes;
use rusty_erasure::{Coder, Matrix};

use crate::{CHECKSUM_SIZE, DATA_SHARD_COUNT, PARITY_SHARD_COUNT, SHARD_COUNT, STORED_BLOCK_SIZE};

/// The bytes per iteration of the library's widest kernel.
const VECTOR_SIZE: usize = 64;

static CODER: LazyLock<Coder> = LazyLock::new(|| {
    Matrix::cauchy(DATA_SHARD_COUNT, PARITY_SHARD_COUNT)
        .and_then(rusty_erasure::coder)
        .expect("8+4 is a valid code")
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReconstructError {
    #[error("{0} shards are present, but decoding needs {DATA_SHARD_COUNT}")]
    TooFewShards(usize),
    #[error("the source shards differ in length or end inside a checksum")]
    InvalidLength,
}

/// Covers `range` with at most two ranges of whole vectors, which may overlap. The library would
/// compute a remainder byte by byte, and a full block has one.
fn cover_with_vectors(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let remainder = if range.len() > VECTOR_SIZE { range.len() % VECTOR_SIZE } else { 0 };
    let last_vector = (remainder > 0).then(|| range.end - VECTOR_SIZE..range.end);
    iter::once(range.start..range.end - remainder).chain(last_vector)
}

/// Computes the parity of one stripe. Each data block is a list of chunks, and has the length of
/// each parity block.
pub(crate) fn compute_parity(
    data_blocks: [&[Bytes]; DATA_SHARD_COUNT],
    mut parity_blocks: [&mut [u8]; PARITY_SHARD_COUNT],
) {
    let mut later_chunks = data_blocks.map(|chunks| chunks.iter());
    let mut inputs: [&[u8]; DATA_SHARD_COUNT] = Default::default();
    // Each step encodes the longest run that is contiguous in all 8 blocks.
    while !parity_blocks[0].is_empty() {
        for (input, chunks) in inputs.iter_mut().zip(&mut later_chunks) {
            if input.is_empty() {
                *input = chunks.next().expect("data blocks are as long as parity blocks");
            }
        }
        let length = inputs.iter().fold(usize::MAX, |length, input| length.min(input.len()));
        for range in cover_with_vectors(0..length) {
            let mut outputs = parity_blocks.each_mut().map(|block| &mut block[range.clone()]);
            CODER
                .encode(&inputs.map(|input| &input[range.clone()]), &mut outputs)
                .expect("all slices have the same length");
        }
        inputs = inputs.map(|input| &input[length..]);
        parity_blocks = parity_blocks.map(|block| &mut block[length..]);
    }
}

/// Recomputes the shards `target_indexes`, with zeros for checksums, and returns them in that order.
///
/// `sources` is indexed by shard. At least 8 entries must hold the same run of stored blocks,
/// which the caller has verified.
pub fn reconstruct_shards(
    sources: [Option<&[u8]>; SHARD_COUNT],
    target_indexes: &[usize],
) -> Result<Vec<Bytes>, ReconstructError> {
    let lengths = || sources.iter().flatten().map(|source| source.len());
    let plan = CODER
        .decode_plan(&sources.map(|source| source.is_some()), target_indexes)
        .map_err(|_| ReconstructError::TooFewShards(lengths().count()))?;
    let length = lengths().max().unwrap_or_default();
    if lengths().any(|other| other != length)
        || (1..=CHECKSUM_SIZE).contains(&(length % STORED_BLOCK_SIZE))
    {
        return Err(ReconstructError::InvalidLength);
    }
    if target_indexes.is_empty() {
        return Ok(Vec::new());
    }

    let mut targets: Vec<_> =
        target_indexes.iter().map(|_| AlignedBuffer::allocate(length)).collect();
    for start in (0..length).step_by(STORED_BLOCK_SIZE) {
        let end = length.min(start + STORED_BLOCK_SIZE);
        for block in cover_with_vectors(start..end - CHECKSUM_SIZE) {
            let inputs = sources.map(|source| source.map(|source| &source[block.clone()]));
            let mut outputs: Vec<_> =
                targets.iter_mut().map(|shard| &mut shard[block.clone()]).collect();
            CODER
                .recover_with(&plan, &inputs, &mut outputs)
                .expect("all slices have the same length");
        }
        targets.iter_mut().for_each(|target| target[end - CHECKSUM_SIZE..end].fill(0));
    }
    Ok(targets.into_iter().map(AlignedBuffer::freeze).collect())
}

/// Returns whether more than 8 of `shards` are present, and the others equal what the first 8 give.
/// They are verified runs of the same stored blocks, as for [`reconstruct_shards`].
pub fn is_codeword(shards: [Option<&[u8]>; SHARD_COUNT]) -> bool {
    let present = (0..SHARD_COUNT).filter_map(|index| Some((index, shards[index]?)));
    let (spare_indexes, spares): (Vec<_>, Vec<_>) = present.skip(DATA_SHARD_COUNT).unzip();
    let Some(length) = spares.first().map(|spare| spare.len()) else { return false };
    let mut sources = shards;
    spare_indexes.iter().for_each(|&index| sources[index] = None);
    let plan = CODER
        .decode_plan(&sources.map(|source| source.is_some()), &spare_indexes)
        .expect("8 sources are present");

    // One block of each spare at a time, which stays in the CPU cache.
    let mut computed = vec![vec![0; length.min(STORED_BLOCK_SIZE)]; spares.len()];
    (0..length).step_by(STORED_BLOCK_SIZE).all(|start| {
        let block_size = STORED_BLOCK_SIZE.min(length - start) - CHECKSUM_SIZE;
        for range in cover_with_vectors(0..block_size) {
            let inputs = sources.map(|source| source.map(|source| &source[start..][range.clone()]));
            let mut outputs: Vec<_> =
                computed.iter_mut().map(|it| &mut it[range.clone()]).collect();
            CODER
                .recover_with(&plan, &inputs, &mut outputs)
                .expect("all slices have the same length");
        }
        iter::zip(&computed, &spares)
            .all(|(block, spare)| spare[start..].starts_with(&block[..block_size]))
    })
}
