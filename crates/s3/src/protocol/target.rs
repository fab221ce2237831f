//! The bucket and key that a request addresses. Keys are taken literally, never normalized.

use barrow_signature::encode_path;
use barrow_types::{ObjectKey, is_valid_bucket_name};
use http::request::Parts;
use percent_encoding::percent_decode_str;

use super::headers::HeaderMapExt;
use super::values::split_list;
use crate::error::{ErrorCode, Result};

const MAX_KEY_LENGTH: usize = 1024;

/// Accepts both `BUCKET.DOMAIN/KEY`, for one of `domains`, and `HOST/BUCKET/KEY`.
pub fn parse_target(head: &Parts, domains: &[String]) -> Result<ObjectKey> {
    let host = head.headers.get_text("host")?.unwrap_or_default();
    let host = host.rsplit_once(':').map_or(host, |(name, _port)| name);
    let host = host.trim_end_matches('.').to_ascii_lowercase();
    let prefixes = domains.iter().filter_map(|domain| {
        let prefix = host.strip_suffix(&domain.to_ascii_lowercase())?;
        if prefix.is_empty() { Some(prefix) } else { prefix.strip_suffix('.') }
    });
    // One domain can be a suffix of another, and the longest decides.
    let bucket = prefixes.min_by_key(|prefix| prefix.len()).unwrap_or_default();
    parse_path(&format!("{bucket}{}", head.uri.path()))
}

/// Returns the absolute URL that the client has addressed, without its query.
pub fn format_request_url(head: &Parts, has_tls: bool) -> Result<String> {
    // A proxy that ends TLS tells which scheme its client has used.
    let forwarded_scheme = head.headers.get_text("x-forwarded-proto")?.unwrap_or_default();
    let is_forwarded_tls = split_list(forwarded_scheme).next() == Some("https");
    let scheme = if has_tls || is_forwarded_tls { "https" } else { "http" };
    let host = head.headers.get_text("host")?.unwrap_or_default();
    let path = encode_path(percent_decode_str(head.uri.path()).collect::<Vec<_>>());
    Ok(format!("{scheme}://{host}{path}"))
}

/// Parses the percent-encoded `[/]BUCKET[/KEY]`.
pub fn parse_path(path: &str) -> Result<ObjectKey> {
    let create_error = || ErrorCode::InvalidURI.with_message("Couldn't parse the specified URI.");
    let path = percent_decode_str(path).decode_utf8().map_err(|_| create_error())?;
    let path = path.strip_prefix('/').unwrap_or(&path);
    let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
    if bucket.is_empty() && !key.is_empty() {
        return Err(create_error());
    }
    check_key_length(key)?;
    Ok(ObjectKey::new(bucket, key))
}

pub fn check_key_length(key: &str) -> Result<()> {
    if key.len() <= MAX_KEY_LENGTH {
        return Ok(());
    }
    let message = format!("The key has {} bytes, but the limit is {MAX_KEY_LENGTH}.", key.len());
    Err(ErrorCode::KeyTooLongError.with_message(message))
}

pub fn check_bucket_name(name: &str) -> Result<()> {
    if is_valid_bucket_name(name) {
        return Ok(());
    }
    Err(ErrorCode::InvalidBucketName.with_message(format!(
        "The bucket name {name:?} is not a lower-case DNS name of 3 to 63 characters."
    )))
}
