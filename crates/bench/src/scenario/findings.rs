//! The figures of one scenario, and whether they meet their targets.

use std::fmt;

use console::style;
use serde::Serialize;

use crate::recording::{Outcome, Recording};
use crate::report::Report;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Limit {
    AtLeast(f64),
    AtMost(f64),
}

#[derive(Serialize)]
struct Figure {
    name: String,
    value: f64,
    target: Option<Limit>,
    meets_target: bool,
}

#[derive(Serialize)]
pub(super) struct Findings {
    pub scenario: String,
    figures: Vec<Figure>,
    report: Report,
}

impl Findings {
    /// Starts with the targets that no request fails and that every master reads back.
    pub fn new(recording: &Recording) -> Self {
        let mut findings = Self::allowing_failures(recording);
        let failure_count = recording.failed_requests.values().sum::<u64>() as f64;
        findings.check_figure(
            "Requests failed after 3 attempts",
            failure_count,
            Limit::AtMost(0.0),
        );
        findings
    }

    /// Starts with only the target that every completed master reads back.
    pub fn allowing_failures(recording: &Recording) -> Self {
        let report = Report::new(recording, None);
        let mut findings = Self { scenario: String::new(), figures: Vec::new(), report };
        let count_masters = |outcome| recording.list_masters(outcome).count() as f64;
        let lost_count = count_masters(Outcome::Corrupt) + count_masters(Outcome::Unreadable);
        findings.check_figure("Masters corrupt or unreadable", lost_count, Limit::AtMost(0.0));
        findings
    }

    /// Adds a figure that has no target.
    pub fn add_figure(&mut self, name: &str, value: f64) {
        self.figures.push(Figure {
            name: name.to_owned(),
            value,
            target: None,
            meets_target: true,
        });
    }

    /// Adds a figure with its target. NaN, the result of measuring nothing, misses every target.
    pub fn check_figure(&mut self, name: &str, value: f64, target: Limit) {
        let meets_target = match target {
            Limit::AtLeast(minimum) => value >= minimum,
            Limit::AtMost(maximum) => value <= maximum,
        };
        self.figures.push(Figure {
            name: name.to_owned(),
            value,
            target: Some(target),
            meets_target,
        });
    }

    /// Adds `value` as a percentage of `reference`, without a target.
    pub fn add_share(&mut self, name: &str, value: f64, reference: f64) {
        self.add_figure(name, compute_percent(value, reference));
    }

    /// Adds `value` as a percentage of `reference`, with the target `min_percent`.
    pub fn check_share(&mut self, name: &str, value: f64, reference: f64, min_percent: f64) {
        self.check_figure(name, compute_percent(value, reference), Limit::AtLeast(min_percent));
    }

    pub fn meets_targets(&self) -> bool {
        self.figures.iter().all(|figure| figure.meets_target)
    }
}

fn compute_percent(value: f64, reference: f64) -> f64 {
    if reference > 0.0 { 100.0 * value / reference } else { f64::NAN }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\n{}\n", self.report)?;
        for Figure { name, value, target, meets_target } in &self.figures {
            let verdict = if *meets_target { style("met").green() } else { style("MISSED").red() };
            write!(formatter, "{name:<58}{:>9}", (value * 100.0).round() / 100.0)?;
            match target {
                Some(Limit::AtLeast(minimum)) => writeln!(formatter, "  >= {minimum:<5}{verdict}"),
                Some(Limit::AtMost(maximum)) => writeln!(formatter, "  <= {maximum:<5}{verdict}"),
                None => writeln!(formatter),
            }?;
        }
        Ok(())
    }
}
