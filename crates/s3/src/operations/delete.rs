//! DeleteObject and DeleteObjects.

use std::collections::{BTreeMap, BTreeSet};

use barrow_config::Right;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    Acceptance, DeleteRequest, Deletion, InvocationId, KeyRecord, SignedRequest, VersioningStatus,
    WriteConditions,
};
use barrow_types::{ObjectKey, VersionId};
use futures::{StreamExt, TryFutureExt, stream};
use http::StatusCode;

use super::object_lock::parse_bypass;
use super::put::authorize_conditions;
use crate::audit::Effect;
use crate::error::{ErrorCode, Result, S3Error};
use crate::operations::keep_alive::respond_with_keep_alive;
use crate::payload::Payload;
use crate::protocol::conditions::{parse_etag_pattern, parse_write_conditions};
use crate::protocol::document::{Element, parse_document};
use crate::protocol::invocation::compute_invocation;
use crate::protocol::target::check_key_length;
use crate::protocol::versions::{DELETE_MARKER_HEADER, VERSION_HEADER, parse_version_id};
use crate::protocol::xml::{XmlWriter, is_representable};
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_status};
use crate::revocation::KeyCheck;

const MAX_KEY_COUNT: usize = 1000;
/// The most bytes of one object's Key, VersionId and ETag. Parsing and escaping multiply them.
const MAX_OBJECT_TEXT_SIZE: usize = 2048;
/// Deletions that run at once share the disks' database commits.
const CONCURRENT_DELETIONS: usize = 32;

struct ObjectElement {
    key: String,
    version_id: Option<String>,
    etag: Option<String>,
    has_unsupported_condition: bool,
}

impl ObjectElement {
    fn parse(element: &Element) -> Result<Self> {
        let [key, version_id, etag, size, modified] =
            element.split_fields(["Key", "VersionId", "ETag", "Size", "LastModifiedTime"])?;
        let (key, etag) = (key.get_text()?, etag.find_text()?);
        // An empty id is invalid. As an absent one, it would delete the current object.
        let version_id = version_id.find_text()?.map(str::trim_ascii);
        let text_size: usize =
            [Some(key), version_id, etag].into_iter().flatten().map(str::len).sum();
        if text_size > MAX_OBJECT_TEXT_SIZE {
            return Err(ErrorCode::MalformedXML.with_message(format!(
                "Key, VersionId and ETag of an Object have {text_size} bytes, but may have {MAX_OBJECT_TEXT_SIZE}."
            )));
        }
        Ok(Self {
            key: key.to_owned(),
            version_id: version_id.map(str::to_owned),
            etag: etag.map(str::to_owned),
            has_unsupported_condition: size.find_token()?.or(modified.find_token()?).is_some(),
        })
    }

    /// Returns the key in `bucket` and its version, unless the entry must be refused.
    fn parse_target(&self, bucket: &str) -> Result<(ObjectKey, Option<VersionId>)> {
        check_key_length(&self.key)?;
        let version = parse_version_id("VersionId", self.version_id.as_deref())?;
        if self.key.is_empty() {
            return Err(ErrorCode::InvalidArgument.with_message("Key must not be empty."));
        }
        if self.has_unsupported_condition {
            return Err(S3Error::from_unsupported("A condition on Size or LastModifiedTime"));
        }
        Ok((ObjectKey::new(bucket, &self.key), version))
    }
}

pub async fn delete_object(request: &Request) -> Result<Response> {
    let mut conditions = parse_write_conditions(&request.head.headers)?;
    conditions.signed_request = Some(request.to_signed_request());
    request.transfer_permit_if_blocked(0).await?;
    let deletion =
        delete_key(request, &request.target, request.get_version_id()?, conditions, 0).await?;
    let mut response = respond_with_status(StatusCode::NO_CONTENT);
    response.set_optional_header(VERSION_HEADER, deletion.version);
    response.set_optional_header(DELETE_MARKER_HEADER, deletion.is_delete_marker.then_some(true));
    Ok(response)
}

