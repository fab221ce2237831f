//! The faults of a case, and the state of each disk in each second.

use std::fmt;
use std::ops::Range;

use barrow_types::SET_SIZE;
use serde::Serialize;

/// A disk within this share of its set's median bandwidth counts as normal.
pub(super) const NORMAL_SPEED_SHARE: f64 = 0.9;

/// What is wrong with one disk. The default is a healthy disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Condition {
    /// The disk's bandwidth as a share of that of a healthy one.
    pub speed_share: f64,
    pub latency_seconds: f64,
    pub straggle_rate: f64,
    pub straggle_seconds: f64,
    /// A dead disk has 1.
    pub error_rate: f64,
    pub is_stalled: bool,
}

impl Default for Condition {
    fn default() -> Self {
        Self {
            speed_share: 1.0,
            latency_seconds: 0.0,
            straggle_rate: 0.0,
            straggle_seconds: 0.0,
            error_rate: 0.0,
            is_stalled: false,
        }
    }
}

impl Condition {
    pub fn is_normal(self) -> bool {
        self.speed_share >= NORMAL_SPEED_SHARE
            && Self { speed_share: 1.0, ..self } == Self::default()
    }

    /// Returns options of `barrow fault set` that replace all earlier faults of the disk.
    pub fn format_options(self, healthy_bandwidth: f64) -> String {
        format!(
            "--bandwidth {:.0} --latency {:.0}ms --straggle-rate {} --straggle-delay {:.0}ms \
             --error-rate {} --stall={}",
            healthy_bandwidth * self.speed_share,
            self.latency_seconds * 1e3,
            self.straggle_rate,
            self.straggle_seconds * 1e3,
            self.error_rate,
            self.is_stalled,
        )
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { speed_share, latency_seconds, straggle_seconds, error_rate, .. } = *self;
        let straggle_percent = 100.0 * self.straggle_rate;
        let symptoms = [
            (speed_share < 1.0, format!("{:.0}% speed", 100.0 * speed_share)),
            (latency_seconds > 0.0, format!("latency {latency_seconds:.2} s")),
            (
                straggle_percent > 0.0,
                format!("{straggle_percent:.0}% {straggle_seconds:.1} s late"),
            ),
            (error_rate > 0.0 && error_rate < 1.0, format!("{:.1}% errors", 100.0 * error_rate)),
            (error_rate >= 1.0, "dead".to_owned()),
            (self.is_stalled, "stalled".to_owned()),
        ];
        let present = symptoms.into_iter().filter_map(|(applies, text)| applies.then_some(text));
        formatter.write_str(&present.collect::<Vec<_>>().join(" and "))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(tag = "kind", content = "period_seconds", rename_all = "snake_case")]
pub(super) enum Pattern {
    Constant,
    /// Present and absent in turn, each for this many seconds.
    Flapping(u32),
    /// Moves to the disk of the next node after this many seconds.
    Moving(u32),
}

/// A condition that affects at most one disk of a set at a time, and never ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Fault {
    pub set: usize,
    pub first_node: usize,
    pub start_second: u32,
    pub pattern: Pattern,
    pub condition: Condition,
}

impl Fault {
    /// Returns the node whose disk is affected in `second`.
    pub fn find_node(&self, second: u32) -> Option<usize> {
        let age = second.checked_sub(self.start_second)?;
        match self.pattern {
            Pattern::Constant => Some(self.first_node),
            Pattern::Flapping(period) => {
                (age / period).is_multiple_of(2).then_some(self.first_node)
            }
            Pattern::Moving(period) => Some((self.first_node + (age / period) as usize) % SET_SIZE),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { set, first_node, start_second, condition, .. } = self;
        write!(formatter, "set {set}, node {first_node}, from {start_second} s: {condition}")?;
        match self.pattern {
            Pattern::Constant => Ok(()),
            Pattern::Flapping(period) => write!(formatter, ", flapping every {period} s"),
            Pattern::Moving(period) => write!(formatter, ", moving every {period} s"),
        }
    }
}

/// A node is killed at the start of `seconds`, and started at their end.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Restart {
    pub node: usize,
    pub seconds: Range<u32>,
}

impl fmt::Display for Restart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Range { start, end } = self.seconds;
        write!(formatter, "node {} is down from {start} s to {end} s", self.node)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Schedule {
    pub faults: Vec<Fault>,
    pub restarts: Vec<Restart>,
    /// Stops each node in turn for this many seconds, when `barrow admin can-stop` allows it.
    pub rolling_downtime_seconds: Option<u32>,
}

impl Schedule {
    /// Returns the condition of the disk that `set` has on `node`. Of two faults the first applies.
    pub fn get_condition(&self, set: usize, node: usize, second: u32) -> Condition {
        let mut faults = self.faults.iter();
        let fault = faults.find(|fault| fault.set == set && fault.find_node(second) == Some(node));
        fault.map(|fault| fault.condition).unwrap_or_default()
    }

    pub fn has_restarts(&self) -> bool {
        !self.restarts.is_empty() || self.rolling_downtime_seconds.is_some()
    }

    /// The times of a rolling restart are not known in advance, so this ignores it.
    pub fn is_node_down(&self, node: usize, second: u32) -> bool {
        self.restarts
            .iter()
            .any(|restart| restart.node == node && restart.seconds.contains(&second))
    }

    /// Returns whether a disk is up and has a normal condition in each of the first `second_count`.
    pub fn is_always_normal(&self, set: usize, node: usize, second_count: u32) -> bool {
        self.rolling_downtime_seconds.is_none()
            && (0..second_count).all(|second| {
                !self.is_node_down(node, second)
                    && self.get_condition(set, node, second).is_normal()
            })
    }
}

impl fmt::Display for Schedule {
    /// Starts a new line for each entry.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.faults.iter().try_for_each(|fault| write!(formatter, "\n{fault}"))?;
        self.restarts.iter().try_for_each(|restart| write!(formatter, "\n{restart}"))?;
        self.rolling_downtime_seconds.iter().try_for_each(|seconds| {
            write!(formatter, "\neach node in turn drains, and is down for {seconds} s")
        })
    }
}
