//! A load and its faults, drawn from a seed.
//!
//! - Load: 0.5 to 12 times the permits for 50 s, or 180 s under overload. Parts of 128 KiB to 16
//!   MiB. Masters of 16 to 128 parts, or as long as the run.
//! - Disks: 1 or 2 sets, with 0.5 to 4 MB/s per node.
//! - A bad disk: One or two of: 1 to 100% speed; 0.02 to 5 s latency; 2 to 80% of writes 0.5 to 15
//!   s late; 0.1 to 30% errors. Or stalled, or dead.
//! - `--mode standard`: 1 to 3 bad disks per set, which may move or flap. Up to 2 nodes are killed
//!   for 1 to 8 s. The bytes in flight take under 100 s to write.
//! - `--mode overload`: The same faults, and 100 to 250 s in flight.
//! - `--mode many-bad-disks`: 4 or 5 constantly bad disks per set, and up to 250 s in flight.
//! - `--mode long-masters`: The standard faults, with the brief's load on one set: 6 to 10 clients
//!   with masters of 300 to 3,000 parts, for 240 s. Parts are small, so that 50 to 100 fit in a second.
//! - `--mode rolling-restart`: That load with 1,000 to 3,000 parts, while every node restarts by the
//!   runbook. Half of the cases have one constantly bad disk.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use barrow_types::{MAX_PART_COUNT, READ_QUORUM, SET_SIZE};
use bytesize::ByteSize;
use clap::ValueEnum;
use fastrand::Rng;

use super::faults::{Condition, Fault, Pattern, Restart, Schedule};
use super::roofline::compute_capacity;

pub(super) const PARTS_PER_CLIENT: usize = 16;
/// The default `admission.permits` of all nodes together.
pub(super) const PERMIT_COUNT: usize = 32 * SET_SIZE;
/// No master may fail while the bytes in flight take less than this to write.
pub(super) const OVERLOAD_SECONDS: f64 = 100.0;
const MAX_IN_FLIGHT_SECONDS: f64 = 250.0;
/// Bounds the CPU time of a case.
const MAX_PARTS_PER_SECOND: f64 = 100.0;
const PART_SIZES: Range<f64> = 131_072.0..16_777_216.0;
/// Bytes per second of the disks of one node.
const NODE_BANDWIDTHS: Range<f64> = 0.5e6..4e6;
const LOAD_SECONDS: u32 = 50;
/// Lets a part use all its attempts before the clients stop.
const OVERLOAD_LOAD_SECONDS: u32 = 180;
/// Lets each client upload about one master of real length.
const LONG_LOAD_SECONDS: u32 = 240;
/// The part sizes for masters of real length. They bound a case's files to about 7 GB.
const SMALL_PART_SIZES: Range<f64> = 131_072.0..196_608.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum Mode {
    /// 1 to 3 bad disks in each set, which may move or flap, and node restarts
    Standard,
    /// 4 or 5 bad disks in each set
    ManyBadDisks,
    /// The standard faults, and bytes in flight that take 100 to 250 s to write
    Overload,
    /// The standard faults, and masters of 300 to 3,000 parts
    LongMasters,
    /// Masters of 1,000 to 3,000 parts, while every node restarts in turn
    RollingRestart,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum MasterLength {
    Parts(RangeInclusive<u64>),
    /// Every master lasts until the clients stop.
    Unlimited,
}

impl MasterLength {
    pub fn get_part_counts(&self) -> RangeInclusive<u64> {
        match self {
            Self::Parts(part_counts) => part_counts.clone(),
            Self::Unlimited => MAX_PART_COUNT as u64..=MAX_PART_COUNT as u64,
        }
    }
}

impl fmt::Display for MasterLength {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Parts(counts) => write!(formatter, "{} to {}", counts.start(), counts.end()),
            Self::Unlimited => formatter.write_str("unlimited"),
        }
    }
}

/// 12 nodes, each with one disk of every set.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Case {
    pub seed: u64,
    pub mode: Mode,
    pub set_count: usize,
    /// Bytes per second of a healthy disk.
    pub disk_bandwidth: f64,
    pub client_count: usize,
    pub part_size: u64,
    pub master_length: MasterLength,
    pub schedule: Schedule,
}

impl Case {
    pub fn draw(seed: u64, mode: Mode) -> Self {
        // The first outputs of neighbouring seeds would be correlated.
        let rng = &mut Rng::with_seed(seed).fork();
        match mode {
            Mode::Standard => Self::draw_with_any_load(rng, seed, mode, 0.0..OVERLOAD_SECONDS),
            Mode::ManyBadDisks => {
                Self::draw_with_any_load(rng, seed, mode, 0.0..MAX_IN_FLIGHT_SECONDS)
            }
            Mode::Overload => {
                Self::draw_with_any_load(rng, seed, mode, OVERLOAD_SECONDS..MAX_IN_FLIGHT_SECONDS)
            }
            Mode::LongMasters => Self::draw_with_long_masters(rng, seed, mode, 300..=3000),
            Mode::RollingRestart => Self::draw_with_long_masters(rng, seed, mode, 1000..=3000),
        }
    }

