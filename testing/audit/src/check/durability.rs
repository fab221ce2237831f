//! P1, P3, P4 and the status, against the files on the disks.

use std::collections::BTreeMap;
use std::ops::Range;

use barrow_types::ObjectKey;

use super::{Promise, Report};
use crate::history::{
    Call, Event, Files, GRACE_PERIOD, Nodes, ObjectFiles, Request, SECOND, Status, Time,
};
use crate::{READ_QUORUM, TOLERATED_LOSSES, WRITE_QUORUM};

/// How long the status may wait. It covers the parts that were acknowledged before it began.
const MAX_STATUS_WAIT: Time = 30 * SECOND;

pub fn check_files(events: &[Event], calls: &[&Call], report: &mut Report) {
    let mut calls_by_key = BTreeMap::<_, Vec<_>>::new();
    for &call in calls {
        calls_by_key.entry(&call.key).or_default().push(call);
    }
    for call in calls.iter().filter(|call| call.is_success()) {
        let Some(files) = &call.files else { continue };
        let (promise, rule, holders) = match (&call.request, &files.part_holders[..]) {
            (Request::UploadPart { .. }, [holders]) => {
                (Promise::P1, "9 disks have an acknowledged part", holders)
            }
            _ => (Promise::P3, "9 disks have every part and the manifest", &files.object_holders),
        };
        let key_calls = &calls_by_key[&call.key];
        // A repeated Complete reports what the first one did.
        let is_repeatable = matches!(call.request, Request::Complete { .. });
        let identical =
            key_calls.iter().filter(|other| is_repeatable && other.request == call.request);
        let start = identical.map(|other| other.start).fold(call.start, Time::min);
        let is_durable = has_quorum(events, holders, start..files.end)
            || key_calls.iter().any(|other| {
                other.request != call.request && can_release_files(other, start, files)
            });
        report.check_rule(promise, rule, is_durable, call);
    }
}

/// Unlike [`check_files`], this excuses no disk that lost its state during the request.
pub fn check_holders(key: &ObjectKey, recorded: &Nodes, files: &Files, report: &mut Report) {
    report.check_rule(
        Promise::P3,
        "9 holders are recorded, and each has the object's files",
        recorded.len() >= WRITE_QUORUM && recorded.is_subset(&files.object_holders),
        (key, recorded, files),
    );
}

/// Excuses a recorded holder only for its own state loss, after the publishing request began and
/// after the latest recovery.
pub fn check_sampled_holders(
    events: &[Event],
    calls: &[&Call],
    object: &ObjectFiles,
    recorded: &Nodes,
    report: &mut Report,
) {
    let end = object.files.end;
    let write_start = list_writes(calls, object).iter().map(|call| call.start).min().unwrap_or(0);
    let recovery_ends = events.iter().filter_map(|event| match event {
        Event::Recovery { period, is_healthy: true } if period.end < end => Some(period.end),
        _ => None,
    });
    let lost_nodes = list_state_losses(events, &(recovery_ends.fold(write_start, Time::max)..end));
    report.check_rule(
        Promise::P3,
        "a recorded holder has the object's files, or has lost state since",
        (recorded - &lost_nodes).is_subset(&object.files.object_holders),
        (object, recorded),
    );
}

fn list_writes<'a>(calls: &[&'a Call], object: &ObjectFiles) -> Vec<&'a Call> {
    let is_write = |call: &&Call| {
        call.key == object.key && call.request.compute_object_etag().as_ref() == Some(&object.etag)
    };
    calls.iter().copied().filter(is_write).collect()
}

/// An object may be lost only if, before its first repair, fewer than 8 of its holders survived.
pub fn check_object_loss(
    events: &[Event],
    calls: &[&Call],
    object: &ObjectFiles,
    report: &mut Report,
) {
    let writes = list_writes(calls, object);
    let period = writes.iter().map(|call| call.start).min().unwrap_or(0)..object.files.end;
    let was_repaired = events.iter().any(|event| matches!(event, Event::Recovery { period: recovery, .. } if period.contains(&recovery.end)));
    let lost_nodes = list_state_losses(events, &period);
    let had_survivors = writes
        .iter()
        .filter(|call| call.is_success())
        .filter_map(|call| call.files.as_ref())
        .any(|files| (&files.object_holders - &lost_nodes).len() >= READ_QUORUM);
    let is_explained =
        !was_repaired && !had_survivors && has_quorum(events, &object.files.object_holders, period);
    report.check_rule(
        Promise::P4,
        "an object is lost only with its holders",
        is_explained,
        (object, writes),
    );
}

