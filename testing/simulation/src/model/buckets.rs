//! What clients have done to one bucket, and what they have read of it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_linearizability::Tick;
use barrow_protocol::records::{
    BucketSettings, Expiration, LifecycleRule, ObjectLockSettings, VersioningStatus,
};
use barrow_types::Timestamp;

use super::timeline::{Interval, Timeline, to_ticks};
use crate::world::{INITIAL_UNIX_TIME_MS, World};

/// A set's clock may lag by the time of its messages.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(1100);

#[derive(Debug, Default)]
pub struct BucketLog {
    pub existence: Timeline<bool>,
    pub versioning: Timeline<VersioningStatus>,
    pub object_lock: Timeline<Option<ObjectLockSettings>>,
    pub rules: Timeline<Vec<LifecycleRule>>,
    pub tags: Timeline<BTreeMap<String, String>>,
    /// From the creation to the refusal, for each upload that has ended without its client.
    pub vanished_uploads: Vec<Interval>,
}

/// Converts the times of rules and retentions to the earliest tick at which they may have passed.
#[derive(Clone, Copy)]
pub struct Calendar {
    day: Tick,
    /// By how much a time may pass early.
    pub tolerance: Duration,
}

impl Calendar {
    pub fn new(world: &World) -> Self {
        let day = to_ticks(world.parameters.config.garbage.lifecycle_day);
        let elapsed = world.get_timestamp().duration_since(Timestamp(INITIAL_UNIX_TIME_MS));
        let mut tolerance = CLOCK_TOLERANCE;
        if world.may_have_wrong_set_clock() && world.has_had_slow_clock.get() {
            tolerance += measure_uncounted_time(world).min(elapsed);
        }
        Self { day, tolerance }
    }

    /// Returns the calendar for dates that a client has chosen.
    pub fn with_date_tolerance(self) -> Self {
        Self { tolerance: CLOCK_TOLERANCE, ..self }
    }

    fn add_days(self, start: Tick, days: u32) -> Tick {
        self.subtract_tolerance(start + self.day * Tick::from(days))
    }

    pub fn to_tick(self, time: Timestamp) -> Tick {
        self.subtract_tolerance(to_ticks(time.duration_since(Timestamp(INITIAL_UNIX_TIME_MS))))
    }

    fn subtract_tolerance(self, tick: Tick) -> Tick {
        tick - to_ticks(self.tolerance)
    }
}

/// Returns the most that outages have cost the counted time of a set. An age that starts under slow
/// clocks starts that much too early.
fn measure_uncounted_time(world: &World) -> Duration {
    let mut counted_times = BTreeMap::<_, Timestamp>::new();
    for &node in world.list_installed_nodes() {
        for set in world.get_endpoint(node).node.cluster.list_active_sets() {
            let time = counted_times.entry(set.id).or_default();
            if world.is_alive(node) {
                *time = set.get_counted_time().time.max(*time);
            }
        }
    }
    world.get_timestamp().duration_since(counted_times.into_values().min().unwrap_or_default())
}

pub fn get_expiration_days(rule: &LifecycleRule) -> Option<u32> {
    if let Expiration::Days(days) = rule.expiration? { Some(days) } else { None }
}

impl BucketLog {
    pub fn record_deletion(&mut self, interval: Interval) {
        self.existence.record_write(interval, false);
        self.versioning.record_write(interval, VersioningStatus::Unversioned);
        self.object_lock.record_write(interval, None);
        self.rules.record_write(interval, Vec::new());
        self.tags.record_write(interval, BTreeMap::new());
    }

    pub fn record_settings(&mut self, interval: Interval, settings: BucketSettings) {
        self.existence.record_read(interval, true);
        self.versioning.record_read(interval, settings.versioning.status);
        self.object_lock.record_read(interval, settings.object_lock);
        self.rules.record_read(interval, settings.lifecycle);
        self.tags.record_read(interval, settings.tags);
    }

    /// Returns when a rule may have found something due whose age counts from `lifetime.start`.
    pub fn list_expiry_periods(
        &self,
        calendar: Calendar,
        lifetime: Interval,
        get_days: impl Fn(&LifecycleRule) -> Option<u32>,
    ) -> Vec<Interval> {
        let periods =
            self.rules.list_periods(lifetime).into_iter().filter_map(|(period, rules)| {
                let days = rules.iter().filter_map(&get_days).min()?;
                period.intersect(Interval::from_start(calendar.add_days(lifetime.start, days)))
            });
        periods.collect()
    }

    pub fn may_write_null_versions(&self, window: Interval) -> bool {
        self.versioning.may_satisfy(window, |&status| status != VersioningStatus::Enabled)
    }

    pub fn check_log(&self, calendar: Calendar) -> Result<()> {
        self.existence.check_reads()?;
        self.versioning.check_reads()?;
        self.object_lock.check_reads()?;
        self.rules.check_reads()?;
        self.tags.check_reads()?;
        for &lifetime in &self.vanished_uploads {
            let expiries =
                self.list_expiry_periods(calendar, lifetime, |it| it.incomplete_upload_days);
            let is_explained =
                !expiries.is_empty() || self.existence.may_satisfy(lifetime, |it| !it);
            ensure!(is_explained, "an upload has vanished in {lifetime:?}, under {:?}", self.rules);
        }
        Ok(())
    }
}
