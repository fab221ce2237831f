//! CompleteMultipartUpload.

use barrow_config::Right;
use std::time::Duration;

use barrow_gateway::CompleteRequest;
use barrow_protocol::StoreError;
use barrow_protocol::records::PublishedObject;
use barrow_set_client::Retry;
use barrow_types::ChecksumAlgorithm;
use http::HeaderMap;
use tokio::time::Instant;

use super::multipart::find_required_creator;
use super::put::WriteGuard;
use crate::deadlines::LONG_REQUEST_TIMEOUT;
use crate::error::Result;
use crate::operations::keep_alive::{Document, respond_detached};
use crate::payload::Payload;
use crate::protocol::checksum::{
    ChecksumFields, find_checksum_header, get_names, parse_checksum, parse_type_header,
};
use crate::protocol::conditions::format_etag;
use crate::protocol::invocation::compute_invocation;
use crate::protocol::part_list::parse_part_list;
use crate::protocol::target::format_request_url;
use crate::protocol::versions::{VERSION_HEADER, omit_null_version};
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::Response;

/// How long a Complete is repeated although 9 disks report that they serve. The gap may have ended
/// before that check, and a disk that has just failed or started passes it without being able to vote.
const UNCONFIRMED_OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);
const RESUME_DELAY: Duration = Duration::from_millis(500);

pub async fn complete_upload(mut request: Request, payload: Payload) -> Result<Response> {
    let upload_id = request.get_upload_id()?;
    let guard = WriteGuard::from_request(&request)?;
    let location = format_request_url(&request.head, request.service.has_tls)?;
    let object_checksum = take_checksum_header(&mut request.head.headers)?;
    let parts = parse_part_list(&payload.read_document(&request).await?)?;
    let parse_object_checksum = |(algorithm, text): (_, String)| {
        parse_checksum(algorithm, text.trim_end_matches(&format!("-{}", parts.len())))
    };
    // Completing another key's upload early would publish a truncated object instead of the whole.
    let required_creator = find_required_creator(&request, &[Right::Overwrite]).map(str::to_owned);
    let completion = CompleteRequest {
        key: request.target.clone(),
        upload_id,
        expected_size: request.parse_header("x-amz-mp-object-size")?,
        expected_checksum: object_checksum.map(parse_object_checksum).transpose()?,
        expected_checksum_type: parse_type_header(&request.head.headers)?,
        conditions: guard.conditions.clone(),
        signer: Some(request.access_key.id.clone()),
        required_creator,
        client_left: request.client_left.clone(),
        preceding_write: Default::default(),
        invocation: compute_invocation(&request, None).map(|it| it.with_detail(&upload_id)),
        min_part_size: request.service.config.min_part_size.as_u64(),
        parts,
        permit: request.get_pool_permit().cloned(),
    };
    request.transfer_permit_if_blocked(completion.estimate_retained_bytes()).await?;
    respond_detached(request, None, |request| async move {
        let object = complete_across_outages(&request, completion).await;
        let object = object.map_err(|error| guard.explain_error(error.into()))?;
        request.audit.lock_fields().set_published_object(&object);
        let mut xml = XmlWriter::new("CompleteMultipartUploadResult");
        xml.add_element("Location", location);
        xml.add_object_key(&request.target);
        xml.add_element("ETag", format_etag(object.etag));
        ChecksumFields::from_object(&object.checksum, object.etag).add_elements(&mut xml);
        Ok(Document { xml, versions: vec![(VERSION_HEADER, omit_null_version(object.version))] })
    })
    .await
}

/// Repeats a Complete that a gap in the quorum has interrupted. One that rebuilds shards can last
/// through more gaps than its client has attempts, and each repetition keeps the rebuilt shards.
async fn complete_across_outages(
    request: &Request,
    completion: CompleteRequest,
) -> Result<PublishedObject, StoreError> {
    let mut retry =
        Retry::new(&request.get_gateway().environment, "resuming Complete", LONG_REQUEST_TIMEOUT);
    let (mut may_take_effect, mut unconfirmed_since) = (false, None);
    loop {
        let error = match request.get_gateway().complete_upload(completion.clone()).await {
            Ok(object) => return Ok(object),
            Err(error) => error,
        };
        may_take_effect |= error == StoreError::OutcomeUnknown;
        let is_transient =
            matches!(error, StoreError::OutcomeUnknown | StoreError::NoQuorum { .. });
        let failing_since = *unconfirmed_since.get_or_insert_with(Instant::now);
        let can_resume = if is_transient && request.wait_for_outage_end().await {
            unconfirmed_since = None;
            retry.wait_for_next_attempt(error.clone()).await.is_ok()
        } else {
            let deadline = request.get_outage_deadline(failing_since).retry;
            is_transient
                && Instant::now() + RESUME_DELAY
                    < deadline.min(failing_since + UNCONFIRMED_OUTAGE_TIMEOUT)
                && !request.service.isolation.is_isolated()
                && retry.wait_for_delay(RESUME_DELAY, error.clone()).await.is_ok()
        };
        if !can_resume {
            return Err(if may_take_effect { StoreError::OutcomeUnknown } else { error });
        }
    }
}

/// Removes `x-amz-checksum-ALGORITHM`, which here describes the object and not the request's body.
fn take_checksum_header(headers: &mut HeaderMap) -> Result<Option<(ChecksumAlgorithm, String)>> {
    let header = find_checksum_header(headers)?.map(|(algorithm, text)| (algorithm, text.into()));
    Ok(header.inspect(|&(algorithm, _)| drop(headers.remove(get_names(algorithm).header))))
}
