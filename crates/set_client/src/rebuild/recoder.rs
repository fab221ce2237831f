//! Encodes a decoded part again, and checks it against the MD5 that its upload recorded.

use barrow_erasure::{PartEncoder, PartIdentity, ShardSegments};
use barrow_hashing::{BodyHasher, HashOptions};
use barrow_runtime::Environment;
use barrow_types::{Md5Digest, PartInfo, UploadRef};
use md5::Md5;
use sha2::Digest;

use crate::read::window::{Window, WindowShards};

/// Every output byte derives from the hashed bytes alone, so a matching MD5 covers parity and
/// padding too.
pub struct PartRecoder {
    /// `None` after the last window.
    encoder: Option<PartEncoder>,
    hasher: PartHasher,
    expected_md5: Md5Digest,
}

enum PartHasher {
    Shared(BodyHasher),
    /// The SIMD lanes are shared between threads, which would make a simulation nondeterministic.
    Scalar(Md5),
}

impl PartRecoder {
    pub fn new(environment: &Environment, upload: UploadRef, part: &PartInfo) -> Self {
        let identity = PartIdentity::new(upload.id, part.number, part.version);
        let hasher = if environment.is_deterministic() {
            PartHasher::Scalar(Md5::new())
        } else {
            PartHasher::Shared(BodyHasher::new(HashOptions::default()))
        };
        Self { encoder: Some(PartEncoder::new(identity)), hasher, expected_md5: part.md5 }
    }

    /// Returns the blocks of all 12 shards in `window`, the next window of the part. `shards`
    /// has those of the window's data members.
    pub(crate) async fn recode_window(
        &mut self,
        window: &Window,
        shards: &WindowShards,
    ) -> ShardSegments {
        let mut encoder = self.encoder.take().expect("no window follows the last");
        for chunk in window.extract_data(shards) {
            encoder.push_chunk(chunk.clone());
            match &mut self.hasher {
                PartHasher::Shared(hasher) => hasher.update(chunk).await,
                PartHasher::Scalar(hasher) => hasher.update(chunk),
            }
        }
        if window.range.end == window.part.size {
            encoder.finish()
        } else {
            self.encoder.insert(encoder).take_segments()
        }
    }

    /// Returns whether the windows together have the part's MD5.
    pub(crate) async fn verify_md5(self) -> bool {
        let md5: Md5Digest = match self.hasher {
            PartHasher::Shared(hasher) => hasher.finish().await.md5,
            PartHasher::Scalar(hasher) => hasher.finalize().into(),
        };
        md5 == self.expected_md5
    }
}
