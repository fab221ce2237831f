//! Counts the live holders of each open upload.
//!
//! A *barrier* is the time at which a command began. Every part that can have been acknowledged
//! before it counts with the shards that are known to be durable. Any other part counts once it is
//! no longer work in progress.

use std::sync::Arc;

use barrow_protocol::reports::{LATE_THRESHOLD, describe_undecodable_part};
use barrow_types::{MemberSet, ObjectKey, READ_QUORUM, SET_SIZE, UploadRef, WRITE_QUORUM};
use tokio::time::Instant;

use super::{Entry, Part, Tracker};
use crate::confirmation::get_past_instant;
use crate::live_holders::Evidence;
use crate::suspects::Suspects;

/// How many disks an open upload may lose.
pub struct UploadRedundancy {
    /// `None` until the first examination.
    pub key: Option<Arc<ObjectKey>>,
    pub upload: UploadRef,
    /// The fewest live members that are known to have the shard of any one part.
    pub live_holders: usize,
    /// The live members whose files are yet to be examined or checked.
    pub unexamined_count: usize,
    /// Whether a part cannot be read, whatever the members have that are down or unexamined.
    pub is_lost: bool,
    /// Whether an examination is due, or a live member lacks a shard that can be rebuilt.
    pub is_pending: bool,
    /// By member, the bytes of the overdue shards that a live one lacks and that can be rebuilt.
    pub missing_bytes: [u64; SET_SIZE],
    pub repair_error: Option<String>,
}

impl Part {
    pub(super) fn get_evidence(
        &self,
        upload: UploadRef,
        examined: MemberSet,
        suspects: &Suspects,
    ) -> Evidence {
        Evidence {
            checked: examined,
            recorded: self.holders,
            suspected: suspects.select_members(upload),
            is_undecodable: suspects.is_undecodable(upload, self.attempt),
        }
    }

    /// Omits the holders whose marker is overdue, but only down to 9: their shards are readable.
    fn count_holders(&self, evidence: &Evidence, now: Instant) -> usize {
        let holders = evidence.select_live_holders();
        let marked = if now < self.overdue_at { holders } else { holders - self.unmarked };
        holders.len().min(marked.len().max(WRITE_QUORUM))
    }

    pub(super) fn may_precede(&self, barrier: Instant) -> bool {
        self.unneeded_at.is_none_or(|time| time < barrier)
    }
}

impl Tracker {
    /// Makes those uploads due at `now` of which an examination may show more shards from before
    /// `barrier`, unless one has started since `now`.
    pub(crate) fn schedule_before_barrier(&mut self, barrier: Instant, now: Instant) {
        for entry in self.entries.values_mut().filter(|entry| entry.attempted_at < Some(now)) {
            let lacks_shard =
                |part: &Part| part.may_precede(barrier) && !(self.live - part.holders).is_empty();
            let time = if entry.parts.iter().any(lacks_shard) { now } else { barrier };
            if !(self.live - entry.select_examined(&self.members, time)).is_empty() {
                entry.schedule_examination(now);
            }
        }
    }

    /// Omits the uploads that are known to have no part that counts.
    pub(crate) fn list_redundancies(
        &self,
        live: MemberSet,
        barrier: Option<Instant>,
        suspects: &Suspects,
    ) -> Vec<UploadRedundancy> {
        let now = Instant::now();
        let required_time = barrier.unwrap_or_else(|| get_past_instant(LATE_THRESHOLD));
        let describe_upload = |(upload, entry): (&UploadRef, &Entry)| {
            let examined = entry.select_examined(&self.members, required_time) & live;
            let missed: MemberSet =
                live.iter().filter(|&member| entry.missed_since[member].is_some()).collect();
            let is_in_progress = |part: &Part| {
                let expected = (part.holders | part.pending | missed) & examined;
                now < part.overdue_at
                    && entry.repair_error.is_none()
                    && (part.is_committing || expected.len() >= WRITE_QUORUM)
                    && part.holders & examined != examined
            };
            let parts = entry.parts.iter().filter(|part| {
                barrier.is_some_and(|time| part.may_precede(time)) || !is_in_progress(part)
            });
            let trusted = examined - suspects.select_members(*upload);
            let count_holders = |part: &Part| {
                part.count_holders(&part.get_evidence(*upload, examined, suspects), now)
            };
            let live_holders = (parts.clone().map(count_holders).min())
                .or((examined != live || live.len() < READ_QUORUM).then_some(examined.len()))?;
            let (mut is_repairable, mut missing_bytes) = (false, [0; SET_SIZE]);
            for part in
                entry.parts.iter().filter(|it| (it.get_sources() & live).len() >= READ_QUORUM)
            {
                let lacking = examined - part.holders;
                is_repairable |= !(lacking - part.pending).is_empty();
                for member in lacking.iter().filter(|_| now >= part.overdue_at) {
                    missing_bytes[member] += part.size / READ_QUORUM as u64;
                }
            }
            let is_lost = |part: &Part| {
                (part.get_sources() | part.pending | part.silent_former | !examined).len()
                    < READ_QUORUM
            };
            let mut redundancy = UploadRedundancy {
                key: entry.key.clone(),
                upload: *upload,
                live_holders,
                unexamined_count: (live - trusted).len(),
                is_lost: parts.clone().any(is_lost),
                is_pending: is_repairable || entry.requested_at > entry.examined_at,
                missing_bytes,
                repair_error: entry.repair_error.clone(),
            };
            if let Some(part) =
                entry.parts.iter().find(|it| suspects.is_undecodable(*upload, it.attempt))
            {
                (redundancy.live_holders, redundancy.unexamined_count) = (0, 0);
                redundancy.repair_error = Some(describe_undecodable_part(part.attempt.0));
            }
            Some(redundancy)
        };
        // A barrier still waits for an ended upload, whose parts may now belong to an object.
        let entries = self.entries.iter().filter(|(_, it)| barrier.is_some() || !it.has_ended);
        entries.filter_map(describe_upload).collect()
    }
}