pub async fn delete_objects(request: Request, payload: Payload) -> Result<Response> {
    let bucket = &request.target.bucket;
    if !request.access_key.has_right_for_some_keys(bucket, &[Right::Delete, Right::DeleteVersion]) {
        request.require_right(&request.target, Right::Delete)?;
    }
    let (objects, is_quiet) = parse_deletions(&payload.read_document(&request).await?)?;
    request
        .watch
        .record_listed_keys(objects.iter().map(|object| ObjectKey::new(bucket, &object.key)));
    // After an early 200 only single keys can fail.
    request.get_bucket().await?;
    let reads_result = request.profile.reads_deletion_errors;
    respond_with_keep_alive(request, None, move |request| async move {
        let (request, key_check) = (&request, request.record_key_check());
        let signed = &check_signing_order(request, &objects).await?;
        // The versions of one key are deleted in turn, since they would invalidate each other's reads.
        let mut versions_by_key = BTreeMap::<_, Vec<_>>::new();
        for (index, object) in objects.into_iter().enumerate() {
            versions_by_key.entry(object.key.clone()).or_default().push((index, object));
        }
        let deletions = stream::iter(versions_by_key.into_values())
            .map(|versions| delete_listed_versions(request, signed, versions, key_check.clone()));
        let mut outcomes = deletions.buffer_unordered(CONCURRENT_DELETIONS).concat().await;
        outcomes.sort_by_key(|(index, _)| *index);
        if !reads_result || request.arrival.elapsed() < request.profile.early_status_delay {
            check_server_errors(outcomes.iter().map(|(_, (result, _))| result), reads_result)?;
        }
        let mut xml = XmlWriter::new("DeleteResult");
        for (_, (result, object)) in outcomes {
            if result.is_ok() && is_quiet {
                continue;
            }
            xml.add_parent(if result.is_ok() { "Deleted" } else { "Error" }, |xml| {
                xml.add_key(&object.key);
                xml.add_optional("VersionId", object.version_id.filter(|id| is_representable(id)));
                match result {
                    Ok(Deletion { version, is_delete_marker: true }) => {
                        xml.add_element("DeleteMarker", true);
                        xml.add_optional("DeleteMarkerVersionId", version);
                    }
                    Ok(_) => {}
                    Err(error) => error.add_elements(xml),
                }
            });
        }
        Ok(xml.into())
    })
    .await
}

/// Refuses a stale request before it deletes anything, because a retry without an invocation id would
/// delete the other keys twice. Returns the description of the request for its deletions.
async fn check_signing_order(
    request: &Request,
    objects: &[ObjectElement],
) -> Result<SignedRequest> {
    let signed = &request.to_signed_request();
    if !signed.can_be_stale() {
        return Ok(signed.clone());
    }
    let entries =
        BTreeSet::from_iter(objects.iter().map(|object| (&object.key, &object.version_id)));
    let digest = InvocationId::from_identity(&entries);
    let check_object = |index: usize| async move {
        let (key, version) = objects[index].parse_target(&request.target.bucket)?;
        let version = authorize_deletion(request, &key, version).await?;
        let check =
            |record: &mut KeyRecord| record.check_bulk_deletion_order(signed, version, digest);
        let (_, result) = request.get_gateway().change_key(&key, check).await?;
        Result::Ok(result.map_err(StoreError::from)?)
    };
    let checks = stream::iter(0..objects.len()).map(check_object);
    let results: Vec<Result<Acceptance>> =
        checks.buffer_unordered(CONCURRENT_DELETIONS).collect().await;
    if results.iter().any(|result| matches!(result, Ok(Acceptance::Retry))) {
        return Ok(signed.clone().into_known_retry());
    }
    // Each deletion repeats the check. After an early 200, only single keys can fail.
    let stale_error = results.into_iter().filter_map(Result::err).find(|error| error.is_stale);
    stale_error
        .filter(|_| request.arrival.elapsed() < request.profile.early_status_delay)
        .map_or(Ok(signed.clone()), Err)
}

/// Fails the whole request if it needs a retry, which no client sends for the error of one key.
fn check_server_errors<'a>(
    mut results: impl ExactSizeIterator<Item = &'a Result<Deletion>> + Clone,
    reads_result: bool,
) -> Result<()> {
    let errors = results.clone().filter_map(|result| result.as_ref().err());
    let errors: Vec<_> = errors
        .filter(|it| it.get_status().is_server_error() && it.code != ErrorCode::NotImplemented)
        .collect();
    let is_stale = errors.iter().any(|error| error.is_stale);
    let needs_retry = is_stale || !reads_result || errors.len() == results.len();
    let worst_error = errors.iter().max_by_key(|error| error.code == ErrorCode::InternalError);
    let Some(&error) = worst_error.filter(|_| needs_retry) else { return Ok(()) };
    let message =
        format!("{} of {} deletions failed. {}", errors.len(), results.len(), error.message);
    // Any other code would promise that nothing has been deleted.
    let code = if results.any(Result::is_ok) { ErrorCode::InternalError } else { error.code };
    Err(S3Error { is_stale, ..code.with_message(message) })
}

