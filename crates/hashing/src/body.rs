//! All digests of one request body.

use barrow_types::{Checksum, ChecksumAlgorithm, Md5Digest};
use bytes::Bytes;
use md5::{Digest, Md5};
use sha2::Sha256;

use crate::Sha256Digest;
use crate::checksum::ChecksumHasher;

/// The digests to compute besides MD5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HashOptions {
    /// Whether to compute the SHA-256 of a signed payload.
    pub sha256: bool,
    pub checksum: Option<ChecksumAlgorithm>,
}

/// Each optional digest is present if [`HashOptions`] requested it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BodyDigests {
    pub md5: Md5Digest,
    pub sha256: Option<Sha256Digest>,
    pub checksum: Option<Checksum>,
}

pub struct BodyHasher {
    md5: Md5,
    sha256: Option<Sha256>,
    checksum: Option<ChecksumHasher>,
}

impl BodyHasher {
    pub fn new(options: HashOptions) -> Self {
        Self {
            md5: Md5::new(),
            sha256: options.sha256.then(Sha256::new),
            checksum: options.checksum.map(ChecksumHasher::new),
        }
    }

    /// Appends `chunk` to the body. The chunk is recorded when the future is first polled.
    pub async fn update(&mut self, chunk: Bytes) {
        self.md5.update(&chunk);
        if let Some(sha256) = &mut self.sha256 {
            sha256.update(&chunk);
        }
        if let Some(checksum) = &mut self.checksum {
            checksum.update(&chunk);
        }
    }

    pub async fn finish(self) -> BodyDigests {
        BodyDigests {
            md5: self.md5.finalize().into(),
            sha256: self.sha256.map(|sha256| sha256.finalize().into()),
            checksum: self.checksum.map(ChecksumHasher::finish),
        }
    }
}
