//! The headers and tags that are stored with an object.

use std::collections::BTreeMap;

use barrow_protocol::records::{
    REPLICATION_REQUEST_HEADER, SOURCE_DATE_HEADER, SOURCE_ORDER_HEADER, SOURCE_VERSION_HEADER,
};
use barrow_types::{ObjectAttributes, ObjectLock};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue};

use super::client::ClientProfile;
use super::headers::{HeaderMapExt, create_header};
use super::query::Query;
use super::tags::{MAX_OBJECT_TAG_COUNT, collect_tags};
use crate::error::{ErrorCode, Result};

pub const METADATA_PREFIX: &str = "x-amz-meta-";
/// The standard headers that are stored. A GET can override each with `response-NAME`.
pub const CONTENT_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
/// They make a version a replica. A tool that copies them to a new object must not.
pub const REPLICA_HEADERS: [&str; 3] =
    [SOURCE_VERSION_HEADER, SOURCE_DATE_HEADER, SOURCE_ORDER_HEADER];
/// The limit on the value of each of those. They do not count toward the other limits.
const MAX_REPLICA_HEADER_SIZE: usize = 64;
const DEFAULT_CONTENT_TYPE: &str = "binary/octet-stream";

/// The limit on the names, without their prefix, and values of user metadata.
const MAX_METADATA_SIZE: usize = 2048;
/// The limit on the names and values of all stored headers.
const MAX_STORED_SIZE: usize = 8192;

pub type StoredHeaders = BTreeMap<String, Bytes>;

pub fn parse_attributes(headers: &HeaderMap, lock: ObjectLock) -> Result<ObjectAttributes> {
    let tagging = Query::parse(headers.get_text("x-amz-tagging")?.unwrap_or_default())?;
    let tags = collect_tags(tagging.iter(), MAX_OBJECT_TAG_COUNT)?;
    Ok(ObjectAttributes { headers: collect_stored_headers(headers)?, tags, lock })
}

fn collect_stored_headers(headers: &HeaderMap) -> Result<StoredHeaders> {
    let mut stored = StoredHeaders::new();
    let (mut metadata_size, mut stored_size) = (0, 0);
    for name in headers.keys().map(HeaderName::as_str) {
        let metadata_name = name.strip_prefix(METADATA_PREFIX);
        if metadata_name.is_none() && !CONTENT_HEADERS.contains(&name) {
            continue;
        }
        let mut value = headers.join_values(name);
        if REPLICA_HEADERS.contains(&name) {
            if headers.contains_key(REPLICATION_REQUEST_HEADER)
                && value.len() <= MAX_REPLICA_HEADER_SIZE
            {
                stored.insert(name.to_owned(), value.into());
            }
            continue;
        }
        if name == "content-encoding" {
            value = remove_transport_encoding(&value);
            if value.is_empty() {
                continue;
            }
        }
        if metadata_name.is_some() {
            value = decode_metadata_value(&value).unwrap_or(value);
        }
        metadata_size += metadata_name.map_or(0, |name| name.len() + value.len());
        stored_size += name.len() + value.len();
        stored.insert(name.to_owned(), value.into());
    }
    if metadata_size > MAX_METADATA_SIZE || stored_size > MAX_STORED_SIZE {
        return Err(ErrorCode::MetadataTooLarge.with_message(format!(
            "User metadata has {metadata_size} bytes and all stored headers have {stored_size}, \
             but the limits are {MAX_METADATA_SIZE} and {MAX_STORED_SIZE}."
        )));
    }
    Ok(stored)
}

/// Returns the encoded word of RFC 2047 for a `value` that is not ASCII.
pub fn encode_metadata_value(value: &[u8]) -> Option<Vec<u8>> {
    (!value.is_ascii()).then(|| {
        let charset = if str::from_utf8(value).is_ok() { "UTF-8" } else { "ISO-8859-1" };
        format!("=?{charset}?B?{}?=", BASE64_STANDARD.encode(value)).into()
    })
}

/// The inverse of [`encode_metadata_value`], so that a copy's metadata has the size of its source's.
fn decode_metadata_value(word: &[u8]) -> Option<Vec<u8>> {
    let value = BASE64_STANDARD.decode(word.split(|&byte| byte == b'?').nth(3)?).ok()?;
    (HeaderValue::from_bytes(&value).is_ok() && encode_metadata_value(&value)? == word)
        .then_some(value)
}

/// `aws-chunked` describes the request, not the object.
fn remove_transport_encoding(encodings: &[u8]) -> Vec<u8> {
    let encodings = encodings.split(|&byte| byte == b',');
    let kept: Vec<_> =
        encodings.filter(|name| !name.trim_ascii().eq_ignore_ascii_case(b"aws-chunked")).collect();
    kept.join(&b',').trim_ascii().to_vec()
}

/// Adds the stored headers to a response, with the `response-*` overrides in `query`. As on Amazon S3,
/// user metadata is ASCII, because many clients refuse or garble other bytes in a header.
pub fn add_stored_headers(
    stored: &StoredHeaders,
    query: &Query,
    profile: &ClientProfile,
    headers: &mut HeaderMap,
) -> Result<()> {
    let default = [("content-type", DEFAULT_CONTENT_TYPE.as_bytes())];
    let stored = stored.iter().map(|(name, value)| (name.as_str(), value.as_ref()));
    let overrides = query
        .iter()
        .filter_map(|(name, value)| Some((name.strip_prefix("response-")?, value.as_bytes())))
        .filter(|(name, value)| CONTENT_HEADERS.contains(name) && !value.is_empty());
    for (name, value) in default.into_iter().chain(stored).chain(overrides) {
        let encoded = encode_metadata_value(value)
            .filter(|_| !profile.needs_raw_metadata && name.starts_with(METADATA_PREFIX));
        let (name, value) = create_header(name, encoded.as_deref().unwrap_or(value))?;
        headers.insert(name, value);
    }
    Ok(())
}
