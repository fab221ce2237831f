//! The size, rate and latest part of each open upload.

use std::time::Duration;

use barrow_protocol::records::Upload;
use barrow_protocol::reports::{LATE_THRESHOLD, UPLOAD_RATE_WINDOW, UploadProgress};
use barrow_types::{MemberSet, ObjectKey, READ_QUORUM, SetId, Timestamp, UploadRef};
use tokio::time::Instant;

use super::{Entry, Tracker};
use crate::confirmation::get_past_instant;

/// When a part was stored.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    /// By the client's clock, and before the part waited for its permit.
    pub signed_at: Timestamp,
    /// `None` if the tracker was not watching the upload.
    pub absent_at: Option<Instant>,
    pub present_at: Instant,
}

impl Arrival {
    /// The tracker's own observations override the client's clock.
    fn get_age(&self, now: Timestamp) -> Duration {
        let age = now.duration_since(self.signed_at);
        let max_age = self.absent_at.map_or(age, |time| time.elapsed());
        age.min(max_age).max(self.present_at.elapsed())
    }
}

#[derive(Default)]
pub(crate) struct PartTotals {
    part_count: usize,
    size: u64,
    /// The bytes that arrived within [`UPLOAD_RATE_WINDOW`].
    recent_size: u64,
    pub(super) last_part_age: Option<Duration>,
    /// `None` if too few members have been examined.
    common_holder_count: Option<usize>,
}

impl PartTotals {
    pub(crate) fn into_progress(
        self,
        key: &ObjectKey,
        upload: &Upload,
        set: SetId,
        now: Timestamp,
    ) -> UploadProgress {
        let age = now.duration_since(upload.initiated);
        let rate_seconds = age.min(UPLOAD_RATE_WINDOW).as_secs().max(1);
        UploadProgress {
            name: key.to_string(),
            upload_id: upload.id.to_string(),
            set: set.0,
            initiated_unix_ms: upload.initiated.0,
            age_seconds: age.as_secs(),
            part_count: self.part_count,
            size: self.size,
            bytes_per_second: self.recent_size.div_ceil(rate_seconds),
            seconds_since_last_part: self.last_part_age.map(|age| age.as_secs()),
            is_idle: self.common_holder_count.is_some()
                && self.last_part_age.unwrap_or(age) >= UPLOAD_RATE_WINDOW,
            common_holder_count: self.common_holder_count,
        }
    }
}

impl Tracker {
    /// Returns the key and the bytes of each open upload that has parts.
    pub(crate) fn list_upload_sizes(&self) -> impl Iterator<Item = (&ObjectKey, u64)> {
        let entries =
            self.entries.values().filter(|entry| !entry.has_ended && !entry.parts.is_empty());
        entries.filter_map(|entry| {
            Some((entry.key.as_deref()?, entry.parts.iter().map(|part| part.size).sum()))
        })
    }

    /// Returns whether [`Self::list_upload_sizes`] may omit a part that is older than [`LATE_THRESHOLD`], as
    /// it does until a new coordinator has examined every upload.
    pub(crate) fn may_omit_parts(&self) -> bool {
        let time = get_past_instant(LATE_THRESHOLD);
        let is_unknown = |entry: &Entry| {
            !entry.has_ended && entry.select_examined(&self.members, time).len() < READ_QUORUM
        };
        !self.has_uploads_before(time) || self.entries.values().any(is_unknown)
    }

    pub(crate) fn measure_uploads(
        &self,
        live: MemberSet,
        now: Timestamp,
    ) -> Vec<(UploadRef, PartTotals)> {
        let measure_upload = |(&upload, entry): (&UploadRef, &Entry)| {
            let mut common =
                entry.select_examined(&self.members, get_past_instant(LATE_THRESHOLD)) & live;
            let is_known = entry.examined_at.is_some() && common.len() >= READ_QUORUM;
            let mut totals = PartTotals { part_count: entry.parts.len(), ..PartTotals::default() };
            for part in &entry.parts {
                let age = part.arrival.get_age(now);
                totals.size += part.size;
                totals.recent_size += if age < UPLOAD_RATE_WINDOW { part.size } else { 0 };
                totals.last_part_age = Some(totals.last_part_age.map_or(age, |it| it.min(age)));
                // A part is acknowledged at 9 shards, so the newest always have shards in flight.
                common = common & (part.holders | part.pending);
            }
            (upload, PartTotals { common_holder_count: is_known.then_some(common.len()), ..totals })
        };
        self.entries.iter().map(measure_upload).collect()
    }
}
