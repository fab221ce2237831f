//! The hints that gateways have offered to one disk, as a state machine without I/O. It is the disk's
//! one queue of hints, and decides their order and their pace.

mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk::{DiskReport, STALL_THRESHOLD, WriteEstimate};
use barrow_protocol::messages::{
    DeferralRequest, HintAmount, HintGrant, MAX_HINT_SHARE_PERCENT, OfferHints, OfferedUpload,
};
use barrow_set_client::MIN_LAG;
use barrow_types::{NodeId, PartNumber, UploadRef};
use tokio::time::Instant;

use self::queue::{Rank, UploadQueue, Waiter};

/// Hints may fill the disk's write queue up to this delay, whatever their share. A shorter queue
/// means that clients leave capacity unused.
const SPARE_CAPACITY_DELAY: Duration = Duration::from_secs(1);
/// The same for awaited hints. The disk may get no other shards meanwhile, and a hard disk needs a
/// queue of more than one commit group to write at its full rate.
const AWAITED_QUEUE_DELAY: Duration = Duration::from_secs(4);
/// Bounds the streams of small hints, and the queue that results from an overestimated rate.
const MAX_SENDING_COUNT: u64 = 128;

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
    is_stopping: bool,
    received_at: Instant,
}

#[derive(Default)]
pub struct HintOffers {
    offers: BTreeMap<NodeId, Offer>,
    queue: UploadQueue,
    /// The upload and the length of each hint that the disk is receiving or writing.
    receiving: Vec<(UploadRef, u64)>,
    /// The rank and the time of the hint that was stored last.
    last_stored: Option<(Rank, Instant)>,
    /// The bytes of new shards that the disk may still defer.
    ///
    /// A deferred shard becomes a hint, for which the next Complete waits. If the disk deferred as much as
    /// it delivers, the set would never slow down, and the backlog would never fall. So an awaited hint
    /// permits the deferral of its size less the share of hints.
    deferral_credit: i64,
}

impl HintOffers {
    /// Records `offer`, and returns the hints that its gateway may send.
    pub fn record_offer(&mut self, offer: OfferHints, load: WriteLoad) -> HintGrant {
        let OfferHints { gateway, uploads, sending, share_percent, is_stopping } = offer;
        let uploads = uploads.into_iter().map(|offered| (offered.upload, offered)).collect();
        let offer = Offer { uploads, sending, is_stopping, received_at: Instant::now() };
        self.replace_offer(gateway, Some(offer));
        self.remove_expired_entries();

        let mut grant = HintGrant::default();
        for (upload, granted) in self.select_hints(&self.offers[&gateway], share_percent, load) {
            let offer = self.offers.get_mut(&gateway).expect("the offer was just inserted");
            offer.sending = offer.sending + granted;
            let offered = offer.uploads.get_mut(&upload).expect("the offer lists the upload");
            self.queue.replace_amount(
                upload,
                Some(offered.waiting),
                Some(offered.waiting - granted),
            );
            offered.waiting = offered.waiting - granted;
            if self.is_awaited(upload) {
                self.deferral_credit +=
                    granted.bytes as i64 * (100 - i64::from(share_percent)) / 100;
            }
            grant.uploads.push((upload, granted.count));
        }
        grant
    }

    fn replace_offer(&mut self, gateway: NodeId, offer: Option<Offer>) {
        let mut old = self.offers.remove(&gateway).map(|it| it.uploads).unwrap_or_default();
        for (&upload, offered) in offer.iter().flat_map(|offer| &offer.uploads) {
            let old_amount = old.remove(&upload).map(|it| it.waiting);
            self.queue.replace_amount(upload, old_amount, Some(offered.waiting));
        }
        for (upload, offered) in old {
            self.queue.replace_amount(upload, Some(offered.waiting), None);
        }
        self.offers.extend(offer.map(|offer| (gateway, offer)));
    }

