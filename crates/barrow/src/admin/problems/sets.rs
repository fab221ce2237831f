//! The problems of whole sets.

use barrow_disk::DiskState;
use barrow_protocol::reports::{ClusterStatus, DiskStatus, Health, LoadStatus, SetStatus};
use barrow_types::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use super::Severity::{Critical, Notice, Warning};
use super::retirement::find_pending_reset;
use super::{NEARLY_FULL_FRACTION, Problem};
use crate::admin::output::{compute_used_fraction, format_fullness};

pub const NOT_ANSWERING: &str = "not answering";
pub const STARTING: &str = "starting";
pub const REFUSING_WRITES: &str = "refusing writes";
const RESTORE_DISKS: &str = "Bring back the set's nodes and disks, and erase none of them. If 5 \
                             are permanently lost, see \"Lost set\" in the runbook.";
const CHECK_LINKS: &str = "Its disks work, so erase none of them. If this lasts, check the network \
                           between the set's nodes.";
const REPLACE_DEAD_DISKS: &str = "Bring back the set's nodes and disks, or replace the dead ones. \
                                  Keep the old disks until status is healthy.";

pub fn list_set_problems(cluster: &ClusterStatus) -> Vec<Problem> {
    let mut disks_by_set = vec![Vec::new(); cluster.sets.len()];
    let answering_nodes = cluster.nodes.iter().filter(|node| node.error.is_none());
    for disk in answering_nodes.flat_map(|node| &node.disks) {
        if let Some(disks) = disks_by_set.get_mut(disk.set as usize) {
            disks.push(disk);
        }
    }
    let advice = get_space_advice(cluster);
    let list_problems = |(set, disks): (&SetStatus, Vec<&DiskStatus>)| {
        let reset = find_pending_reset(set);
        if let (None, Some(start)) = (&reset, find_start(set, &disks)) {
            return [Some(start), None];
        }
        let problem = reset.or_else(|| find_service_problem(set, &disks, advice));
        [problem, find_data_problem(set)]
    };
    cluster.sets.iter().zip(disks_by_set).flat_map(list_problems).flatten().collect()
}

/// Finds a set that serves no reads only because some of its `disks` have yet to finish their start.
fn find_start(set: &SetStatus, disks: &[&DiskStatus]) -> Option<Problem> {
    let is_starting = |disk: &&&DiskStatus| {
        matches!(disk.state, DiskState::Opening | DiskState::CatchingUp)
            && disk.error.is_none()
            && !disk.is_stalled
    };
    let starting_count = disks.iter().filter(is_starting).count();
    let working_count = disks.iter().filter(|disk| disk.is_working()).count();
    let will_serve = starting_count > 0 && starting_count + working_count >= READ_QUORUM;
    (set.live_disk_count < READ_QUORUM && will_serve).then(|| {
        let cause = format!("{starting_count} of its disks are opening or catching up");
        let next_step = "None yet. It serves once 8 of its disks have started.";
        Problem::new(Critical, format!("set {}", set.set), STARTING, cause, next_step)
    })
}

/// Returns whether an empty disk in place of a dead one would get all of its data from the others.
pub fn can_rebuild_disks(set: &SetStatus) -> bool {
    set.live_disk_count >= READ_QUORUM && set.health != Health::Unknown && !has_unreadable_data(set)
}

fn has_unreadable_data(set: &SetStatus) -> bool {
    let histograms = [set.objects_by_live_holders, set.uploads.count_examined()];
    histograms.iter().flat_map(|counts| &counts[..READ_QUORUM]).any(|&count| count > 0)
}

pub fn is_nearly_full(load: LoadStatus) -> bool {
    compute_used_fraction(load.free_bytes, load.capacity_bytes) >= NEARLY_FULL_FRACTION
}

/// Returns whether some data of the set cannot lose another holder, or that is unknown.
pub fn may_need_every_disk(set: &SetStatus) -> bool {
    set.health > Health::Degraded
}

/// More nodes help only while new keys have no set with space.
pub fn get_space_advice(cluster: &ClusterStatus) -> &'static str {
    if cluster.sets.iter().any(|set| set.load.free_bytes > 0 && !is_nearly_full(set.load))
        && cluster.sets.iter().any(|set| is_nearly_full(set.load))
    {
        "Delete objects or versions of the full sets, or abort their abandoned uploads. New keys go \
         to other sets, but a key that exists stays on its set, so more nodes do not help."
    } else {
        "Delete objects, abort abandoned uploads, or add nodes. Added nodes take only new keys."
    }
}

