//! The summary of a recording, as text or JSON. docs/benchmark.md defines the fields.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;

use crate::histogram::Percentiles;
use crate::recording::{Master, Operation, Outcome, Recording, Window, compute_mb_s};

const MAX_LISTED_ERRORS: usize = 5;
const SPARKLINE_WIDTH: usize = 60;

#[derive(Serialize)]
pub(crate) struct Report {
    masters_verified: usize,
    masters_truncated: usize,
    masters_failed: usize,
    masters_corrupt: usize,
    masters_unreadable: usize,
    verified_bytes: u64,
    ingest_seconds: f64,
    goodput_mb_s: f64,
    steady_state: Option<SteadyState>,
    verify_mb_s: f64,
    seconds_per_gb: Percentiles,
    latency_seconds: BTreeMap<Operation, Percentiles>,
    attempts_per_part: f64,
    failed_attempts: BTreeMap<String, u64>,
    failed_requests: BTreeMap<Operation, u64>,
    first_errors: Vec<String>,
    goodput_series_mb_s: Vec<f64>,
}

/// Figures for the time after the warm-up during which every client was active.
#[derive(Serialize)]
struct SteadyState {
    window_seconds: Window,
    goodput_mb_s: f64,
    range_read_mb_s: f64,
    set_goodput_mb_s: BTreeMap<u32, f64>,
}

impl SteadyState {
    fn new(recording: &Recording, window: Window) -> Self {
        let seconds = window.len() as f64;
        let mut set_goodput_mb_s = BTreeMap::new();
        for master in &recording.masters {
            if let Some(set) = master.set {
                *set_goodput_mb_s.entry(set).or_default() +=
                    compute_mb_s(master.count_verified_bytes(&window), seconds);
            }
        }
        let read_bytes = recording.range_read_bytes.range(window.clone()).map(|(_, bytes)| bytes);
        Self {
            goodput_mb_s: recording.compute_goodput(&window),
            range_read_mb_s: compute_mb_s(read_bytes.sum(), seconds),
            set_goodput_mb_s,
            window_seconds: window,
        }
    }
}

impl Report {
    /// Summarizes `recording`. Without `warmup`, the first quarter of a timed run is the warm-up.
    pub fn new(recording: &Recording, warmup: Option<Duration>) -> Self {
        let steady_window = recording
            .stop_second
            .map(|end| warmup.map_or(end / 4, |time| time.as_secs_f64().ceil() as u32)..end)
            .filter(|window| !window.is_empty());
        let ingest_window = recording.get_ingest_window();
        let count_masters = |outcome| recording.list_masters(outcome).count();
        let summarize_latency =
            |&operation| (operation, recording.compute_latency(operation, &ingest_window));
        let format_error =
            |master: &Master| Some(format!("{}: {}", master.key, master.error.as_ref()?));
        let errors = recording.masters.iter().filter_map(format_error);
        let verified_bytes = recording.count_verified_bytes();
        let verified_masters = recording.list_masters(Outcome::Verified);
        Self {
            masters_verified: count_masters(Outcome::Verified),
            masters_truncated: verified_masters.filter(|master| master.is_truncated).count(),
            masters_failed: count_masters(Outcome::Failed),
            masters_corrupt: count_masters(Outcome::Corrupt),
            masters_unreadable: count_masters(Outcome::Unreadable),
            verified_bytes,
            ingest_seconds: recording.get_ingest_seconds(),
            goodput_mb_s: recording.compute_total_goodput(),
            steady_state: steady_window.map(|window| SteadyState::new(recording, window)),
            verify_mb_s: compute_mb_s(verified_bytes, recording.verify_seconds),
            seconds_per_gb: recording.compute_time_per_gb(),
            latency_seconds: recording.latencies.keys().map(summarize_latency).collect(),
            attempts_per_part: recording.part_attempt_count as f64 / recording.part_count as f64,
            failed_attempts: recording.failed_attempts.clone(),
            failed_requests: recording.failed_requests.clone(),
            first_errors: errors.take(MAX_LISTED_ERRORS).collect(),
            goodput_series_mb_s: ingest_window
                .map(|second| recording.compute_goodput(&(second..second + 1)))
                .collect(),
        }
    }

