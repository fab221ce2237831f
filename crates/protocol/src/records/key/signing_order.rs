//! Keeps a delayed request from undoing a change of its key that was signed later.
//!
//! Such a request is *stale*, unless it has arrived promptly: concurrent writers also overtake each
//! other. A client whose clock is behind sends stale requests too, but it receives the refusal and
//! signs the change again. The key therefore remembers its refusals, and accepts that retry.
//!
//! A gateway that is paused or cut off can miss the close of a connection. Neither its prompt arrival
//! nor a confirmation therefore excuses a request that is *overdue*: its client may have timed out.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use barrow_types::{Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};

use super::{KeyError, KeyRecord};
use crate::records::invocations::{ANSWER_LIFETIME, InvocationId};

/// Signatures state whole seconds. The refusal of a stale request must not be sent until this long
/// after its arrival, so that the retry has a later signature.
pub const SIGNING_RESOLUTION: Duration = Duration::from_secs(1);
/// A prompt request arrives within this distance of the middle of the second that it states.
const MAX_PROMPT_DISTANCE: Duration = Duration::from_secs(1);
/// Below the 30 s after which the first stock clients abandon a request.
const OVERDUE_AGE: Duration = Duration::from_secs(25);
/// The attempts that a proxy releases together arrive closer than this.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Covers [`SIGNING_RESOLUTION`], and the difference that two gateways' clocks can have unnoticed.
const MAX_OFFSET_VARIATION: Duration = Duration::from_secs(3);
/// A refusal must outlast those of all other writers of the key, until its retry arrives.
const MAX_REFUSAL_COUNT: usize = 1024;
/// A retry is accepted after this many refusals, even if prompt requests have made the same change.
const MAX_CONTRADICTED_COUNT: usize = 3;

/// What the gateway has observed of a request since its arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Delivery {
    #[default]
    Normal,
    /// The body has stalled for long enough that the client may have given up.
    Stalled,
    /// The client is known to wait for the reply, so the request is not stale until it is overdue.
    Confirmed,
}

/// When a request was signed, by its client's clock, and when it arrived, by its gateway's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestTimes {
    signed_second: u64,
    arrived_at: Timestamp,
    /// Of the SDK's call.
    invocation_id: Option<InvocationId>,
    #[serde(skip)]
    delivery: Delivery,
    /// The start of the client's wait for the reply. With `None`, the request is never overdue.
    #[serde(skip)]
    waiting_since: Option<Instant>,
}

impl RequestTimes {
    pub fn new(
        signed_at: Timestamp,
        arrived_at: Timestamp,
        invocation_id: Option<InvocationId>,
    ) -> Self {
        Self {
            signed_second: signed_at.0 / 1000,
            arrived_at,
            invocation_id,
            delivery: Delivery::Normal,
            waiting_since: None,
        }
    }

    pub fn with_delivery(self, delivery: Delivery) -> Self {
        Self { delivery, ..self }
    }

    pub fn with_waiting_since(self, waiting_since: Option<Instant>) -> Self {
        Self { waiting_since, ..self }
    }

    /// Makes the request overdue later by `duration`, in which its body was transferred.
    pub fn exclude_transfer_time(&mut self, duration: Duration) {
        self.waiting_since = self.waiting_since.map(|since| since + duration);
    }

    /// Returns `None` unless the request is overdue.
    fn find_overdue_age(&self) -> Option<Duration> {
        self.waiting_since.map(|since| since.elapsed()).filter(|&age| age >= OVERDUE_AGE)
    }

    /// Returns the times that a refusal stores. Those of an overdue request advance to just before
    /// the refusal, so that another overdue attempt does not count as its retry.
    fn compute_refusal_times(&self) -> Self {
        let delay = self.find_overdue_age().map_or(0, |age| (age - SIGNING_RESOLUTION).as_secs());
        let arrived_at = self.arrived_at.add_duration(Duration::from_secs(delay));
        Self::new(Timestamp((self.signed_second + delay) * 1000), arrived_at, self.invocation_id)
    }

    /// A prompt request is never stale.
    pub fn is_prompt(&self) -> bool {
        let signed_at = Timestamp(self.signed_second * 1000).add_duration(SIGNING_RESOLUTION / 2);
        self.delivery == Delivery::Normal
            && self.arrived_at.get_distance(signed_at) < MAX_PROMPT_DISTANCE
            && self.find_overdue_age().is_none()
    }

