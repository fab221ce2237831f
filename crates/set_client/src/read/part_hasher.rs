//! Compares the decoded bytes of a part with the digests that its upload recorded.

use barrow_hashing::{BodyHasher, Crc64, HashOptions};
use barrow_runtime::Environment;
use barrow_types::Md5Digest;
use bytes::Bytes;
use md5::{Digest, Md5};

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
