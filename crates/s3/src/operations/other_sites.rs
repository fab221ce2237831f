//! The requests by which another site replicates to this one.

use barrow_config::Right;
use barrow_delivery::RemoteSite;
use barrow_protocol::StoreError;
use barrow_protocol::records::{RetentionStamps, Stamps, VersioningStatus};
use barrow_types::VersionId;
use http::HeaderName;

use super::get::get_object;
use crate::error::{ErrorCode, Result};
use crate::protocol::stamps::{
    SITE_HEADER, STAMPS_HEADER, UNIQUE_ID_HEADER, find_replication_header, format_json,
    parse_stamps,
};
use crate::protocol::versions::VERSION_HEADER;
use crate::request::Request;
use crate::response::{Response, ResponseExt};

/// Such a request can keep a change from the other sites. A key with these rights could do that anyway,
/// by replacing the object.
const REPLICATION_RIGHTS: [Right; 4] = [Right::Read, Right::List, Right::Write, Right::Overwrite];

/// Returns whether `request` is one of replication. Authentication has checked that its headers are signed.
pub fn authorize_replication(request: &Request) -> Result<bool> {
    let Some(name) = find_replication_header(&request.head.headers) else { return Ok(false) };
    for right in REPLICATION_RIGHTS {
        request.require_right(&request.target, right).map_err(|error| {
            error.code.with_message(format!("{} The header {name} needs it.", error.message))
        })?;
    }
    if let Some(stamps) = parse_stamps(&request.head.headers)? {
        // The sender has read stamps from a node that is ahead of this one.
        if !request.get_gateway().has_stamps() {
            let message = format!("{STAMPS_HEADER} needs the current release on every node.");
            return Err(ErrorCode::ServiceUnavailable.with_message(message));
        }
        if !stamps.hold.is_empty() || stamps.retention != RetentionStamps::default() {
            request.require_right(&request.target, Right::Lock)?;
        }
    }
    Ok(true)
}

/// Serves HeadObject. Another site also learns which site this is, and the stamps of a delete marker.
pub async fn head_object(request: &Request) -> Result<Response> {
    if !needs_stamps(request) {
        return get_object(request).await;
    }
    let (result, bucket) = futures::join!(get_object(request), request.get_bucket());
    let (gateway, settings) = (request.get_gateway(), bucket?.settings);
    let site = format_json(&RemoteSite {
        id: gateway.get_site_id(&request.target.bucket),
        has_rules: !settings.list_replication_rules().is_empty(),
        has_versioning: settings.versioning.status == VersioningStatus::Enabled,
    });
    let mut error = match result {
        Ok(mut response) => {
            response.set_header(SITE_HEADER, site);
            return Ok(response);
        }
        Err(error) => error.with_header(HeaderName::from_static(SITE_HEADER), site),
    };
    if error.code == ErrorCode::NoSuchKey && error.headers.iter().any(|it| it.0 == VERSION_HEADER) {
        let (_, record) = gateway.locate_key(&request.target).await?;
        let marker =
            record.copy_current().filter(|it| it.object.is_none()).ok_or(StoreError::Contended)?;
        for (name, value) in describe_version(marker.label.get_unique_id(), &marker.stamps) {
            error = error.with_header(HeaderName::from_static(name), value);
        }
    }
    Err(error)
}

/// Adds the unique `id` and the `stamps` of an object to `response`, if another site has asked for it.
pub fn add_stamp_headers(
    request: &Request,
    id: VersionId,
    stamps: &Stamps,
    response: &mut Response,
) {
    if needs_stamps(request) {
        describe_version(id, stamps)
            .into_iter()
            .for_each(|(name, it)| response.set_header(name, it));
    }
}

fn needs_stamps(request: &Request) -> bool {
    find_replication_header(&request.head.headers).is_some() && request.get_gateway().has_stamps()
}

fn describe_version(id: VersionId, stamps: &Stamps) -> [(&'static str, String); 2] {
    [(UNIQUE_ID_HEADER, id.to_string()), (STAMPS_HEADER, format_json(stamps))]
}
