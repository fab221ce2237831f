//! The hints that gateways have offered to one disk, and the pace at which it accepts them, as a
//! state machine without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_disk::{DiskReport, STALL_THRESHOLD, WriteEstimate};
use barrow_protocol::messages::{HintGrant, MAX_HINT_SHARE_PERCENT, OfferHints};
use barrow_types::{NodeId, PartNumber, UploadRef};
use tokio::time::Instant;

/// Hints may fill the disk's write queue up to this delay, whatever their share. A shorter queue
/// means that clients leave capacity unused.
const SPARE_CAPACITY_DELAY: Duration = Duration::from_secs(1);
/// A Complete no longer requires this disk if it has not said so for this long.
const WAIT_LIFETIME: Duration = Duration::from_secs(1);
/// The shards of an awaited upload may be rebuilt if none of its hints has arrived for this long. It
/// is twice the write delay of an overloaded disk.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// What the pace of hints depends on.
#[derive(Clone, Copy)]
pub struct WriteLoad {
    pub writes: WriteEstimate,
    pub is_slow: bool,
}

impl From<DiskReport> for WriteLoad {
    fn from(report: DiskReport) -> Self {
        Self { writes: report.writes, is_slow: report.is_slow }
    }
}

struct Offer {
    parts: BTreeMap<UploadRef, BTreeSet<PartNumber>>,
    /// The bytes that the gateway was sending at the time of the offer.
    sending_bytes: u64,
    received_at: Instant,
}

struct AwaitedUpload {
    /// Until when the quorum of a Complete needs this disk.
    required_until: Instant,
    /// When the wait began, or the upload's latest hint was stored.
    progressed_at: Instant,
}

#[derive(Default)]
pub struct HintOffers {
    offers: BTreeMap<NodeId, Offer>,
    /// The offered uploads for which a Complete waits or has waited.
    awaited: BTreeMap<UploadRef, AwaitedUpload>,
    /// The bytes of the hints that the disk is receiving or writing.
    pub receiving_bytes: u64,
}

impl HintOffers {
    /// Records `offer`, and returns how much its gateway may send.
    pub fn record_offer(&mut self, offer: OfferHints, load: WriteLoad) -> HintGrant {
        let OfferHints { gateway, parts, sending_bytes, share_percent } = offer;
        let parts: BTreeMap<_, _> = parts
            .into_iter()
            .map(|(upload, numbers)| (upload, numbers.into_iter().collect()))
            .collect();
        let awaited = self.awaited.iter().filter(|(upload, _)| parts.contains_key(upload));
        let is_expedited =
            awaited.clone().any(|(_, upload)| Instant::now() < upload.required_until);
        let awaited_uploads = awaited.map(|(&upload, _)| upload).collect();
        self.offers.insert(gateway, Offer { parts, sending_bytes, received_at: Instant::now() });
        self.remove_expired_offers();

        // A quorum may need all that a slow disk can write.
        let share_percent = if load.is_slow { 0 } else { share_percent };
        let awaited_percent = if is_expedited { MAX_HINT_SHARE_PERCENT } else { share_percent };
        HintGrant {
            limit_bytes: self.compute_limit(load.writes, share_percent),
            awaited_uploads,
            awaited_limit_bytes: self.compute_limit(load.writes, awaited_percent),
        }
    }

    /// The disk writes its queue in order, so a share of the queue is that share of its rate.
    fn compute_limit(&self, writes: WriteEstimate, share_percent: u8) -> u64 {
        let to_bytes =
            |time: Duration| (time.as_secs_f64() * writes.bytes_per_second as f64) as u64;
        let queued_bytes = to_bytes(writes.delay);
        // The write delay omits shards whose bytes arrive slowly, so hints are counted separately.
        let sending_bytes: u64 = self.offers.values().map(|offer| offer.sending_bytes).sum();
        let hint_bytes = self.receiving_bytes.max(sending_bytes);
        let spare_bytes =
            to_bytes(SPARE_CAPACITY_DELAY).saturating_sub(queued_bytes.max(hint_bytes));
        let share_bytes = queued_bytes * u64::from(share_percent) / 100;
        spare_bytes.max(share_bytes.saturating_sub(hint_bytes))
    }

