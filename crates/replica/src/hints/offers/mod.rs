//! The hints that gateways have offered to one disk, as a state machine without I/O. It is the disk's
//! one queue of hints, and decides their order. [`Pace`] decides how many start.

mod pace;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk::{DiskReport, STALL_THRESHOLD, WriteEstimate};
use barrow_protocol::messages::{
    DeferralRequest, HintAmount, HintGrant, MAX_HINT_SHARE_PERCENT, OfferHints, OfferedUpload,
};
use barrow_types::{NodeId, PartNumber, UploadRef};
use tokio::time::Instant;

use self::pace::{Backlog, Pace};
use self::queue::{Rank, UploadQueue, Waiter};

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
    share_percent: u8,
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
    pace: Pace,
}

impl HintOffers {
    /// Records `offer`, and returns the hints that its gateway may send.
    pub fn record_offer(&mut self, offer: OfferHints, load: WriteLoad) -> HintGrant {
        let OfferHints { gateway, uploads, sending, share_percent, is_stopping } = offer;
        let uploads = uploads.into_iter().map(|offered| (offered.upload, offered)).collect();
        let received_at = Instant::now();
        let offer = Offer { uploads, sending, share_percent, is_stopping, received_at };
        self.replace_offer(gateway, Some(offer));
        self.remove_expired_entries();

        // A quorum may need all that a slow disk can write.
        self.pace.set_share(if load.is_slow { 0 } else { self.find_share_percent() }, load.writes);

        let mut grant = HintGrant::default();
        for (upload, granted) in self.select_hints(&self.offers[&gateway], load.writes) {
            let waiter = self.queue.find_rank(upload).and_then(Rank::get_waiter);
            self.pace.record_grant(waiter, granted, self.get_backlog(load.writes));
            let offer = self.offers.get_mut(&gateway).expect("the offer was just inserted");
            offer.sending = offer.sending + granted;
            let offered = offer.uploads.get_mut(&upload).expect("the offer lists the upload");
            self.queue.replace_amount(
                upload,
                Some(offered.waiting),
                Some(offered.waiting - granted),
            );
            offered.waiting = offered.waiting - granted;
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
    fn select_hints(&self, offer: &Offer, writes: WriteEstimate) -> Vec<(UploadRef, HintAmount)> {
        let sending_count = self.offers.values().map(|offer| offer.sending.count).sum();
        let (count, backlog) =
            (MAX_SENDING_COUNT.saturating_sub(sending_count), self.get_backlog(writes));
        // The hints of a stopping gateway cannot wait for those of other gateways.
        let stopping = self.offers.values().filter(|it| it.is_stopping && !offer.is_stopping);
        let reserved = stopping.flat_map(|it| it.uploads.values()).map(|it| it.waiting).sum();

        let queue: &mut dyn Iterator<Item = _> = match offer.is_stopping {
            true => &mut self.sort_offered_uploads(offer).into_iter(),
            false => &mut self.queue.list_uploads(),
        };
        let (mut selected, mut preceding) = (Vec::new(), HintAmount::default());
        for (rank, upload, total_waiting) in queue.filter(|it| it.2.count > 0) {
            let bytes = self.pace.count_free_bytes(rank.get_waiter(), total_waiting, backlog);
            let ahead = if rank.is_requested() { preceding } else { preceding + reserved };
            let free = HintAmount { count, bytes } - ahead;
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

    /// Returns the largest share that a gateway asks for.
    fn find_share_percent(&self) -> u8 {
        let offers = self.offers.values().filter(|offer| !offer.uploads.is_empty());
        offers.map(|offer| offer.share_percent).max().unwrap_or(0).min(MAX_HINT_SHARE_PERCENT)
    }

    fn get_backlog(&self, writes: WriteEstimate) -> Backlog {
        let (started_bytes, receiving_bytes) =
            (self.count_started_bytes(), self.get_receiving_bytes());
        Backlog { writes, started_bytes, receiving_bytes }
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
        let waiter = if timeout == Duration::MAX { Waiter::Quorum } else { Waiter::Holder };
        self.renew_wait(upload, waiter).then_some(backlog)
    }

    /// Makes the hints of `upload` urgent for the next seconds, behind those that Completes wait for.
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
        self.queue.list_uploads().take_while(|it| it.0.is_requested())
    }

    /// Returns how long the disk needs for `waiting`, and for all hints that have started.
    fn predict_backlog(&self, writes: WriteEstimate, waiting: HintAmount) -> Duration {
        let idle = WriteEstimate { delay: Duration::ZERO, ..writes };
        idle.predict_delay(waiting.bytes + self.count_started_bytes())
    }

    /// Returns whether the disk asks to get a new shard later, because awaited hints lack credit.
    pub fn request_deferral(&mut self, writes: WriteEstimate) -> Option<DeferralRequest> {
        self.remove_expired_entries();
        let awaited = self.queue.list_uploads().take_while(|it| it.0.get_waiter().is_some());
        let mut waiting = HintAmount::default();
        for (rank, _, amount) in
            awaited.filter(|it| it.2.count > 0 && !self.queue.has_timed_out(it.1))
        {
            waiting = waiting + amount;
            if rank.get_waiter() != Some(Waiter::Holder)
                && self.pace.needs_credit(waiting.bytes, writes)
            {
                return Some(DeferralRequest::URGENT);
            }
        }
        (self.pace.needs_credit(waiting.bytes, writes))
            .then(|| DeferralRequest { backlog: self.predict_backlog(writes, waiting) })
    }

    /// Records that a gateway has followed [`Self::request_deferral`] for a shard of `length` bytes.
    pub fn record_deferral(&mut self, length: u64) {
        self.pace.add_share(length);
        self.pace.add_credit(length);
    }

    /// Records that a shard of `length` bytes has arrived despite `request`. Urgent hints get as many.
    pub fn record_refused_deferral(&mut self, request: DeferralRequest, length: u64) {
        if request == DeferralRequest::URGENT {
            self.pace.add_credit(length);
        }
    }

    /// Records that `length` bytes of a client's shard have arrived.
    pub fn record_client_bytes(&mut self, length: u64) {
        self.pace.add_share(length);
    }

    /// Returns whether a request waits for the hints of `upload`.
    pub fn is_awaited(&self, upload: UploadRef) -> bool {
        self.queue.find_rank(upload).is_some_and(Rank::is_requested)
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
        if self.queue.list_uploads().next().is_none() {
            self.pace = Pace::default();
        }
    }
}
