//! The headers and tags that are stored with an object.

use std::collections::BTreeMap;

use barrow_types::{ObjectAttributes, ObjectLock};
use bytes::Bytes;
use http::{HeaderMap, HeaderName};

use super::headers::{HeaderMapExt, create_header};
use super::query::Query;
use super::xml::is_representable;
use crate::error::{ErrorCode, Result};

const METADATA_PREFIX: &str = "x-amz-meta-";
/// The standard headers that are stored. A GET can override each with `response-NAME`.
const CONTENT_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
const DEFAULT_CONTENT_TYPE: &str = "binary/octet-stream";

/// The limit on the names, without their prefix, and values of user metadata.
const MAX_METADATA_SIZE: usize = 2048;
/// The limit on the names and values of all stored headers.
const MAX_STORED_SIZE: usize = 8192;
const MAX_TAG_COUNT: usize = 10;
const MAX_TAG_KEY_LENGTH: usize = 128;
const MAX_TAG_VALUE_LENGTH: usize = 256;

pub type StoredHeaders = BTreeMap<String, Bytes>;
pub type Tags = BTreeMap<String, String>;

pub fn parse_attributes(headers: &HeaderMap, lock: ObjectLock) -> Result<ObjectAttributes> {
    let tagging = Query::parse(headers.get_text("x-amz-tagging")?.unwrap_or_default())?;
    let tags = collect_tags(tagging.iter())?;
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
        if name == "content-encoding" {
            value = remove_transport_encoding(&value);
            if value.is_empty() {
                continue;
            }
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

/// `aws-chunked` describes the request, not the object.
fn remove_transport_encoding(encodings: &[u8]) -> Vec<u8> {
    let encodings = encodings.split(|&byte| byte == b',');
    let kept: Vec<_> = encodings.filter(|name| name.trim_ascii() != b"aws-chunked").collect();
    kept.join(&b',').trim_ascii().to_vec()
}

/// Adds the stored headers to a response, with the `response-*` overrides in `query`.
pub fn add_stored_headers(
    stored: &StoredHeaders,
    query: &Query,
    headers: &mut HeaderMap,
) -> Result<()> {
    let default = [("content-type", DEFAULT_CONTENT_TYPE.as_bytes())];
    let stored = stored.iter().map(|(name, value)| (name.as_str(), value.as_ref()));
    let overrides = query
        .iter()
        .filter_map(|(name, value)| Some((name.strip_prefix("response-")?, value.as_bytes())))
        .filter(|(name, _)| CONTENT_HEADERS.contains(name));
    for (name, value) in default.into_iter().chain(stored).chain(overrides) {
        let (name, value) = create_header(name, value)?;
        headers.insert(name, value);
    }
    Ok(())
}

pub fn collect_tags<'a>(pairs: impl Iterator<Item = (&'a str, &'a str)>) -> Result<Tags> {
    let mut tags = Tags::new();
    for (key, value) in pairs {
        let message = if !(1..=MAX_TAG_KEY_LENGTH).contains(&key.chars().count()) {
            format!("A tag key must have 1 to {MAX_TAG_KEY_LENGTH} characters.")
        } else if value.chars().count() > MAX_TAG_VALUE_LENGTH {
            format!("The value of the tag {key:?} exceeds {MAX_TAG_VALUE_LENGTH} characters.")
        } else if !is_representable(key) || !is_representable(value) {
            format!("The tag {key:?} contains a control character.")
        } else if tags.insert(key.to_owned(), value.to_owned()).is_some() {
            format!("The tag {key:?} appears twice.")
        } else if tags.len() > MAX_TAG_COUNT {
            format!("An object can have at most {MAX_TAG_COUNT} tags.")
        } else {
            continue;
        };
        return Err(ErrorCode::InvalidTag.with_message(message));
    }
    Ok(tags)
}
