//! The source of a part's bytes.

use async_trait::async_trait;
use barrow_protocol::StoreError;
use barrow_types::{Checksum, Md5Digest};
use bytes::Bytes;

/// The body of a part or object, which its source decodes, hashes and verifies.
#[async_trait]
pub trait Body: Send {
    /// Returns the declared length. The chunks never exceed it.
    fn get_length(&self) -> u64;

    /// Returns `None` at the end. The first call makes the client start sending.
    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError>;

    /// After the last chunk, verifies the length, signature and checksums.
    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError>;
}

pub struct VerifiedDigests {
    pub md5: Md5Digest,
    pub checksum: Option<Checksum>,
}

/// A [`Body`] failed. The body retains the cause for its owner.
#[derive(Debug)]
pub struct BodyError;

impl From<BodyError> for StoreError {
    fn from(_: BodyError) -> Self {
        Self::Body
    }
}
