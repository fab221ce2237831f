//! The bytes of a part that a salvage decodes, as the body of an upload.

use std::sync::Arc;

use async_trait::async_trait;
use barrow_types::{Checksum, Md5Digest, PartInfo};
use bytes::Bytes;
use md5::{Digest, Md5};
use tokio::sync::{SetOnce, mpsc};

use crate::{Body, BodyError, Crc64, VerifiedDigests};

/// See [`PartSalvage::copy_body`](super::PartSalvage::copy_body).
pub struct DecodedBody {
    /// Is set by the first read.
    pub start_signal: Arc<SetOnce<()>>,
    length: u64,
    md5: Md5Digest,
    checksum: Option<Checksum>,
    /// Yields `None` after the last chunk if the chunks have the part's MD5, and otherwise closes.
    chunks: mpsc::Receiver<Option<Bytes>>,
    crc64: Crc64,
    is_verified: bool,
}

impl DecodedBody {
    pub(super) fn from_part(part: &PartInfo, chunks: mpsc::Receiver<Option<Bytes>>) -> Self {
        Self::new(part.size, part.md5, part.checksum.clone(), chunks)
    }

    /// Returns the body of an object that needs no decoding. `checksum` must be that of `content`.
    pub fn from_content(content: Bytes, checksum: Option<Checksum>) -> Self {
        let (sender, receiver) = mpsc::channel(2);
        let body =
            Self::new(content.len() as u64, Md5::digest(&content).into(), checksum, receiver);
        for chunk in [Some(content), None] {
            sender.try_send(chunk).expect("the channel has capacity for 2 items");
        }
        body
    }

    fn new(
        length: u64,
        md5: Md5Digest,
        checksum: Option<Checksum>,
        chunks: mpsc::Receiver<Option<Bytes>>,
    ) -> Self {
        let start_signal = Arc::default();
        Self {
            start_signal,
            length,
            md5,
            checksum,
            chunks,
            crc64: Crc64::default(),
            is_verified: false,
        }
    }
}

#[async_trait]
impl Body for DecodedBody {
    fn get_length(&self) -> u64 {
        self.length
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        _ = self.start_signal.set(());
        if self.is_verified {
            return Ok(None);
        }
        let chunk = self.chunks.recv().await.ok_or(BodyError)?;
        match &chunk {
            Some(bytes) => self.crc64 = self.crc64.append_bytes(bytes),
            None => self.is_verified = true,
        }
        Ok(chunk)
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        if self.read_chunk().await?.is_some() {
            return Err(BodyError);
        }
        Ok(VerifiedDigests { md5: self.md5, checksum: self.checksum.clone(), crc64: self.crc64 })
    }
}
