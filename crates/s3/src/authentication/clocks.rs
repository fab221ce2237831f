//! Chooses the clock that decides whether a signature is current.

use std::time::SystemTime;

use barrow_set_client::PeerClocks;
use barrow_types::Timestamp;
use http::request::Parts;

use super::{Authentication, find_signing_time};
use crate::error::{ErrorCode, Result, S3Error};
use crate::protocol::query::Query;

/// Runs `authenticate` with the median of the nodes' clocks, so that this node's own may be wrong.
/// If most of them are wrong instead, it is 503, not 403, unless this node's clock accepts the client.
pub(crate) fn authenticate_by_clocks(
    peer_clocks: &PeerClocks,
    head: &mut Parts,
    query: &Query,
    authenticate: impl Fn(&mut Parts, SystemTime) -> Result<Authentication>,
) -> Result<Authentication> {
    let clocks = peer_clocks.compare_clocks();
    let is_presigned = query.contains("X-Amz-Algorithm") || query.contains("AWSAccessKeyId");
    if is_presigned && clocks.outliers.is_none() {
        return Err(create_disagreement_error());
    }
    let is_valid_at =
        |time: Timestamp| authenticate(&mut head.clone(), time.to_system_time()).is_ok();
    let signing_time = find_signing_time(&head.headers).map(Timestamp::from_system_time);
    let mut now = clocks.median;
    if let Some(outliers) = clocks.outliers.as_ref().filter(|times| !times.is_empty())
        && !is_valid_at(now)
    {
        // A presigned URL is no evidence of the time, so one slow clock cannot prolong it.
        if signing_time.is_some() && is_valid_at(clocks.local) {
            now = clocks.local;
        } else if outliers.iter().copied().any(is_valid_at) {
            return Err(create_disagreement_error());
        }
    }
    let authentication = authenticate(head, now.to_system_time()).map_err(|error| {
        let is_unverified =
            clocks.outliers.is_none() && error.code == ErrorCode::RequestTimeTooSkewed;
        if is_unverified { create_disagreement_error() } else { error }
    })?;
    if let Some(time) = signing_time {
        peer_clocks.record_signing_time(&clocks, time);
    }
    if now != clocks.median && peer_clocks.is_local_clock_wrong() {
        return Err(create_disagreement_error());
    }
    Ok(authentication)
}

fn create_disagreement_error() -> S3Error {
    ErrorCode::ServiceUnavailable.with_message(
        "This node cannot tell whether the signature is current, because its peers do not confirm \
         its clock. Please use another node.",
    )
}