    /// Returns the hints of `offer` that may start now. It leaves both the bytes and the streams that the
    /// preceding hints of other gateways need, because those gateways ask only at intervals.
    fn select_hints(
        &self,
        offer: &Offer,
        share_percent: u8,
        WriteLoad { writes, is_slow }: WriteLoad,
    ) -> Vec<(UploadRef, HintAmount)> {
        let sending: HintAmount = self.offers.values().map(|offer| offer.sending).sum();
        let compute_limit = |min_delay, share_percent| HintAmount {
            count: MAX_SENDING_COUNT.saturating_sub(sending.count),
            bytes: self.compute_limit(writes, min_delay, share_percent),
        };
        // The hints of a stopping gateway cannot wait for those of other gateways.
        let stopping = self.offers.values().filter(|it| it.is_stopping && !offer.is_stopping);
        let reserved = stopping.flat_map(|it| it.uploads.values()).map(|it| it.waiting).sum();
        // The write delay omits awaited hints, so this gives them at least half of the queue.
        let request_limit = compute_limit(AWAITED_QUEUE_DELAY, 100);
        let repair_limit = compute_limit(SPARE_CAPACITY_DELAY, MAX_HINT_SHARE_PERCENT) - reserved;
        // A quorum may need all that a slow disk can write.
        let other_limit =
            compute_limit(SPARE_CAPACITY_DELAY, if is_slow { 0 } else { share_percent }) - reserved;

        let queue: &mut dyn Iterator<Item = _> = match offer.is_stopping {
            true => &mut self.sort_offered_uploads(offer).into_iter(),
            false => &mut self.queue.list_uploads(),
        };
        let (mut selected, mut preceding) = (Vec::new(), HintAmount::default());
        for (rank, upload, total_waiting) in queue {
            let limit = match rank.get_waiter() {
                Some(Waiter::Request) => request_limit,
                Some(Waiter::Repair) => repair_limit,
                None => other_limit,
            };
            let free = limit - preceding;
            if free.count == 0 || free.bytes == 0 {
                break;
            }
            if let Some(OfferedUpload { waiting, .. }) = offer.uploads.get(&upload)
                && let Some(mean_bytes) = waiting.bytes.checked_div(waiting.count)
            {
                let fitting_count = free.bytes.div_ceil(mean_bytes.max(1));
                let count = fitting_count.min(waiting.count).min(free.count);
                selected.push((upload, HintAmount { count, bytes: count * mean_bytes }));
            }
            preceding = preceding + total_waiting;
        }
        selected
    }

    /// Like [`UploadQueue::list_uploads`], as if no other gateway than that of `offer` had hints.
    fn sort_offered_uploads(&self, offer: &Offer) -> Vec<(Rank, UploadRef, HintAmount)> {
        let add_rank =
            |it: &OfferedUpload| Some((self.queue.find_rank(it.upload)?, it.upload, it.waiting));
        let mut uploads = Vec::from_iter(offer.uploads.values().filter_map(add_rank));
        uploads.sort_by_key(|&(rank, ..)| rank);
        uploads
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
        self.get_receiving_bytes().max(self.offers.values().map(|offer| offer.sending.bytes).sum())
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
        let rank = self.queue.find_rank(upload)?;
        let ahead = self.list_awaited_uploads().filter(|it| it.0 <= rank && it.1 != upload);
        let waiting =
            ahead.map(|it| it.2).sum::<HintAmount>() + self.queue.get_waiting_hints(upload);
        let backlog = self.predict_backlog(writes, waiting);
        if backlog > timeout && !self.is_awaited(upload) {
            return None;
        }
        self.renew_wait(upload, Waiter::Request).then_some(backlog)
    }

    /// Gives the hints of `upload` the largest share for the next seconds, behind those that Completes wait
    /// for. They cause no deferral, which would only leave the next masters with 9 holders instead.
    /// Returns whether any is expected.
    pub fn prioritize_repair(&mut self, upload: UploadRef) -> bool {
        self.remove_expired_entries();
        self.queue.find_rank(upload).is_some() && self.renew_wait(upload, Waiter::Repair)
    }

    /// Returns false if the wait has timed out. Only a hint that is not behind `upload` is progress.
    fn renew_wait(&mut self, upload: UploadRef, waiter: Waiter) -> bool {
        let previous_time = self.queue.record_request(upload, waiter);
        let stored = self.last_stored.filter(|&(_, time)| Some(time) >= previous_time);
        let receiving = self.receiving.iter().filter_map(|&(it, _)| self.queue.find_rank(it));
        let first_rank = receiving.chain(stored.map(|(rank, _)| rank)).min();
        if first_rank.is_some() && first_rank <= self.queue.find_rank(upload) {
            self.queue.record_progress(upload);
        }
        !self.queue.has_timed_out(upload)
    }