    /// Returns whether the clock that signed `refused` can have signed this request after that reply.
    fn follows_refusal(&self, refused: &Self) -> bool {
        let interval = self.signed_second.saturating_sub(refused.signed_second);
        let expected_arrival = refused.arrived_at.add_duration(Duration::from_secs(interval));
        interval > 0
            && self.arrived_at >= refused.arrived_at.add_duration(MIN_RETRY_INTERVAL)
            && self.arrived_at.get_distance(expected_arrival) <= MAX_OFFSET_VARIATION
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Refusal {
    request: RequestTimes,
    /// Identifies a retry without the same invocation id.
    change_digest: InvocationId,
    /// Whether a prompt request has made that change since. The client's clock is then probably right.
    is_contradicted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct SigningOrder {
    /// The latest of all requests that have changed the key.
    signed_second: u64,
    /// Oldest first.
    refusals: Vec<Refusal>,
}

impl SigningOrder {
    /// Records a refusal and fails if `request`, which asks for `change`, is stale. Returns whether it
    /// is the retry of a refused request.
    fn check_request(
        &mut self,
        request: RequestTimes,
        change: &impl Serialize,
    ) -> Result<bool, KeyError> {
        let compute_digest = || InvocationId::from_identity(change);
        if request.is_prompt() {
            if !self.refusals.is_empty() {
                let change_digest = compute_digest();
                for refusal in &mut self.refusals {
                    refusal.is_contradicted |= refusal.change_digest == change_digest;
                }
            }
            return Ok(false);
        }
        if request.delivery == Delivery::Confirmed && request.find_overdue_age().is_none() {
            return Ok(false);
        }
        let change_digest = compute_digest();
        let mut contradicted_count = 0;
        for earlier in self.refusals.iter().filter(|it| request.follows_refusal(&it.request)) {
            let has_same_id = request.invocation_id.is_some()
                && request.invocation_id == earlier.request.invocation_id;
            let has_same_change = earlier.change_digest == change_digest;
            contradicted_count += usize::from(has_same_change && earlier.is_contradicted);
            if has_same_id
                || (has_same_change && !earlier.is_contradicted)
                || contradicted_count == MAX_CONTRADICTED_COUNT
            {
                return Ok(true);
            }
        }
        if request.signed_second >= self.signed_second {
            return Ok(false);
        }
        let request = request.compute_refusal_times();
        let refusal = Refusal { request, change_digest, is_contradicted: false };
        if !self.refusals.contains(&refusal) {
            self.refusals.push(refusal);
            self.refusals.drain(..self.refusals.len().saturating_sub(MAX_REFUSAL_COUNT));
        }
        Err(KeyError::StaleRequest)
    }

    fn record_change(&mut self, request: RequestTimes) {
        self.signed_second = self.signed_second.max(request.signed_second);
        let min_arrival = request.arrived_at.subtract_duration(ANSWER_LIFETIME);
        self.refusals.retain(|refusal| refusal.request.arrived_at >= min_arrival);
    }
}

impl KeyRecord {
    /// Fails like a stale deletion of `version`, but deletes nothing. Returns whether `request` is the
    /// retry of a refused one.
    pub fn check_deletion_order(
        &mut self,
        request: RequestTimes,
        version: Option<VersionId>,
    ) -> Result<bool, KeyError> {
        match version {
            // No later write has this id, so the request cannot undo one.
            Some(VersionId::Unique { .. }) => Ok(false),
            _ => self.extension.signing_order.check_request(request, &version),
        }
    }

    /// Like [`Self::check_deletion_order`], for one entry of a DeleteObjects. A retry confirms all
    /// entries, so it must also follow the refusal of a request with the same `entries_digest`.
    pub fn check_bulk_deletion_order(
        &mut self,
        request: RequestTimes,
        version: Option<VersionId>,
        entries_digest: InvocationId,
    ) -> Result<bool, KeyError> {
        let result = self.check_deletion_order(request, version);
        if result == Ok(false) {
            return result;
        }
        result.and(self.extension.signing_order.check_request(request, &entries_digest))
    }

    /// Fails if `request`, whose client has left, could undo a later change of that client. Nobody
    /// waits for the result, so neither a prompt arrival nor the same signing second excuses it.
    pub fn check_abandoned_request(&self, request: Option<RequestTimes>) -> Result<(), KeyError> {
        match request
            .is_some_and(|it| it.signed_second <= self.extension.signing_order.signed_second)
        {
            true => Err(KeyError::StaleRequest),
            false => Ok(()),
        }
    }

    /// Like [`Self::check_abandoned_request`], for a Complete of the upload `id`. It also passes while
    /// the key's last write is known to precede `request`, whatever has happened to its tags or lock.
    /// `preceding_write` keeps that knowledge between the swaps of one request.
    pub fn check_abandoned_completion(
        &self,
        request: Option<RequestTimes>,
        id: UploadId,
        preceding_write: &OnceLock<UploadId>,
    ) -> Result<(), KeyError> {
        let result = self.check_abandoned_request(request);
        // The deletion of a later version may have made this object current again.
        let last_write =
            self.object.as_ref().filter(|it| self.removed_modified < Some(it.modified));
        let Some(object) = last_write else { return result };
        if result.is_ok() {
            _ = preceding_write.set(object.upload_id);
        }
        // A PutObject gets its number after it was sent, and a Complete is signed after it knows `id`.
        let precedes_upload =
            object.etag.part_count.is_none() && object.upload_id.number < id.number;
        if precedes_upload || preceding_write.get() == Some(&object.upload_id) {
            Ok(())
        } else {
            result
        }
    }

    /// Applies `change` unless `request` is stale. `description` must be equal in its retries.
    pub fn apply_in_order<T>(
        &mut self,
        request: Option<RequestTimes>,
        description: &impl Serialize,
        change: impl FnOnce(&mut Self) -> Result<T, KeyError>,
    ) -> Result<T, KeyError> {
        if let Some(request) = request {
            self.extension.signing_order.check_request(request, description)?;
        }
        change(self).inspect(|_| self.record_change(request))
    }

    /// Makes requests that were signed before `request` stale, and every logged answer outdated.
    pub(super) fn record_change(&mut self, request: Option<RequestTimes>) {
        if let Some(request) = request {
            self.extension.signing_order.record_change(request);
        }
        self.extension.current_answer_count = (self.invocations.get_entry_count() > 0).then_some(0);
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::{ETag, ObjectData};

    use super::*;
    use crate::records::PublishedObject;

    const START_MS: u64 = 1_800_000_000_000;

    /// Returns whether the request is applied.
    fn send_request(
        record: &mut KeyRecord,
        (signed_ms, arrival_ms): (u64, u64),
        change: &str,
        call: Option<u32>,
    ) -> bool {
        let [signed_at, arrived_at] = [signed_ms, arrival_ms].map(|it| Timestamp(START_MS + it));
        let id = call.map(|call| InvocationId::from_identity(&call));
        let request = RequestTimes::new(signed_at, arrived_at, id);
        record.apply_in_order(Some(request), &change, |_| Ok(())).is_ok()
    }

    #[test]
    fn earlier_signature_is_stale_unless_it_arrives_promptly() {
        for (last_change, request, expected) in [
            ((10_000, 10_000), (9_999, 10_400), true),
            ((10_000, 10_000), (9_000, 10_500), false),
            ((10_000, 10_000), (10_000, 99_000), true),
            // The clock of the last writer is ahead.
            ((600_000, 10_000), (11_000, 11_000), true),
            ((600_000, 10_000), (597_000, 11_000), false),
        ] {
            let record = &mut KeyRecord::default();
            assert!(send_request(record, last_change, "put", None));
            assert_eq!(send_request(record, request, "delete", None), expected, "{request:?}");
        }
    }

    #[test]
    fn only_a_retry_that_follows_the_refusal_is_accepted() {
        for (retry, change, expected) in [
            ((1_000, 61_000), "delete", true),
            ((20_000, 81_500), "delete", true),
            ((1_000, 61_000), "other", false),
            ((0, 61_000), "delete", false),
            ((1_000, 60_010), "delete", false),
            ((30_000, 61_000), "delete", false),
        ] {
            let record = &mut KeyRecord::default();
            assert!(send_request(record, (59_000, 59_000), "put", None));
            assert!(!send_request(record, (0, 60_000), "delete", None));
            assert!(send_request(record, (60_005, 60_005), "put", None));
            assert_eq!(send_request(record, retry, change, None), expected, "{retry:?} {change}");
        }
    }

    #[test]
    fn retry_needs_its_invocation_id_after_a_prompt_request_for_the_same_change() {
        for (call, expected) in [(None, false), (Some(1), true)] {
            let record = &mut KeyRecord::default();
            assert!(send_request(record, (4_000, 4_000), "put", None));
            assert!(!send_request(record, (0, 5_000), "delete", call));
            assert!(send_request(record, (8_000, 8_000), "delete", None));
            assert_eq!(send_request(record, (6_000, 11_000), "delete", call), expected);
        }
    }

    fn create_times(signed_ms: u64, arrival_ms: u64) -> RequestTimes {
        RequestTimes::new(Timestamp(START_MS + signed_ms), Timestamp(START_MS + arrival_ms), None)
    }

    #[test]
    fn overdue_request_is_stale_unless_it_was_signed_after_a_refusal() {
        for delivery in [Delivery::Normal, Delivery::Confirmed] {
            let record = &mut KeyRecord::default();
            assert!(send_request(record, (40_000, 40_000), "put", None));
            for (time, expected) in [(0, false), (5_000, false), (35_000, true)] {
                let request = create_times(time, time)
                    .with_delivery(delivery)
                    .with_waiting_since(Some(Instant::now() - OVERDUE_AGE));
                assert_eq!(record.check_deletion_order(request, None).is_ok(), expected, "{time}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn request_that_is_resumed_within_seconds_undoes_no_later_write() {
        let record = &mut KeyRecord::default();
        assert!(send_request(record, (6_000, 6_000), "put", None));
        let arrival = Instant::now() - Duration::from_secs(6);
        let request = create_times(0, 0).with_waiting_since(Some(arrival));
        assert!(record.check_deletion_order(request, None).is_err(), "known issue");
    }

    #[test]
    fn abandoned_completion_passes_only_above_a_preceding_write() {
        let create_id = |number| UploadId { number, nonce: 0 };
        let write_object = |record: &mut KeyRecord, number, part_count| {
            let (etag, modified) = (ETag { md5: [0; 16], part_count }, Timestamp(0));
            let summary =
                PublishedObject { size: 0, etag, checksum: None, modified, version: None };
            let data = ObjectData::Inline(Default::default());
            let object = summary.into_info(create_id(number), Default::default(), data);
            record.add_object(object, modified, &Default::default()).unwrap();
        };
        for (number, part_count, signed_ms, expected) in [
            (6, Some(1), 0, true),
            (6, None, 1_000, false),
            (4, None, 9_000, true),
            (4, Some(1), 9_000, false),
        ] {
            let (record, preceding_write) = (&mut KeyRecord::default(), OnceLock::new());
            let can_publish = |record: &KeyRecord| {
                let request = Some(create_times(1_000, 1_000));
                record.check_abandoned_completion(request, create_id(5), &preceding_write).is_ok()
            };
            write_object(record, number, part_count);
            for (time, change) in [(signed_ms, "put"), (10_000, "tag")] {
                assert!(send_request(record, (time, time), change, None));
                assert_eq!(can_publish(record), expected, "{number} {part_count:?} {change}");
            }
            let first_object = record.object.clone();
            write_object(record, 7, None);
            assert!(!can_publish(record));
            for object in [first_object, None] {
                record.object = object;
                assert!(!can_publish(record));
            }
        }
    }

    #[test]
    fn key_confirms_the_retry_of_a_bulk_deletion_that_is_no_longer_stale_for_it() {
        let record = &mut KeyRecord::default();
        assert!(send_request(record, (2_000, 2_000), "put", None));
        for (time, entries, expected) in [
            (0, "same", Err(KeyError::StaleRequest)),
            (3_000, "other", Ok(false)),
            (3_000, "same", Ok(true)),
        ] {
            let (request, digest) =
                (create_times(time, time + 2_000), InvocationId::from_identity(&entries));
            assert_eq!(record.check_bulk_deletion_order(request, None, digest), expected);
        }
    }

    #[test]
    fn retry_of_each_of_many_refused_writers_is_accepted() {
        let record = &mut KeyRecord::default();
        assert!(send_request(record, (9_000, 9_000), "put", None));
        for (times, expected) in [((7_000, 9_100), false), ((8_000, 10_100), true)] {
            for call in 0..800 {
                assert_eq!(send_request(record, times, &call.to_string(), Some(call)), expected);
            }
        }
    }

    #[test]
    fn prompt_requests_for_the_same_change_do_not_starve_a_retry() {
        let record = &mut KeyRecord::default();
        let results = [0, 1_000, 2_000, 3_000].map(|time| {
            assert!(send_request(record, (time + 9_000, time + 9_000), "delete", None));
            send_request(record, (time, time + 9_100), "delete", None)
        });
        assert_eq!(results, [false, false, false, true]);
    }
}