    /// Records that a Complete waits for `upload`, and returns whether hints of it are expected.
    pub fn await_upload(&mut self, upload: UploadRef, is_required: bool) -> bool {
        self.remove_expired_offers();
        if !self.offers.values().any(|offer| offer.parts.contains_key(&upload)) {
            return false;
        }
        let now = Instant::now();
        let first_wait = AwaitedUpload { required_until: now, progressed_at: now };
        let awaited = self.awaited.entry(upload).or_insert(first_wait);
        if is_required {
            awaited.required_until = now + WAIT_LIFETIME;
        }
        !self.is_stalled(upload)
    }

    pub fn record_stored_hint(&mut self, upload: UploadRef) {
        if let Some(awaited) = self.awaited.get_mut(&upload) {
            awaited.progressed_at = Instant::now();
        }
    }

    /// Returns whether a gateway is going to send the shard of part `number`.
    pub fn expects_hint(&mut self, upload: UploadRef, number: PartNumber) -> bool {
        self.remove_expired_offers();
        let mut offered = self.offers.values().filter_map(|offer| offer.parts.get(&upload));
        offered.any(|numbers| numbers.contains(&number)) && !self.is_stalled(upload)
    }

    /// Returns the number of hints that gateways currently offer.
    pub fn count_hints(&mut self) -> usize {
        self.remove_expired_offers();
        self.offers.values().flat_map(|offer| offer.parts.values()).map(BTreeSet::len).sum()
    }

    fn is_stalled(&self, upload: UploadRef) -> bool {
        let awaited = self.awaited.get(&upload);
        awaited.is_some_and(|awaited| awaited.progressed_at.elapsed() >= PROGRESS_TIMEOUT)
    }

    fn remove_expired_offers(&mut self) {
        self.offers.retain(|_, offer| offer.received_at.elapsed() < STALL_THRESHOLD);
        let offers = self.offers.values();
        self.awaited
            .retain(|upload, _| offers.clone().any(|offer| offer.parts.contains_key(upload)));
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::{RegisterId, UploadId};
    use tokio::time::advance;

    use super::*;

    const UPLOAD: UploadRef =
        UploadRef { register: RegisterId([0; 32]), id: UploadId { number: 1, nonce: 1 } };

    /// Offers part 1 with a share of 10% to a disk that writes 1,000 bytes per second.
    fn send_offer(offers: &mut HintOffers, delay_ms: u64, is_slow: bool) -> HintGrant {
        let parts = vec![(UPLOAD, vec![1])];
        let offer = OfferHints { gateway: NodeId(0), parts, sending_bytes: 100, share_percent: 10 };
        let writes =
            WriteEstimate { delay: Duration::from_millis(delay_ms), bytes_per_second: 1000 };
        offers.record_offer(offer, WriteLoad { writes, is_slow })
    }

    #[tokio::test(start_paused = true)]
    async fn hints_get_spare_capacity_or_their_share_and_more_while_required() {
        let mut offers = HintOffers::default();
        for (delay_ms, is_slow, expected) in
            [(250, false, 750), (4000, false, 300), (250, true, 750), (4000, true, 0)]
        {
            assert_eq!(send_offer(&mut offers, delay_ms, is_slow).limit_bytes, expected);
        }
        assert!(offers.await_upload(UPLOAD, false));
        assert_eq!(send_offer(&mut offers, 4000, false).awaited_limit_bytes, 300);
        assert!(offers.await_upload(UPLOAD, true));
        for expected in [1900, 300] {
            let grant = send_offer(&mut offers, 4000, false);
            assert_eq!(
                (grant.awaited_uploads, grant.awaited_limit_bytes),
                (vec![UPLOAD], expected)
            );
            advance(WAIT_LIFETIME).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hint_is_not_expected_from_a_silent_gateway_or_one_that_sends_nothing() {
        let mut offers = HintOffers::default();
        send_offer(&mut offers, 0, false);
        assert!(offers.expects_hint(UPLOAD, 1) && !offers.expects_hint(UPLOAD, 2));
        advance(STALL_THRESHOLD).await;
        assert!(!offers.expects_hint(UPLOAD, 1) && !offers.await_upload(UPLOAD, true));

        for second in 0..=PROGRESS_TIMEOUT.as_secs() {
            send_offer(&mut offers, 0, false);
            assert_eq!(offers.await_upload(UPLOAD, true), second < PROGRESS_TIMEOUT.as_secs());
            advance(Duration::from_secs(1)).await;
        }
        assert!(!offers.expects_hint(UPLOAD, 1));
        offers.record_stored_hint(UPLOAD);
        assert!(offers.expects_hint(UPLOAD, 1));
    }
}
