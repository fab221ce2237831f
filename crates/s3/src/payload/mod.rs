//! Request bodies.
//!
//! A [`Payload`] is a body that has not been touched. `reader` receives it and removes the
//! `aws-chunked` framing with [`chunked`], and [`VerifiedBody`] hashes the result and compares it
//! with what the client declared. Chunks pass through as slices of the socket's read buffer. An
//! [`UploadSource`] offers such a body to the gateway.

pub mod chunked;
mod reader;
mod upload;
mod verified;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use barrow_hashing::Sha256Digest;
use barrow_signature::{ChunkSigner, payload};
use barrow_types::MAX_PART_SIZE;
use bytes::Bytes;
use hex::FromHex;
use http::Version;
use http_body::Body;
use hyper::body::Incoming;

use self::chunked::ChunkDecoder;
use self::reader::PayloadReader;
pub(crate) use self::upload::UploadSource;
pub(crate) use self::verified::VerifiedBody;
use self::verified::{ExpectedDigests, Source};
use crate::connection::ConnectionState;
use crate::error::{ErrorCode, Result, S3Error};
use crate::protocol::checksum::{parse_body_checksum, parse_content_md5};
use crate::rate_monitor::RateMonitor;
use crate::request::Request;

/// The limit on a body that is held in memory. A list of 10,000 parts takes about half of it.
const MAX_BUFFERED_SIZE: u64 = 4 << 20;

/// How the signature covers the body, as `x-amz-content-sha256` declares.
pub(crate) enum PayloadSigning {
    Unsigned,
    Sha256(Sha256Digest),
    Chunked(Box<ChunkDecoder>),
}

impl PayloadSigning {
    pub fn parse(payload_hash: &str, signer: ChunkSigner) -> Result<Self> {
        Ok(match payload_hash {
            payload::UNSIGNED => Self::Unsigned,
            payload::UNSIGNED_CHUNKS_WITH_TRAILER => Self::Chunked(ChunkDecoder::new(None).into()),
            payload::SIGNED_CHUNKS | payload::SIGNED_CHUNKS_WITH_TRAILER => {
                Self::Chunked(ChunkDecoder::new(Some(signer)).into())
            }
            digest => Self::Sha256(
                FromHex::from_hex(digest)
                    .map_err(|_| S3Error::from_invalid_value("x-amz-content-sha256", digest))?,
            ),
        })
    }
}

pub(crate) struct Payload {
    pub signing: PayloadSigning,
    body: Incoming,
    connection: Arc<ConnectionState>,
}

impl Payload {
    pub fn new(body: Incoming, connection: Arc<ConnectionState>) -> Self {
        connection.has_unread_body.store(!body.is_end_stream(), Relaxed);
        Self { signing: PayloadSigning::Unsigned, body, connection }
    }

    /// Checks the headers of an object or part. It reads nothing, so it precedes the permit.
    pub fn prepare_upload(self, request: &Request) -> Result<UploadSource<'_>> {
        let length = self.get_decoded_length(request)?;
        let has_header = |name| request.head.headers.contains_key(name);
        if !has_header("content-length") && !has_header("transfer-encoding") {
            return Err(ErrorCode::MissingContentLength.with_message("Content-Length is required."));
        }
        if let Some(length) = length.filter(|&length| length > MAX_PART_SIZE) {
            let message = format!("The body has {length} bytes, but the limit is {MAX_PART_SIZE}.");
            return Err(ErrorCode::EntityTooLarge.with_message(message));
        }
        let (origin, monitor) = request.create_upload_monitor();
        Ok(UploadSource::new(request, self.into_body(request, monitor)?, origin))
    }

    /// Like [`Self::receive_document`], but audits it, and fails if the access key was revoked meanwhile.
    pub async fn read_document(self, request: &Request) -> Result<Bytes> {
        let mut key_check = request.record_key_check();
        let document = self.receive_document(request).await?;
        request.audit.lock_fields().set_document(&document);
        key_check.repeat_before_write().await?;
        Ok(document)
    }

    /// Reads and verifies an XML or JSON document.
    pub async fn receive_document(self, request: &Request) -> Result<Bytes> {
        let mut body = self.into_body(request, RateMonitor::new(&request.service.config))?;
        let (document, _) = body.read_to_end(MAX_BUFFERED_SIZE).await?.ok_or_else(|| {
            let message = format!("The document exceeds {MAX_BUFFERED_SIZE} bytes.");
            ErrorCode::MaxMessageLengthExceeded.with_message(message)
        })?;
        Ok(document)
    }

    fn get_decoded_length(&self, request: &Request) -> Result<Option<u64>> {
        // The header binds in every mode, so that undeclared framing is never stored as content.
        let length = request.parse_header("x-amz-decoded-content-length")?;
        match self.signing {
            PayloadSigning::Chunked(_) => Ok(length),
            _ => Ok(length.or(self.body.size_hint().exact())),
        }
    }

    fn into_body(self, request: &Request, mut monitor: RateMonitor) -> Result<VerifiedBody> {
        monitor.watch = Some(request.watch.clone());
        let headers = &request.head.headers;
        let length = self.get_decoded_length(request)?;
        let needs_continue = match request.get_header("expect")? {
            // HTTP/1.0 has no interim responses, so a proxy would take it for the final one.
            _ if request.head.version <= Version::HTTP_10 => false,
            // hyper omits it for an empty body, which desynchronizes older versions of botocore.
            Some(value) => value.eq_ignore_ascii_case("100-continue") && self.body.is_end_stream(),
            // It disables a response timeout that the CRT client derives from its first parts.
            None => request.profile.is_crt && request.query.contains("partNumber"),
        };
        let (sha256, decoder) = match self.signing {
            PayloadSigning::Unsigned => (None, None),
            PayloadSigning::Sha256(digest) => (Some(digest), None),
            PayloadSigning::Chunked(decoder) => (None, Some(*decoder)),
        };
        let expected = ExpectedDigests {
            sha256,
            md5: parse_content_md5(headers)?,
            checksum: parse_body_checksum(headers)?,
            crc64: None,
        };
        let reader =
            PayloadReader::new(self.body, decoder, monitor, self.connection, needs_continue);
        Ok(VerifiedBody::new(Source::Client(reader.into()), length, expected))
    }
}
