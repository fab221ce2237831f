//! The hints that gateways have offered to one disk, as a state machine without I/O. It is the disk's
//! one queue of hints, and decides their order and their pace.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk::{DiskReport, STALL_THRESHOLD, WriteEstimate};
use barrow_protocol::messages::{
    HintAmount, HintGrant, MAX_HINT_SHARE_PERCENT, OfferHints, OfferedUpload,
};
use barrow_types::{NodeId, PartNumber, UploadRef};
use tokio::time::Instant;

/// Hints may fill the disk's write queue up to this delay, whatever their share. A shorter queue
/// means that clients leave capacity unused.
const SPARE_CAPACITY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the streams of small hints, and the queue that results from an overestimated rate.
const MAX_SENDING_COUNT: u64 = 128;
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
    uploads: BTreeMap<UploadRef, OfferedUpload>,
    /// The hints that the gateway was sending at the time of the offer, and those that it was granted.
    sending: HintAmount,
    received_at: Instant,
}

/// An upload for whose hints a Complete waits.
struct AwaitedUpload {
    requested_at: Instant,
    /// When the wait began, or the upload's latest hint was stored.
    progressed_at: Instant,
}

impl AwaitedUpload {
    fn has_timed_out(&self) -> bool {
        self.requested_at >= self.progressed_at + PROGRESS_TIMEOUT
    }
}

#[derive(Default)]
pub struct HintOffers {
    offers: BTreeMap<NodeId, Offer>,
    awaited: BTreeMap<UploadRef, AwaitedUpload>,
    /// The bytes of the hints that the disk is receiving or writing.
    pub receiving_bytes: u64,
}

impl HintOffers {
    /// Records `offer`, and returns the hints that its gateway may send.
    pub fn record_offer(&mut self, offer: OfferHints, load: WriteLoad) -> HintGrant {
        let OfferHints { gateway, uploads, sending, share_percent } = offer;
        let uploads = uploads.into_iter().map(|offered| (offered.upload, offered)).collect();
        self.offers.insert(gateway, Offer { uploads, sending, received_at: Instant::now() });
        self.remove_expired_entries();

        // A quorum may need all that a slow disk can write.
        let limit_bytes =
            self.compute_limit(load.writes, if load.is_slow { 0 } else { share_percent });
        let awaited_limit_bytes = self.compute_limit(load.writes, MAX_HINT_SHARE_PERCENT);
        let queue = self.sort_uploads();
        let sending_count = self.offers.values().map(|offer| offer.sending.count).sum();
        let mut free_count = MAX_SENDING_COUNT.saturating_sub(sending_count);
        let offer = self.offers.get_mut(&gateway).expect("the offer was just inserted");
        let (mut grant, mut preceding_bytes) = (HintGrant::default(), 0);
        for (upload, waiting_bytes) in queue {
            let is_awaited = self.awaited.contains_key(&upload);
            let limit_bytes = if is_awaited { awaited_limit_bytes } else { limit_bytes };
            if preceding_bytes >= limit_bytes || free_count == 0 {
                break;
            }
            if let Some(OfferedUpload { waiting, .. }) = offer.uploads.get_mut(&upload)
                && let Some(mean_bytes) = waiting.bytes.checked_div(waiting.count)
            {
                let fitting_count = (limit_bytes - preceding_bytes).div_ceil(mean_bytes.max(1));
                let count = fitting_count.min(waiting.count).min(free_count);
                free_count -= count;
                waiting.count -= count;
                waiting.bytes -= count * mean_bytes;
                offer.sending.count += count;
                offer.sending.bytes += count * mean_bytes;
                grant.uploads.push((upload, count));
            }
            preceding_bytes += waiting_bytes;
        }
        grant
    }

