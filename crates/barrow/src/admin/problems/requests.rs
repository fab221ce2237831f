//! The S3 requests that have failed recently.

use std::collections::BTreeMap;

use barrow_admin::calls::GatewayStatus;
use barrow_admin::traffic::FAILURE_WINDOW;
use barrow_protocol::reports::ClusterStatus;
use http::StatusCode;

use super::sets::get_space_advice;
use super::{Problem, Severity};

pub const SERVER_ERRORS: &str = "server errors";

/// Returns one problem for each HTTP status.
pub fn list_request_problems(
    cluster: &ClusterStatus,
    gateways: &[GatewayStatus],
) -> impl Iterator<Item = Problem> {
    let mut counts = BTreeMap::<u16, BTreeMap<&str, u64>>::new();
    for failure in gateways.iter().flat_map(|gateway| &gateway.traffic.recent_failures) {
        let operations = counts.entry(failure.status).or_default();
        *operations.entry(&failure.operation).or_default() += failure.count;
    }
    counts.into_iter().map(|(status, operations)| {
        let status = StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let next_step = match status {
            StatusCode::INSUFFICIENT_STORAGE => get_space_advice(cluster),
            StatusCode::SERVICE_UNAVAILABLE => {
                "Solve the problems of sets and nodes. Without any, see \"Overload\" in the runbook."
            }
            _ => "Search the nodes' logs for \"failed\", which gives each request's error.",
        };
        let operations = operations.iter().map(|(name, count)| format!("{count} {name}"));
        let (operations, seconds) = (Vec::from_iter(operations), FAILURE_WINDOW.as_secs());
        let cause = format!("{} got {status} in the last {seconds} s", operations.join(", "));
        Problem::new(Severity::Warning, "requests", SERVER_ERRORS, cause, next_step)
    })
}
