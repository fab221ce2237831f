//! PutObject, and the conditions that every operation which publishes an object shares.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use barrow_config::Right;
use barrow_gateway::{PutRequest, SourceVersion, WriteError};
use barrow_protocol::records::{ETagPattern, PublishedObject, WriteConditions};
use barrow_types::{ObjectAttributes, ObjectKey, VersionId};
use http::header::ETAG;

use super::object_lock::parse_lock_headers;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::{Payload, UploadSource};
use crate::protocol::attributes::parse_attributes;
use crate::protocol::checksum::ChecksumFields;
use crate::protocol::conditions::{format_etag, parse_write_conditions};
use crate::protocol::invocation::compute_invocation;
use crate::protocol::versions::{VERSION_HEADER, omit_null_version};
use crate::request::Request;
use crate::response::{Response, ResponseExt};

/// The request's conditions, plus `If-None-Match: *` if its key lacks the overwrite right. The
/// key's register evaluates them atomically with the write, so no race can overwrite an object.
pub struct WriteGuard {
    pub conditions: WriteConditions,
    /// The answer to an existing object, if the client did not ask for the condition itself.
    pub denial: Option<S3Error>,
}

impl WriteGuard {
    pub fn from_request(request: &Request) -> Result<Self> {
        let mut conditions = parse_write_conditions(&request.head.headers)?;
        authorize_conditions(request, &request.target, &conditions)?;
        let denial = request.require_right(&request.target, Right::Overwrite).err();
        conditions.signed_request = Some(request.to_signed_request());
        conditions.protects_null_version = denial.is_some();
        let denial = denial.filter(|_| conditions.if_none_match != Some(ETagPattern::Any));
        if denial.is_some() {
            conditions.if_none_match = Some(ETagPattern::Any);
        }
        Ok(Self { conditions, denial })
    }

    pub fn explain_error(&self, error: S3Error) -> S3Error {
        self.denial.clone().filter(|_| error.code == ErrorCode::PreconditionFailed).unwrap_or(error)
    }
}

/// A condition on the entity tag reveals the object's content, so it needs the read right.
pub fn authorize_conditions(
    request: &Request,
    key: &ObjectKey,
    conditions: &WriteConditions,
) -> Result<()> {
    match conditions {
        WriteConditions {
            if_match: None, if_none_match: None | Some(ETagPattern::Any), ..
        } => Ok(()),
        _ => request.require_right(key, Right::Read),
    }
}

pub async fn put_object(request: &Request, payload: Payload) -> Result<Response> {
    let attributes = parse_attributes(&request.head.headers, parse_lock_headers(request).await?)?;
    let guard = WriteGuard::from_request(request)?;
    let mut body = payload.prepare_upload(request)?;
    request.check_quota(compute_invocation(request, None)).await?;
    let result = store_object(request, attributes, &guard, (None, None), &mut body).await;
    let (object, _) = result.map_err(|error| guard.explain_error(body.explain_error(error)))?;

    let mut response = Response::default();
    response.set_header(ETAG, format_etag(object.etag));
    response.set_optional_header(VERSION_HEADER, omit_null_version(object.version));
    ChecksumFields::from_object(&object.checksum, object.etag).add_headers(&mut response);
    Ok(response)
}

/// Also returns whether another attempt of the call may have stored the object.
pub async fn store_object(
    request: &Request,
    attributes: ObjectAttributes,
    guard: &WriteGuard,
    (source, source_id): (Option<SourceVersion>, Option<VersionId>),
    body: &mut UploadSource<'_>,
) -> Result<(PublishedObject, bool), WriteError> {
    let is_repeat = Arc::<AtomicBool>::default();
    let has_condition =
        ["if-match", "if-none-match"].iter().any(|&name| request.head.headers.contains_key(name));
    let put = PutRequest {
        key: request.target.clone(),
        attributes,
        conditions: guard.conditions.clone(),
        invocation: compute_invocation(request, None),
        arrival: request.arrival,
        // Without this, a client that sends no invocation id could not repeat a write.
        replaces_identical_object: guard.denial.is_some() && !has_condition && source.is_none(),
        watch: Some(request.watch.clone()),
        client_left: request.client_left.clone(),
        is_copy: request.head.headers.contains_key("x-amz-copy-source"),
        source,
        source_id,
        is_repeat: is_repeat.clone(),
    };
    let object =
        request.get_gateway().put_object(put, request.create_body_request(body).await).await?;
    request.audit.lock_fields().set_published_object(&object);
    Ok((object, is_repeat.load(Relaxed)))
}
