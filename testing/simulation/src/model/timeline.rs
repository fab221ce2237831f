//! The values that one setting may have had, given the requests that wrote and read it.

use std::fmt::Debug;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_linearizability::{Tick, UNKNOWN_OUTCOME};

/// Ticks are nanoseconds since the start of the run.
pub fn to_ticks(duration: Duration) -> Tick {
    duration.as_nanos() as Tick
}

/// The time in which a request took effect, or in which a value may have been current.
#[derive(Clone, Copy, PartialEq)]
pub struct Interval {
    pub start: Tick,
    pub end: Tick,
}

impl Debug for Interval {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [start, end] = [self.start, self.end].map(|tick| tick as f64 / 1e9);
        write!(formatter, "{start:.3}..{:.3}", if self.is_open() { f64::INFINITY } else { end })
    }
}

impl Interval {
    pub const ALL: Self = Self::from_start(Tick::MIN);

    pub const fn from_start(start: Tick) -> Self {
        Self { start, end: UNKNOWN_OUTCOME }
    }

    pub fn is_open(self) -> bool {
        self.end == UNKNOWN_OUTCOME
    }

    pub fn precedes(self, other: Self) -> bool {
        self.end < other.start
    }

    pub fn intersect(self, other: Self) -> Option<Self> {
        let (start, end) = (self.start.max(other.start), self.end.min(other.end));
        (start <= end).then_some(Self { start, end })
    }
}

#[derive(Debug)]
struct Write<T> {
    interval: Interval,
    value: T,
    /// False if the request may have changed another instance of the setting.
    is_certain: bool,
}

#[derive(Debug)]
pub struct Timeline<T> {
    writes: Vec<Write<T>>,
    reads: Vec<(Interval, T)>,
}

impl<T: Debug + Default + PartialEq> Default for Timeline<T> {
    fn default() -> Self {
        Self::from_initial_values([T::default()])
    }
}

impl<T: Debug + PartialEq> Timeline<T> {
    /// The setting starts as any one of `values`.
    pub fn from_initial_values(values: impl IntoIterator<Item = T>) -> Self {
        let interval = Interval { start: 0, end: 0 };
        let writes = values.into_iter().map(|value| Write { interval, value, is_certain: true });
        Self { writes: writes.collect(), reads: Vec::new() }
    }

    pub fn record_write(&mut self, interval: Interval, value: T) {
        self.record_possible_write(interval, value, true);
    }

    pub fn record_possible_write(&mut self, interval: Interval, value: T, is_certain: bool) {
        self.writes.push(Write { interval, value, is_certain });
    }

    pub fn record_read(&mut self, interval: Interval, value: T) {
        self.reads.push((interval, value));
    }

    /// Returns each value that may have been current within `window`, and when.
    pub fn list_periods(&self, window: Interval) -> Vec<(Interval, &T)> {
        let intervals: Vec<_> = self.writes.iter().map(|it| self.narrow_interval(it)).collect();
        let writes = self.writes.iter().zip(&intervals);
        let periods = writes.clone().filter_map(|(write, interval)| {
            let later =
                writes.clone().filter(|(it, other)| it.is_certain && interval.precedes(**other));
            let end = later.map(|(_, other)| other.end).min().unwrap_or(UNKNOWN_OUTCOME);
            Some((Interval { start: interval.start, end }.intersect(window)?, &write.value))
        });
        periods.collect()
    }

    pub fn may_satisfy(&self, window: Interval, predicate: impl Fn(&T) -> bool) -> bool {
        self.list_periods(window).into_iter().any(|(_, value)| predicate(value))
    }

    pub fn check_reads(&self) -> Result<()> {
        let periods = self.list_periods(Interval::ALL);
        for (read, value) in &self.reads {
            let is_possible =
                periods.iter().any(|it| it.1 == value && it.0.intersect(*read).is_some());
            ensure!(
                is_possible,
                "a read in {read:?} got {value:?}, but the values were {periods:?}"
            );
        }
        Ok(())
    }

    /// The only write of a value took effect before the first read of that value ended.
    fn narrow_interval(&self, write: &Write<T>) -> Interval {
        let is_unique = self.writes.iter().filter(|other| other.value == write.value).count() == 1;
        let reads = self.reads.iter().filter(|(_, value)| is_unique && *value == write.value);
        let Interval { start, end } = write.interval;
        Interval { start, end: reads.map(|(read, _)| read.end).fold(end, Tick::min).max(start) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_of_unknown_outcome_may_appear_late_but_not_vanish() {
        let mut timeline = Timeline::default();
        timeline.record_write(Interval::from_start(1), 7);
        timeline.record_read(Interval { start: 2, end: 3 }, 0);
        timeline.record_read(Interval { start: 4, end: 5 }, 7);
        assert!(timeline.check_reads().is_ok());
        timeline.record_read(Interval { start: 6, end: 7 }, 0);
        assert!(timeline.check_reads().is_err());
    }
}
