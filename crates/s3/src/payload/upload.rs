//! The body of a part, object or copy, as the gateway's permit protocol sees it.

use std::sync::Arc;

use async_trait::async_trait;
use barrow_admission::BodyOrigin;
use barrow_gateway::{BodySource, UploadChecksum, WriteError};
use barrow_protocol::StoreError;
use barrow_set_client::{Body, BodyError, VerifiedDigests};
use barrow_types::ChecksumType;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join;
use tokio::sync::SetOnce;

use super::{MAX_BUFFERED_SIZE, VerifiedBody};
use crate::error::{ErrorCode, Result, S3Error};
use crate::protocol::checksum::{BodyChecksum, get_names, parse_body_checksum};
use crate::request::Request;
use crate::revocation::KeyCheck;

const UNAUTHORIZED_MESSAGE: &str = "a request is authorized before its body is read";

pub(crate) struct UploadSource<'a> {
    request: &'a Request,
    body: VerifiedBody,
    origin: BodyOrigin,
    /// Present once the request has a permit.
    key_check: Option<KeyCheck>,
}

impl<'a> UploadSource<'a> {
    pub fn new(request: &'a Request, body: VerifiedBody, origin: BodyOrigin) -> Self {
        Self { request, body, origin, key_check: None }
    }

    /// Returns this source's own failure if it caused `error`.
    pub fn explain_error(&mut self, error: WriteError) -> S3Error {
        self.body.take_failure().unwrap_or_else(|| error.into())
    }

    /// The store needs the length of a body in advance, so a short one without a length is read here.
    async fn buffer_body(&mut self) -> Result<()> {
        let (content, crc64) =
            self.body.read_to_end(MAX_BUFFERED_SIZE).await?.ok_or_else(|| {
                let message =
                    format!("A body above {MAX_BUFFERED_SIZE} bytes must declare its length.");
                ErrorCode::MissingContentLength.with_message(message)
            })?;
        self.body = self.body.replay_content(content, crc64);
        Ok(())
    }
}

#[async_trait]
impl BodySource for UploadSource<'_> {
    fn get_declared_length(&self) -> u64 {
        self.body.get_declared_length().unwrap_or(0)
    }

    fn get_origin(&self) -> BodyOrigin {
        self.origin.clone()
    }

    fn get_start_signal(&self) -> &Arc<SetOnce<()>> {
        &self.body.started
    }

    async fn authorize_request(&mut self) -> Result<(), StoreError> {
        let refresh = self.request.refresh_revocations().await;
        self.request
            .check_known_revocations()
            .map_err(|failure| self.body.retain_failure(failure))?;
        refresh.map(|()| self.key_check = Some(self.request.record_key_check()))
    }

    async fn prepare_body(&mut self, checksum: Option<UploadChecksum>) -> Result<(), BodyError> {
        let mut result =
            checksum.map_or(Ok(()), |it| require_checksum(self.request, it, &mut self.body));
        if result.is_ok() && self.body.get_declared_length().is_none() {
            result = self.buffer_body().await;
        }
        result.map_err(|failure| self.body.retain_failure(failure))
    }

    fn get_body(&mut self) -> &mut dyn Body {
        self
    }
}

#[async_trait]
impl Body for UploadSource<'_> {
    fn get_length(&self) -> u64 {
        self.body.get_declared_length().expect("a body of undeclared length is buffered first")
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        self.body.read_and_hash_chunk().await.map_err(|failure| self.body.retain_failure(failure))
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        let key_check = self.key_check.as_mut().expect(UNAUTHORIZED_MESSAGE);
        let result = async {
            // From here on the client cannot prolong the request, so the check need not await the hashes.
            self.body.read_trailer().await?;
            let check = key_check.repeat_before_write().map(Ok);
            let (digests, checked) = try_join(self.body.verify_digests(), check).await?;
            checked.map(|()| digests)
        };
        result.await.map_err(|failure| self.body.retain_failure(failure))
    }

    async fn repeat_key_check(&mut self) -> Result<(), BodyError> {
        let key_check = self.key_check.as_mut().expect(UNAUTHORIZED_MESSAGE);
        key_check.repeat_before_write().await.map_err(|failure| self.body.retain_failure(failure))
    }
}

/// Refuses a part that Complete would refuse, so that the client does not upload the others first.
/// A copy leaves its checksum to the server, and any part of a `FULL_OBJECT` upload may do so.
fn require_checksum(
    request: &Request,
    (checksum_type, expected): UploadChecksum,
    body: &mut VerifiedBody,
) -> Result<()> {
    let declared = parse_body_checksum(&request.head.headers)?;
    let has_value = matches!(declared, Some(BodyChecksum::Header(_) | BodyChecksum::Trailing(_)));
    if body.is_copy() || checksum_type == ChecksumType::FullObject && !has_value {
        body.compute_checksum(expected);
        return Ok(());
    }
    let actual = declared.map(|it| it.get_algorithm());
    if actual == Some(expected) {
        return Ok(());
    }
    Err(ErrorCode::InvalidRequest.with_message(format!(
        "The upload's checksum algorithm is {}, but the part has {}.",
        get_names(expected).value,
        actual.map_or("no checksum", |algorithm| get_names(algorithm).value),
    )))
}
