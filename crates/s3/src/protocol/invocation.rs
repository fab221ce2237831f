//! `amz-sdk-invocation-id`, which an SDK repeats in every attempt of one call.

use barrow_protocol::records::InvocationId;
use barrow_types::VersionId;
use http::request::Parts;

use super::headers::HeaderMapExt;

/// Returns `None` if the client sends no id. The same id from another access key or in another
/// operation is a different invocation, so it cannot suppress this request. Nor can the deletion of
/// another `version` of the key in the same DeleteObjects.
pub fn compute_invocation_id(
    access_key_id: &str,
    head: &Parts,
    version: Option<VersionId>,
) -> Option<InvocationId> {
    let id = head.headers.join_values("amz-sdk-invocation-id");
    let operation = (head.method.as_str(), head.headers.join_values("x-amz-copy-source"));
    (!id.is_empty()).then(|| InvocationId::from_identity(&(access_key_id, operation, version, id)))
}

/// Like [`compute_invocation_id`], for a change of a bucket. The same id with another subresource or
/// `document` is a different invocation.
pub fn compute_bucket_invocation_id(
    access_key_id: &str,
    head: &Parts,
    document: &[u8],
) -> Option<InvocationId> {
    let id = compute_invocation_id(access_key_id, head, None)?;
    Some(InvocationId::from_identity(&(id, head.uri.query(), document)))
}
