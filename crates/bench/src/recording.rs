//! Everything that a run observed, by second since its start.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use barrow_client::Content;
use humantime::format_rfc3339;
use serde::{Deserialize, Serialize};

use crate::histogram::{Histogram, Percentiles, add_counts};

const FORMAT_VERSION: u32 = 1;

/// A range of whole seconds since the start of a run.
pub(crate) type Window = Range<u32>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    Create,
    Part,
    Complete,
    Abort,
    Put,
    RangeRead,
    Health,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    /// A request of the upload exhausted its attempts or was refused.
    #[default]
    Failed,
    /// Acknowledged, and not yet read back.
    Completed,
    Verified,
    /// Acknowledged, but the read returned other bytes.
    Corrupt,
    /// Acknowledged, but the read failed.
    Unreadable,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Master {
    pub key: String,
    pub seed: u64,
    pub set: Option<u32>,
    pub outcome: Outcome,
    pub error: Option<String>,
    /// Whether the end of the run cut the master short.
    pub is_truncated: bool,
    pub start_seconds: f64,
    pub end_seconds: f64,
    /// Bytes of the parts that were acknowledged in each second.
    pub acknowledged_bytes: BTreeMap<u32, u64>,
}

impl Master {
    pub fn get_size(&self) -> u64 {
        self.acknowledged_bytes.values().sum()
    }

    pub fn get_content(&self) -> Content {
        Content::new(self.seed, self.get_size())
    }

    pub fn get_duration_seconds(&self) -> f64 {
        self.end_seconds - self.start_seconds
    }

    /// Returns the bytes acknowledged during `window`, or 0 unless the master was verified.
    pub fn count_verified_bytes(&self, window: &Window) -> u64 {
        if self.outcome != Outcome::Verified {
            return 0;
        }
        self.acknowledged_bytes.range(window.clone()).map(|(_, bytes)| bytes).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recording {
    format_version: u32,
    start_time: SystemTime,
    /// The second in which the clients stopped starting parts, if they were told to.
    pub stop_second: Option<u32>,
    pub masters: Vec<Master>,
    /// Seconds that requests took, retries included, by the second in which they ended.
    pub latencies: BTreeMap<Operation, BTreeMap<u32, Histogram>>,
    pub range_read_bytes: BTreeMap<u32, u64>,
    /// Requests that failed after all their attempts.
    pub failed_requests: BTreeMap<Operation, u64>,
    /// Failed attempts by error code.
    pub failed_attempts: BTreeMap<String, u64>,
    pub part_count: u64,
    pub part_attempt_count: u64,
    pub verify_seconds: f64,
}

impl Recording {
    pub fn new(start_time: SystemTime) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            start_time,
            stop_second: None,
            masters: Vec::new(),
            latencies: BTreeMap::new(),
            range_read_bytes: BTreeMap::new(),
            failed_requests: BTreeMap::new(),
            failed_attempts: BTreeMap::new(),
            part_count: 0,
            part_attempt_count: 0,
            verify_seconds: 0.0,
        }
    }

    pub fn load_file(path: &Path) -> Result<Self> {
        let text = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        let recording: Self = serde_json::from_slice(&text)
            .with_context(|| format!("{path:?} is not a recording of `barrow bench --output`"))?;
        let version = recording.format_version;
        ensure!(version == FORMAT_VERSION, "{path:?} has format {version}, not {FORMAT_VERSION}");
        Ok(recording)
    }

