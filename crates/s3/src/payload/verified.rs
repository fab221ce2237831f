//! Hashes a body as the store reads it, and verifies its length and digests at the end.

use std::sync::Arc;

use barrow_hashing::{BodyHasher, Crc64, HashOptions, Sha256Digest};
use barrow_set_client::{BodyError, VerifiedDigests, report_memory_error};
use barrow_set_client::{ObjectStream, extend_deadline};
use barrow_types::{ChecksumAlgorithm, Md5Digest};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::SetOnce;

use super::chunked::Trailer;
use super::reader::PayloadReader;
use crate::deadlines::REQUEST_TIMEOUT;
use crate::error::{ErrorCode, Result, S3Error};
use crate::protocol::checksum::{BodyChecksum, get_names, parse_checksum};

pub(super) enum Source {
    Client(Box<PayloadReader>),
    /// Bytes that are already verified, such as the source of a copy.
    Stream(ObjectStream),
}

/// What the headers declare about a body.
#[derive(Default)]
pub(super) struct ExpectedDigests {
    pub sha256: Option<Sha256Digest>,
    pub md5: Option<Md5Digest>,
    pub checksum: Option<BodyChecksum>,
    /// Of a body that was verified and then buffered.
    pub crc64: Option<Crc64>,
}

impl ExpectedDigests {
    fn create_hasher(&self) -> BodyHasher {
        let checksum = self.checksum.as_ref().map(BodyChecksum::get_algorithm);
        BodyHasher::new(HashOptions { sha256: self.sha256.is_some(), checksum })
    }
}

pub(crate) struct VerifiedBody {
    source: Source,
    declared_length: Option<u64>,
    /// Set when the source is first asked for a byte.
    pub started: Arc<SetOnce<()>>,
    received_length: u64,
    expected: ExpectedDigests,
    /// Present until the body is verified.
    hasher: Option<BodyHasher>,
    /// The cause of a [`BodyError`].
    failure: Option<S3Error>,
}

impl VerifiedBody {
    pub(super) fn new(
        source: Source,
        declared_length: Option<u64>,
        expected: ExpectedDigests,
    ) -> Self {
        let hasher = Some(expected.create_hasher());
        Self {
            source,
            declared_length,
            started: Arc::default(),
            received_length: 0,
            expected,
            hasher,
            failure: None,
        }
    }

    /// Returns a body that computes the MD5 of `chunks`, and a checksum if `algorithm` is given.
    pub fn from_stream(
        chunks: ObjectStream,
        length: u64,
        algorithm: Option<ChecksumAlgorithm>,
    ) -> Self {
        let checksum = algorithm.map(BodyChecksum::Computed);
        let expected = ExpectedDigests { checksum, ..Default::default() };
        Self::new(Source::Stream(chunks), Some(length), expected)
    }

    /// Returns a body of the `content` that [`Self::read_to_end`] has returned with `crc64`.
    pub(super) fn replay_content(&self, content: Bytes, crc64: Crc64) -> Self {
        let algorithm = self.expected.checksum.as_ref().map(BodyChecksum::get_algorithm);
        let (length, chunks) = (content.len() as u64, stream::iter([Ok(content)]).boxed());
        let mut body = Self::from_stream(chunks, length, algorithm);
        body.expected.crc64 = Some(crc64);
        body.started = self.started.clone();
        body
    }

    pub(super) fn get_declared_length(&self) -> Option<u64> {
        self.declared_length
    }

    pub(super) fn is_copy(&self) -> bool {
        matches!(self.source, Source::Stream(_))
    }

    /// Computes a checksum with `algorithm` instead of the one that the request names, if any. The
    /// client must have sent no value to verify, and no byte may have been read.
    pub fn compute_checksum(&mut self, algorithm: ChecksumAlgorithm) {
        assert_eq!(self.received_length, 0, "a checksum covers the whole body");
        self.expected.checksum = Some(BodyChecksum::Computed(algorithm));
        self.hasher = Some(self.expected.create_hasher());
    }

    pub(super) fn take_failure(&mut self) -> Option<S3Error> {
        self.failure.take()
    }

