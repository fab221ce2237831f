//! AWS Signature Version 4, as S3 uses it. There is no I/O.
//!
//! A client calls [`Credentials::sign_request`] or [`Credentials::presign_uri`]. A server rebuilds
//! the [`CanonicalRequest`] from what it received, signs it with a [`Signer`], and compares the
//! two [`Signature`]s. On both sides a [`ChunkSigner`] continues from the request's signature
//! through the chunks of a streaming payload.

mod canonical;
mod credentials;
mod signer;

pub use canonical::{CanonicalRequest, decode_query, encode_component, encode_path};
pub use credentials::Credentials;
pub use signer::{
    ChunkSigner, Signature, Signer, convert_to_system_time, convert_to_utc, format_timestamp,
    parse_timestamp,
};

pub const ALGORITHM: &str = "AWS4-HMAC-SHA256";

/// Values of `x-amz-content-sha256` other than the digest of a body.
pub mod payload {
    /// The digest of an empty body.
    pub const EMPTY: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
    pub const UNSIGNED: &str = "UNSIGNED-PAYLOAD";
    pub const UNSIGNED_CHUNKS_WITH_TRAILER: &str = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
    pub const SIGNED_CHUNKS: &str = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
    pub const SIGNED_CHUNKS_WITH_TRAILER: &str = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
}