pub fn check_upload_loss(
    events: &[Event],
    calls: &[&Call],
    time: Time,
    upload_id: &str,
    report: &mut Report,
) {
    let is_in_upload = |call: &&Call| call.request.get_upload_id() == Some(upload_id);
    let calls: Vec<_> = calls.iter().copied().filter(is_in_upload).collect();
    let is_explained = calls.iter().any(|call| can_attempt_be_lost(events, &calls, call, time));
    report.check_rule(Promise::P1, "a part is lost only with its holders", is_explained, upload_id);
}

/// A part may have fewer than 8 shards at `time` only if no attempt of it was acknowledged, or if fewer
/// than 8 of its holders survived until a healthy status counted it.
pub fn can_attempt_be_lost(
    events: &[Event],
    upload_calls: &[&Call],
    call: &Call,
    time: Time,
) -> bool {
    let Request::UploadPart { number, .. } = call.request else { return false };
    let counted_period = call.end + MAX_STATUS_WAIT..time;
    let was_repaired = events.iter().any(|event| {
        let Event::Recovery { period, .. } = event else { return false };
        counted_period.contains(&period.end) || (call.end <= period.start && period.end < time)
    });
    let lost_nodes = list_state_losses(events, &(call.start..time));
    let mut holders = call.files.iter().flat_map(|files| &files.part_holders);
    let is_acknowledged = upload_calls.iter().any(|it| {
        it.is_success()
            && matches!(it.request, Request::UploadPart { number: other, .. } if other == number)
    });
    // Beside an acknowledged attempt, another one wins only after 9 commits.
    let may_lack_shards = lost_nodes.len() > WRITE_QUORUM - READ_QUORUM || !is_acknowledged;
    !was_repaired
        && (call.is_outcome_unknown() && may_lack_shards
            || holders.any(|holders| (holders - &lost_nodes).len() < READ_QUORUM))
}

/// Returns whether `holders` are 9 together with the disks that lost their state during `period`.
pub fn has_quorum(events: &[Event], holders: &Nodes, period: Range<Time>) -> bool {
    holders.len() >= WRITE_QUORUM
        || (holders | &list_state_losses(events, &period)).len() >= WRITE_QUORUM
}

pub fn list_state_losses(events: &[Event], period: &Range<Time>) -> Nodes {
    let losses = events.iter().filter_map(|event| match event {
        Event::StateLoss { period: loss, nodes }
            if loss.start < period.end && period.start < loss.end =>
        {
            Some(nodes)
        }
        _ => None,
    });
    losses.flatten().copied().collect()
}

/// Returns whether `call` may have turned a write from `write_start` into garbage, a whole grace
/// period before `files` were listed.
fn can_release_files(call: &Call, write_start: Time, files: &Files) -> bool {
    use Request::{Abort, Complete, Delete, DeleteBucket, Put};
    matches!(call.request, Put { .. } | Complete { .. } | Abort { .. } | Delete | DeleteBucket)
        && call.get_effect_deadline() > Some(write_start)
        && call.start.max(write_start) + GRACE_PERIOD < files.end
}

pub fn check_availability(call: &Call, report: &mut Report) {
    if call.needs_answer {
        report.check_rule(Promise::P4, "8 holders answer a read", !call.is_retryable(), call);
    }
}

pub fn check_status(status: &Status, report: &mut Report) {
    let min_exit_code = match status.stopped_node_count {
        0 if status.has_lost_object => 2,
        0 => i32::from(!status.incomplete_keys.is_empty()),
        1..TOLERATED_LOSSES => 1,
        _ => 2,
    };
    let promise = Promise::Status;
    report.check_rule(
        promise,
        "the exit status shows lost redundancy",
        status.exit_code >= min_exit_code,
        status,
    );
    // Exit status 2 includes "unknown", which has no counts.
    let is_counted =
        status.exit_code == 2 || status.degraded_objects >= status.incomplete_keys.len();
    report.check_rule(promise, "every object that lacks a file is counted", is_counted, status);
}
