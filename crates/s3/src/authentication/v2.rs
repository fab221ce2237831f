//! Verifies object URLs presigned with Signature Version 2, which boto3 and s3cmd make by default.

use std::collections::BTreeMap;
use std::time::SystemTime;

use barrow_config::AccessKey;
use barrow_signature::encode_path;
use barrow_types::ObjectKey;
use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use http::Method;
use http::request::Parts;
use sha1::Sha1;

use super::v4::{MAX_CLOCK_SKEW, MAX_PRESIGNED_LIFETIME};
use super::{Authentication, create_algorithm_error, require_access_key};
use crate::error::{ErrorCode, Result};
use crate::payload::PayloadSigning;
use crate::protocol::headers::HeaderMapExt;
use crate::protocol::query::{Query, SUBRESOURCES};
use crate::protocol::stamps::find_replication_header;

/// The signed query parameters besides `response-*` and the sub-resources.
const SIGNED_ARGUMENTS: [&str; 2] = ["partNumber", "versionId"];
/// botocore signs none of these sub-resources. Adding one to a GetObject URL reveals nothing: its
/// response has the lock's headers, and GetObjectAttributes needs a signed header.
const UNSIGNED_READ_SUBRESOURCES: [&str; 3] = ["attributes", "legal-hold", "retention"];

pub(super) fn verify_presigned_url(
    head: &Parts,
    query: &Query,
    target: &ObjectKey,
    claimed_key: Option<&AccessKey>,
    now: SystemTime,
) -> Result<Authentication> {
    // The arguments of a listing would not be signed.
    if target.key.is_empty() {
        return Err(create_algorithm_error());
    }
    // The time of that unverified signature would count as the client's.
    if super::find_signing_time(&head.headers).is_some() {
        let message = "A request cannot have both Authorization and AWSAccessKeyId.";
        return Err(ErrorCode::InvalidArgument.with_message(message));
    }
    if let Some(name) = find_replication_header(&head.headers) {
        let message = format!("The header {name} is not signed.");
        return Err(ErrorCode::AccessDenied.with_message(message));
    }
    let get_field = |name| query.get_value(name).unwrap_or_default();
    let access_key = require_access_key(claimed_key, get_field("AWSAccessKeyId"))?;
    let now_seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let expiry_seconds: u64 = get_field("Expires").parse().unwrap_or(0);
    let Some(remaining_seconds) = expiry_seconds.checked_sub(now_seconds) else {
        return Err(ErrorCode::AccessDenied.with_message("Request has expired."));
    };
    // The URL does not state when it was signed, so the limit applies to the time that remains.
    if remaining_seconds > (MAX_PRESIGNED_LIFETIME + MAX_CLOCK_SKEW).as_secs() {
        return Err(ErrorCode::AuthorizationQueryParametersError.with_message(format!(
            "Expires is {remaining_seconds}s from now, above {MAX_PRESIGNED_LIFETIME:?}."
        )));
    }
    let mac = Hmac::<Sha1>::new_from_slice(access_key.secret.expose_value().as_bytes())
        .expect("HMAC accepts a key of any length")
        .chain_update(canonicalize_headers(head, get_field("Expires")));
    let signature = BASE64_STANDARD.decode(get_field("Signature")).unwrap_or_default();
    let matches_without = |unsigned_names| -> Result<bool> {
        let resource = canonicalize_resource(target, query, unsigned_names)?;
        Ok(mac.clone().chain_update(resource).verify_slice(&signature).is_ok())
    };
    let is_valid = matches_without(&[])?
        || head.method == Method::GET && matches_without(&UNSIGNED_READ_SUBRESOURCES)?;
    if !is_valid {
        let message = "The signature does not match the URL, its method or its Content-Type.";
        return Err(ErrorCode::SignatureDoesNotMatch.with_message(message));
    }
    Ok(Authentication { access_key: access_key.clone(), signing: PayloadSigning::Unsigned })
}

fn canonicalize_headers(Parts { method, headers, .. }: &Parts, expiry: &str) -> Vec<u8> {
    let mut lines = vec![
        method.as_str().into(),
        headers.join_values("content-md5"),
        headers.join_values("content-type"),
        expiry.into(),
    ];
    let names = headers.keys().map(|name| name.as_str()).filter(|name| name.starts_with("x-amz-"));
    let format_line = |name: &str| [name.as_bytes(), b":", &headers.join_values(name)].concat();
    lines.extend(BTreeMap::from_iter(names.map(|name| (name, format_line(name)))).into_values());
    lines.push(Vec::new());
    lines.join(&b'\n')
}

fn canonicalize_resource(
    target: &ObjectKey,
    query: &Query,
    unsigned_names: &[&str],
) -> Result<String> {
    // With an unsigned sub-resource, the holder of a URL could change its operation.
    let is_signed = |name: &str| {
        SUBRESOURCES.contains(&name)
            || SIGNED_ARGUMENTS.contains(&name)
            || name.starts_with("response-")
    };
    let mut parameters: Vec<_> = query.iter().filter(|(name, _)| is_signed(name)).collect();
    parameters.retain(|(name, _)| !unsigned_names.contains(name));
    parameters.sort_unstable();
    let mut resource = encode_path(format!("/{target}"));
    for (index, (name, value)) in parameters.into_iter().enumerate() {
        // Nothing is escaped here, so one parameter could have the text of two, and hide the second.
        let mut embedded_names = value.split('&').skip(1).filter_map(|text| text.split('=').next());
        if name.contains(['&', '=']) || embedded_names.any(is_signed) {
            return Err(ErrorCode::AuthorizationQueryParametersError.with_message(format!(
                "The parameter {name:?} is ambiguous in Signature Version 2. Please use version 4."
            )));
        }
        let separator = if index == 0 { "?" } else { "&" };
        resource.extend([separator, name, if value.is_empty() { "" } else { "=" }, value]);
    }
    Ok(resource)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_cannot_borrow_a_signing_time_from_headers() {
        let request = http::Request::builder()
            .header("authorization", "AWS4-HMAC-SHA256 unverified")
            .header("x-amz-date", "20300101T000000Z");
        let (head, ()) = request.body(()).unwrap().into_parts();
        let (query, target) = (Query::parse("AWSAccessKeyId=a").unwrap(), ObjectKey::new("b", "k"));
        let result = verify_presigned_url(&head, &query, &target, None, SystemTime::now());
        assert!(result.is_err_and(|error| error.code == ErrorCode::InvalidArgument));
    }

    #[test]
    fn a_parameter_cannot_contain_another_signed_parameter() {
        for (query, is_accepted) in [
            ("response-content-type=a&versionId=1", true),
            ("response-content-disposition=filename%3DR%26D%26take%3D2.mov", true),
            ("response-content-type=a%26versionId%3D1", false),
            ("response-content-type%3Da%26versionId=1", false),
            ("response-content-type%3Da", false),
            ("response-content-type=a%26tagging", false),
            ("partNumber=1%26uploadId%3D2", false),
        ] {
            let result = canonicalize_resource(
                &ObjectKey::new("b", "k"),
                &Query::parse(query).unwrap(),
                &[],
            );
            assert_eq!(result.is_ok(), is_accepted, "{query}");
        }
    }
}
