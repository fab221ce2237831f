//! What is known about a request when its order is decided.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use barrow_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::records::invocations::InvocationId;

/// Signatures state whole seconds. The refusal of a stale request must not be sent until this long
/// after its arrival, so that the retry has a later signature.
pub const SIGNING_RESOLUTION: Duration = Duration::from_secs(1);
/// A request is on time if it arrives within this distance of the middle of the second that it states.
const MAX_ARRIVAL_DISTANCE: Duration = Duration::from_secs(1);
/// The attempts that a proxy releases together arrive closer than this.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Covers [`SIGNING_RESOLUTION`], and the difference that two gateways' clocks can have unnoticed.
const MAX_OFFSET_VARIATION: Duration = Duration::from_secs(3);

/// When a request was signed, by its client's clock, and when it arrived, by its gateway's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestTimes {
    pub(super) signed_second: u64,
    pub(super) arrived_at: Timestamp,
    /// Is equal in all attempts of an SDK's call.
    pub(super) invocation_id: Option<InvocationId>,
}

impl RequestTimes {
    pub fn new(
        signed_at: Timestamp,
        arrived_at: Timestamp,
        invocation_id: Option<InvocationId>,
    ) -> Self {
        Self { signed_second: signed_at.0 / 1000, arrived_at, invocation_id }
    }

    pub(super) fn has_arrived_on_time(self) -> bool {
        let signed_at = Timestamp(self.signed_second * 1000).add_duration(SIGNING_RESOLUTION / 2);
        self.arrived_at.get_distance(signed_at) < MAX_ARRIVAL_DISTANCE
    }

    /// Returns whether the client of `refused` can have signed this request after it got that
    /// refusal: it is later, and its clock has about the same offset.
    pub(super) fn can_follow(self, refused: Self) -> bool {
        let interval = self.signed_second.saturating_sub(refused.signed_second);
        let expected_arrival = refused.arrived_at.add_duration(Duration::from_secs(interval));
        interval > 0
            && self.arrived_at >= refused.arrived_at.add_duration(MIN_RETRY_INTERVAL)
            && self.arrived_at.get_distance(expected_arrival) <= MAX_OFFSET_VARIATION
    }

    /// Moves both times to just before a refusal that happens `age` after the arrival. An attempt
    /// that was sent in between has not seen the refusal, and so must not count as its retry.
    pub(super) fn advance_to_refusal(self, age: Duration) -> Self {
        let seconds = age.saturating_sub(SIGNING_RESOLUTION).as_secs();
        Self {
            signed_second: self.signed_second + seconds,
            arrived_at: self.arrived_at.add_duration(Duration::from_secs(seconds)),
            ..self
        }
    }
}

/// What a gateway can tell about the client of a running request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClientState {
    /// Nothing suggests that the client has given up.
    #[default]
    Waiting,
    /// The request has taken so long that the client may have timed out behind a proxy.
    MayHaveTimedOut,
    /// The gateway was paused or cut off, and may have missed the close of the connection.
    Unknown,
}

/// What has happened to a request since its arrival.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delivery {
    pub age: Duration,
    pub client: ClientState,
}

/// Reports the current [`Delivery`] of a request. Every attempt of a swap asks again, because the
/// gateway can be paused between two of them.
pub trait DeliverySource: Debug + Send + Sync {
    fn get_delivery(&self) -> Delivery;
}

/// A delivery that never changes.
impl DeliverySource for Delivery {
    fn get_delivery(&self) -> Delivery {
        *self
    }
}

/// A client's request, as far as its order is concerned.
#[derive(Clone, Debug)]
pub struct SignedRequest {
    pub(super) times: RequestTimes,
    delivery: Arc<dyn DeliverySource>,
    is_known_retry: bool,
    /// The request is stale if it was signed earlier, as if a change of this second had been applied.
    pub(super) min_signed_second: u64,
}

impl SignedRequest {
    pub fn new(times: RequestTimes, delivery: Arc<dyn DeliverySource>) -> Self {
        Self { times, delivery, is_known_retry: false, min_signed_second: 0 }
    }

    /// Marks a request for several keys, of which one has accepted it as a retry. That shows the
    /// other keys as much as an arrival on time does.
    pub fn into_known_retry(self) -> Self {
        Self { is_known_retry: true, ..self }
    }

    /// Orders a request that destroys uploads after their last use at `time`, which no order records.
    pub fn with_last_upload_use(self, time: Timestamp) -> Self {
        Self { min_signed_second: time.0 / 1000, ..self }
    }

    /// Returns whether a key could refuse the request at this moment.
    pub fn can_be_stale(&self) -> bool {
        !self.is_concurrent(self.get_delivery())
    }

    pub(super) fn get_delivery(&self) -> Delivery {
        self.delivery.get_delivery()
    }

    pub(super) fn is_concurrent(&self, delivery: Delivery) -> bool {
        delivery.client == ClientState::Waiting
            && (self.times.has_arrived_on_time() || self.is_known_retry)
    }
}
