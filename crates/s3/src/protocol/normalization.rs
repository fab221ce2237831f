//! Brings the equivalent forms of a request's headers into one, so that no parser needs to know them.

use http::{HeaderMap, HeaderName, HeaderValue};

use super::attributes::{CONTENT_HEADERS, METADATA_PREFIX};
use super::headers::create_header;
use super::query::Query;
use crate::error::{ErrorCode, Result};

/// With [`CONTENT_HEADERS`], the standard headers that a presigned URL can have in its query.
const OTHER_QUERY_HEADERS: [&str; 6] = [
    "content-md5",
    "if-match",
    "if-modified-since",
    "if-none-match",
    "if-unmodified-since",
    "range",
];

/// Returns whether the query parameter `name` is a header that an SDK has moved there.
pub fn is_query_header(name: &str) -> bool {
    let mut standard_names = CONTENT_HEADERS.iter().chain(&OTHER_QUERY_HEADERS);
    // `Expires` is the expiry of a URL with Signature Version 2.
    name != "Expires" && standard_names.any(|standard| standard.eq_ignore_ascii_case(name))
        || name.get(..6).is_some_and(|prefix| prefix.eq_ignore_ascii_case("x-amz-"))
}

/// Adds the headers in `query` to `headers`. If a name is in both, the one that is signed prevails.
pub fn copy_query_to_headers(
    query: &Query,
    is_query_signed: bool,
    headers: &mut HeaderMap,
) -> Result<()> {
    // The JavaScript SDK adds the checksum of an empty body to every URL that it presigns. It has no
    // Signature Version 2.
    let placeholder =
        (!query.contains("AWSAccessKeyId")).then_some(("x-amz-checksum-crc32", "AAAAAA=="));
    let parameters = query.iter().filter(|&it| Some(it) != placeholder && is_query_header(it.0));
    let mut moved = HeaderMap::new();
    for (name, value) in parameters {
        let (name, value) = create_header(name, value.trim_ascii().as_bytes())?;
        // An `x-amz-*` header is always signed.
        let is_replaceable = is_query_signed && !name.as_str().starts_with("x-amz-");
        match headers.get(&name) {
            Some(_) if !is_replaceable => {}
            // A browser adds a Content-Type by itself, but no condition, range or digest.
            Some(sent) if *sent != value && !CONTENT_HEADERS.contains(&name.as_str()) => {
                let message = format!("{name} has different values in the URL and in the header.");
                return Err(ErrorCode::InvalidArgument.with_message(message));
            }
            _ => _ = moved.append(name, value),
        }
    }
    headers.extend(moved);
    Ok(())
}

/// Gives each header one value, as RFC 9110 defines it for repeated fields, and removes the
/// optional `x-amz-*` headers that an SDK has sent empty. It must follow the signature check.
pub fn normalize_headers(headers: &mut HeaderMap) {
    let needs_change = |name: &&HeaderName| {
        let mut values = headers.get_all(*name).iter();
        values.next().is_some_and(HeaderValue::is_empty) || values.next().is_some()
    };
    for name in headers.keys().filter(needs_change).cloned().collect::<Vec<_>>() {
        let has_prefix = |prefix: &str| name.as_str().starts_with(prefix);
        let mut values: Vec<_> = headers.get_all(&name).iter().map(HeaderValue::as_bytes).collect();
        if !has_prefix(METADATA_PREFIX) {
            values.retain(|value| !value.is_empty());
            values.dedup();
        }
        // Without one of these, the request would be another operation or lose a condition.
        let is_significant = ["x-amz-copy-source", "x-amz-if-", "x-amz-rename-"].map(has_prefix);
        if values.is_empty() && has_prefix("x-amz-") && !is_significant.contains(&true) {
            headers.remove(name);
        } else {
            let value = values.join(&b',').try_into().expect("a list of valid values is valid");
            headers.insert(name, value);
        }
    }
}
