//! P7 and P8: the bounds of an overloaded node.

use super::Promise::{P7, P8};
use super::Report;
use crate::history::{Overload, SECOND, Time};

/// Allows for scheduling delays. Without its timeout, a request would wait three times as long.
const WAIT_TOLERANCE: Time = 9 * SECOND;

pub fn check_overload(overload: &Overload, report: &mut Report) {
    let Overload { permits, queue_limit, peak_permits, peak_queue_depth, .. } = *overload;
    let is_bounded = (1..=permits).contains(&peak_permits) && peak_queue_depth <= queue_limit;
    report.check_rule(
        P8,
        "the peak metrics are within the limits",
        is_bounded,
        (peak_permits, peak_queue_depth),
    );

    let body_periods = overload.attempts.iter().filter_map(|it| it.body_period.as_ref());
    for attempt in &overload.attempts {
        let is_consistent = (attempt.code == "SlowDown") == attempt.body_period.is_none();
        report.check_rule(
            P7,
            "a request gets either 100 Continue or SlowDown",
            is_consistent,
            attempt,
        );

        let decided_at = attempt.body_period.as_ref().map_or(attempt.period.end, |it| it.start);
        let is_prompt =
            decided_at - attempt.period.start <= overload.queue_timeout + WAIT_TOLERANCE;
        report.check_rule(P8, "no request waits past its timeout", is_prompt, attempt);

        let body_count = body_periods.clone().filter(|it| it.contains(&decided_at)).count();
        report.check_rule(
            P8,
            "bodies on the wire do not exceed the permits",
            body_count <= permits,
            attempt,
        );
    }
}
