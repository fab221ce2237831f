//! Decides what needs an operator's attention, for both `status` and the dashboard.

mod clocks;
pub mod delivery;
mod hardware;
mod moves;
mod requests;
mod retirement;
mod sets;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use barrow_admin::calls::GatewayStatus;
use barrow_protocol::reports::{ClusterStatus, ConfigurationStatus, Health};
use serde::Serialize;

use super::access::{list_configuration_differences, list_configured_revoked_keys};

/// A disk or set is nearly full from this share on, as in the alert `BarrowSetNearlyFull`.
const NEARLY_FULL_FRACTION: f64 = 0.85;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Needs no action yet.
    Notice,
    Warning,
    /// Data is at risk, or some keys cannot be read or written.
    Critical,
}

#[derive(Debug, Serialize)]
pub struct Problem {
    pub severity: Severity,
    /// A node's name, a disk's id, `set N`, or what else has the problem.
    pub subject: String,
    pub condition: String,
    /// Where the disk is mounted on its node.
    pub path: Option<String>,
    /// The set of the disk.
    pub set: Option<u32>,
    pub cause: String,
    pub next_step: &'static str,
}

impl Problem {
    fn new(
        severity: Severity,
        subject: impl Into<String>,
        condition: impl Into<String>,
        cause: impl Into<String>,
        next_step: &'static str,
    ) -> Self {
        let (subject, condition, cause) = (subject.into(), condition.into(), cause.into());
        Self { severity, subject, condition, path: None, set: None, cause, next_step }
    }
}

/// Everything but the next step.
impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.subject, self.condition)?;
        match (&self.path, self.set) {
            (Some(path), Some(set)) => write!(formatter, " ({path}, set {set})")?,
            (Some(path), None) => write!(formatter, " ({path})")?,
            (None, _) => {}
        }
        write!(formatter, ": {}", self.cause)
    }
}

/// Returns the most severe problems first. `rpc_addresses` has them by the names of their nodes.
pub fn list_problems(
    cluster: &ClusterStatus,
    gateways: &[GatewayStatus],
    rpc_addresses: &BTreeMap<String, String>,
) -> Vec<Problem> {
    let mut problems = sets::list_set_problems(cluster);
    problems.extend(requests::list_request_problems(cluster, gateways));
    problems.extend(hardware::list_hardware_problems(cluster, gateways, rpc_addresses));
    problems.extend(moves::list_move_problems(cluster));
    problems.extend(delivery::list_delivery_problems(cluster));
    problems.extend(list_configuration_problems(&cluster.configuration));
    problems.extend(clocks::list_clock_problems(cluster));
    problems.extend(retirement::list_retired_data(cluster));
    problems.extend(retirement::find_unconfirmed_records(&cluster.configuration));
    problems.sort_by_key(|problem| Reverse(problem.severity));
    problems
}

fn list_configuration_problems(status: &ConfigurationStatus) -> impl Iterator<Item = Problem> {
    let differences = list_configuration_differences(status).into_iter().map(|cause| {
        let next_step = "Copy the right file and its secrets to these nodes. Reload them for a key \
                         or secret, and restart them for any other setting.";
        Problem::new(Severity::Warning, "configuration", "differs", cause, next_step)
    });
    differences.chain(list_configured_revoked_keys(status).into_iter().map(|cause| {
        let next_step = "Remove the key from the file on these nodes, and reload them.";
        Problem::new(Severity::Notice, "revoked key", "still configured", cause, next_step)
    }))
}

/// The state of the cluster in a few words. Health alone covers only redundancy.
#[derive(Debug, Serialize)]
pub struct Headline {
    pub text: String,
    /// `None` if the cluster is healthy.
    pub severity: Option<Severity>,
}

pub fn create_headline(health: Health, problems: &[Problem]) -> Headline {
    let (label, health_severity) = match health {
        Health::Healthy => (None, None),
        Health::Degraded => (Some("degraded"), Some(Severity::Warning)),
        Health::Unknown => (Some("unknown"), Some(Severity::Critical)),
        Health::AtRisk => (Some("at risk"), Some(Severity::Critical)),
    };
    let symptoms = [
        (sets::NOT_ANSWERING, "sets not answering"),
        (sets::STARTING, "sets starting"),
        (sets::REFUSING_WRITES, "refusing writes"),
        (requests::SERVER_ERRORS, "requests failing"),
    ];
    let symptoms = symptoms.into_iter().filter_map(|(condition, label)| {
        problems.iter().any(|problem| problem.condition == condition).then_some(label)
    });
    let severities = problems.iter().map(|problem| problem.severity);
    let severity =
        severities.filter(|&severity| severity > Severity::Notice).max().max(health_severity);
    let text = match Vec::from_iter(label.into_iter().chain(symptoms)).join(", ") {
        text if !text.is_empty() => text,
        _ => if severity.is_some() { "needs attention" } else { "healthy" }.to_owned(),
    };
    Headline { text, severity }
}