    /// Returns 3 if acknowledged data was wrong or unreadable, 1 if a request failed, otherwise 0.
    pub fn get_exit_status(&self) -> u8 {
        let has_wrong_range = self.failed_attempts.contains_key("ContentMismatch");
        if self.masters_corrupt + self.masters_unreadable > 0 || has_wrong_range {
            3
        } else {
            u8::from(!self.failed_requests.is_empty())
        }
    }

    fn list_throughput_rows(&self) -> Vec<(&'static str, String)> {
        let Self { goodput_mb_s, ingest_seconds, verify_mb_s, attempts_per_part, .. } = self;
        let size = ByteSize(self.verified_bytes).display().si();
        let mut rows =
            vec![("Goodput", format!("{goodput_mb_s:.1} MB/s ({size} in {ingest_seconds:.1} s)"))];
        if let Some(steady) = &self.steady_state {
            let Window { start, end } = steady.window_seconds;
            let rate = steady.goodput_mb_s;
            rows.push(("Steady state", format!("{rate:.1} MB/s from {start} s to {end} s")));
            if steady.set_goodput_mb_s.len() > 1 {
                let rates = steady.set_goodput_mb_s.values().copied();
                let (min, max) =
                    (rates.clone().fold(f64::MAX, f64::min), rates.fold(0.0, f64::max));
                rows.push(("Per set", format!("{min:.1} to {max:.1} MB/s")));
            }
            if steady.range_read_mb_s > 0.0 {
                rows.push(("Range reads", format!("{:.1} MB/s", steady.range_read_mb_s)));
            }
        }
        let Percentiles { p50, p99, max, .. } = self.seconds_per_gb;
        rows.extend([
            ("Over time", draw_sparkline(&self.goodput_series_mb_s)),
            ("Time per GB", format!("p50 {p50:.1} s, p99 {p99:.1} s, max {max:.1} s")),
            ("Attempts per part", format!("{attempts_per_part:.3}")),
            ("Verification", format!("{verify_mb_s:.1} MB/s")),
        ]);
        rows
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let masters = format!(
            "{} verified, {} failed, {} corrupt, {} unreadable",
            self.masters_verified,
            self.masters_failed,
            self.masters_corrupt,
            self.masters_unreadable
        );
        let mut rows = vec![("Masters", masters)];
        if self.masters_verified > 0 {
            rows.extend(self.list_throughput_rows());
        }
        for (code, count) in &self.failed_attempts {
            rows.push(("Failed attempts", format!("{count} {code}")));
        }
        for (operation, count) in &self.failed_requests {
            rows.push(("Failed requests", format!("{count} {operation:?}")));
        }
        rows.extend(self.first_errors.iter().map(|error| ("Error", error.clone())));
        for (label, text) in rows {
            writeln!(formatter, "{label:<19}{text}")?;
        }
        write!(
            formatter,
            "\n{:<14}{:>10}{:>12}{:>12}{:>12}",
            "Request", "count", "p50 ms", "p99 ms", "max ms"
        )?;
        for (operation, latency) in &self.latency_seconds {
            let [p50, p99, max] = [latency.p50, latency.p99, latency.max].map(|time| time * 1e3);
            let (name, count) = (format!("{operation:?}"), latency.count);
            write!(formatter, "\n{name:<14}{count:>10}{p50:>12.1}{p99:>12.1}{max:>12.1}")?;
        }
        Ok(())
    }
}

/// Returns a block character whose height shows `fraction`, which is in `0.0..=1.0`.
pub(crate) fn draw_level(fraction: f64) -> char {
    const LEVELS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    LEVELS[((fraction * LEVELS.len() as f64) as usize).min(LEVELS.len() - 1)]
}

fn draw_sparkline(values: &[f64]) -> String {
    let chunks = values.chunks(values.len().div_ceil(SPARKLINE_WIDTH));
    let means = chunks.map(|chunk| chunk.iter().sum::<f64>() / chunk.len() as f64);
    let maximum = means.clone().fold(0.0, f64::max);
    means.map(|mean| draw_level(mean / maximum)).collect()
}
