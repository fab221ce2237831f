//! Finds the access key that signed a request.

mod clocks;
mod lookup;
mod v2;
mod v4;

use std::time::SystemTime;

use barrow_config::{AccessKey, CREATED_SECRET_PREFIX};
use barrow_signature::ALGORITHM;
use barrow_types::ObjectKey;
use http::request::Parts;
use sha1::{Digest, Sha1};

use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::PayloadSigning;
use crate::protocol::normalization::{copy_query_to_headers, normalize_headers};
use crate::protocol::query::Query;
pub(crate) use clocks::authenticate_by_clocks;
pub(crate) use v4::find_signing_time;

pub(crate) struct Authentication {
    pub access_key: AccessKey,
    pub signing: PayloadSigning,
}

/// Verifies everything but the body, adds the headers in the query to `head`, and normalizes them.
/// `claimed_key` is the key with the id from [`find_key_id`], if that exists.
pub(crate) fn authenticate_request(
    head: &mut Parts,
    query: &Query,
    target: &ObjectKey,
    claimed_key: Option<&AccessKey>,
    now: SystemTime,
) -> Result<Authentication> {
    // Version 2 signs those parameters as headers, and version 4 as part of the query.
    let authentication = if query.contains("AWSAccessKeyId") {
        copy_query_to_headers(query, false, &mut head.headers)?;
        v2::verify_presigned_url(head, query, target, claimed_key, now)?
    } else {
        let authentication = v4::verify_request(head, query, claimed_key, now)?;
        copy_query_to_headers(query, true, &mut head.headers)?;
        authentication
    };
    normalize_headers(&mut head.headers);
    Ok(authentication)
}

/// Returns the unverified key id that a request states.
pub(crate) fn find_key_id<'a>(head: &'a Parts, query: &'a Query) -> Option<&'a str> {
    let credential = v4::find_credential(&head.headers, query);
    query.get_value("AWSAccessKeyId").or(credential.and_then(|text| text.split('/').next()))
}

/// Like [`find_key_id`], but returns `None` if the client has sent a secret instead of an id.
pub(crate) fn find_claimed_key_id<'a>(
    head: &'a Parts,
    query: &'a Query,
    access_keys: &[AccessKey],
) -> Option<&'a str> {
    // Comparing digests keeps the time independent of a common prefix.
    let compute_digest = |text: &str| text.split('/').next().map(Sha1::digest);
    let credential = find_key_id(head, query)?;
    let digest = compute_digest(credential);
    let is_secret = credential.contains(CREATED_SECRET_PREFIX)
        || access_keys.iter().any(|key| compute_digest(key.secret.expose_value()) == digest);
    credential.split('/').next().filter(|_| !is_secret)
}

fn require_access_key<'a>(claimed_key: Option<&'a AccessKey>, id: &str) -> Result<&'a AccessKey> {
    claimed_key
        .filter(|key| key.id == id)
        .ok_or_else(|| ErrorCode::InvalidAccessKeyId.with_message("The access key does not exist."))
}

fn create_algorithm_error() -> S3Error {
    let message = format!("The signature version is not supported. Please use {ALGORITHM}.");
    ErrorCode::InvalidRequest.with_message(message)
}
