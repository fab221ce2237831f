//! The bodies that clients send.

use std::time::Duration;

use async_trait::async_trait;
use barrow_set_client::{Body, BodyError, Crc64, VerifiedDigests};
use barrow_types::Md5Digest;
use bytes::Bytes;
use md5::{Digest, Md5};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Connection;
use crate::world::Random;

/// Random bytes that no other request sends.
#[derive(Clone)]
pub struct Payload {
    pub bytes: Bytes,
    pub md5: Md5Digest,
}

impl Payload {
    /// Sizes range from inline objects to several stripes.
    pub fn generate(random: &Random) -> Self {
        let max_size = match random.generate_in(..80) {
            0 => 2_500_000,
            1..50 => 40_000,
            _ => 100,
        };
        Self::generate_with_size(random, random.generate_in(16..max_size))
    }

    pub fn generate_with_size(random: &Random, size: usize) -> Self {
        let bytes = Bytes::from(random.generate_bytes(size));
        Self { md5: Md5::digest(&bytes).into(), bytes }
    }
}

impl Connection {
    /// A body that is not `is_valid` fails its checksum after the last byte, or changes in the
    /// gateway's memory after it was hashed.
    pub fn open_body(&self, mut payload: Payload, mut is_valid: bool) -> impl Body + use<> {
        let crc64 = Crc64::from_bytes(&payload.bytes);
        if !is_valid && self.random.generate_bool(0.5) {
            let mut bytes = payload.bytes.to_vec();
            bytes[self.random.generate_in(..payload.bytes.len())] ^= 1;
            (payload.bytes, is_valid) = (bytes.into(), true);
        }
        let length = payload.bytes.len();
        let (random, disconnection) = (self.random.clone(), self.disconnection.clone());
        ClientBody { crc64, length, payload, is_valid, random, disconnection }
    }
}

struct ClientBody {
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
        let length = self.random.generate_in(1..=self.length).min(self.payload.bytes.len());
        Ok((length > 0).then(|| self.payload.bytes.split_to(length)))
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        if self.disconnection.is_cancelled() || !self.is_valid {
            return Err(BodyError);
        }
        Ok(VerifiedDigests { md5: self.payload.md5, checksum: None, crc64: self.crc64 })
    }
}
