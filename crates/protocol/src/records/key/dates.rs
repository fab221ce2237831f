//! The `LastModified` of a key's versions.
//!
//! An object is dated at the arrival of its request, so that a file which changed during the upload
//! is newer. A replacement is later than its predecessors, but never in the future, because s5cmd
//! and mc skip such objects. Two versions can therefore share a second, which is the resolution of
//! an HTTP date. [`KeyRecord::get_previous_date`] tells a reader that such a date is ambiguous.
//! No download can be resumed by an ambiguous date, so the gateway delays the publication of a large
//! object until the second after [`KeyRecord::get_latest_date`] has begun.

use barrow_types::Timestamp;

use super::KeyRecord;
use crate::records::WritePolicy;

/// A date that is further in the future than two readings of a set's clock can differ is wrong.
const CLOCK_TOLERANCE_MS: u64 = 10_000;

impl KeyRecord {
    /// Returns the latest date of the versions that have been current before the current one.
    pub fn get_previous_date(&self) -> Option<Timestamp> {
        self.removed_modified
    }

    /// Returns the latest date of all versions that have been current.
    pub fn get_latest_date(&self) -> Option<Timestamp> {
        self.current.map(|label| label.modified).max(self.removed_modified)
    }

    /// Returns whether a version with `date` may share its second with another.
    pub fn may_share_second(&self, date: Timestamp) -> bool {
        let second = Some(get_second(date));
        self.removed_modified.map(get_second) == second
            || self.extension.last_shared_date.map(get_second) >= second
    }

    /// Returns the date of the version that replaces the current one. `initiated` is the start of
    /// its upload, and `None` for a delete marker.
    pub(super) fn assign_date(
        &mut self,
        initiated: Option<Timestamp>,
        policy: &WritePolicy,
    ) -> Timestamp {
        let now = policy.now;
        let dates = [self.current.map(|label| label.modified), self.removed_modified];
        let dates = dates.into_iter().flatten();
        self.removed_modified = self.get_latest_date();
        let previous = dates.filter(|date| date.0.saturating_sub(now.0) < CLOCK_TOLERANCE_MS).max();
        let date = compute_date(initiated.map_or(now, |start| start.min(now)), previous, now);
        if initiated.is_some() && previous.map(get_second) == Some(get_second(date)) {
            self.extension.last_shared_date = Some(date);
        }
        date
    }
}

fn get_second(date: Timestamp) -> u64 {
    date.0 / 1000
}

fn compute_date(start: Timestamp, previous: Option<Timestamp>, limit: Timestamp) -> Timestamp {
    let Some(previous) = previous else { return start };
    let next_second = Timestamp((get_second(previous) + 1) * 1000);
    // Sync tools compare milliseconds, and rclone tells the versions of a key apart by them.
    start.max(if next_second <= limit { next_second } else { Timestamp(previous.0 + 1) })
}

#[cfg(test)]
mod tests {
    use barrow_types::UploadId;

    use super::*;
    use crate::records::WritePolicy;

    const NOW: Timestamp = Timestamp(1_800_000_000_500);

    fn add_version(record: &mut KeyRecord, initiated: Timestamp, now: Timestamp) -> Timestamp {
        let policy = WritePolicy { now, ..Default::default() };
        record.add_version(UploadId { number: 1, nonce: 0 }, Some(initiated), &policy).modified
    }

    #[test]
    fn dates_rise_and_never_lead_the_clock_at_any_write_rate() {
        for (interval_ms, duration_ms) in [(1, 0), (2, 30), (70, 0), (400, 5000), (1700, 900)] {
            let (record, mut previous) = (&mut KeyRecord::default(), None);
            for index in 0..5000 {
                let now = Timestamp(NOW.0 + index * interval_ms);
                let initiated = Timestamp(now.0 - index % 2 * duration_ms);
                let date = add_version(record, initiated, now);
                assert!((initiated..=now).contains(&date) && Some(date) > previous);
                assert_eq!(record.get_previous_date(), previous);
                previous = Some(date);
            }
        }
    }

    #[test]
    fn date_in_the_future_is_not_inherited_and_stays_ambiguous() {
        let (record, wrong) = (&mut KeyRecord::default(), Timestamp(NOW.0 + 60_000));
        assert_eq!(add_version(record, wrong, wrong), wrong);
        assert_eq!(add_version(record, wrong, NOW), NOW);
        assert_eq!(add_version(record, NOW, NOW), Timestamp(NOW.0 + 1));
        assert_eq!(record.get_previous_date(), Some(wrong));
    }
}
