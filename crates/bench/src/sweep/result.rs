//! The figures of a case and of a range of seeds, and the targets that they miss.

use std::collections::BTreeMap;
use std::fmt;

use console::style;
use serde::{Deserialize, Serialize};

use super::case::{Case, Mode, OVERLOAD_SECONDS};
use super::roofline::compute_capacity;
use crate::recording::{Operation, Outcome, Recording};

const MIN_STANDARD_PERCENT: f64 = 85.0;
const MIN_DEGRADED_PERCENT: f64 = 80.0;
const MIN_MEDIAN_PERCENT: f64 = 95.0;
const MAX_COMPLETE_SECONDS: f64 = 10.0;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ShardCounts {
    /// Absent from disks within 10% of their set's median when the uploads have ended.
    pub missed: u64,
    /// On any disk.
    pub rebuilt: u64,
}

/// The figures that come from the cluster instead of from its clients.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ClusterCounts {
    pub shards: ShardCounts,
    /// The masters by their holders at publication. It lacks those that a node published while draining.
    pub holders: BTreeMap<String, u64>,
    /// The nodes that a rolling restart had reached when the uploads ended.
    pub rolling_restart_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct CaseResult {
    pub seed: u64,
    case: Vec<String>,
    roofline_percent: f64,
    goodput_mb_s: f64,
    ingest_seconds: f64,
    in_flight_seconds: f64,
    masters_verified: usize,
    masters_failed: usize,
    /// Corrupt or unreadable.
    masters_lost: usize,
    #[serde(flatten)]
    counts: ClusterCounts,
    complete_p99_seconds: Option<f64>,
    failed_attempts: BTreeMap<String, u64>,
    first_error: Option<String>,
    goodput_series_mb_s: Vec<f64>,
    /// Whether each target that applies to the case is met.
    targets: BTreeMap<String, bool>,
}

impl CaseResult {
    pub fn new(case: &Case, recording: &Recording, counts: ClusterCounts) -> Self {
        let compute_set_capacity = |set: usize| {
            let masters = recording.masters.iter().filter(|master| master.set == Some(set as u32));
            let end_times = masters.map(|master| master.end_seconds);
            compute_capacity(case, set, end_times.fold(case.get_load_seconds().into(), f64::max))
        };
        let capacity: f64 = (0..case.set_count).map(compute_set_capacity).sum();
        let count_masters = |outcome| recording.list_masters(outcome).count();
        let window = recording.get_ingest_window();
        let complete = recording.compute_latency(Operation::Complete, &window);
        let compute_rounded_goodput =
            |second| (recording.compute_goodput(&(second..second + 1)) * 10.0).round() / 10.0;
        let mut result = Self {
            seed: case.seed,
            case: case.to_string().lines().map(str::to_owned).collect(),
            roofline_percent: 100.0 * recording.count_verified_bytes() as f64 / capacity,
            goodput_mb_s: recording.compute_total_goodput(),
            ingest_seconds: recording.get_ingest_seconds(),
            in_flight_seconds: case.compute_in_flight_seconds(),
            masters_verified: count_masters(Outcome::Verified),
            masters_failed: count_masters(Outcome::Failed),
            masters_lost: count_masters(Outcome::Corrupt) + count_masters(Outcome::Unreadable),
            counts,
            complete_p99_seconds: (complete.count > 0).then_some(complete.p99),
            failed_attempts: recording.failed_attempts.clone(),
            first_error: recording.masters.iter().find_map(|master| master.error.clone()),
            goodput_series_mb_s: window.map(compute_rounded_goodput).collect(),
            targets: BTreeMap::new(),
        };
        result.targets = result.check_targets(case);
        result
    }

    fn check_targets(&self, case: &Case) -> BTreeMap<String, bool> {
        let is_standard = !matches!(case.mode, Mode::ManyBadDisks | Mode::Overload);
        let min_percent = if is_standard { MIN_STANDARD_PERCENT } else { MIN_DEGRADED_PERCENT };
        let is_complete_fast =
            self.complete_p99_seconds.is_some_and(|seconds| seconds < MAX_COMPLETE_SECONDS);
        // Each entry is a name, whether the target applies, and whether it is met.
        let targets = [
            ("integrity", true, self.masters_lost == 0),
            ("goodput", true, self.roofline_percent >= min_percent),
            ("failures", self.in_flight_seconds < OVERLOAD_SECONDS, self.masters_failed == 0),
            // A gateway that is killed loses the stragglers of parts that it has acknowledged.
            ("redundancy", !case.schedule.has_restarts(), self.counts.shards.missed == 0),
            ("complete", is_standard, is_complete_fast),
        ];
        let applicable = targets.into_iter().filter(|&(_, applies, _)| applies);
        applicable.map(|(name, _, is_met)| (name.to_owned(), is_met)).collect()
    }

