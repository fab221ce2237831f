//! Encodes a decoded part again, and checks it against a digest that its upload recorded.

use barrow_erasure::{DataCrc, PartEncoder, PartIdentity, ShardSegments};
use barrow_hashing::Crc64;
use barrow_types::{Md5Digest, PartInfo, UploadRef};
use bytes::Bytes;

use crate::client::SetClient;
use crate::read::part_hasher::Md5Hasher;
use crate::read::window::{BlockCrcs, Window, WindowShards};

/// Every output byte derives from the hashed bytes alone, so a matching digest covers parity and
/// padding too.
pub struct PartRecoder {
    /// `None` after the last window.
    encoder: Option<PartEncoder>,
    /// Set by the last window.
    data_crc: DataCrc,
    expected: ExpectedDigest,
}

enum ExpectedDigest {
    Md5(Md5Digest, Box<Md5Hasher>),
    /// `None` once a window has differed from its cross-checksums.
    Crc(Option<Crc64>),
}

impl PartRecoder {
    pub fn new(set: &SetClient, upload: UploadRef, part: &PartInfo) -> Self {
        let identity = PartIdentity::new(upload.id, part.number, part.version);
        Self {
            encoder: Some(PartEncoder::new(identity)),
            data_crc: DataCrc::default(),
            expected: ExpectedDigest::Md5(part.md5, Box::new(Md5Hasher::new(&set.environment))),
        }
    }

    /// Compares two cheap checksums instead, if `part` has recorded its CRC. The MD5 of a part takes
    /// as long as reading it from hard disks. That CRC has the polynomial of the block checksums, so
    /// the cross-checksums, which have another, must find the errors that those have missed. Only
    /// [`Self::recode_window`] checks them.
    pub fn with_recorded_crc(self, part: &PartInfo) -> Self {
        match part.optional.decode_fields().ok().and_then(|fields| fields.crc64) {
            Some(crc) => Self { expected: ExpectedDigest::Crc(Some(Crc64(crc))), ..self },
            None => self,
        }
    }

    /// Returns the blocks of all 12 shards in `window`, the next window of the part. `shards`
    /// has those of the window's data members.
    pub(crate) async fn recode_window(
        &mut self,
        window: &Window,
        shards: &WindowShards,
    ) -> ShardSegments {
        if let ExpectedDigest::Crc(crc) = &mut self.expected {
            *crc = crc.filter(|_| window.matches_cross_checksums(shards, &BlockCrcs::default()));
        }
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
            if let ExpectedDigest::Md5(_, hasher) = &mut self.expected {
                hasher.append_chunk(chunk).await;
            }
        }
        if is_last {
            let (segments, data_crc) = encoder.finish_with_crc();
            self.data_crc = data_crc;
            segments
        } else {
            self.encoder.insert(encoder).take_segments()
        }
    }

    /// Returns whether the bytes that were encoded have the part's digest.
    pub(crate) async fn verify_digest(self) -> bool {
        let body_crc = match self.expected {
            ExpectedDigest::Md5(md5, hasher) => hasher.verify_md5(md5).await,
            ExpectedDigest::Crc(crc) => crc,
        };
        body_crc.is_some_and(|crc| self.data_crc.matches_body(crc))
    }
}
