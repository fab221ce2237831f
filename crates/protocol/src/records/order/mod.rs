//! Keeps a delayed request from undoing a later change of its key or bucket.
//!
//! A client that gives up on a request may go on to write something newer. If the old request is
//! then delivered by a proxy, or resumed by a gateway that was paused, it must have no effect.
//!
//! Each key and each bucket therefore has a [`SigningOrder`], which remembers the latest second in
//! which an applied change was signed. A request with an earlier signature is *stale* and gets 503,
//! unless its client is evidently still waiting for it. There are two kinds of evidence:
//!
//! - The request is *concurrent*: it has arrived on time, and nothing has held it up since. Writers
//!   that run at the same time overtake each other, and S3 promises no order among them.
//! - It is the *retry* of a refused request. A client whose clock is behind signs every request too
//!   early, and shows that it is waiting by reacting to the refusal.
//!
//! Neither counts once the gateway was interrupted, because it may then have missed the close of the
//! connection. [`SigningOrder::check_request`] is the whole rule.

mod request;
#[cfg(test)]
mod tests;

use barrow_types::Timestamp;
use serde::{Deserialize, Serialize};

pub use self::request::{
    ClientState, Delivery, DeliverySource, RequestTimes, SIGNING_RESOLUTION, SignedRequest,
};
use super::invocations::{ANSWER_LIFETIME, InvocationId};

/// A refusal must outlast those of all other writers of the key, until its retry arrives.
const MAX_REFUSAL_COUNT: usize = 1024;
/// A retry is accepted after this many contradicted refusals. Otherwise a client that keeps making the
/// same change could starve one whose clock is behind.
const MAX_CONTRADICTED_COUNT: usize = 3;

/// The request may undo a later change, so it must have no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StaleRequest;

/// How a request has passed [`SigningOrder::check_request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acceptance {
    /// It is concurrent, or no applied change has a later signature.
    InOrder,
    /// It repeats a refused request.
    Retry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Refusal {
    request: RequestTimes,
    /// Identifies a retry without the same invocation id.
    change_digest: InvocationId,
    /// Whether a request that arrived on time has asked for the same change since. That was probably
    /// the real retry, so a further late request is another delayed attempt.
    is_contradicted: bool,
}

/// What a key or a bucket remembers in order to recognize stale requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SigningOrder {
    /// The latest second in which an applied change was signed.
    signed_second: u64,
    /// Oldest first.
    refusals: Vec<Refusal>,
}

impl SigningOrder {
    /// Decides whether `request` may be applied now. `change` describes what it asks for, and must be
    /// equal in its retries.
    ///
    /// Call it in the swap that applies the change. That swap must also be committed after a refusal,
    /// which `self` remembers so that it can accept the retry.
    pub fn check_request(
        &mut self,
        request: &SignedRequest,
        change: &impl Serialize,
    ) -> Result<Acceptance, StaleRequest> {
        let times = request.times;
        let delivery = request.get_delivery();
        if request.is_concurrent(delivery) {
            if times.has_arrived_on_time() {
                self.contradict_refusals(change);
            }
            return Ok(Acceptance::InOrder);
        }
        let change_digest = InvocationId::from_identity(change);
        if delivery.client != ClientState::Unknown && self.is_retry(times, change_digest) {
            return Ok(Acceptance::Retry);
        }
        if times.signed_second >= self.signed_second.max(request.min_signed_second) {
            return Ok(Acceptance::InOrder);
        }
        self.add_refusal(times.advance_to_refusal(delivery.age), change_digest);
        Err(StaleRequest)
    }

    /// Fails if `request`, whose client has closed its connection, may undo a later change of that
    /// client. Nobody waits for the result, so it is refused even for a signature of the same second.
    pub fn check_abandoned_request(&self, request: &SignedRequest) -> Result<(), StaleRequest> {
        if request.times.signed_second > self.signed_second { Ok(()) } else { Err(StaleRequest) }
    }

    /// Returns `None` unless a client has made a change since release 0.4.0.
    pub(super) fn find_last_signing_time(&self) -> Option<Timestamp> {
        (self.signed_second > 0).then(|| Timestamp(self.signed_second * 1000))
    }

    /// Records that `request` has been applied, which makes earlier signatures stale.
    pub fn record_change(&mut self, request: &SignedRequest) {
        self.signed_second = self.signed_second.max(request.times.signed_second);
        let min_arrival = request.times.arrived_at.subtract_duration(ANSWER_LIFETIME);
        self.refusals.retain(|refusal| refusal.request.arrived_at >= min_arrival);
    }

    fn is_retry(&self, times: RequestTimes, change_digest: InvocationId) -> bool {
        let mut contradicted_count = 0;
        for refusal in self.refusals.iter().filter(|refusal| times.can_follow(refusal.request)) {
            if times.invocation_id.is_some() && times.invocation_id == refusal.request.invocation_id
            {
                return true;
            }
            if refusal.change_digest == change_digest {
                if !refusal.is_contradicted {
                    return true;
                }
                contradicted_count += 1;
            }
        }
        contradicted_count >= MAX_CONTRADICTED_COUNT
    }

    fn contradict_refusals(&mut self, change: &impl Serialize) {
        // Most records have no refusals, and then need no digest.
        if !self.refusals.is_empty() {
            let change_digest = InvocationId::from_identity(change);
            for refusal in &mut self.refusals {
                refusal.is_contradicted |= refusal.change_digest == change_digest;
            }
        }
    }

    fn add_refusal(&mut self, request: RequestTimes, change_digest: InvocationId) {
        let refusal = Refusal { request, change_digest, is_contradicted: false };
        if !self.refusals.contains(&refusal) {
            self.refusals.push(refusal);
            self.refusals.drain(..self.refusals.len().saturating_sub(MAX_REFUSAL_COUNT));
        }
    }
}
