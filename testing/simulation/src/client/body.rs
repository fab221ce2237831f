//! The bodies that clients send.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_protocol::StoreError;
use barrow_set_client::{Body, BodyError, Crc64, ObjectStream, VerifiedDigests};
use barrow_types::{ETag, Md5Digest, ObjectKey, mark_rare_branch};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::Connection;
use crate::world::Random;

/// Random bytes that no other request sends.
#[derive(Clone)]
pub struct Payload {
    pub bytes: Bytes,
    pub md5: Md5Digest,
    pub source: Option<CopySource>,
    /// When a gateway last verified this payload or a clone of it.
    pub verified_at: Arc<Mutex<Option<Instant>>>,
    pub is_key_revoked_after_body: bool,
}

/// The object from which the gateway reads a payload.
#[derive(Clone)]
pub struct CopySource {
    pub key: ObjectKey,
    pub etag: ETag,
    pub offset: u64,
}

impl Payload {
    /// Random bytes of this size never repeat.
    pub const MIN_SIZE: usize = 16;

    /// Sizes range from inline objects to several stripes.
    pub fn generate(random: &Random) -> Self {
        let max_size = match random.generate_in(..80) {
            0 => 2_500_000,
            1..50 => 40_000,
            _ => 100,
        };
        Self::generate_with_size(random, random.generate_in(Self::MIN_SIZE..max_size))
    }

    pub fn generate_with_size(random: &Random, size: usize) -> Self {
        Self::from_bytes(random.generate_bytes(size))
    }

    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self {
            md5: Md5::digest(&bytes).into(),
            bytes: bytes.into(),
            source: None,
            verified_at: Arc::default(),
            is_key_revoked_after_body: false,
        }
    }
}

impl Connection {
    /// Runs `write` with the body of `payload`. As in the S3 API, a copy looks up its source before
    /// it waits for a permit, and reads it afterwards. If the source is gone, the client sends the bytes.
    pub async fn write_payload<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        payload: Payload,
        is_valid: bool,
        write: impl FnOnce(ClientBody) -> F,
    ) -> F::Output {
        let mut body = self.open_body(payload, is_valid);
        if let Some(CopySource { key, etag, offset }) = body.payload.source.take()
            && let Ok(object) = self.node.gateway.open_object(&key).await
            && object.info.etag == etag
        {
            let range = offset..offset + body.length as u64;
            let chunks = async move { object.read_range(range).await };
            body.source_chunks = Some(Mutex::new(chunks.try_flatten_stream().boxed()));
        }
        let is_copy = body.source_chunks.is_some();
        match write(body).await {
            // A failed read of the source is a 503 without effect.
            Err(StoreError::Body) if is_copy => Err(StoreError::Contended),
            result => result,
        }
    }

    /// A body that is not `is_valid` fails its checksum after the last byte, or changes in the
    /// gateway's memory after it was hashed.
    pub fn open_body(&self, mut payload: Payload, mut is_valid: bool) -> ClientBody {
        let crc64 = Crc64::from_bytes(&payload.bytes);
        if !is_valid && self.random.generate_bool(0.5) {
            let mut bytes = payload.bytes.to_vec();
            bytes[self.random.generate_in(..payload.bytes.len())] ^= 1;
            (payload.bytes, is_valid) = (bytes.into(), true);
        }
        let length = payload.bytes.len();
        let (random, disconnection) = (self.random.clone(), self.disconnection.clone());
        ClientBody { crc64, length, payload, is_valid, random, disconnection, source_chunks: None }
    }
}

pub struct ClientBody {
    source_chunks: Option<Mutex<ObjectStream>>,
    length: usize,
    payload: Payload,
    crc64: Crc64,
    is_valid: bool,
    random: Random,
    disconnection: CancellationToken,
}

#[async_trait]
impl Body for ClientBody {
    fn get_length(&self) -> u64 {
        self.length as u64
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        sleep(self.random.generate_delay(Duration::from_millis(100))).await;
        if self.disconnection.is_cancelled() {
            return Err(BodyError);
        }
        if let Some(chunks) = &mut self.source_chunks {
            mark_rare_branch!("a copy reads its source");
            let chunk = chunks.get_mut().try_next().await.map_err(|_| BodyError)?;
            let expected = &mut self.payload.bytes;
            let is_exact = match &chunk {
                Some(chunk) => *chunk == expected.split_to(chunk.len().min(expected.len())),
                None => expected.is_empty(),
            };
            assert!(is_exact, "a copy has read wrong bytes from its source");
            return Ok(chunk);
        }
        let length = self.random.generate_in(1..=self.length.max(1)).min(self.payload.bytes.len());
        Ok((length > 0).then(|| self.payload.bytes.split_to(length)))
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        if self.disconnection.is_cancelled() || !self.is_valid {
            return Err(BodyError);
        }
        *self.payload.verified_at.lock() = Some(Instant::now());
        Ok(VerifiedDigests { md5: self.payload.md5, checksum: None, crc64: self.crc64 })
    }

    async fn repeat_key_check(&mut self) -> Result<(), BodyError> {
        if self.payload.is_key_revoked_after_body { Err(BodyError) } else { Ok(()) }
    }
}
