//! What may remove a version or hide an object: a deletion, a `null` write, or a lifecycle rule.

use barrow_linearizability::Tick;
use barrow_types::{VersionId, mark_rare_branch};

use super::attributes::Attributes;
use super::{Coverage, KeyCheck, VersionWrite};
use crate::model::buckets::get_expiration_days;
use crate::model::timeline::Interval;

impl KeyCheck<'_> {
    /// Returns whether anything was allowed to remove the version of `write` by `end`.
    pub(super) fn may_be_removed(&self, write: &VersionWrite, end: Tick) -> bool {
        let start = Attributes::new(self, write)
            .find_unlock_time(false)
            .max(self.find_last_presence(write));
        let may_replace = |other: &VersionWrite| {
            other.interval != write.interval
                && (other.may_remove_objects || write.content.is_none())
                && self.may_have_id(other, VersionId::Null)
                && other.interval.intersect(Interval { start, end }).is_some()
        };
        self.may_have_id(write, VersionId::Null) && self.log.writes.iter().any(may_replace)
            || self.may_be_deleted(write, end)
    }

    /// Like [`Self::may_be_removed`], but only by a deletion of its id or by a rule.
    fn may_be_deleted(&self, write: &VersionWrite, end: Tick) -> bool {
        let (attributes, last_seen) =
            (Attributes::new(self, write), self.find_last_presence(write));
        let mut deletions = self.log.deletions.iter().filter(|it| self.may_have_id(write, it.id));
        deletions.any(|deletion| {
            let start = attributes.find_unlock_time(deletion.bypasses_governance).max(last_seen);
            deletion.interval.intersect(Interval { start, end }).is_some()
        }) || self.may_expire(write, Interval { start: attributes.find_unlock_time(false), end })
    }

    /// A write replaces a `null` version atomically, so only a deletion or a rule can leave none.
    pub(super) fn may_lack_null_version(&self, read: Interval) -> bool {
        let writes = self.log.writes.iter().filter(|it| self.may_have_id(it, VersionId::Null));
        let earlier: Vec<_> =
            writes.clone().filter(|it| it.id.is_some() && it.interval.precedes(read)).collect();
        let mut candidates = writes.filter(|write| {
            !read.precedes(write.interval)
                && !earlier.iter().any(|it| write.interval.precedes(it.interval))
        });
        earlier.is_empty()
            || candidates.any(|it| it.content.is_none() || self.may_be_deleted(it, read.end))
    }

    /// Returns whether a delete marker may have followed the object of `write` by `end`.
    pub(super) fn may_have_marker(&self, write: &VersionWrite, end: Tick) -> bool {
        let lifetime = Interval { start: write.interval.start, end };
        let mut deletions = self.log.writes.iter().filter(|it| it.content.is_none());
        deletions.any(|it| it.interval.intersect(lifetime).is_some())
            || !self
                .bucket
                .list_expiry_periods(self.calendar, lifetime, get_expiration_days)
                .is_empty()
    }

    /// An expiry may finish late, but there must be one moment within `unlocked` at which a rule was
    /// in force, the version was due, and the versioning made the expiry remove it.
    fn may_expire(&self, write: &VersionWrite, unlocked: Interval) -> bool {
        let Self { bucket, calendar, .. } = *self;
        let current = Interval { start: write.interval.start, end: unlocked.end };
        let reads_as_current = (self.list_reads(write).map(|(observation, _)| observation))
            .filter(|it| matches!(it.coverage, Coverage::Current | Coverage::CurrentObject));
        let start = reads_as_current.map(|it| it.interval.start).fold(current.start, Tick::max);
        let noncurrent = Interval { start, ..current };

        let list_periods = |lifetime, get_days: fn(&_) -> _| {
            let periods = bucket.list_expiry_periods(calendar, lifetime, get_days);
            periods.into_iter().filter_map(|period| period.intersect(unlocked))
        };
        let removes_current = |period| {
            write.content.is_none()
                || self.may_have_id(write, VersionId::Null)
                    && bucket.may_write_null_versions(period)
        };
        let may_expire = list_periods(noncurrent, |rule| rule.noncurrent_days).next().is_some()
            || list_periods(current, get_expiration_days).any(removes_current);
        if may_expire {
            mark_rare_branch!("only a rule explains the removal of a version");
        }
        may_expire
    }
}
