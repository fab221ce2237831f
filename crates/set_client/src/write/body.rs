//! The source of a part's bytes.

use async_trait::async_trait;
use barrow_hashing::Crc64;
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

    /// After [`Self::finish`], fails if the client may no longer write.
    async fn repeat_key_check(&mut self) -> Result<(), BodyError> {
        Ok(())
    }
}

pub struct VerifiedDigests {
    pub md5: Md5Digest,
    pub checksum: Option<Checksum>,
    /// Of the bytes that the other digests describe. What is stored must match it.
    pub crc64: Crc64,
}

/// Logs and counts that two CRCs of the same buffers differ, and returns the error for that.
pub fn report_memory_error() -> StoreError {
    metrics::counter!("barrow_memory_errors_total").increment(1);
    tracing::error!("data changed in memory before it was stored; test this node's memory");
    StoreError::DamagedInMemory
}

/// A [`Body`] failed. The body retains the cause for its owner.
#[derive(Debug)]
pub struct BodyError;

impl From<BodyError> for StoreError {
    fn from(_: BodyError) -> Self {
        Self::Body
    }
}
