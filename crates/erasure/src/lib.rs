//! Reed-Solomon 8+4, stripe layout and block checksums. This crate does no I/O.
//!
//! A part is cut into stripes. A stripe is 8 data blocks and 4 parity blocks of equal length, and
//! shard `i` is block `i` of every stripe, each followed by its checksum:
//!
//! ```text
//!            stripe 0          stripe 1          last stripe (shorter)
//! shard 0    [data 0   |crc]   [data 8   |crc]   [data 16 |crc]
//! ...
//! shard 7    [data 7   |crc]   [data 15  |crc]   [data 23 |crc]
//! shard 8    [parity   |crc]   [parity   |crc]   [parity  |crc]
//! ...
//! ```
//!
//! [`PartLayout`] does the arithmetic, [`PartEncoder`] produces the shards, [`PartIdentity`]
//! verifies them and [`reconstruct_shards`] recomputes any shard from 8 others. The layout is a
//! stored format; `docs/design/erasure-coding.md` specifies it.

mod checksum;
mod cross_checksum;
mod encoder;
mod fingerprint;
mod layout;
mod reed_solomon;
mod verifier;

pub use checksum::{CorruptBlock, PartIdentity};
pub use cross_checksum::{
    compute_block_crcs, compute_crc32c, get_verifying_shard, matches_cross_checksums,
};
pub use encoder::{DataCrc, PartEncoder, ShardSegment, ShardSegments};
pub use fingerprint::Fingerprint;
pub use layout::{DataExtent, PartLayout};
pub use reed_solomon::{ReconstructError, is_codeword, reconstruct_shards};
pub use verifier::ShardVerifier;

pub const DATA_SHARD_COUNT: usize = barrow_types::READ_QUORUM;
pub const SHARD_COUNT: usize = barrow_types::SET_SIZE;
pub const PARITY_SHARD_COUNT: usize = SHARD_COUNT - DATA_SHARD_COUNT;

/// Bytes that a full block and its checksum occupy in a shard. It is a multiple of the page size,
/// so any run of blocks is aligned for `O_DIRECT`.
pub const STORED_BLOCK_SIZE: usize = 64 << 10;
pub const CHECKSUM_SIZE: usize = size_of::<u64>();
/// Bytes of data or parity in a full block.
pub const BLOCK_SIZE: usize = STORED_BLOCK_SIZE - CHECKSUM_SIZE;
/// Bytes of a part in a full stripe.
pub const STRIPE_SIZE: usize = DATA_SHARD_COUNT * BLOCK_SIZE;
