//! Verifies Signature Version 4 in the `Authorization` header or in a presigned URL.

use std::borrow::Cow;
use std::time::{Duration, SystemTime};

use barrow_config::AccessKey;
use barrow_signature::{
    ALGORITHM, CanonicalRequest, ChunkSigner, Signature, Signer, format_timestamp, parse_timestamp,
    payload,
};
use http::Method;
use http::request::Parts;
use http::{HeaderMap, HeaderName};

use super::{Authentication, create_algorithm_error, require_access_key};
use crate::error::{ErrorCode, Result};
use crate::payload::PayloadSigning;
use crate::protocol::headers::HeaderMapExt;
use crate::protocol::normalization::copy_query_to_headers;
use crate::protocol::query::Query;
use crate::protocol::stamps::REPLICATION_HEADERS;
use crate::protocol::time::parse_date;

pub(super) const MAX_CLOCK_SKEW: Duration = Duration::from_mins(15);
pub(super) const MAX_PRESIGNED_LIFETIME: Duration = Duration::from_hours(7 * 24);
const PAYLOAD_HASH_HEADER: &str = "x-amz-content-sha256";

/// What a request states about its own signature.
struct Claim<'a> {
    /// `ACCESS_KEY/DATE/REGION/s3/aws4_request`
    credential: &'a str,
    signed_headers: &'a str,
    signature: &'a str,
    payload_hash: &'a str,
    time: SystemTime,
    /// The error for a malformed field, which depends on where the fields are.
    malformed_code: ErrorCode,
}

pub(super) fn verify_request(
    head: &Parts,
    query: &Query,
    claimed_key: Option<&AccessKey>,
    now: SystemTime,
) -> Result<Authentication> {
    let claim = parse_claim(&head.headers, query, now)?;
    let create_scope_error = || {
        claim.malformed_code.with_message(format!(
            "The credential {:?} is not ACCESS_KEY/DATE/REGION/s3/aws4_request with the date of \
             the request.",
            claim.credential
        ))
    };
    let (key_id, scope) = claim.credential.split_once('/').ok_or_else(create_scope_error)?;
    let access_key = require_access_key(claimed_key, key_id)?;
    // Any region is accepted, so that a client needs no setting besides the endpoint and its key.
    let region = scope.split('/').nth(1).unwrap_or_default();
    let signer = Signer::new(access_key.secret.expose_value(), region, claim.time);
    if signer.get_scope() != scope {
        return Err(create_scope_error());
    }
    // This request of MinIO's API repeats the parameter, and signs its values in another order.
    if head.method == Method::GET && query.contains("events") {
        return Err(ErrorCode::NotImplemented.with_message(
            "ListenBucketNotification (mc watch) is not supported. Send events to a webhook instead.",
        ));
    }
    check_signed_headers(&head.headers, query, claim.signed_headers)?;
    let headers = complete_signed_headers(&head.headers, query, claim.signed_headers)?;
    let signature = signer.sign_request(&CanonicalRequest {
        method: &head.method,
        path: head.uri.path(),
        query: head.uri.query().unwrap_or_default(),
        headers: &headers,
        signed_headers: claim.signed_headers,
        payload_hash: claim.payload_hash,
    });
    if Signature::from_hex(claim.signature) != Some(signature) {
        let message = "The signature does not match the request. Check the secret key.";
        return Err(ErrorCode::SignatureDoesNotMatch.with_message(message));
    }
    let signing = PayloadSigning::parse(claim.payload_hash, ChunkSigner::new(signer, signature))?;
    Ok(Authentication { access_key: access_key.clone(), signing })
}

fn parse_claim<'a>(headers: &'a HeaderMap, query: &'a Query, now: SystemTime) -> Result<Claim<'a>> {
    let authorization = headers.get_text("authorization")?.filter(|text| !text.is_empty());
    match (authorization, query.contains("X-Amz-Algorithm")) {
        (Some(authorization), false) => parse_header_claim(authorization, headers, now),
        (None, true) => parse_presigned_claim(headers, query, now),
        (Some(_), true) => Err(ErrorCode::InvalidArgument
            .with_message("A request cannot have both Authorization and X-Amz-Algorithm.")),
        (None, false) => Err(ErrorCode::AccessDenied.with_message("The request is not signed.")),
    }
}

/// Returns the client's time when it sent a verified request. A presigned URL does not tell: it can
/// be signed days earlier, and be used for several bodies.
pub(crate) fn find_signing_time(headers: &HeaderMap) -> Option<SystemTime> {
    headers.get_text("authorization").ok()?.and_then(strip_algorithm)?;
    parse_header_time(headers).ok()
}

/// Returns the parameters of `authorization`. RFC 9110 allows any case for them and the scheme.
fn strip_algorithm(authorization: &str) -> Option<&str> {
    let (scheme, fields) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case(ALGORITHM).then_some(fields)
}

fn find_field<'a>(fields: &'a str, name: &str) -> Option<&'a str> {
    fields.split(',').find_map(|field| {
        let (field_name, value) = field.split_once('=')?;
        field_name.trim().eq_ignore_ascii_case(name).then(|| value.trim().trim_matches('"'))
    })
}

/// Returns the unverified `ACCESS_KEY/DATE/REGION/s3/aws4_request`.
pub(super) fn find_credential<'a>(headers: &'a HeaderMap, query: &'a Query) -> Option<&'a str> {
    let fields = headers.get_text("authorization").ok().flatten().and_then(strip_algorithm);
    fields.and_then(|it| find_field(it, "Credential")).or(query.get_value("X-Amz-Credential"))
}

