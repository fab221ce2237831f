//! The headers by which two clusters exchange [`Stamps`]. Their values are JSON, so that a later
//! release can add fields.

use barrow_protocol::records::{REPLICATION_REQUEST_HEADER, StampedWrite, Stamps};
use http::HeaderMap;
use serde::Serialize;

use super::headers::HeaderMapExt;
use crate::error::{Result, S3Error};

/// In a write, the stamps of its change. In the response to HeadObject, those of the version.
pub const STAMPS_HEADER: &str = "x-barrow-stamps";
/// In the response to HeadObject, a [`RemoteSite`](barrow_delivery::RemoteSite).
pub const SITE_HEADER: &str = "x-barrow-site";
/// In the response to HeadObject, the unique id of the version. A write with stamps has that of the
/// version which it must cover, or lacks the header if the key must have none.
pub const UNIQUE_ID_HEADER: &str = "x-barrow-version";
/// Each must be signed, by a key that may replicate.
pub const REPLICATION_HEADERS: [&str; 3] =
    [REPLICATION_REQUEST_HEADER, STAMPS_HEADER, UNIQUE_ID_HEADER];

pub fn find_replication_header(headers: &HeaderMap) -> Option<&'static str> {
    REPLICATION_HEADERS.into_iter().find(|&name| headers.contains_key(name))
}

pub fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key of a map is a number")
}

pub fn parse_stamps(headers: &HeaderMap) -> Result<Option<Stamps>> {
    let parse = |text| {
        let stamps = serde_json::from_str(text).ok().filter(Stamps::is_plausible);
        stamps.ok_or_else(|| S3Error::from_invalid_value(STAMPS_HEADER, text))
    };
    headers.get_text(STAMPS_HEADER)?.map(parse).transpose()
}

pub fn parse_stamped_write(headers: &HeaderMap) -> Result<Option<Box<StampedWrite>>> {
    let Some(stamps) = parse_stamps(headers)? else { return Ok(None) };
    let parse =
        |text: &str| text.parse().map_err(|_| S3Error::from_invalid_value(UNIQUE_ID_HEADER, text));
    let expected_current = headers.get_text(UNIQUE_ID_HEADER)?.map(parse).transpose()?;
    Ok(Some(Box::new(StampedWrite { stamps, expected_current })))
}
