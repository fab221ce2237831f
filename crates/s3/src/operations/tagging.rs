//! The tags of an object.

use barrow_protocol::records::AttributeChange;
use http::StatusCode;

use crate::error::Result;
use crate::payload::Payload;
use crate::protocol::invocation::compute_invocation;
use crate::protocol::stamps::parse_stamps;
use crate::protocol::tags::{MAX_OBJECT_TAG_COUNT, Tags, format_tagging, parse_tagging};
use crate::protocol::versions::VERSION_HEADER;
use crate::request::Request;
use crate::response::{Response, ResponseExt, respond_with_xml};

pub async fn get_tags(request: &Request) -> Result<Response> {
    let object = request.open_target().await?;
    let mut response = respond_with_xml(format_tagging(&object.info.attributes.tags));
    response.set_optional_header(VERSION_HEADER, object.version);
    Ok(response)
}

pub async fn put_tags(request: &Request, payload: Payload) -> Result<Response> {
    let tags = parse_tagging(&payload.read_document(request).await?, MAX_OBJECT_TAG_COUNT)?;
    change_attributes(request, AttributeChange::Tags(tags)).await
}

pub async fn delete_tags(request: &Request) -> Result<Response> {
    let mut response = change_attributes(request, AttributeChange::Tags(Tags::new())).await?;
    *response.status_mut() = StatusCode::NO_CONTENT;
    Ok(response)
}

/// Applies `change` to the version that the request names, or to the current object.
pub async fn change_attributes(request: &Request, change: AttributeChange) -> Result<Response> {
    let (gateway, id) = (request.get_gateway(), request.get_version_id()?);
    let change = match (change, parse_stamps(&request.head.headers)?) {
        (AttributeChange::Tags(tags), Some(stamps)) => {
            AttributeChange::StampedTags { tags, stamp: stamps.tags }
        }
        (AttributeChange::LegalHold(_), Some(stamps)) => AttributeChange::StampedHold(stamps.hold),
        (AttributeChange::Retention { retention, bypasses_governance }, Some(stamps)) => {
            let changes = stamps.retention.changes;
            AttributeChange::StampedRetention { retention, bypasses_governance, changes }
        }
        (change, _) => change,
    };
    let mut response = Response::default();
    let invocation = compute_invocation(request, id);
    let signed = request.to_signed_request();
    request.transfer_permit_if_blocked(0).await?;
    let version =
        gateway.change_attributes(&request.target, id, &change, invocation, Some(&signed)).await?;
    response.set_optional_header(VERSION_HEADER, version);
    Ok(response)
}
