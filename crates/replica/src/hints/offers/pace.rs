//! How many bytes of hints a disk lets start, as a state machine without I/O.
//!
//! Hints use the capacity that clients leave. Beyond that they need *credit*, which the shards of clients
//! earn: each the share of hints, and a deferred one also its own size. So the set slows down by that
//! share, and the backlog falls by it, in whatever order the disk works. See journal/hint-credit.md.

use std::time::Duration;

use barrow_admission::compute_target_delay;
use barrow_disk::WriteEstimate;
use barrow_protocol::messages::HintAmount;

use super::queue::Waiter;

/// Awaited hints may borrow this much credit. So little holds up no part, whereas a deferral leaves a part
/// with fewer streams, and its upload with a disk to wait for.
const OVERDRAFT: Duration = Duration::from_secs(1);
/// Gateways take their grants at intervals, but credit must not add up while one sends nothing.
const MAX_CREDIT: Duration = Duration::from_secs(2);
/// Credit starts no hints beyond this many, which a disk that has just become slow would otherwise get.
const MAX_STARTED_TIME: Duration = Duration::from_secs(4);

/// The work that the disk has before it.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub writes: WriteEstimate,
    /// The hints that are being sent or written.
    pub started_bytes: u64,
    /// Those of them that have reached the disk.
    pub receiving_bytes: u64,
}

impl Backlog {
    /// Returns the bytes that fit in the queue without delaying a client's shard. The limit is half of
    /// the delay at which the set admits bodies, because the delay of a hard disk falls in large steps.
    fn count_spare_bytes(self, hints: HintAmount) -> i64 {
        let idle = WriteEstimate { delay: Duration::ZERO, ..self.writes };
        let mean_bytes = hints.bytes.div_ceil(hints.count.max(1));
        let limit =
            compute_target_delay(|count| idle.predict_delay(mean_bytes.saturating_mul(count))) / 2;
        let unreceived_bytes = (self.started_bytes - self.receiving_bytes) as i64;
        // The write delay omits shards whose bytes arrive slowly.
        let queued_bytes = (convert_to_bytes(self.writes.delay, self.writes) + unreceived_bytes)
            .max(self.started_bytes as i64);
        (convert_to_bytes(limit, self.writes) - queued_bytes).max(0)
    }

    /// Returns the bytes by which the started hints take less than `time`.
    fn count_bytes_below(self, time: Duration) -> i64 {
        convert_to_bytes(time, self.writes) - self.started_bytes as i64
    }
}

/// Returns the bytes that the disk writes in `time`.
fn convert_to_bytes(time: Duration, writes: WriteEstimate) -> i64 {
    (time.as_secs_f64() * writes.bytes_per_second as f64) as i64
}

#[derive(Default)]
pub struct Pace {
    credit_bytes: i64,
    share_percent: u8,
}

impl Pace {
    /// Sets the share of the saturated disk that hints get, which must be below 100.
    pub fn set_share(&mut self, share_percent: u8, writes: WriteEstimate) {
        self.share_percent = share_percent;
        self.credit_bytes = self.credit_bytes.min(convert_to_bytes(MAX_CREDIT, writes));
    }

    /// Adds the share that `length` bytes of a client's shard earn.
    pub fn add_share(&mut self, length: u64) {
        let share_percent = i64::from(self.share_percent);
        self.credit_bytes += length as i64 * share_percent / (100 - share_percent);
    }

    pub fn add_credit(&mut self, length: u64) {
        self.credit_bytes += length as i64;
    }

    fn count_credit_bytes(&self, is_awaited: bool, writes: WriteEstimate) -> i64 {
        self.credit_bytes + if is_awaited { convert_to_bytes(OVERDRAFT, writes) } else { 0 }
    }

    /// Returns how many more bytes may start, of `hints` for which `waiter` waits.
    pub fn count_free_bytes(
        &self,
        waiter: Option<Waiter>,
        hints: HintAmount,
        backlog: Backlog,
    ) -> u64 {
        let credit_bytes = (self.count_credit_bytes(waiter.is_some(), backlog.writes))
            .min(backlog.count_bytes_below(MAX_STARTED_TIME));
        // A quorum cannot depend on credit, which only the progress of other shards brings.
        let guaranteed_bytes =
            if waiter == Some(Waiter::Quorum) { backlog.count_bytes_below(OVERDRAFT) } else { 0 };
        backlog.count_spare_bytes(hints).max(credit_bytes).max(guaranteed_bytes) as u64
    }

    /// Charges the credit for `hints`, as far as they have needed it.
    pub fn record_grant(&mut self, waiter: Option<Waiter>, hints: HintAmount, backlog: Backlog) {
        let spare_bytes = backlog.count_spare_bytes(hints);
        if self.count_credit_bytes(waiter.is_some(), backlog.writes) > spare_bytes {
            self.credit_bytes -= (hints.bytes as i64 - spare_bytes).max(0);
        }
    }

    /// Returns whether only more credit keeps `waiting_bytes` of awaited hints from starting.
    pub fn needs_credit(&self, waiting_bytes: u64, writes: WriteEstimate) -> bool {
        waiting_bytes as i64 > self.count_credit_bytes(true, writes).max(0)
            && self.credit_bytes < convert_to_bytes(OVERDRAFT, writes)
    }
}