    /// Returns the uploads for which a request waits.
    fn list_awaited_uploads(&self) -> impl Iterator<Item = (Rank, UploadRef, HintAmount)> {
        self.queue.list_uploads().take_while(|it| it.0.get_waiter() == Some(Waiter::Request))
    }

    /// Returns how long the disk needs for `waiting`, and for all hints that have started.
    fn predict_backlog(&self, writes: WriteEstimate, waiting: HintAmount) -> Duration {
        let idle = WriteEstimate { delay: Duration::ZERO, ..writes };
        idle.predict_delay(waiting.bytes + self.count_started_bytes())
    }

    /// Returns whether the disk asks to get a new shard later, in favor of hints that Completes wait for.
    pub fn request_deferral(&mut self, writes: WriteEstimate) -> Option<DeferralRequest> {
        self.remove_expired_entries();
        self.list_awaited_uploads().find(|it| !self.queue.has_timed_out(it.1))?;
        let backlog =
            self.predict_backlog(writes, self.list_awaited_uploads().map(|it| it.2).sum());
        // A shorter backlog holds up no part, and a part with fewer streams waits for more stragglers.
        (backlog >= MIN_LAG && self.deferral_credit >= 0).then_some(DeferralRequest { backlog })
    }

    /// Records that a gateway has followed [`Self::request_deferral`] for a shard of `length` bytes.
    pub fn record_deferral(&mut self, length: u64) {
        self.deferral_credit -= length as i64;
    }

    /// Returns whether a request waits for the hints of `upload`.
    pub fn is_awaited(&self, upload: UploadRef) -> bool {
        self.queue.find_rank(upload).and_then(Rank::get_waiter) == Some(Waiter::Request)
    }

    /// Returns whether a gateway has hints of `upload` that the disk has not granted yet.
    pub fn has_waiting_hints(&self, upload: UploadRef) -> bool {
        self.queue.get_waiting_hints(upload).count > 0
    }

    /// Records that a hint of `length` bytes begins to arrive. It needs a call of [`Self::finish_hint`].
    pub fn start_hint(&mut self, upload: UploadRef, length: u64, is_upload_open: bool) {
        self.receiving.push((upload, length));
        if !is_upload_open {
            self.queue.mark_published(upload);
        }
    }

    pub fn finish_hint(&mut self, upload: UploadRef, length: u64, is_stored: bool) {
        let index = self.receiving.iter().position(|&hint| hint == (upload, length));
        self.receiving.swap_remove(index.expect("the hint has started"));
        if is_stored && let Some(rank) = self.queue.find_rank(upload) {
            self.last_stored = Some((rank, Instant::now()));
            self.queue.record_progress(upload);
        }
    }

    pub fn get_receiving_bytes(&self) -> u64 {
        self.receiving.iter().map(|&(_, length)| length).sum()
    }

    /// Returns whether a gateway is going to send the shard of part `number`, or of any part.
    pub fn expects_hint(&mut self, upload: UploadRef, number: Option<PartNumber>) -> bool {
        self.remove_expired_entries();
        let mut offered = self.offers.values().filter_map(|offer| offer.uploads.get(&upload));
        offered.any(|offered| number.is_none_or(|number| offered.part_numbers.contains(&number)))
            && !self.queue.has_timed_out(upload)
    }

    /// Returns the number of hints that gateways currently offer.
    pub fn count_hints(&mut self) -> usize {
        self.remove_expired_entries();
        let uploads = self.offers.values().flat_map(|offer| offer.uploads.values());
        uploads.map(|offered| offered.part_numbers.len()).sum()
    }

    /// Returns the bytes of the hints that gateways offer or are sending.
    pub fn count_hint_bytes(&mut self) -> u64 {
        self.remove_expired_entries();
        let waiting: HintAmount = self.queue.list_uploads().map(|(.., waiting)| waiting).sum();
        waiting.bytes + self.count_started_bytes()
    }

    fn remove_expired_entries(&mut self) {
        let now = Instant::now();
        let expired = self.offers.iter().filter(|(_, it)| now >= it.received_at + STALL_THRESHOLD);
        for gateway in Vec::from_iter(expired.map(|(&gateway, _)| gateway)) {
            self.replace_offer(gateway, None);
        }
        self.queue.end_expired_waits();
        if self.list_awaited_uploads().next().is_none() {
            self.deferral_credit = self.deferral_credit.min(0);
        }
    }
}
