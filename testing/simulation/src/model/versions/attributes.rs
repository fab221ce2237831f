//! The locks and tags that one version may have had.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use barrow_linearizability::{Tick, UNKNOWN_OUTCOME};
use barrow_protocol::records::AttributeChange;
use barrow_types::{Retention, RetentionMode, Timestamp, VersionId};

use super::{KeyCheck, VersionDeletion, VersionWrite};
use crate::model::buckets::Calendar;
use crate::model::timeline::{Interval, Timeline};
use crate::world::INITIAL_UNIX_TIME_MS;

const DEFAULT_RETENTION: Duration = Duration::from_hours(24);

pub(super) struct Attributes {
    calendar: Calendar,
    /// The end of every default retention in `retention`.
    default_until: Timestamp,
    legal_hold: Timeline<Option<bool>>,
    retention: Timeline<Option<Retention>>,
    tags: Timeline<BTreeMap<String, String>>,
}

impl Attributes {
    pub fn new(check: &KeyCheck<'_>, write: &VersionWrite) -> Self {
        let KeyCheck { log, bucket, calendar } = *check;
        // The exact end of a default retention is unknown, so all are compared by the earliest.
        let elapsed = Duration::from_nanos(write.interval.start as u64) + DEFAULT_RETENTION;
        let until = Timestamp(INITIAL_UNIX_TIME_MS + elapsed.as_millis() as u64);
        let normalize = |retention: Retention| {
            let is_requested = write.lock.retention == Some(retention)
                || log.changes.iter().any(|(_, _, change)| {
                    matches!(change, AttributeChange::Retention { retention: it, .. } if *it == Some(retention))
                });
            let is_default =
                !is_requested && until.duration_since(retention.until) <= calendar.tolerance;
            if is_default { Retention { until, ..retention } } else { retention }
        };
        let retentions =
            bucket.object_lock.list_periods(write.interval).into_iter().map(|(_, it)| {
                let default = it
                    .and_then(|settings| settings.default_retention)
                    .filter(|_| write.content.is_some());
                write
                    .lock
                    .retention
                    .or(default.map(|default| Retention { mode: default.mode, until }))
            });
        let mut legal_hold = Timeline::from_initial_values([write.lock.legal_hold]);
        let (mut retention, mut tags) =
            (Timeline::from_initial_values(retentions), Timeline::default());

        let last_seen = check.find_last_presence(write);
        for &(interval, id, ref change) in &log.changes {
            if id.is_some_and(|id| !check.may_have_id(write, id))
                || interval.precedes(write.interval)
            {
                continue;
            }
            let is_certain = match id {
                None => false,
                Some(VersionId::Null) => {
                    write.interval.precedes(interval) && interval.end < last_seen
                }
                Some(VersionId::Unique { .. }) => true,
            } && write.id == id;
            match change.clone() {
                AttributeChange::Tags(value) => {
                    tags.record_possible_write(interval, value, is_certain)
                }
                AttributeChange::LegalHold(is_held) => {
                    legal_hold.record_possible_write(interval, Some(is_held), is_certain);
                }
                AttributeChange::Retention { retention: value, .. } => {
                    retention.record_possible_write(interval, value, is_certain);
                }
                stamped => unreachable!("only another site sends {stamped:?}"),
            }
        }
        for (observation, seen) in check.list_reads(write) {
            let Some(attributes) = &seen.attributes else { continue };
            legal_hold.record_read(observation.interval, attributes.lock.legal_hold);
            retention.record_read(observation.interval, attributes.lock.retention.map(normalize));
            tags.record_read(observation.interval, attributes.tags.clone());
        }
        Self { calendar, default_until: until, legal_hold, retention, tags }
    }

    pub fn check_reads(&self) -> Result<()> {
        self.legal_hold.check_reads()?;
        self.retention.check_reads()?;
        self.tags.check_reads()
    }

    /// Returns the earliest tick at which the version can have been removed. No change succeeds
    /// after the removal, so only the locks that may be the last ones count.
    pub fn find_unlock_time(&self, bypasses_governance: bool) -> Tick {
        let holds = self.legal_hold.list_periods(Interval::ALL).into_iter();
        let releases = holds.filter(|&(period, hold)| period.is_open() && *hold != Some(true));
        let retentions = self.retention.list_periods(Interval::ALL).into_iter();
        let ends = retentions.filter(|(period, _)| period.is_open()).map(|(period, retention)| {
            let binding = retention.filter(|it| is_binding(it, bypasses_governance));
            binding.map_or(0, |it| self.find_earliest_end(it)).max(period.start)
        });
        let release = releases.map(|(period, _)| period.start).min();
        release.zip(ends.min()).map_or(UNKNOWN_OUTCOME, |(release, end)| release.max(end))
    }

    fn find_earliest_end(&self, Retention { until, .. }: Retention) -> Tick {
        match until == self.default_until {
            true => self.calendar.to_tick(until),
            false => self.calendar.with_date_tolerance().to_tick(until),
        }
    }

    pub fn may_refuse(&self, deletion: &VersionDeletion) -> bool {
        let is_retained =
            |it: &Option<_>| it.is_some_and(|it| is_binding(&it, deletion.bypasses_governance));
        self.legal_hold.may_satisfy(deletion.interval, |&hold| hold == Some(true))
            || self.retention.may_satisfy(deletion.interval, is_retained)
    }
}

fn is_binding(retention: &Retention, bypasses_governance: bool) -> bool {
    retention.mode == RetentionMode::Compliance || !bypasses_governance
}
