//! All digests of one request body.
//!
//! A chunk can wait in memory for seconds between its digests. Its CRC is therefore computed before
//! the first of them and after the last, which proves that all of them describe the same bytes.

use std::sync::LazyLock;

use barrow_types::{Checksum, ChecksumAlgorithm, Md5Digest};
use bytes::Bytes;

use crate::batcher::{Batcher, BlockQueue};
use crate::checksum::ChecksumHasher;
use crate::kernel::{HashState, list_kernels};
use crate::lanes::BlockSplitter;
use crate::{Crc64, Sha256Digest};

static BATCHER: LazyLock<Batcher> = LazyLock::new(|| Batcher::new(list_kernels().first().copied()));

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
    pub crc64: Crc64,
}

/// Hashes one body. All hashers of the process share SIMD lanes for MD5 and SHA-256.
pub struct BodyHasher {
    options: HashOptions,
    blocks: BlockQueue,
    splitter: BlockSplitter,
    /// `None` also for the checksums that `blocks` and `crc64` provide.
    checksum: Option<ChecksumHasher>,
    /// Of the chunks as they arrived.
    crc64: Crc64,
}

impl BodyHasher {
    pub fn new(options: HashOptions) -> Self {
        Self::with_batcher(options, &BATCHER)
    }

    fn with_batcher(options: HashOptions, batcher: &'static Batcher) -> Self {
        let has_sha256_checksum = options.checksum == Some(ChecksumAlgorithm::Sha256);
        let needs_sha256 = options.sha256 || has_sha256_checksum;
        let state = if needs_sha256 { HashState::MD5_AND_SHA256 } else { HashState::MD5 };
        let needs_own_hasher = |algorithm: &_| {
            !matches!(algorithm, ChecksumAlgorithm::Sha256 | ChecksumAlgorithm::Crc64Nvme)
        };
        Self {
            options,
            blocks: batcher.create_queue(state),
            splitter: BlockSplitter::default(),
            checksum: options.checksum.filter(needs_own_hasher).map(ChecksumHasher::new),
            crc64: Crc64::default(),
        }
    }

    /// Appends `chunk` to the body. The chunk is recorded when the future is first polled.
    /// The hasher retains about the last 8 MiB of chunks at most. It needs a Tokio runtime.
    pub async fn update(&mut self, chunk: Bytes) {
        self.crc64 = self.crc64.append_bytes(&chunk);
        if let Some(checksum) = &mut self.checksum {
            checksum.update(&chunk);
        }
        self.splitter.split_chunk(chunk).for_each(|run| self.blocks.push_run(run));
        self.blocks.enforce_limit().await;
    }

    /// Returns `None` if a chunk has changed in memory since it arrived.
    pub async fn finish(self) -> Option<BodyDigests> {
        let (state, crc64) = self.blocks.finish().await;
        let (md5, sha256) = self.splitter.finish(state);
        let crc64 = crc64.append_bytes(self.splitter.get_tail());
        let md5 = md5.expect("every body is hashed with MD5");
        let checksum = match self.options.checksum {
            Some(ChecksumAlgorithm::Crc64Nvme) => Some(crc64.into()),
            Some(algorithm @ ChecksumAlgorithm::Sha256) => {
                sha256.map(|digest| Checksum { algorithm, digest: digest.to_vec() })
            }
            _ => self.checksum.map(ChecksumHasher::finish),
        };
        let sha256 = sha256.filter(|_| self.options.sha256);
        (crc64 == self.crc64).then_some(BodyDigests { md5, sha256, checksum, crc64 })
    }
}

#[cfg(test)]
mod tests {
    use md5::{Digest, Md5};
    use sha2::Sha256;
    use tokio::task::JoinSet;

    use super::*;
    use crate::compute_checksum;

    async fn check_body(batcher: &'static Batcher, length: usize) {
        let mut random = fastrand::Rng::with_seed(length as u64);
        let algorithms =
            [ChecksumAlgorithm::Crc32, ChecksumAlgorithm::Crc64Nvme, ChecksumAlgorithm::Sha256];
        let checksum = algorithms.get(random.usize(..=algorithms.len())).copied();
        let options = HashOptions { sha256: random.bool(), checksum };
        // Odd lengths use MD5 alone, so that a test can select the kernels without SHA-256.
        let options = if length % 2 == 1 { HashOptions::default() } else { options };
        let mut body = vec![0; length];
        random.fill(&mut body);
        let expected = BodyDigests {
            md5: Md5::digest(&body).into(),
            sha256: options.sha256.then(|| Sha256::digest(&body).into()),
            checksum: options.checksum.map(|algorithm| compute_checksum(algorithm, &body)),
            crc64: Crc64(crc_fast::crc64_nvme(&body)),
        };

        let mut hasher = BodyHasher::with_batcher(options, batcher);
        let mut body = Bytes::from(body);
        while !body.is_empty() {
            let max_chunk_size = [100, 300_000][random.usize(..2)];
            hasher.update(body.split_to(random.usize(..max_chunk_size).min(body.len()))).await;
            tokio::task::yield_now().await;
        }
        assert_eq!(hasher.finish().await, Some(expected), "length {length}, {options:?}");
    }

    /// Hashes bodies of `lengths` concurrently, with each SIMD kernel and with none.
    async fn check_concurrent_bodies(lengths: impl Iterator<Item = usize> + Clone) {
        for kernel in list_kernels().into_iter().map(Some).chain([None]) {
            let batcher: &Batcher = Box::leak(Box::new(Batcher::new(kernel)));
            let checks: JoinSet<_> =
                lengths.clone().map(|length| check_body(batcher, length)).collect();
            checks.join_all().await;
        }
    }

    #[tokio::test]
    async fn chunk_that_changes_between_its_arrival_and_its_md5_has_no_digests() {
        for changed_offset in [0, 999] {
            let (mut hasher, mut chunk) = (BodyHasher::new(HashOptions::default()), vec![0; 1000]);
            let arrival_crc = Crc64::from_bytes(&chunk);
            chunk[changed_offset] ^= 1;
            hasher.update(chunk.into()).await;
            hasher.crc64 = arrival_crc;
            assert_eq!(hasher.finish().await, None);
        }
    }

    #[tokio::test]
    async fn digests_match_the_reference_at_every_padding_length() {
        check_concurrent_bodies(0..300).await;
    }

    #[tokio::test]
    async fn digests_match_the_reference_when_no_body_needs_sha256() {
        check_concurrent_bodies((1..3_000_000).step_by(150_002)).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn digests_match_the_reference_when_batches_run_in_parallel() {
        check_concurrent_bodies((0..5_000_000).step_by(125_001)).await;
    }
}