    /// Returns the uploads with the bytes that wait on all gateways. Awaited ones are first, in the
    /// order of their creation, which is the same on all disks. Then follow those with the fewest
    /// bytes, because the disk is a holder only once it has all of an upload.
    fn sort_uploads(&self) -> Vec<(UploadRef, u64)> {
        let mut waiting_bytes = BTreeMap::<UploadRef, u64>::new();
        let uploads = self.offers.values().flat_map(|offer| offer.uploads.values());
        for offered in uploads.filter(|offered| offered.waiting.count > 0) {
            *waiting_bytes.entry(offered.upload).or_default() += offered.waiting.bytes;
        }
        let mut queue = Vec::from_iter(waiting_bytes);
        queue.sort_by_cached_key(|&(upload, bytes)| match self.awaited.contains_key(&upload) {
            true => (0, upload.id.nonce),
            false => (1, bytes),
        });
        queue
    }

    /// Returns how many more bytes of hints may start. The disk writes its queue in order, so a share
    /// of the queue is that share of its rate.
    fn compute_limit(&self, writes: WriteEstimate, share_percent: u8) -> u64 {
        let to_bytes =
            |time: Duration| (time.as_secs_f64() * writes.bytes_per_second as f64) as u64;
        let queued_bytes = to_bytes(writes.delay);
        // The write delay omits shards whose bytes arrive slowly, so hints are counted separately.
        let sending_bytes: u64 = self.offers.values().map(|offer| offer.sending.bytes).sum();
        let hint_bytes = self.receiving_bytes.max(sending_bytes);
        let spare_bytes =
            to_bytes(SPARE_CAPACITY_DELAY).saturating_sub(queued_bytes.max(hint_bytes));
        let share_bytes = queued_bytes * u64::from(share_percent) / 100;
        spare_bytes.max(share_bytes.saturating_sub(hint_bytes))
    }

    /// Records that a Complete waits for `upload`, and returns whether hints of it are expected.
    pub fn await_upload(&mut self, upload: UploadRef) -> bool {
        self.remove_expired_entries();
        if !self.offers.values().any(|offer| offer.uploads.contains_key(&upload)) {
            return false;
        }
        let now = Instant::now();
        let first_wait = AwaitedUpload { requested_at: now, progressed_at: now };
        let awaited = self.awaited.entry(upload).or_insert(first_wait);
        awaited.requested_at = now;
        !awaited.has_timed_out()
    }

    pub fn record_stored_hint(&mut self, upload: UploadRef) {
        if let Some(awaited) = self.awaited.get_mut(&upload) {
            awaited.progressed_at = Instant::now();
        }
    }

    /// Returns whether a gateway is going to send the shard of part `number`. A disk that `is_slow`
    /// gives a share only to awaited uploads, so it may never get the others.
    pub fn expects_hint(&mut self, upload: UploadRef, number: PartNumber, is_slow: bool) -> bool {
        self.remove_expired_entries();
        let mut offered = self.offers.values().filter_map(|offer| offer.uploads.get(&upload));
        offered.any(|offered| offered.part_numbers.contains(&number))
            && self.awaited.get(&upload).map_or(!is_slow, |awaited| !awaited.has_timed_out())
    }

    /// Returns the number of hints that gateways currently offer.
    pub fn count_hints(&mut self) -> usize {
        self.remove_expired_entries();
        let uploads = self.offers.values().flat_map(|offer| offer.uploads.values());
        uploads.map(|offered| offered.part_numbers.len()).sum()
    }

    fn remove_expired_entries(&mut self) {
        self.offers.retain(|_, offer| offer.received_at.elapsed() < STALL_THRESHOLD);
        // After a timeout the Complete rebuilds shards, and no longer repeats its request.
        self.awaited.retain(|upload, awaited| {
            (awaited.has_timed_out() || awaited.requested_at.elapsed() < STALL_THRESHOLD)
                && self.offers.values().any(|offer| offer.uploads.contains_key(upload))
        });
    }
}

#[cfg(test)]
mod tests {
    use barrow_types::{RegisterId, UploadId};
    use tokio::time::advance;

    use super::*;

    const HINT_BYTES: u64 = 50;

    fn create_upload(nonce: u64) -> UploadRef {
        UploadRef { register: RegisterId([0; 32]), id: UploadId { number: 1, nonce } }
    }