/// Returns false for a disk that has failed, hangs, or is known to lack its records.
fn may_have_state(disk: &DiskStatus) -> bool {
    let is_opening = disk.state == DiskState::Opening && disk.error.is_none();
    disk.is_working() || (is_opening || disk.state == DiskState::CatchingUp) && !disk.is_stalled
}

fn is_writable(disk: &DiskStatus) -> bool {
    disk.is_working() && !disk.is_full
}

fn find_service_problem(
    set: &SetStatus,
    disks: &[&DiskStatus],
    space_advice: &'static str,
) -> Option<Problem> {
    let writable_count = disks.iter().filter(|disk| is_writable(disk)).count();
    // Reports are taken at different times, and a disk keeps the error of its last try to catch up.
    let intact_count = disks.iter().filter(|disk| may_have_state(disk)).count();
    let outage_advice = if intact_count >= READ_QUORUM { CHECK_LINKS } else { RESTORE_DISKS };
    let (live_count, load) = (set.live_disk_count, set.load);
    let fullness = format_fullness(load.free_bytes, load.capacity_bytes);
    let (severity, condition, cause, next_step) = if !set.has_answered {
        let cause = "none of its disks reports, so its objects and uploads are not counted";
        (Critical, NOT_ANSWERING, cause.to_owned(), outage_advice)
    } else if live_count < READ_QUORUM {
        let cause =
            format!("{live_count} of {SET_SIZE} disks are live, and reads need {READ_QUORUM}");
        (Critical, NOT_ANSWERING, cause, outage_advice)
    } else if load.is_full && live_count >= WRITE_QUORUM {
        (Critical, REFUSING_WRITES, "two or more of its disks are full".to_owned(), space_advice)
    } else if let count @ ..WRITE_QUORUM = writable_count.min(live_count) {
        let cause =
            format!("{count} of {SET_SIZE} disks can store shards, and writes need {WRITE_QUORUM}");
        let next_step = if can_rebuild_disks(set) { REPLACE_DEAD_DISKS } else { RESTORE_DISKS };
        (Critical, REFUSING_WRITES, cause, next_step)
    } else if live_count == WRITE_QUORUM {
        let cause =
            format!("{live_count} of {SET_SIZE} disks are live, so one more failure stops writes");
        let next_step =
            "Stop planned work. Bring back the set's other disks, or replace the dead ones.";
        (Critical, "last write quorum", cause, next_step)
    } else if is_nearly_full(load) {
        (Warning, "nearly full", fullness, space_advice)
    } else {
        return None;
    };
    Some(Problem::new(severity, format!("set {}", set.set), condition, cause, next_step))
}

fn get_risk_advice(set: &SetStatus) -> &'static str {
    if set.live_disk_count < SET_SIZE {
        "Stop planned work, and bring back the disks that have data. `barrow admin at-risk` lists \
         the keys."
    } else if has_unreadable_data(set) {
        "`barrow admin at-risk` lists the keys. If any are lost, keep the set's old disks, and see \
         \"Restore lost objects\" in the runbook."
    } else {
        "Stop planned work until repair has restored them. `barrow admin at-risk` lists the keys."
    }
}

fn find_data_problem(set: &SetStatus) -> Option<Problem> {
    let [object_count, upload_count] = [set.objects_by_live_holders, set.uploads.count_examined()]
        .map(|histogram| histogram[..WRITE_QUORUM].iter().sum::<u64>());
    let (severity, condition, cause, next_step) = match set.health {
        Health::AtRisk if object_count + upload_count > 0 => {
            let cause = format!(
                "{object_count} objects and {upload_count} uploads have fewer than \
                 {WRITE_QUORUM} live holders"
            );
            (Critical, "at risk", cause, get_risk_advice(set))
        }
        Health::Unknown if set.has_answered => {
            let cause =
                "too many of its disks are still checking their files or cannot write".to_owned();
            (Warning, "unknown", cause, "Wait, and stop no other node.")
        }
        _ if set.failing_repair_count > 0 => {
            let cause = format!("holders that cannot be restored: {}", set.failing_repair_count);
            let next_step = "`barrow admin verify BUCKET/KEY` lists an object's damaged shards.";
            (Warning, "repair failing", cause, next_step)
        }
        Health::Degraded if set.has_pending_checks => {
            let cause = "some of its disks have not confirmed that they have all of their files";
            (Notice, "unconfirmed", cause.to_owned(), "None. The disks check them by themselves.")
        }
        _ => return None,
    };
    Some(Problem::new(severity, format!("set {}", set.set), condition, cause, next_step))
}
