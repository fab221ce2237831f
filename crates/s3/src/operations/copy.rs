//! CopyObject and UploadPartCopy. The gateway reads the source and writes it like an upload.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::BodyOrigin;
use barrow_config::Right;
use barrow_gateway::{MIN_REQUEST_TIMEOUT, OpenObject, OutageDeadlines, SourceVersion, WriteError};
use barrow_protocol::StoreError;
use barrow_protocol::records::{Invocation, KeyError, PublishedObject};
use barrow_set_client::Retry;
use barrow_types::{ChecksumAlgorithm, MAX_PART_SIZE, ObjectKey, ObjectLock, VersionId};
use futures::{StreamExt, TryFutureExt};
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use super::multipart::store_part;
use super::object_lock::parse_lock_headers;
use super::put::{WriteGuard, store_object};
use crate::error::{ErrorCode, Result, S3Error};
use crate::operations::keep_alive::{Document, respond_detached, respond_with_keep_alive};
use crate::payload::{UploadSource, VerifiedBody};
use crate::protocol::attributes::{REPLICA_HEADERS, parse_attributes};
use crate::protocol::checksum::{ALGORITHM_HEADER, ChecksumFields, parse_algorithm_header};
use crate::protocol::conditions::{
    ReadDecision, evaluate_read_conditions, format_etag, format_part_etag,
};
use crate::protocol::invocation::compute_invocation;
use crate::protocol::range::resolve_copy_range;
use crate::protocol::target::parse_path;
use crate::protocol::time::{format_iso_date, format_object_date};
use crate::protocol::versions::{VERSION_HEADER, omit_null_version, parse_version_id};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::Response;

const SOURCE_VERSION_HEADER: &str = "x-amz-copy-source-version-id";
/// No repetition of a copy whose key keeps changing starts after this long, except for the first.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);

/// The signals between a copy and its response.
#[derive(Clone, Default)]
struct CopySignals {
    /// Set when the copy first reads its source. It has left the queue by then.
    started: Arc<SetOnce<()>>,
    /// After this, a copy that has not read all of its source fails.
    client_left: CancellationToken,
}

impl CopySignals {
    /// Returns if the client leaves before the copy has started.
    async fn wait_until_abandoned(&self) {
        self.client_left.cancelled().await;
        if self.started.initialized() {
            pending().await
        }
    }
}

pub async fn copy_object(request: Request) -> Result<Response> {
    let signals = CopySignals { client_left: request.client_left.clone(), ..Default::default() };
    respond_detached(request, Some(signals.started.clone()), |request| async move {
        tokio::select! {
            biased;
            () = signals.wait_until_abandoned() => Err(StoreError::Body.into()),
            result = run_object_copy(request, &signals) => result,
        }
    })
    .await
}

pub async fn copy_part(request: Request) -> Result<Response> {
    let signals = CopySignals::default();
    let started = Some(signals.started.clone());
    respond_with_keep_alive(request, started, |request| run_part_copy(request, signals)).await
}

async fn run_object_copy(request: Request, signals: &CopySignals) -> Result<Document> {
    let invocation = compute_invocation(&request, None);
    let (object, source_version) = match (repeat_copy(&request, signals).await, invocation) {
        (Err(error), Some(invocation)) if error.get_status().is_client_error() => (
            settle_refusal(&request, invocation, error).await?,
            find_copied_version(&request).await?,
        ),
        (result, _) => result?,
    };
    let mut xml = XmlWriter::new("CopyObjectResult");
    xml.add_element("LastModified", format_object_date(object.modified, request.profile));
    xml.add_element("ETag", format_etag(object.etag));
    ChecksumFields::from_object(&object.checksum, object.etag).add_elements(&mut xml);
    let version = omit_null_version(object.version);
    let versions = vec![(VERSION_HEADER, version), (SOURCE_VERSION_HEADER, source_version)];
    Ok(Document { xml, versions })
}