    pub fn list_missed_targets(&self) -> Vec<&str> {
        self.targets.iter().filter(|(_, is_met)| !**is_met).map(|(name, _)| &**name).collect()
    }
}

impl fmt::Display for CaseResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match &self.list_missed_targets()[..] {
            [] => style("met".to_owned()).green(),
            names => style(format!("MISSED {}", names.join(", "))).red(),
        };
        write!(
            formatter,
            "Seed {}: {verdict}\n  {:.1}% of the roofline ({:.1} MB/s for {:.0} s), {} of {} \
             masters failed, {:.0} s in flight, {} shards missed, {} rebuilt, Complete p99 {:.1} s",
            self.seed,
            self.roofline_percent,
            self.goodput_mb_s,
            self.ingest_seconds,
            self.masters_failed,
            self.masters_verified + self.masters_failed + self.masters_lost,
            self.in_flight_seconds,
            self.counts.shards.missed,
            self.counts.shards.rebuilt,
            self.complete_p99_seconds.unwrap_or(f64::NAN),
        )?;
        for (holder_count, master_count) in &self.counts.holders {
            write!(formatter, ", {master_count} with {holder_count} holders")?;
        }
        if self.counts.rolling_restart_count > 0 {
            write!(formatter, ", {} nodes restarted", self.counts.rolling_restart_count)?;
        }
        let mut details = self.case.iter().chain(&self.first_error);
        details.try_for_each(|line| write!(formatter, "\n    {line}"))
    }
}

#[derive(Debug, Serialize)]
pub(super) struct Summary {
    case_count: usize,
    min_roofline_percent: f64,
    median_roofline_percent: f64,
    /// `None` if the mode has no target for the median.
    meets_median_target: Option<bool>,
    masters_failed: usize,
    /// The seeds that missed each target, and under `run` those that gave no result.
    missed_seeds: BTreeMap<String, Vec<u64>>,
}

impl Summary {
    pub fn new(mode: Mode, results: &[CaseResult], unfinished_seeds: Vec<u64>) -> Self {
        let mut percents: Vec<f64> = results.iter().map(|result| result.roofline_percent).collect();
        percents.sort_by(f64::total_cmp);
        let get_percent = |index| percents.get(index).copied().unwrap_or(f64::NAN);
        let median: f64 = get_percent(results.len().saturating_sub(1) / 2);
        let case_count = results.len() + unfinished_seeds.len();
        let mut missed_seeds = BTreeMap::from([("run".to_owned(), unfinished_seeds)]);
        for result in results {
            for name in result.list_missed_targets() {
                missed_seeds.entry(name.to_owned()).or_default().push(result.seed);
            }
        }
        missed_seeds.retain(|_, seeds| !seeds.is_empty());
        missed_seeds.values_mut().for_each(|seeds| seeds.sort());
        Self {
            case_count,
            min_roofline_percent: get_percent(0),
            median_roofline_percent: median,
            meets_median_target: (mode == Mode::Standard).then_some(median >= MIN_MEDIAN_PERCENT),
            masters_failed: results.iter().map(|result| result.masters_failed).sum(),
            missed_seeds,
        }
    }

    pub fn meets_targets(&self) -> bool {
        self.missed_seeds.is_empty() && self.meets_median_target != Some(false)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { case_count, min_roofline_percent, median_roofline_percent, .. } = self;
        write!(
            formatter,
            "\n{case_count} cases: median {median_roofline_percent:.1}% of the roofline, minimum \
             {min_roofline_percent:.1}%, {} masters failed",
            self.masters_failed
        )?;
        let label = style("MISSED").red();
        if self.meets_median_target == Some(false) {
            write!(formatter, "\n{label} median: below {MIN_MEDIAN_PERCENT}%")?;
        }
        self.missed_seeds.iter().try_for_each(|(name, seeds)| {
            write!(formatter, "\n{label} {name} in {} cases: {seeds:?}", seeds.len())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targets_depend_on_the_mode_and_reach_the_summary() {
        let mut result = CaseResult {
            seed: 4,
            roofline_percent: 82.0,
            masters_failed: 1,
            complete_p99_seconds: Some(1.0),
            ..CaseResult::default()
        };
        result.targets = result.check_targets(&Case::draw(4, Mode::Standard));
        assert_eq!(result.list_missed_targets(), ["failures", "goodput"]);
        let summary = Summary::new(Mode::Standard, &[result.clone()], Vec::new());
        assert_eq!(summary.missed_seeds["goodput"], [4]);

        result.in_flight_seconds = 2.0 * OVERLOAD_SECONDS;
        result.targets = result.check_targets(&Case::draw(4, Mode::Overload));
        assert!(Summary::new(Mode::Overload, &[result.clone()], Vec::new()).meets_targets());
        assert!(!Summary::new(Mode::Overload, &[result], vec![5]).meets_targets());
    }
}
