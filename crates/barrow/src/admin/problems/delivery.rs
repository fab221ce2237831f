//! The webhooks and remotes that fail, or whose backlog is old.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_protocol::records::TargetKind;
use barrow_protocol::reports::{ClusterStatus, DeliveryBacklog, DeliveryFailure};

use super::{Problem, Severity};
use crate::admin::output::{escape_name, format_bytes};

/// As in the alerts `BarrowEventsDelayed` and `BarrowReplicationDelayed`.
const MAX_EVENT_AGE: Duration = Duration::from_mins(5);
const MAX_COPY_AGE: Duration = Duration::from_hours(4);

/// Returns the backlog of each target over all sets.
pub fn sum_backlogs(cluster: &ClusterStatus) -> Vec<DeliveryBacklog> {
    let mut totals = BTreeMap::new();
    for backlog in cluster.sets.iter().flat_map(|set| &set.delivery_backlogs) {
        totals
            .entry(&backlog.target)
            .and_modify(|total| *total += backlog)
            .or_insert(backlog.clone());
    }
    totals.into_values().collect()
}

pub fn describe_backlog(backlog: &DeliveryBacklog) -> String {
    let amount = match backlog.target.kind {
        TargetKind::Webhook => format!("{} events", backlog.event_count),
        TargetKind::Remote => format_bytes(backlog.bytes),
    };
    let age = humantime::format_duration(Duration::from_secs(backlog.age_seconds));
    format!("{amount} of {} keys pending, the oldest for {age}", backlog.key_count)
}

/// The key comes last, because it can be long. The age shows whether the target has recovered since.
fn describe_failure(node: &str, failure: &DeliveryFailure) -> String {
    let DeliveryFailure { error, key, age_seconds, .. } = failure;
    escape_name(&format!("last error {age_seconds} s ago on {node}: {error}; key {key}"))
}

pub fn list_delivery_problems(cluster: &ClusterStatus) -> impl Iterator<Item = Problem> {
    sum_backlogs(cluster).into_iter().filter_map(|backlog| {
        let failures = cluster.nodes.iter().flat_map(|node| node.delivery_failures.iter().map(move |it| (node, it)));
        let failure = failures.filter(|(_, it)| it.target == backlog.target).min_by_key(|(_, it)| it.age_seconds);
        let max_age = match backlog.target.kind {
            TargetKind::Webhook => MAX_EVENT_AGE,
            TargetKind::Remote => MAX_COPY_AGE,
        };
        let (condition, cause, next_step) = match failure {
            // An earlier failure belongs to work that has been delivered since.
            Some((node, failure)) if failure.age_seconds <= backlog.age_seconds => (
                "failing",
                format!("{}; {}", describe_backlog(&backlog), describe_failure(&node.name, failure)),
                "Repair the target or its section of the configuration file. Delivery resumes by itself.",
            ),
            _ if backlog.age_seconds >= max_age.as_secs() => (
                "delayed",
                describe_backlog(&backlog),
                "Check the speed of the target and of the link to it. For a remote, raise transfers_per_node.",
            ),
            _ => return None,
        };
        Some(Problem::new(Severity::Warning, backlog.target.to_string(), condition, cause, next_step))
    })
}