/// Returns the listed objects, and whether the answer omits those that were deleted.
fn parse_deletions(document: &[u8]) -> Result<(Vec<ObjectElement>, bool)> {
    let root = parse_document(document)?;
    let [objects, quiet] = root.split_fields(["Object", "Quiet"])?;
    let objects = objects.check_count(MAX_KEY_COUNT)?.iter().map(ObjectElement::parse);
    Ok((objects.collect::<Result<_>>()?, quiet.find_flag()?.unwrap_or(false)))
}

/// Takes and returns each of `versions` with its index in the request.
async fn delete_listed_versions(
    request: &Request,
    signed: &SignedRequest,
    versions: Vec<(usize, ObjectElement)>,
    mut key_check: KeyCheck,
) -> Vec<(usize, (Result<Deletion>, ObjectElement))> {
    let (mut outcomes, mut repetition_counts) = (Vec::new(), BTreeMap::new());
    for (index, object) in versions {
        let entry = repetition_counts.entry(object.version_id.clone());
        let repetition_count = *entry.and_modify(|count| *count += 1).or_insert(0);
        let audit = request.audit.split_off_key(&object.key, object.version_id.as_deref());
        let result = key_check
            .repeat_before_write()
            .and_then(|()| delete_listed_object(request, signed, &object, repetition_count))
            .await;
        audit.record_outcome(result.as_ref().map(|deletion| Effect {
            version_id: deletion.version.map(|id| id.to_string()),
            is_delete_marker: deletion.is_delete_marker,
        }));
        outcomes.push((index, (result, object)));
    }
    outcomes
}

async fn delete_listed_object(
    request: &Request,
    signed: &SignedRequest,
    object: &ObjectElement,
    repetition_count: usize,
) -> Result<Deletion> {
    let (key, version) = object.parse_target(&request.target.bucket)?;
    let if_match = object.etag.as_deref().map(parse_etag_pattern);
    let conditions =
        WriteConditions { if_match, signed_request: Some(signed.clone()), ..Default::default() };
    delete_key(request, &key, version, conditions, repetition_count).await
}

/// `repetition_count` is the number of earlier entries of the request with this `key` and `version`.
async fn delete_key(
    request: &Request,
    key: &ObjectKey,
    version: Option<VersionId>,
    mut conditions: WriteConditions,
    repetition_count: usize,
) -> Result<Deletion> {
    let invocation = compute_invocation(request, version).map(|invocation| {
        if repetition_count == 0 { invocation } else { invocation.with_detail(&repetition_count) }
    });
    let version = authorize_deletion(request, key, version).await?;
    authorize_conditions(request, key, &conditions)?;
    conditions.protects_null_version = request.require_right(key, Right::DeleteVersion).is_err();
    let bypasses_governance = parse_bypass(request, key)?;
    let deletion = DeleteRequest { version, conditions, bypasses_governance, expected: None };
    Ok(request.get_gateway().delete_object(key, &deletion, invocation).await?)
}

/// Returns the version to delete. Without versioning, `null` is only another name for the object.
async fn authorize_deletion(
    request: &Request,
    key: &ObjectKey,
    version: Option<VersionId>,
) -> Result<Option<VersionId>> {
    if version.is_some() {
        let Err(denial) = request.require_right(key, Right::DeleteVersion) else {
            return Ok(version);
        };
        if version != Some(VersionId::Null)
            || request.get_gateway().get_bucket(&key.bucket).await?.settings.versioning.status
                != VersioningStatus::Unversioned
        {
            return Err(denial);
        }
    }
    request.require_right(key, Right::Delete).map(|()| None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oversized_object_element_is_refused() {
        for (key_size, etag_count, is_valid) in
            [(1024, 16, true), (1, 2000, false), (4000, 0, false)]
        {
            let (key, etags) = ("k".repeat(key_size), "a,".repeat(etag_count));
            let document =
                format!("<Delete><Object><Key>{key}</Key><ETag>{etags}</ETag></Object></Delete>");
            assert_eq!(parse_deletions(document.as_bytes()).is_ok(), is_valid);
        }
    }
}
