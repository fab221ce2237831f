//! The versioning setting of a bucket.

use barrow_protocol::records::VersioningStatus;

use super::settings::change_settings;
use crate::error::{Result, S3Error};
use crate::payload::Payload;
use crate::protocol::document::parse_document;
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, respond_with_xml};

/// An empty configuration means that versioning has never been enabled.
pub async fn get_versioning(request: &Request) -> Result<Response> {
    let settings = request.get_bucket_settings().await?;
    let mut xml = XmlWriter::new("VersioningConfiguration");
    match settings.versioning.status {
        VersioningStatus::Unversioned => {}
        VersioningStatus::Enabled => xml.add_element("Status", "Enabled"),
        VersioningStatus::Suspended => xml.add_element("Status", "Suspended"),
    }
    Ok(respond_with_xml(xml))
}

pub async fn put_versioning(request: &Request, payload: Payload) -> Result<Response> {
    let document = payload.read_document(request).await?;
    let root = parse_document(&document)?;
    let [status, mfa_delete, documented_mfa_delete] =
        root.split_fields(["Status", "MfaDelete", "MFADelete"])?;
    let mfa_values = [mfa_delete.find_token()?, documented_mfa_delete.find_token()?];
    if mfa_values.into_iter().flatten().any(|value| value != "Disabled") {
        return Err(S3Error::from_unsupported("MfaDelete"));
    }
    let is_enabled = status.get_choice([("Enabled", true), ("Suspended", false)])?;
    drop(root);
    change_settings(request, &document, |it| it.set_versioning(is_enabled)).await?;
    Ok(Response::default())
}
