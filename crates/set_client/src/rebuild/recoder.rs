//! Encodes a decoded part again, and checks it against the MD5 that its upload recorded.

use barrow_erasure::{DataCrc, PartEncoder, PartIdentity, ShardSegments};
use barrow_types::{Md5Digest, PartInfo, UploadRef};
use bytes::Bytes;

use crate::client::SetClient;
use crate::read::part_hasher::Md5Hasher;
use crate::read::window::{Window, WindowShards};

/// Every output byte derives from the hashed bytes alone, so a matching MD5 covers parity and
/// padding too.
pub struct PartRecoder {
    /// `None` after the last window.
    encoder: Option<PartEncoder>,
    /// Set by the last window.
    data_crc: DataCrc,
    hasher: Md5Hasher,
    expected_md5: Md5Digest,
}

impl PartRecoder {
    pub fn new(set: &SetClient, upload: UploadRef, part: &PartInfo) -> Self {
        let identity = PartIdentity::new(upload.id, part.number, part.version);
        Self {
            encoder: Some(PartEncoder::new(identity)),
            data_crc: DataCrc::default(),
            hasher: Md5Hasher::new(&set.environment),
            expected_md5: part.md5,
        }
    }

    /// Returns the blocks of all 12 shards in `window`, the next window of the part. `shards`
    /// has those of the window's data members.
    pub(crate) async fn recode_window(
        &mut self,
        window: &Window,
        shards: &WindowShards,
    ) -> ShardSegments {
        self.encode_chunks(window.extract_data(shards), window.range.end == window.part.size).await
    }

    /// Like [`Self::recode_window`], for the next bytes of the part. Returns only whole stripes unless
    /// they are the last.
    pub(crate) async fn encode_chunks(
        &mut self,
        chunks: Vec<Bytes>,
        is_last: bool,
    ) -> ShardSegments {
        let mut encoder = self.encoder.take().expect("no window follows the last");
        for chunk in chunks {
            encoder.push_chunk(chunk.clone());
            self.hasher.append_chunk(chunk).await;
        }
        if is_last {
            let (segments, data_crc) = encoder.finish_with_crc();
            self.data_crc = data_crc;
            segments
        } else {
            self.encoder.insert(encoder).take_segments()
        }
    }

    /// Returns whether the bytes that were encoded have the part's MD5.
    pub(crate) async fn verify_md5(self) -> bool {
        let hashed_crc = self.hasher.verify_md5(self.expected_md5).await;
        hashed_crc.is_some_and(|crc| self.data_crc.matches_body(crc))
    }
}
