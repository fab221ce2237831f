//! The uploads for which any gateway offers hints, in the order in which the disk takes them.
//!
//! A disk gets hundreds of offers a second, which together list up to a thousand uploads for each
//! gateway. So the order is an index that each change updates, and no operation visits every upload.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_disk::STALL_THRESHOLD;
use barrow_protocol::messages::HintAmount;
use barrow_types::UploadRef;
use tokio::time::Instant;

/// The shards of an awaited upload may be rebuilt once it has waited this long without progress.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Who waits for the hints of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiter {
    /// A Complete that lacks a quorum without this disk, or an operator's command.
    Quorum,
    /// A Complete for which this disk would be a further holder.
    Holder,
    /// The repair of an object that has only 9 holders.
    Repair,
}

/// The position of an upload in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Awaited {
        waiter: Waiter,
        since: Instant,
    },
    /// Nonces ascend with time, and an older upload is likely to end sooner.
    Open {
        nonce: u64,
    },
    /// The upload with the fewest bytes gains a holder soonest.
    Published {
        waiting_bytes: u64,
    },
}

impl Rank {
    pub fn get_waiter(self) -> Option<Waiter> {
        match self {
            Self::Awaited { waiter, .. } => Some(waiter),
            _ => None,
        }
    }

    /// Returns whether a request waits for the upload.
    pub fn is_requested(self) -> bool {
        matches!(self.get_waiter(), Some(Waiter::Quorum | Waiter::Holder))
    }
}

#[derive(Default)]
struct Entry {
    offer_count: usize,
    /// The sum over those offers.
    waiting: HintAmount,
    is_published: bool,
    /// The waiter and the start of its wait. It ends [`STALL_THRESHOLD`] after `requested_at`.
    wait: Option<(Waiter, Instant)>,
    requested_at: Option<Instant>,
    /// The time awaited since the last progress. It outlasts `wait`, which a waiter with a slow link
    /// begins again at each request.
    stalled_time: Duration,
}

impl Entry {
    fn compute_rank(&self, upload: UploadRef) -> Rank {
        match self.wait {
            Some((waiter, since)) => Rank::Awaited { waiter, since },
            None if self.is_published => Rank::Published { waiting_bytes: self.waiting.bytes },
            None => Rank::Open { nonce: upload.id.nonce },
        }
    }

    fn get_wait_expiry(&self) -> Option<Instant> {
        self.wait.and(self.requested_at).map(|time| time + STALL_THRESHOLD)
    }
}

#[derive(Default)]
pub struct UploadQueue {
    entries: BTreeMap<UploadRef, Entry>,
    order: BTreeSet<(Rank, UploadRef)>,
    wait_expiries: BTreeSet<(Instant, UploadRef)>,
}

impl UploadQueue {
    /// Applies `change`, and keeps the indexes current. An upload that no offer lists has no entry.
    fn change_entry(&mut self, upload: UploadRef, change: impl FnOnce(&mut Entry)) {
        let mut entry = self.entries.remove(&upload).unwrap_or_default();
        self.order.remove(&(entry.compute_rank(upload), upload));
        if let Some(expiry) = entry.get_wait_expiry() {
            self.wait_expiries.remove(&(expiry, upload));
        }
        change(&mut entry);
        if entry.offer_count > 0 {
            self.order.insert((entry.compute_rank(upload), upload));
            self.wait_expiries.extend(entry.get_wait_expiry().map(|expiry| (expiry, upload)));
            self.entries.insert(upload, entry);
        }
    }

    /// Records that the waiting hints in one gateway's offer have changed from `old` to `new`. `None`
    /// stands for an offer that does not list `upload`.
    pub fn replace_amount(
        &mut self,
        upload: UploadRef,
        old: Option<HintAmount>,
        new: Option<HintAmount>,
    ) {
        if old != new {
            self.change_entry(upload, |Entry { offer_count, waiting, .. }| {
                *offer_count =
                    *offer_count + usize::from(new.is_some()) - usize::from(old.is_some());
                *waiting = *waiting + new.unwrap_or_default() - old.unwrap_or_default();
            });
        }
    }

    pub fn mark_published(&mut self, upload: UploadRef) {
        self.change_entry(upload, |entry| entry.is_published = true);
    }

    /// Returns the uploads in order, each with the hints that wait on all gateways.
    pub fn list_uploads(&self) -> impl Iterator<Item = (Rank, UploadRef, HintAmount)> {
        self.order.iter().map(|&(rank, upload)| (rank, upload, self.entries[&upload].waiting))
    }

    pub fn find_rank(&self, upload: UploadRef) -> Option<Rank> {
        Some(self.entries.get(&upload)?.compute_rank(upload))
    }

    pub fn get_waiting_hints(&self, upload: UploadRef) -> HintAmount {
        self.entries.get(&upload).map(|entry| entry.waiting).unwrap_or_default()
    }

    /// Begins or prolongs the wait for `upload`. Returns the time of the previous request.
    pub fn record_request(&mut self, upload: UploadRef, waiter: Waiter) -> Option<Instant> {
        let (now, mut previous_time) = (Instant::now(), None);
        self.change_entry(upload, |entry| {
            previous_time = entry.requested_at.replace(now);
            entry.stalled_time += (now - previous_time.unwrap_or(now)).min(STALL_THRESHOLD);
            entry.wait = Some(entry.wait.unwrap_or((waiter, now)).min((waiter, now)));
        });
        previous_time
    }

    pub fn record_progress(&mut self, upload: UploadRef) {
        self.entries.entry(upload).and_modify(|entry| entry.stalled_time = Duration::ZERO);
    }

    pub fn has_timed_out(&self, upload: UploadRef) -> bool {
        self.entries.get(&upload).is_some_and(|entry| entry.stalled_time >= PROGRESS_TIMEOUT)
    }

    pub fn end_expired_waits(&mut self) {
        while let Some(&(expiry, upload)) = self.wait_expiries.first()
            && expiry <= Instant::now()
        {
            self.change_entry(upload, |entry| entry.wait = None);
        }
    }
}