/// Returns the object of an earlier attempt, since which the source may have changed or gone.
/// Otherwise it fails with `error`, and records that if it depends on the state of the source.
async fn settle_refusal(
    request: &Request,
    invocation: Invocation,
    error: S3Error,
) -> Result<PublishedObject> {
    let (gateway, key) = (request.get_gateway(), &request.target);
    let refusal = match error.code {
        ErrorCode::PreconditionFailed => KeyError::PreconditionFailed,
        ErrorCode::NoSuchVersion => KeyError::NoSuchVersion,
        ErrorCode::NoSuchKey | ErrorCode::NoSuchBucket | ErrorCode::InvalidRequest => {
            KeyError::NoSuchKey
        }
        _ => return gateway.find_published_object(key, invocation).await?.ok_or(error),
    };
    gateway.refuse_publication(key, invocation, refusal).await?.ok_or(error)
}

/// Returns the source version of the attempt whose answer `request` repeats.
async fn find_copied_version(request: &Request) -> Result<Option<VersionId>> {
    let Some(invocation) = compute_invocation(request, None) else { return Ok(None) };
    Ok(request.get_gateway().find_copy_source(&request.target, invocation).await?)
}

/// Returns the copy, and the version id of its source.
async fn repeat_copy(
    request: &Request,
    signals: &CopySignals,
) -> Result<(PublishedObject, Option<VersionId>)> {
    let environment = &request.get_gateway().environment;
    let mut retry =
        Retry::new(environment, "copying the object", CONFLICT_TIMEOUT).with_min_attempts(2);
    loop {
        if let Some(copy) = copy_source(request, signals).await? {
            return Ok(copy);
        }
        retry.wait_for_next_attempt(StoreError::Contended).await?;
    }
}

