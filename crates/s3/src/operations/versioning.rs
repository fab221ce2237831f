//! The versioning setting of a bucket.

use barrow_protocol::records::VersioningStatus;
use serde::Deserialize;

use crate::error::{Result, S3Error};
use crate::payload::Payload;
use crate::protocol::xml::{XmlWriter, parse_choice, parse_document};
use crate::request::Request;
use crate::response::{Response, respond_with_xml};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct VersioningConfiguration {
    status: Option<String>,
    mfa_delete: Option<String>,
}

/// An empty configuration means that versioning has never been enabled.
pub async fn get_versioning(request: &Request) -> Result<Response> {
    let bucket = request.get_gateway().get_bucket(&request.target.bucket).await?;
    let mut xml = XmlWriter::new("VersioningConfiguration");
    match bucket.settings.versioning.status {
        VersioningStatus::Unversioned => {}
        VersioningStatus::Enabled => xml.add_element("Status", "Enabled"),
        VersioningStatus::Suspended => xml.add_element("Status", "Suspended"),
    }
    Ok(respond_with_xml(xml))
}

pub async fn put_versioning(request: &Request, payload: Payload) -> Result<Response> {
    let VersioningConfiguration { status, mfa_delete } =
        parse_document(&payload.read_document(request).await?)?;
    if mfa_delete.is_some_and(|value| value != "Disabled") {
        return Err(S3Error::from_unsupported("MfaDelete"));
    }
    let choices = [("Enabled", true), ("Suspended", false)];
    let is_enabled = parse_choice("Status", &status.unwrap_or_default(), choices)?;
    let gateway = request.get_gateway();
    gateway
        .change_bucket_settings(&request.target.bucket, |it| it.set_versioning(is_enabled))
        .await?;
    Ok(Response::default())
}