    fn draw_with_long_masters(
        rng: &mut Rng,
        seed: u64,
        mode: Mode,
        part_counts: RangeInclusive<u64>,
    ) -> Self {
        let part_size = draw_part_size(rng, SMALL_PART_SIZES);
        let part_rate = draw_log_uniform(rng, MAX_PARTS_PER_SECOND / 2.0..MAX_PARTS_PER_SECOND);
        Self {
            seed,
            mode,
            set_count: 1,
            disk_bandwidth: (part_rate * part_size as f64 / READ_QUORUM as f64).floor(),
            client_count: rng.usize(6..=10),
            part_size,
            master_length: MasterLength::Parts(part_counts),
            schedule: draw_schedule(rng, mode, 1),
        }
    }

    /// Draws a case whose bytes in flight take `in_flight_range` seconds to write.
    fn draw_with_any_load(
        rng: &mut Rng,
        seed: u64,
        mode: Mode,
        in_flight_range: Range<f64>,
    ) -> Self {
        let set_count = if rng.u32(..4) == 0 { 2 } else { 1 };
        let load_factor = draw_log_uniform(rng, 0.5..12.0);
        let clients_per_set = load_factor * (PERMIT_COUNT / PARTS_PER_CLIENT / set_count) as f64;
        let mean_part_count = rng.bool().then(|| rng.u64(24..=96));
        let master_length = mean_part_count.map_or(MasterLength::Unlimited, |mean| {
            MasterLength::Parts(mean * 2 / 3..=mean * 4 / 3)
        });
        // Drawing the load factor only once keeps this rejection from favouring light loads.
        loop {
            let case = Self {
                seed,
                mode,
                set_count,
                disk_bandwidth: (draw_log_uniform(rng, NODE_BANDWIDTHS) / set_count as f64).round(),
                client_count: clients_per_set.round() as usize * set_count,
                part_size: draw_part_size(rng, PART_SIZES),
                master_length: master_length.clone(),
                schedule: draw_schedule(rng, mode, set_count),
            };
            if case.get_healthy_part_rate() * set_count as f64 <= MAX_PARTS_PER_SECOND
                && in_flight_range.contains(&case.compute_in_flight_seconds())
            {
                return case;
            }
        }
    }

    pub fn get_load_factor(&self) -> f64 {
        (self.client_count * PARTS_PER_CLIENT) as f64 / PERMIT_COUNT as f64
    }

    /// Returns the parts per second that one set of healthy disks can write.
    pub fn get_healthy_part_rate(&self) -> f64 {
        self.disk_bandwidth * READ_QUORUM as f64 / self.part_size as f64
    }

    /// Returns how long the slowest set takes at its roofline to write all its parts in flight.
    pub fn compute_in_flight_seconds(&self) -> f64 {
        let seconds = f64::from(LOAD_SECONDS);
        let capacities = (0..self.set_count).map(|set| compute_capacity(self, set, seconds));
        let part_count = self.client_count * PARTS_PER_CLIENT / self.set_count;
        (part_count as u64 * self.part_size) as f64 * seconds / capacities.fold(f64::MAX, f64::min)
    }

    /// Returns for how long the clients start new parts.
    pub fn get_load_seconds(&self) -> u32 {
        if matches!(self.mode, Mode::LongMasters | Mode::RollingRestart) {
            return LONG_LOAD_SECONDS;
        }
        let is_overloaded = self.compute_in_flight_seconds() >= OVERLOAD_SECONDS;
        if is_overloaded { OVERLOAD_LOAD_SECONDS } else { LOAD_SECONDS }
    }
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} clients ({:.1} times the permits), {} parts of {} per master, {} disks of {:.2} MB/s{}",
            self.client_count,
            self.get_load_factor(),
            self.master_length,
            ByteSize(self.part_size),
            self.set_count * SET_SIZE,
            self.disk_bandwidth / 1e6,
            self.schedule,
        )
    }
}

fn draw_log_uniform(rng: &mut Rng, range: Range<f64>) -> f64 {
    range.start * (range.end / range.start).powf(rng.f64())
}

fn draw_part_size(rng: &mut Rng, range: Range<f64>) -> u64 {
    (draw_log_uniform(rng, range) as u64).next_multiple_of(1024)
}

