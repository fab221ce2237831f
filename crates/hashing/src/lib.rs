//! MD5, SHA-256 and S3 checksums of request bodies.
//!
//! [`BodyHasher`] computes every digest of one body as its chunks arrive. The `combine_*` functions
//! derive an object's ETag and checksum from those of its parts.

mod body;
mod checksum;
mod crc_polynomial;

pub use body::{BodyDigests, BodyHasher, HashOptions};
pub use checksum::{combine_checksums, combine_etags, compute_checksum, get_digest_length};

pub type Sha256Digest = [u8; 32];