    /// The disk writes 1,000 bytes per second.
    fn create_load(delay_ms: u64, is_slow: bool) -> WriteLoad {
        let delay = Duration::from_millis(delay_ms);
        WriteLoad { writes: WriteEstimate { delay, bytes_per_second: 1000 }, is_slow }
    }

    /// Offers part 1 of each of `uploads` with a share of 10%. Those and the result are nonces and bytes.
    fn send_offer(
        offers: &mut HintOffers,
        gateway: NodeId,
        uploads: &[(u64, u64)],
        load: WriteLoad,
    ) -> Vec<(u64, u64)> {
        let describe_upload = |&(nonce, waiting_bytes): &(u64, u64)| OfferedUpload {
            upload: create_upload(nonce),
            part_numbers: [1].into(),
            waiting: HintAmount { count: waiting_bytes.div_ceil(HINT_BYTES), bytes: waiting_bytes },
        };
        let uploads = uploads.iter().map(describe_upload).collect();
        let offer =
            OfferHints { gateway, uploads, sending: HintAmount::default(), share_percent: 10 };
        let granted = offers.record_offer(offer, load).uploads.into_iter();
        granted.map(|(upload, count)| (upload.id.nonce, count * HINT_BYTES)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn hints_get_spare_capacity_or_their_share_and_more_while_awaited() {
        let mut offers = HintOffers::default();
        let get_granted_bytes = |offers: &mut HintOffers, delay_ms, is_slow| {
            let granted =
                send_offer(offers, NodeId(0), &[(1, 9000)], create_load(delay_ms, is_slow));
            granted.first().map_or(0, |&(_, bytes)| bytes)
        };
        for (delay_ms, is_slow, expected) in
            [(250, false, 750), (4000, false, 400), (250, true, 750), (4000, true, 0)]
        {
            assert_eq!(get_granted_bytes(&mut offers, delay_ms, is_slow), expected);
        }
        assert!(!offers.expects_hint(create_upload(1), 1, true));
        assert!(offers.await_upload(create_upload(1)));
        assert!(offers.expects_hint(create_upload(1), 1, true));
        assert_eq!(get_granted_bytes(&mut offers, 4000, true), 2000);
        assert_eq!(get_granted_bytes(&mut offers, 60_000, true), MAX_SENDING_COUNT * HINT_BYTES);
        advance(STALL_THRESHOLD).await;
        assert_eq!(get_granted_bytes(&mut offers, 4000, false), 400);
    }

    #[tokio::test(start_paused = true)]
    async fn awaited_upload_goes_first_and_then_the_one_with_the_fewest_bytes_on_all_gateways() {
        let (mut offers, uploads) = (HintOffers::default(), [(1, 100), (2, 300), (3, 5000)]);
        let load = create_load(4000, false);
        send_offer(&mut offers, NodeId(1), &[(1, 4000), (4, 200)], create_load(4000, true));
        assert_eq!(send_offer(&mut offers, NodeId(0), &uploads, load), [(2, 200)]);
        assert!(offers.await_upload(create_upload(3)));
        assert_eq!(send_offer(&mut offers, NodeId(0), &uploads, load), [(3, 2000)]);
    }

    #[tokio::test(start_paused = true)]
    async fn hint_is_not_expected_from_a_silent_gateway_or_one_that_sends_nothing() {
        let (mut offers, upload) = (HintOffers::default(), create_upload(1));
        send_offer(&mut offers, NodeId(0), &[(1, 1)], create_load(0, false));
        assert!(offers.expects_hint(upload, 1, false) && !offers.expects_hint(upload, 2, false));
        advance(STALL_THRESHOLD).await;
        assert!(!offers.expects_hint(upload, 1, false) && !offers.await_upload(upload));

        for second in 0..=PROGRESS_TIMEOUT.as_secs() {
            send_offer(&mut offers, NodeId(0), &[(1, 1)], create_load(0, false));
            assert_eq!(offers.await_upload(upload), second < PROGRESS_TIMEOUT.as_secs());
            advance(Duration::from_secs(1)).await;
        }
        assert!(!offers.expects_hint(upload, 1, false));
        offers.record_stored_hint(upload);
        assert!(offers.expects_hint(upload, 1, false));
    }
}