fn draw_schedule(rng: &mut Rng, mode: Mode, set_count: usize) -> Schedule {
    let (fault_counts, is_dynamic) = match mode {
        Mode::Standard | Mode::Overload | Mode::LongMasters => (1..=3, true),
        Mode::ManyBadDisks => (4..=5, false),
        Mode::RollingRestart => (0..=1, false),
    };
    let mut schedule = Schedule::default();
    for set in 0..set_count {
        let fault_count = rng.usize(fault_counts.clone());
        for first_node in rng.choose_multiple(0..SET_SIZE, fault_count) {
            let condition = draw_condition(rng);
            let mut fault =
                Fault { set, first_node, start_second: 0, pattern: Pattern::Constant, condition };
            if is_dynamic {
                fault.start_second = rng.u32(0..20);
                fault.pattern = match rng.u32(..5) {
                    0 => Pattern::Flapping(rng.u32(2..=20)),
                    1 => Pattern::Moving(rng.u32(5..=30)),
                    _ => Pattern::Constant,
                };
            }
            schedule.faults.push(fault);
        }
    }
    let restart_count = if is_dynamic { [0, 0, 1, 2][rng.usize(..4)] } else { 0 };
    for index in 0..restart_count {
        let start = 5 + 20 * index + rng.u32(0..10);
        let seconds = start..start + rng.u32(1..=8);
        schedule.restarts.push(Restart { node: rng.usize(..SET_SIZE), seconds });
    }
    schedule.rolling_downtime_seconds = (mode == Mode::RollingRestart).then(|| rng.u32(1..=8));
    schedule
}

/// Draws one symptom, and in a quarter of the draws a second one.
fn draw_condition(rng: &mut Rng) -> Condition {
    let mut condition = Condition::default();
    for _ in 0..if rng.u32(..4) == 0 { 2 } else { 1 } {
        match rng.u32(..10) {
            0 | 1 => condition.speed_share = 0.3 + 0.7 * rng.f64(),
            2 => condition.speed_share = draw_log_uniform(rng, 0.01..0.3),
            3 | 4 => condition.latency_seconds = draw_log_uniform(rng, 0.02..5.0),
            5 | 6 => {
                condition.straggle_rate = draw_log_uniform(rng, 0.02..0.8);
                condition.straggle_seconds = draw_log_uniform(rng, 0.5..15.0);
            }
            7 => condition.error_rate = draw_log_uniform(rng, 0.001..0.3),
            8 => return Condition { is_stalled: true, ..Condition::default() },
            _ => return Condition { error_rate: 1.0, ..Condition::default() },
        }
    }
    condition
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_bad_disks(case: &Case, set: usize, second: u32) -> usize {
        let get_condition = |node| case.schedule.get_condition(set, node, second);
        (0..SET_SIZE).filter(|&node| get_condition(node) != Condition::default()).count()
    }

    #[test]
    fn a_seed_determines_its_case() {
        assert_eq!(Case::draw(7, Mode::Standard), Case::draw(7, Mode::Standard));
        assert_ne!(Case::draw(7, Mode::Standard).schedule, Case::draw(8, Mode::Standard).schedule);
    }

    #[test]
    fn standard_cases_span_the_loads_and_have_at_most_3_bad_disks() {
        let cases: Vec<_> = (0..60).map(|seed| Case::draw(seed, Mode::Standard)).collect();
        for case in &cases {
            assert!((0.5..=12.0).contains(&case.get_load_factor()), "{case}");
            assert!(case.compute_in_flight_seconds() < OVERLOAD_SECONDS, "{case}");
            for set in 0..case.set_count {
                assert!((0..200).all(|second| count_bad_disks(case, set, second) <= 3), "{case}");
            }
        }
        assert!(cases.iter().any(|case| case.get_load_factor() < 0.7));
        assert!(cases.iter().any(|case| case.get_load_factor() > 9.0));
    }

    #[test]
    fn long_modes_have_time_for_masters_of_real_length() {
        for seed in 0..20 {
            for (mode, max_bad_disk_count) in [(Mode::LongMasters, 3), (Mode::RollingRestart, 1)] {
                let case = Case::draw(seed, mode);
                let capacity = compute_capacity(&case, 0, case.get_load_seconds().into()) as u64;
                assert!(capacity / case.part_size / case.client_count as u64 >= 1000, "{case}");
                assert!(case.get_healthy_part_rate() <= MAX_PARTS_PER_SECOND, "{case}");
                assert!(count_bad_disks(&case, 0, 100) <= max_bad_disk_count, "{case}");
                let is_rolling = case.schedule.rolling_downtime_seconds.is_some();
                assert_eq!(is_rolling, mode == Mode::RollingRestart, "{case}");
            }
        }
    }

    #[test]
    fn other_modes_exceed_one_standard_limit_and_keep_a_quorum() {
        for seed in 0..10 {
            let case = Case::draw(seed, Mode::ManyBadDisks);
            assert!(count_bad_disks(&case, 0, 0) >= 4, "{case}");
            assert!(compute_capacity(&case, 0, 1.0) > 0.0, "{case}");
            let case = Case::draw(seed, Mode::Overload);
            assert!(case.compute_in_flight_seconds() >= OVERLOAD_SECONDS, "{case}");
        }
    }
}
