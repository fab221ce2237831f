//! The problems of wall clocks.

use std::time::Duration;

use barrow_protocol::reports::ClusterStatus;

use super::Problem;
use super::Severity::Warning;

/// A smaller difference only delays expiry by that long.
const MAX_UNCOUNTED_SECONDS: u64 = 3600;

pub fn list_clock_problems(cluster: &ClusterStatus) -> impl Iterator<Item = Problem> {
    let node_problems = cluster.nodes.iter().filter_map(|node| {
        let cause =
            format!("it is {} those of its peers", format_offset(node.clock_offset_seconds?));
        let next_step = "Check NTP on this node and on the others.";
        Some(Problem::new(Warning, &node.name, "clock differs", cause, next_step))
    });
    let differences = cluster.nodes.iter().filter_map(|node| node.uncounted_seconds);
    let largest = differences.max_by_key(|seconds| seconds.unsigned_abs());
    let largest = largest.filter(|seconds| seconds.unsigned_abs() > MAX_UNCOUNTED_SECONDS);
    node_problems.chain(largest.map(|seconds| {
        let cause = format!(
            "they are {} the time that a set has counted, so retention and expiry end late",
            format_offset(seconds)
        );
        let next_step = "Correct the clocks. If they are right, as after a long outage, run \
                         `barrow admin confirm-clock`.";
        Problem::new(Warning, "wall clocks", "unconfirmed", cause, next_step)
    }))
}

fn format_offset(seconds: i64) -> String {
    let distance = humantime::format_duration(Duration::from_secs(seconds.unsigned_abs()));
    format!("{distance} {}", if seconds > 0 { "ahead of" } else { "behind" })
}
