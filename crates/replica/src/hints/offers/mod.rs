//! The hints that gateways have offered to one disk, as a state machine without I/O. It is the disk's
//! one queue of hints, and decides their order and their pace.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_disk::{DiskReport, STALL_THRESHOLD, WriteEstimate};
use barrow_protocol::messages::{HintAmount, HintGrant, OfferHints, OfferedUpload};
use barrow_types::{NodeId, PartNumber, UploadRef};
use tokio::time::Instant;

/// Hints may fill the disk's write queue up to this delay, whatever their share. A shorter queue
/// means that clients leave capacity unused.
const SPARE_CAPACITY_DELAY: Duration = Duration::from_secs(1);
/// The same for awaited hints. The disk may get no other shards meanwhile, and a hard disk needs a
/// queue of more than one commit group to write at its full rate.
const AWAITED_QUEUE_DELAY: Duration = Duration::from_secs(4);
/// Bounds the streams of small hints, and the queue that results from an overestimated rate.
const MAX_SENDING_COUNT: u64 = 128;
/// The shards of an awaited upload may be rebuilt once the disk has waited this long without getting any
/// hint.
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
    first_requested_at: Instant,
    requested_at: Instant,
    /// When the wait began, or the disk last received a hint.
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
    /// The offered uploads that a hint has shown to be published.
    published: BTreeSet<UploadRef>,
    /// The bytes of the hints that the disk is receiving or writing.
    receiving_bytes: u64,
}