    /// Adds the recording of another machine that started at the same time.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(
            self.start_time == other.start_time,
            "start times {} and {} differ; give every machine the same --start-at",
            format_rfc3339(self.start_time),
            format_rfc3339(other.start_time),
        );
        if let Some(first) = other.masters.first() {
            let is_new = self.masters.iter().all(|master| master.key != first.key);
            ensure!(is_new, "master {:?} appears in two recordings", first.key);
        }
        self.stop_second = self.stop_second.min(other.stop_second);
        self.masters.extend(other.masters);
        for (operation, series) in other.latencies {
            for (second, histogram) in series {
                self.get_histogram_mut(operation, second).merge(&histogram);
            }
        }
        add_counts(&mut self.range_read_bytes, &other.range_read_bytes);
        add_counts(&mut self.failed_requests, &other.failed_requests);
        add_counts(&mut self.failed_attempts, &other.failed_attempts);
        self.part_count += other.part_count;
        self.part_attempt_count += other.part_attempt_count;
        self.verify_seconds = self.verify_seconds.max(other.verify_seconds);
        Ok(())
    }

    pub fn get_histogram_mut(&mut self, operation: Operation, second: u32) -> &mut Histogram {
        self.latencies.entry(operation).or_default().entry(second).or_default()
    }

    /// Returns the time until the last upload ended.
    pub fn get_ingest_seconds(&self) -> f64 {
        self.masters.iter().map(|master| master.end_seconds).fold(0.0, f64::max)
    }

    pub fn get_ingest_window(&self) -> Window {
        0..self.get_ingest_seconds() as u32 + 1
    }

    pub fn list_masters(&self, outcome: Outcome) -> impl Iterator<Item = &Master> + Clone {
        self.masters.iter().filter(move |master| master.outcome == outcome)
    }

    pub fn count_verified_bytes(&self) -> u64 {
        self.list_masters(Outcome::Verified).map(Master::get_size).sum()
    }

    /// Returns the MB/s of verified masters from the first request to the last.
    pub fn compute_total_goodput(&self) -> f64 {
        compute_mb_s(self.count_verified_bytes(), self.get_ingest_seconds())
    }

    /// Returns the MB/s at which parts of verified masters were acknowledged during `window`.
    pub fn compute_goodput(&self, window: &Window) -> f64 {
        self.compute_goodput_where(window, |_| true)
    }

    pub fn compute_goodput_where(&self, window: &Window, filter: impl Fn(&Master) -> bool) -> f64 {
        let masters = self.masters.iter().filter(|master| filter(master));
        let byte_count = masters.map(|master| master.count_verified_bytes(window)).sum();
        compute_mb_s(byte_count, window.len() as f64)
    }

    /// Returns the seconds that the requests took which ended during `window`.
    pub fn compute_latency(&self, operation: Operation, window: &Window) -> Percentiles {
        let mut total = Histogram::default();
        if let Some(series) = self.latencies.get(&operation) {
            series.range(window.clone()).for_each(|(_, histogram)| total.merge(histogram));
        }
        total.compute_percentiles()
    }

    /// Returns the seconds per GB of the verified masters.
    ///
    /// A truncated master counts if it ran at least as long as the median master. Omitting all of
    /// them would hide the slowest uploads, and the shortest consist of queueing alone.
    pub fn compute_time_per_gb(&self) -> Percentiles {
        let masters = self.list_masters(Outcome::Verified);
        let mut durations: Vec<f64> = masters.clone().map(Master::get_duration_seconds).collect();
        durations.sort_by(f64::total_cmp);
        let is_long =
            |master: &Master| master.get_duration_seconds() >= durations[durations.len() / 2];
        masters
            .filter(|master| !master.is_truncated || is_long(master))
            .map(|master| master.get_duration_seconds() / (master.get_size() as f64 / 1e9))
            .collect::<Histogram>()
            .compute_percentiles()
    }
}

pub(crate) fn compute_mb_s(byte_count: u64, seconds: f64) -> f64 {
    byte_count as f64 / 1e6 / seconds
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_recording(key: &str, outcome: Outcome) -> Recording {
        let master = Master {
            key: key.to_owned(),
            outcome,
            end_seconds: 4.0,
            acknowledged_bytes: [(0, 1_000_000), (1, 3_000_000), (3, 4_000_000)].into(),
            ..Master::default()
        };
        Recording { masters: vec![master], ..Recording::new(SystemTime::UNIX_EPOCH) }
    }

    #[test]
    fn goodput_counts_only_verified_masters() {
        let mut recording = build_recording("a", Outcome::Verified);
        for (key, outcome) in [
            ("b", Outcome::Verified),
            ("c", Outcome::Failed),
            ("d", Outcome::Corrupt),
            ("e", Outcome::Completed),
        ] {
            recording.merge(build_recording(key, outcome)).unwrap();
        }
        assert_eq!(recording.compute_total_goodput(), 4.0);
        assert_eq!(recording.compute_goodput(&(1..3)), 3.0);
    }

    #[test]
    fn merge_refuses_a_duplicate_and_another_start_time() {
        let mut recording = build_recording("a", Outcome::Verified);
        assert!(recording.merge(recording.clone()).is_err());
        assert!(recording.merge(Recording::new(SystemTime::now())).is_err());
    }
}
