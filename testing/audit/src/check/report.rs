//! What a history covers, how often each rule was checked, and the violations.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Debug, Display};

use anyhow::{Result, ensure};

use super::Promise;
use crate::history::{Competitor, Event, Request};

const SHARD_COMBINATION_COUNT: usize = 495;
const HOLDER_SAMPLES: &str = "samples of recorded holders";
const COMPLETED_VERSIONS: &str = "COMPLETED versions of a killed site";
/// From this size the store writes and checks shards as it does those of masters.
const LARGE_PART_SIZE: u64 = 8 << 20;
const MAX_PRINTED_VIOLATIONS: usize = 3;

#[derive(Default)]
pub struct Report {
    rules: BTreeMap<(Promise, &'static str), RuleResult>,
    event_counts: BTreeMap<String, usize>,
    /// Cases that every run must contain, and this one does not.
    coverage_gaps: Vec<String>,
}

#[derive(Default)]
struct RuleResult {
    check_count: usize,
    violations: Vec<String>,
}

impl Report {
    pub(super) fn new(events: &[Event]) -> Self {
        let mut report = Self::default();
        let mut combinations = BTreeSet::new();
        for event in events {
            if let Event::ShardLoss { shard_indexes, .. } = event {
                combinations.insert(shard_indexes);
            }
            if let Event::Call(call) = event
                && call.is_success()
                && matches!(&call.request, Request::UploadPart { body, .. } if body.size >= LARGE_PART_SIZE)
            {
                let category =
                    format!("acknowledged parts of {} MiB or more", LARGE_PART_SIZE >> 20);
                *report.event_counts.entry(category).or_default() += 1;
            }
            if let Some(category) = categorize_event(event) {
                *report.event_counts.entry(category).or_default() += 1;
            }
        }
        let races = Competitor::ALL.into_iter().flat_map(|competitor| {
            [true, false].map(|has_complete_won| Event::Race { competitor, has_complete_won })
        });
        let categories = races
            .filter_map(|race| categorize_event(&race))
            .chain([HOLDER_SAMPLES, COMPLETED_VERSIONS].map(str::to_owned));
        report.coverage_gaps =
            categories.filter(|it| !report.event_counts.contains_key(it)).collect();
        if combinations.len() != SHARD_COMBINATION_COUNT {
            report.coverage_gaps.push(format!("all {SHARD_COMBINATION_COUNT} losses of 4 shards"));
        }
        report
    }

    /// Fails if a rule is violated, or if the history lacks a required case.
    pub fn require_success(&self) -> Result<()> {
        let violated_rules = self.list_violated_rules();
        ensure!(violated_rules.is_empty(), "the history violates {violated_rules:?}");
        ensure!(self.coverage_gaps.is_empty(), "the history lacks {:?}", self.coverage_gaps);
        Ok(())
    }

    pub(super) fn check_rule(
        &mut self,
        promise: Promise,
        rule: &'static str,
        is_satisfied: bool,
        evidence: impl Debug,
    ) {
        let result = self.rules.entry((promise, rule)).or_default();
        result.check_count += 1;
        if !is_satisfied {
            result.violations.push(format!("{evidence:?}"));
        }
    }

    pub(super) fn list_violated_rules(&self) -> Vec<(Promise, &'static str)> {
        let violated = self.rules.iter().filter(|(_, result)| !result.violations.is_empty());
        violated.map(|(&rule, _)| rule).collect()
    }
}

fn categorize_event(event: &Event) -> Option<String> {
    Some(match event {
        Event::Call(call) => format!("calls: {}", call.get_code()),
        Event::Race { competitor, has_complete_won: true } => {
            format!("races: Complete beats {competitor:?}")
        }
        Event::Race { competitor, .. } => format!("races: {competitor:?} beats Complete"),
        Event::ShardLoss { .. } => "losses of 4 shards".to_owned(),
        Event::ObjectLoss(_) => {
            "objects that lost so many holders that fewer than 8 remained".to_owned()
        }
        Event::UploadLoss { .. } => "open uploads with fewer than 8 shards of a part".to_owned(),
        Event::SampledHolders { .. } => HOLDER_SAMPLES.to_owned(),
        Event::CompletedVersion { .. } => COMPLETED_VERSIONS.to_owned(),
        Event::StateLoss { .. } => "wipes and rollbacks".to_owned(),
        _ => return None,
    })
}

impl Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for ((promise, rule), result) in &self.rules {
            for evidence in result.violations.iter().take(MAX_PRINTED_VIOLATIONS) {
                writeln!(formatter, "VIOLATION of {promise:?} ({rule}): {evidence}\n")?;
            }
        }
        for (category, count) in &self.event_counts {
            writeln!(formatter, "{count:>8}  {category}")?;
        }
        writeln!(formatter, "\n  checks  violations  promise")?;
        for ((promise, rule), RuleResult { check_count, violations }) in &self.rules {
            writeln!(formatter, "{check_count:>8}  {:>10}  {promise:?}: {rule}", violations.len())?;
        }
        Ok(())
    }
}