fn parse_header_time(headers: &HeaderMap) -> Result<SystemTime> {
    let time = headers.get_text("x-amz-date")?.or(headers.get_text("date")?).and_then(parse_date);
    time.ok_or_else(|| {
        ErrorCode::AccessDenied.with_message("A valid x-amz-date or Date header is required.")
    })
}

fn parse_header_claim<'a>(
    authorization: &'a str,
    headers: &'a HeaderMap,
    now: SystemTime,
) -> Result<Claim<'a>> {
    let malformed_code = ErrorCode::AuthorizationHeaderMalformed;
    let fields = strip_algorithm(authorization).ok_or_else(create_algorithm_error)?;
    let get_field = |name: &str| {
        let value = find_field(fields, name);
        value.ok_or_else(|| malformed_code.with_message(format!("Authorization has no {name}.")))
    };
    let time = parse_header_time(headers)?;
    if time + MAX_CLOCK_SKEW < now || now + MAX_CLOCK_SKEW < time {
        return Err(ErrorCode::RequestTimeTooSkewed.with_message(format!(
            "The request time {} is more than {MAX_CLOCK_SKEW:?} from the server time {}.",
            format_timestamp(time),
            format_timestamp(now),
        )));
    }
    Ok(Claim {
        credential: get_field("Credential")?,
        signed_headers: get_field("SignedHeaders")?,
        signature: get_field("Signature")?,
        payload_hash: headers.get_text(PAYLOAD_HASH_HEADER)?.ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!("{PAYLOAD_HASH_HEADER} is required."))
        })?,
        time,
        malformed_code,
    })
}

fn parse_presigned_claim<'a>(
    headers: &'a HeaderMap,
    query: &'a Query,
    now: SystemTime,
) -> Result<Claim<'a>> {
    let malformed_code = ErrorCode::AuthorizationQueryParametersError;
    let create_error = |name| malformed_code.with_message(format!("{name} is absent or invalid."));
    let get_field = |name| query.get_value(name).ok_or_else(|| create_error(name));
    if get_field("X-Amz-Algorithm")? != ALGORITHM {
        return Err(create_algorithm_error());
    }
    let time = parse_timestamp(get_field("X-Amz-Date")?);
    let time = time.ok_or_else(|| create_error("X-Amz-Date"))?;
    let seconds = get_field("X-Amz-Expires")?.parse::<i64>();
    let seconds = seconds.map_err(|_| create_error("X-Amz-Expires"))?;
    let lifetime = Duration::from_secs(seconds.max(0) as u64);
    if lifetime > MAX_PRESIGNED_LIFETIME {
        let message = format!("X-Amz-Expires is {lifetime:?}, above {MAX_PRESIGNED_LIFETIME:?}.");
        return Err(malformed_code.with_message(message));
    }
    if now + MAX_CLOCK_SKEW < time {
        return Err(ErrorCode::AccessDenied.with_message("Request is not valid yet."));
    }
    if time + lifetime < now {
        return Err(ErrorCode::AccessDenied.with_message("Request has expired."));
    }
    let payload_hash = headers.get_text(PAYLOAD_HASH_HEADER)?;
    let payload_hash = query.get_value("X-Amz-Content-Sha256").or(payload_hash);
    Ok(Claim {
        credential: get_field("X-Amz-Credential")?,
        signed_headers: get_field("X-Amz-SignedHeaders")?,
        signature: get_field("X-Amz-Signature")?,
        payload_hash: payload_hash.unwrap_or(payload::UNSIGNED),
        time,
        malformed_code,
    })
}

/// Refuses unsigned `x-amz-*` headers, which could turn a presigned PUT into a copy of any object.
fn check_signed_headers(headers: &HeaderMap, query: &Query, signed_headers: &str) -> Result<()> {
    let names = headers.keys().map(HeaderName::as_str);
    // The payload hash has its own line in the canonical request.
    let names = names.filter(|&name| {
        (name.starts_with("x-amz-") && name != PAYLOAD_HASH_HEADER)
            || REPLICATION_HEADERS.contains(&name)
    });
    let is_signed = |name| signed_headers.split(';').any(|signed| signed == name);
    // An `If-Range` that does not match would turn a presigned range into the whole object.
    let has_signed_range = query.contains("X-Amz-Signature")
        && (is_signed("range") || query.iter().any(|(name, _)| name.eq_ignore_ascii_case("range")));
    let condition = (has_signed_range && headers.contains_key("if-range")).then_some("if-range");
    match names.chain(["host"]).chain(condition).find(|&name| !is_signed(name)) {
        Some(name) => {
            Err(ErrorCode::AccessDenied.with_message(format!("The header {name} is not signed.")))
        }
        None => Ok(()),
    }
}

/// The JavaScript SDK v2 signs a header and also puts it in the URL, whose user then omits it.
fn complete_signed_headers<'a>(
    headers: &'a HeaderMap,
    query: &Query,
    signed_headers: &str,
) -> Result<Cow<'a, HeaderMap>> {
    let mut headers = Cow::Borrowed(headers);
    if !signed_headers.split(';').all(|name| headers.contains_key(name)) {
        copy_query_to_headers(query, false, headers.to_mut())?;
    }
    Ok(headers)
}