/// Returns `None` if a copy within one key has lost a race against another change of that key.
async fn copy_source(
    request: &Request,
    signals: &CopySignals,
) -> Result<Option<(PublishedObject, Option<VersionId>)>> {
    let headers = &request.head.headers;
    let (source_key, source_id) = parse_source(request)?;
    let guard = WriteGuard::from_request(request)?;
    let mut attributes = parse_attributes(headers, parse_lock_headers(request).await?)?;
    let algorithm = parse_algorithm_header(headers, ALGORITHM_HEADER)?;
    let replaces_headers = parse_directive(request, "x-amz-metadata-directive")?;
    let replaces_tags = parse_directive(request, "x-amz-tagging-directive")?;
    request.check_quota(compute_invocation(request, None)).await?;

    let source = find_source(request, &source_key, source_id).await?;
    // The copy of a named version to its own key restores that version.
    let is_in_place = source_key == request.target && source_id.and(source.version).is_none();
    let sets_property = algorithm.is_some()
        || headers.contains_key("x-amz-storage-class")
        || attributes.lock != ObjectLock::default();
    if is_in_place && !replaces_headers && !replaces_tags && !sets_property {
        let message = "A copy of an object to itself must set its metadata, tags, checksum, \
                       storage class or lock.";
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    if !replaces_headers {
        attributes.headers = source.info.attributes.headers.clone();
        attributes.headers.retain(|name, _| !REPLICA_HEADERS.contains(&name.as_str()));
    }
    if !replaces_tags {
        attributes.tags = source.info.attributes.tags.clone();
    }
    let own_version = (source_key == request.target).then(|| SourceVersion {
        id: source_id,
        upload: source.info.upload_id,
        copies_tags: !replaces_tags,
    });
    let algorithm =
        algorithm.or(source.info.checksum.as_ref().map(|(_, checksum)| checksum.algorithm));
    let mut body = create_copy_body(request, &source, 0..source.info.size, algorithm, signals)?;
    match store_object(request, attributes, &guard, (own_version, source.version), &mut body).await
    {
        // An earlier attempt may have found another current version.
        Ok((object, true)) if source_id.is_none() => {
            Ok(Some((object, find_copied_version(request).await?)))
        }
        Ok((object, _)) => Ok(Some((object, source.version))),
        Err(WriteError::Failed(StoreError::Contended)) if own_version.is_some() => Ok(None),
        Err(error) => Err(guard.explain_error(body.explain_error(error))),
    }
}

async fn run_part_copy(request: Request, signals: CopySignals) -> Result<Document> {
    let (number, upload_id) = (request.get_part_number()?, request.get_upload_id()?);
    let (source_key, source_id) = parse_source(&request)?;

    let source = find_source(&request, &source_key, source_id).await?;
    let range = match request.get_header("x-amz-copy-source-range")? {
        Some(header) => resolve_copy_range(header, source.info.size)?,
        None => 0..source.info.size,
    };
    let body = create_copy_body(&request, &source, range, None, &signals)?;
    let part = store_part(&request, (upload_id, number), body).await?;

    let mut xml = XmlWriter::new("CopyPartResult");
    xml.add_element("LastModified", format_iso_date(part.modified));
    xml.add_element("ETag", format_part_etag(&part));
    ChecksumFields::from_part(part.checksum.as_ref()).add_elements(&mut xml);
    Ok(Document { xml, versions: vec![(SOURCE_VERSION_HEADER, source.version)] })
}

/// Parses `x-amz-copy-source`, and checks the right to read it.
fn parse_source(request: &Request) -> Result<(ObjectKey, Option<VersionId>)> {
    let header = request.get_header("x-amz-copy-source")?.unwrap_or_default();
    let (path, version_id) = header.split_once("?versionId=").unzip();
    let version_id = parse_version_id("versionId in x-amz-copy-source", version_id)?;
    // S3 decodes `+` as a space here, and s5cmd relies on that.
    let source = parse_path(&path.unwrap_or(header).replace('+', " "))?;
    if source.key.is_empty() {
        return Err(S3Error::from_invalid_value("x-amz-copy-source", header));
    }
    request.audit.lock_fields().set_source(&source, version_id);
    request.require_right(&source, Right::Read)?;
    Ok((source, version_id))
}

/// Returns whether the header `name` is `REPLACE`.
fn parse_directive(request: &Request, name: &str) -> Result<bool> {
    Ok(request.parse_keyword(name, &[("COPY", false), ("REPLACE", true)])?.unwrap_or(false))
}

async fn find_source(
    request: &Request,
    key: &ObjectKey,
    id: Option<VersionId>,
) -> Result<Arc<OpenObject>> {
    let source = look_up_source(request, key, id).await?;
    match evaluate_read_conditions(&request.head.headers, "x-amz-copy-source-", &source, false)? {
        ReadDecision::Proceed => Ok(Arc::new(source)),
        ReadDecision::NotModified => {
            Err(ErrorCode::PreconditionFailed.with_message("The source has not been modified."))
        }
    }
}

/// Looks up the source before the copy waits for its permit, which depends on the source's size. A
/// gap in the quorum is awaited as in that queue.
async fn look_up_source(
    request: &Request,
    key: &ObjectKey,
    id: Option<VersionId>,
) -> Result<OpenObject> {
    let (gateway, retry) = (request.get_gateway(), request.get_queue_deadline());
    let deadline =
        OutageDeadlines { retry, cancellation: retry.max(request.arrival + MIN_REQUEST_TIMEOUT) };
    let set = gateway.get_last_owner(key, None).set.id;
    let _permit = request.enter_pool(&request.service.pools.metadata, set).await?;
    request.wait_for_revocations(deadline).await?;
    let open_source = || async {
        match gateway.open_version(key, id).await {
            Err(StoreError::DeleteMarker { is_named: true, .. }) => Ok(None),
            result => result.map(Some),
        }
    };
    let message = "The source of a copy must not be a delete marker.";
    let source = request.wait_for_read(deadline, open_source).await?;
    source.ok_or_else(|| ErrorCode::InvalidRequest.with_message(message))
}

/// The body reads nothing until the copy has started.
fn create_copy_body<'a>(
    request: &'a Request,
    source: &Arc<OpenObject>,
    range: Range<u64>,
    algorithm: Option<ChecksumAlgorithm>,
    signals: &CopySignals,
) -> Result<UploadSource<'a>> {
    let length = range.end - range.start;
    if length > MAX_PART_SIZE {
        return Err(ErrorCode::InvalidRequest.with_message(format!(
            "The source has {length} bytes, but one request can copy at most {MAX_PART_SIZE}."
        )));
    }
    let origin = BodyOrigin { source_set: Some(source.key.set.id), ..Default::default() };
    let (source, CopySignals { started, client_left }) = (source.clone(), signals.clone());
    let chunks = async move { source.read_range(range).await }
        .try_flatten_stream()
        .map(move |chunk| if client_left.is_cancelled() { Err(StoreError::Body) } else { chunk });
    let mut body = VerifiedBody::from_stream(chunks.boxed(), length, algorithm);
    body.started = started;
    Ok(UploadSource::new(request, body, origin))
}