    /// Returns the verified content and its CRC, or `None` once it is known to exceed `max_size`.
    pub(super) async fn read_to_end(&mut self, max_size: u64) -> Result<Option<(Bytes, Crc64)>> {
        let mut content = Vec::new();
        while self.declared_length.unwrap_or(self.received_length) <= max_size {
            let Some(chunk) = self.read_and_hash_chunk().await? else {
                self.read_trailer().await?;
                return Ok(Some((content.into(), self.verify_digests().await?.crc64)));
            };
            content.extend_from_slice(&chunk);
        }
        Ok(None)
    }

    pub(super) async fn read_and_hash_chunk(&mut self) -> Result<Option<Bytes>> {
        _ = self.started.set(());
        let chunk = match &mut self.source {
            Source::Client(reader) => reader.read_chunk().await?,
            Source::Stream(_) if self.declared_length == Some(self.received_length) => None,
            Source::Stream(chunks) => chunks.try_next().await?,
        };
        if let (Some(chunk), Some(hasher)) = (&chunk, &mut self.hasher) {
            self.received_length += chunk.len() as u64;
            if let Some(length) = self.declared_length
                && self.received_length > length
            {
                let message = format!("The body exceeds its declared length of {length} bytes.");
                return Err(ErrorCode::IncompleteBody.with_message(message));
            }
            hasher.update(chunk.clone()).await;
        }
        Ok(chunk)
    }

    /// Receives what follows the last chunk.
    pub(super) async fn read_trailer(&mut self) -> Result<()> {
        extend_deadline(REQUEST_TIMEOUT);
        let actual = self.received_length;
        if let Some(length) = self.declared_length.filter(|&length| length != actual) {
            let message = format!("The body has {actual} bytes, but {length} were declared.");
            return Err(ErrorCode::IncompleteBody.with_message(message));
        }
        // The caller may have stopped at the declared length, ahead of the trailer.
        self.read_and_hash_chunk().await.map(drop)
    }

    /// The caller has awaited [`Self::read_trailer`].
    pub(super) async fn verify_digests(&mut self) -> Result<VerifiedDigests> {
        let trailer = match &mut self.source {
            Source::Client(reader) => reader.finish()?,
            Source::Stream(_) => None,
        };
        let expected_checksum = resolve_checksum(self.expected.checksum.as_ref(), trailer)?;

        let digests = self.hasher.take().expect("a body is verified once").finish().await;
        let digests = digests
            .filter(|digests| self.expected.crc64.is_none_or(|crc64| crc64 == digests.crc64))
            .ok_or_else(report_memory_error)?;
        if digests.sha256 != self.expected.sha256 {
            let message = "x-amz-content-sha256 does not match the body.";
            return Err(ErrorCode::XAmzContentSHA256Mismatch.with_message(message));
        }
        if self.expected.md5.is_some_and(|md5| md5 != digests.md5) {
            return Err(ErrorCode::BadDigest.with_message("Content-MD5 does not match the body."));
        }
        if let Some(expected) = expected_checksum
            && digests.checksum.as_ref() != Some(&expected)
        {
            let message =
                format!("{} does not match the body.", get_names(expected.algorithm).header);
            return Err(ErrorCode::BadDigest.with_message(message));
        }
        Ok(VerifiedDigests { md5: digests.md5, checksum: digests.checksum, crc64: digests.crc64 })
    }

    pub(super) fn retain_failure(&mut self, failure: S3Error) -> BodyError {
        self.failure = Some(failure);
        BodyError
    }
}

/// Returns the checksum that the client sent in a header or in the trailer that it announced.
fn resolve_checksum(
    declared: Option<&BodyChecksum>,
    trailer: Option<Trailer>,
) -> Result<Option<barrow_types::Checksum>> {
    match (declared, trailer) {
        (Some(&BodyChecksum::Trailing(algorithm)), Some(trailer))
            if trailer.name == get_names(algorithm).header =>
        {
            parse_checksum(algorithm, &trailer.value).map(Some)
        }
        (Some(BodyChecksum::Trailing(_)), _) | (_, Some(_)) => {
            let message = "The trailer of the body does not match x-amz-trailer.";
            Err(ErrorCode::MalformedTrailerError.with_message(message))
        }
        (Some(BodyChecksum::Header(checksum)), None) => Ok(Some(checksum.clone())),
        (Some(BodyChecksum::Computed(_)) | None, None) => Ok(None),
    }
}
