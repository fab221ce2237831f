//! MD5, SHA-256 and S3 checksums of request bodies.
//!
//! [`BodyHasher`] computes every digest of one body as its chunks arrive. The `combine_*` functions
//! derive an object's ETag and checksum from those of its parts.
//!
//! MD5 and SHA-256 are serial within a message, and would cost more than the rest of an upload.
//! The `kernel` module therefore hashes up to 16 messages at once, one per SIMD lane. They are the
//! concurrent bodies of a node (`batcher`), or the signed chunks of one body ([`Sha256Sequence`]).

mod batcher;
mod body;
mod checksum;
mod crc64;
mod crc_polynomial;
mod kernel;
mod lanes;
mod sequence;

pub use body::{BodyDigests, BodyHasher, HashOptions};
pub use checksum::{
    ChecksumHasher, combine_checksums, combine_crc64s, combine_etags, compute_additional_crc64,
    compute_checksum, derive_empty_part, get_digest_length,
};
pub use crc64::{Crc64, Crc64Shift};
pub use sequence::Sha256Sequence;

pub type Sha256Digest = [u8; 32];
