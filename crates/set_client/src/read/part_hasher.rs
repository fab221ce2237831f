//! Compares the decoded bytes of a part with the digests that its upload recorded.

use barrow_hashing::{BodyHasher, ChecksumHasher, Crc64, HashOptions};
use barrow_runtime::Environment;
use barrow_types::ChecksumAlgorithm::{Crc32, Crc32c, Crc64Nvme};
use barrow_types::{Checksum, Md5Digest, PartInfo};
use bytes::Bytes;
use md5::{Digest, Md5};

/// Returns the checksum that the client of `part` chose, if that is much cheaper than MD5.
pub fn find_crc(part: &PartInfo) -> Option<&Checksum> {
    part.checksum.as_ref().filter(|it| matches!(it.algorithm, Crc32 | Crc32c | Crc64Nvme))
}

/// Computes the cheapest digest that a part has.
pub enum PartHasher {
    Crc(ChecksumHasher),
    Md5(Md5Hasher),
}

impl PartHasher {
    pub fn new(environment: &Environment, part: &PartInfo) -> Self {
        match find_crc(part) {
            Some(crc) => Self::Crc(ChecksumHasher::new(crc.algorithm)),
            None => Self::Md5(Md5Hasher::new(environment)),
        }
    }

    pub async fn append_chunks(&mut self, chunks: Vec<Bytes>) {
        for chunk in chunks {
            match self {
                Self::Crc(hasher) => hasher.update(&chunk),
                Self::Md5(hasher) => hasher.append_chunk(chunk).await,
            }
            // The MD5 of a large window would occupy its thread for 100 ms.
            tokio::task::consume_budget().await;
        }
    }

    pub async fn matches_part(self, part: &PartInfo) -> bool {
        match self {
            Self::Crc(hasher) => Some(hasher.finish()) == part.checksum,
            Self::Md5(hasher) => hasher.verify_md5(part.md5).await.is_some(),
        }
    }
}

pub enum Md5Hasher {
    Shared(BodyHasher),
    /// The SIMD lanes are shared between threads, which would make a simulation nondeterministic.
    Scalar(Md5, Crc64),
}

impl Md5Hasher {
    pub fn new(environment: &Environment) -> Self {
        if environment.is_deterministic() {
            Self::Scalar(Md5::new(), Crc64::default())
        } else {
            Self::Shared(BodyHasher::new(HashOptions::default()))
        }
    }

    pub async fn append_chunk(&mut self, chunk: Bytes) {
        match self {
            Self::Shared(hasher) => hasher.update(chunk).await,
            Self::Scalar(md5, crc64) => {
                *crc64 = crc64.append_bytes(&chunk);
                md5.update(chunk);
            }
        }
    }

    /// Returns the CRC of the chunks if they have `expected_md5`.
    pub async fn verify_md5(self, expected_md5: Md5Digest) -> Option<Crc64> {
        let (md5, crc64) = match self {
            Self::Shared(hasher) => hasher.finish().await.map(|it| (it.md5, it.crc64))?,
            Self::Scalar(md5, crc64) => (md5.finalize().into(), crc64),
        };
        (md5 == expected_md5).then_some(crc64)
    }
}