impl HintOffers {
    /// Records `offer`, and returns the hints that its gateway may send.
    pub fn record_offer(&mut self, offer: OfferHints, load: WriteLoad) -> HintGrant {
        let OfferHints { gateway, uploads, sending, share_percent, is_stopping } = offer;
        let uploads = uploads.into_iter().map(|offered| (offered.upload, offered)).collect();
        self.offers.insert(gateway, Offer { uploads, sending, received_at: Instant::now() });
        self.remove_expired_entries();

        // A quorum may need all that a slow disk can write.
        let share_percent = if load.is_slow { 0 } else { share_percent };
        let limit_bytes = self.compute_limit(load.writes, SPARE_CAPACITY_DELAY, share_percent);
        // The write delay omits awaited hints, so this gives them at least half of the queue.
        let awaited_limit_bytes = self.compute_limit(load.writes, AWAITED_QUEUE_DELAY, 100);
        let queue = self.sort_uploads();
        let sending_count = self.offers.values().map(|offer| offer.sending.count).sum();
        let mut free_count = MAX_SENDING_COUNT.saturating_sub(sending_count);
        let offer = self.offers.get_mut(&gateway).expect("the offer was just inserted");
        let (mut grant, mut preceding_bytes) = (HintGrant::default(), 0);
        for (upload, mut waiting_bytes) in queue {
            let limit_bytes =
                if self.awaited.contains_key(&upload) { awaited_limit_bytes } else { limit_bytes };
            if preceding_bytes >= limit_bytes || free_count == 0 {
                break;
            }
            if is_stopping {
                // Its hints cannot wait for those of other gateways.
                waiting_bytes = offer.uploads.get(&upload).map_or(0, |it| it.waiting.bytes);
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

    /// Returns the uploads with the bytes that wait on all gateways. Awaited ones are first, in the order of
    /// their requests. The other open ones follow by age, because an older one is likely to end sooner. Of the
    /// published ones, that with the fewest bytes is first, because it gains a holder soonest.
    fn sort_uploads(&self) -> Vec<(UploadRef, u64)> {
        let mut waiting_bytes = BTreeMap::<UploadRef, u64>::new();
        let uploads = self.offers.values().flat_map(|offer| offer.uploads.values());
        for offered in uploads.filter(|offered| offered.waiting.count > 0) {
            *waiting_bytes.entry(offered.upload).or_default() += offered.waiting.bytes;
        }
        let mut queue = Vec::from_iter(waiting_bytes);
        queue.sort_by_cached_key(|&(upload, bytes)| match self.find_wait_start(upload) {
            Some(start) => (0, Some(start), 0),
            None if self.published.contains(&upload) => (2, None, bytes),
            None => (1, None, upload.id.nonce),
        });
        queue
    }

    /// Returns how many more bytes of hints may start: enough for a queue of `min_delay`, or for their share.
    /// The disk writes its queue in order, so a share of the queue is that share of its rate.
    fn compute_limit(&self, writes: WriteEstimate, min_delay: Duration, share_percent: u8) -> u64 {
        let to_bytes =
            |time: Duration| (time.as_secs_f64() * writes.bytes_per_second as f64) as u64;
        let queued_bytes = to_bytes(writes.delay);
        // The write delay omits shards whose bytes arrive slowly, so hints are counted separately.
        let hint_bytes = self.count_started_bytes();
        let spare_bytes = to_bytes(min_delay).saturating_sub(queued_bytes.max(hint_bytes));
        let share_bytes = queued_bytes * u64::from(share_percent) / 100;
        spare_bytes.max(share_bytes.saturating_sub(hint_bytes))
    }

    /// Returns the bytes of the hints that are being sent or written.
    fn count_started_bytes(&self) -> u64 {
        self.receiving_bytes.max(self.offers.values().map(|offer| offer.sending.bytes).sum())
    }

    /// Records that a Complete waits for `upload`, and returns how long the disk needs for its hints and
    /// those ahead of them. Returns `None` if none is expected, or if a new wait would exceed `timeout`.
    pub fn await_upload(
        &mut self,
        upload: UploadRef,
        timeout: Duration,
        writes: WriteEstimate,
    ) -> Option<Duration> {
        self.remove_expired_entries();
        if !self.is_offered(upload) {
            return None;
        }
        let now = Instant::now();
        let position = self.find_wait_start(upload).unwrap_or(now);
        let is_ahead = |other| self.find_wait_start(other).is_some_and(|start| start <= position);
        let backlog = self.predict_backlog(writes, |other| other == upload || is_ahead(other));
        if backlog > timeout && !self.is_awaited(upload) {
            return None;
        }
        let first_wait =
            AwaitedUpload { first_requested_at: now, requested_at: now, progressed_at: now };
        let awaited = self.awaited.entry(upload).or_insert(first_wait);
        awaited.requested_at = now;
        (!awaited.has_timed_out()).then_some(backlog)
    }

    /// Returns how long the disk needs for the hints of the uploads for which `is_selected` holds, and
    /// for all that have started.
    fn predict_backlog(
        &self,
        writes: WriteEstimate,
        is_selected: impl Fn(UploadRef) -> bool,
    ) -> Duration {
        let uploads = self.offers.values().flat_map(|offer| offer.uploads.values());
        let selected = uploads.filter(|offered| is_selected(offered.upload));
        let idle = WriteEstimate { delay: Duration::ZERO, ..writes };
        let waiting_bytes: u64 = selected.map(|offered| offered.waiting.bytes).sum();
        idle.predict_delay(waiting_bytes + self.count_started_bytes())
    }

    /// Returns how long the disk needs for the hints that Completes wait for, if there are any.
    pub fn predict_awaited_backlog(&mut self, writes: WriteEstimate) -> Option<Duration> {
        self.awaited.keys().next()?;
        self.remove_expired_entries();
        self.awaited.values().find(|awaited| !awaited.has_timed_out())?;
        Some(self.predict_backlog(writes, |upload| self.is_awaited(upload)))
    }

    pub fn is_awaited(&self, upload: UploadRef) -> bool {
        self.awaited.contains_key(&upload)
    }

    /// Returns whether a gateway has hints of `upload` that the disk has not granted yet.
    pub fn has_waiting_hints(&self, upload: UploadRef) -> bool {
        let mut offered = self.offers.values().filter_map(|offer| offer.uploads.get(&upload));
        offered.any(|offered| offered.waiting.count > 0)
    }

    fn find_wait_start(&self, upload: UploadRef) -> Option<Instant> {
        Some(self.awaited.get(&upload)?.first_requested_at)
    }

    fn is_offered(&self, upload: UploadRef) -> bool {
        self.offers.values().any(|offer| offer.uploads.contains_key(&upload))
    }

    /// Records that a hint of `length` bytes begins to arrive. It needs a call of [`Self::finish_hint`].
    pub fn start_hint(&mut self, upload: UploadRef, length: u64, is_upload_open: bool) {
        self.receiving_bytes += length;
        if !is_upload_open {
            self.published.insert(upload);
        }
    }

    pub fn finish_hint(&mut self, length: u64, is_stored: bool) {
        self.receiving_bytes -= length;
        if is_stored {
            self.record_progress();
        }
    }

    pub fn get_receiving_bytes(&self) -> u64 {
        self.receiving_bytes
    }

    fn record_progress(&mut self) {
        let now = Instant::now();
        self.awaited.values_mut().for_each(|awaited| awaited.progressed_at = now);
    }

    /// Returns whether a gateway is going to send the shard of part `number`, or of any part.
    pub fn expects_hint(&mut self, upload: UploadRef, number: Option<PartNumber>) -> bool {
        self.remove_expired_entries();
        let mut offered = self.offers.values().filter_map(|offer| offer.uploads.get(&upload));
        offered.any(|offered| number.is_none_or(|number| offered.part_numbers.contains(&number)))
            && !self.awaited.get(&upload).is_some_and(AwaitedUpload::has_timed_out)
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
        let is_offered = |upload: &UploadRef| {
            self.offers.values().any(|offer| offer.uploads.contains_key(upload))
        };
        self.awaited.retain(|upload, awaited| {
            (awaited.has_timed_out() || awaited.requested_at.elapsed() < STALL_THRESHOLD)
                && is_offered(upload)
        });
        self.published.retain(is_offered);
        if self.receiving_bytes > 0 {
            self.record_progress();
        }
    }
}
