//! `amz-sdk-invocation-id`, which an SDK repeats in every attempt of one call.

use barrow_gateway::BucketCall;
use barrow_protocol::records::{Attempt, BucketSignature, Invocation, InvocationId};
use barrow_types::{Timestamp, VersionId};

use super::client::find_attempt_number;
use super::headers::HeaderMapExt;
use crate::authentication::find_signing_time;
use crate::request::Request;

/// Returns `None` if the client sends no id. The same id from another access key or in
/// another operation is a different invocation, so it cannot suppress this request. Nor can the
/// deletion of another `version` of the key in the same DeleteObjects.
pub fn compute_invocation(request: &Request, version: Option<VersionId>) -> Option<Invocation> {
    let (headers, gateway) = (&request.head.headers, request.get_gateway());
    let id = headers.join_values("amz-sdk-invocation-id");
    if id.is_empty() {
        return None;
    }
    let operation = (request.head.method.as_str(), headers.join_values("x-amz-copy-source"));
    let signed_at = find_signing_time(headers)
        .map_or_else(|| gateway.environment.get_timestamp(), Timestamp::from_system_time);
    let attempt = Attempt::new(find_attempt_number(headers), signed_at, request.id.get_nonce());
    let id = InvocationId::from_identity(&(&request.access_key.id, operation, version, id));
    Some(Invocation::new(id, attempt, request.profile.id_reuse))
}

/// Like [`compute_invocation`], for a change of a bucket. The same id with another subresource or
/// `document` is a different invocation.
pub fn compute_bucket_call(request: &Request, document: &[u8]) -> BucketCall {
    let detail = (request.head.uri.query(), document);
    let signature = BucketSignature {
        request: request.to_signed_request(),
        change_digest: InvocationId::from_identity(&(request.head.method.as_str(), detail)),
    };
    let invocation = compute_invocation(request, None).map(|it| it.with_detail(&detail));
    BucketCall { invocation, signature: Some(signature) }
}
