//! The problems of spares, and the moves in progress.

use std::time::Duration;

use barrow_protocol::reports::{
    ClusterStatus, Departure, DrainStatus, MoveStatus, NodeStatus, Obstacle, SpareState,
    SpareStatus, Takeover,
};
use barrow_types::MoveCause;

use super::Severity::{Notice, Warning};
use super::{Problem, Severity};
use crate::admin::drain::{describe_drain, is_disk_selected, is_replaced};

const RESUME: &str = "Run `barrow admin resume-spares` once the planned work has ended.";
const REPLACE_SPARE: &str =
    "Replace the disk, and mount an empty file system at this path. It then becomes a spare.";
const RESTORE_DRAIN: &str =
    "Bring back the disk and its target, or `barrow admin drain --cancel` it.";
const ADD_SPARES: &str = "Replace the failed disks, which then become spares, or add spares; see \
                          \"Spares\" in the runbook.";

pub fn list_move_problems(cluster: &ClusterStatus) -> Vec<Problem> {
    let moves = &cluster.moves;
    let mut problems = Vec::from_iter(find_supply_problem(moves));
    problems.extend(describe_set_creation(moves));
    if moves.spare_count > 0 {
        problems.extend(moves.takeovers.iter().filter_map(|entry| describe_takeover(moves, entry)));
    }
    problems.extend(describe_coverage(moves));
    problems.extend(moves.drains.iter().map(describe_drain_problem));
    problems.extend(moves.concentrated_disks.iter().map(|disk| {
        let cause = "the loss of its node or rack now costs its set more disks than planned";
        let next_step = "None. Its member moves again once another node or rack has a spare.";
        Problem::new(Notice, disk, "lower tolerance", cause, next_step)
    }));
    for node in &cluster.nodes {
        if moves.drained_nodes.contains(&node.name) {
            problems.extend(list_drained_node_problems(cluster, node));
        } else {
            problems.extend(node.spares.iter().filter_map(|it| find_spare_problem(cluster, it)));
        }
    }
    problems
}

/// A node that has been switched off reports no spares, but its departures remain.
fn list_drained_node_problems(cluster: &ClusterStatus, node: &NodeStatus) -> Vec<Problem> {
    let name = &node.name;
    let needed = cluster.moves.departures.iter().filter(|departure| {
        is_disk_selected(std::slice::from_ref(name), &departure.disk)
            && !is_replaced(cluster, departure)
    });
    let mut problems = Vec::from_iter(needed.map(describe_needed_disk));
    if problems.is_empty() && node.disks.is_empty() && node.error.is_none() {
        // Only that command waits for a verdict, and looks for data from before a reset.
        let next_step = "Switch it off once `barrow admin drain NODE --wait` confirms that.";
        let cause = "other disks have taken over its members";
        problems.push(Problem::new(Notice, name, "drained", cause, next_step));
    }
    problems
}

fn describe_needed_disk(Departure { disk, target, .. }: &Departure) -> Problem {
    let cause = format!("its member has moved to {target}, which is being filled");
    let next_step =
        "Keep the disk and its node running until then. Its shards may still be needed.";
    Problem::new(Notice, disk, "still needed", cause, next_step)
}

fn find_supply_problem(moves: &MoveStatus) -> Option<Problem> {
    if moves.is_suspended {
        let cause = "no spare takes over from a disk that is out of service";
        return Some(Problem::new(Warning, "spares", "suspended", cause, RESUME));
    }
    // The same share as in the alert `BarrowSparesLow`.
    (2 * (moves.ready_spare_count + moves.reserved_spare_count) < moves.spare_count).then(|| {
        let cause = format!("{} of {} are ready", moves.ready_spare_count, moves.spare_count);
        Problem::new(Warning, "spares", "running out", cause, ADD_SPARES)
    })
}

fn describe_coverage(moves: &MoveStatus) -> Option<Problem> {
    let (first, others) = moves.uncovered_nodes.split_first()?;
    let cause = match others.len() {
        0 => format!("if {first} died, some of its members would get none"),
        count => format!(
            "if {first} or one of {count} other nodes died, some of its members would get none"
        ),
    };
    let next_step =
        "Add spares, above all in the racks of those nodes; see \"Spares\" in the runbook.";
    Some(Problem::new(Notice, "spares", "too few", cause, next_step))
}

fn describe_set_creation(moves: &MoveStatus) -> Option<Problem> {
    let progress = format!("{} more will be formed from spares", moves.pending_set_count);
    (moves.pending_set_count > 0).then(|| match &moves.set_obstacle {
        Some(obstacle) => {
            let next_step =
                "Restore the failed nodes and disks, or run `barrow admin create-sets --cancel`.";
            Problem::new(Warning, "new sets", "waiting", obstacle.clone(), next_step)
        }
        None => Problem::new(Notice, "new sets", "pending", progress, "None."),
    })
}

fn describe_takeover(moves: &MoveStatus, takeover: &Takeover) -> Option<Problem> {
    let Takeover { disk, target, obstacle, .. } = takeover;
    let Some(obstacle) = obstacle else {
        let delay = humantime::format_duration(Duration::from_secs(moves.spare_delay_seconds));
        let cause =
            format!("{} takes over once it has been out of service for {delay}", target.as_ref()?);
        let next_step =
            "None. Before planned work that takes longer, run `barrow admin suspend-spares`.";
        return Some(Problem::new(Notice, disk, "spare pending", cause, next_step));
    };
    let (severity, next_step) = get_advice(*obstacle);
    let condition = if severity == Notice { "spare pending" } else { "no takeover" };
    let problem = Problem::new(severity, disk, condition, obstacle.to_string(), next_step);
    (*obstacle != Obstacle::Suspended).then_some(problem)
}

fn describe_drain_problem(drain: &DrainStatus) -> Problem {
    let (severity, next_step) = match (drain.obstacle, &drain.error) {
        (Some(obstacle), _) => get_advice(obstacle),
        (None, Some(_)) => (Warning, RESTORE_DRAIN),
        (None, None) => (Notice, "None. The drain finishes by itself."),
    };
    Problem::new(severity, &drain.disk, "draining", describe_drain(drain), next_step)
}

fn get_advice(obstacle: Obstacle) -> (Severity, &'static str) {
    let next_step = match obstacle {
        Obstacle::BlankPeer | Obstacle::EarlierMove => {
            return (Notice, "None. The members of a set move one at a time.");
        }
        Obstacle::Suspended => RESUME,
        Obstacle::SeveralSilentNodes => {
            "Bring back the nodes. If one is lost, `barrow admin drain NODE` moves its members."
        }
        Obstacle::TooFewPeers | Obstacle::NoDecidingSet => {
            "Bring back the other disks, or replace the dead ones in their bays."
        }
        Obstacle::SourceNeeded => {
            "Bring back the other disks, or replace the dead ones in their bays, and wait for repair."
        }
        Obstacle::PartsNeeded => {
            "Bring back the disk, or abort the uploads that `barrow admin at-risk` lists."
        }
        Obstacle::NoSpare
        | Obstacle::SparesTooSmall
        | Obstacle::SparesTooClose
        | Obstacle::SparesReserved => ADD_SPARES,
        Obstacle::TargetUnusable => RESTORE_DRAIN,
        Obstacle::TargetFull => {
            "Add a larger spare, delete objects of its set, or `barrow admin drain --cancel` it."
        }
    };
    (Warning, next_step)
}

fn find_spare_problem(cluster: &ClusterStatus, spare: &SpareStatus) -> Option<Problem> {
    let departure = cluster.moves.departures.iter().find(|departure| departure.disk == spare.id);
    let error = spare.error.clone().unwrap_or_default();
    let (severity, condition, cause, next_step) = match (spare.state, departure) {
        (SpareState::Ready | SpareState::Receiving | SpareState::Erasing, _) => return None,
        (_, Some(departure)) if !is_replaced(cluster, departure) => {
            return Some(Problem { path: spare.path.clone(), ..describe_needed_disk(departure) });
        }
        (SpareState::Vacated | SpareState::Foreign, _) if !spare.retired_sets.is_empty() => {
            let sets = Vec::from_iter(spare.retired_sets.iter().map(u32::to_string)).join(", ");
            let cause = format!("it has data from before the reset of set {sets}");
            let next_step = "Keep the disk for `barrow admin salvage`, until `barrow admin \
                             erase-retired` has erased that data.";
            (Notice, "old data", cause, next_step)
        }
        (SpareState::Vacated, Some(departure)) => {
            let cause = format!("{} has taken over its member", departure.target);
            match departure.cause {
                MoveCause::DiskFault => {
                    let next_step = "It has failed before, so replace it. An empty file system at \
                                     this path becomes a spare.";
                    (Warning, "vacated", cause, next_step)
                }
                MoveCause::Drain | MoveCause::Abandonment | MoveCause::Reuse => {
                    let next_step =
                        "Remove the disk. An empty file system at this path becomes a spare.";
                    (Notice, "drained", cause, next_step)
                }
                MoveCause::NodeOutage | MoveCause::Tolerance | MoveCause::NewSet => {
                    (Notice, "vacated", cause, "None. It becomes a spare once its set is healthy.")
                }
            }
        }
        (SpareState::Opening | SpareState::Vacated, _) => return None,
        (SpareState::Failed | SpareState::Unmounted, Some(departure))
            if departure.cause == MoveCause::Drain =>
        {
            let next_step = "None. An empty file system at this path becomes a spare.";
            (Notice, "removed", format!("it has been drained, and is unusable: {error}"), next_step)
        }
        (SpareState::Failed, _) => (Warning, "failed spare", error, REPLACE_SPARE),
        (SpareState::Unmounted, _) => {
            (Warning, "unmounted spare", error, "Mount an empty file system at this path.")
        }
        (SpareState::Foreign, _) => {
            let next_step = "Its data is untouched. Empty it only if no cluster needs it.";
            (Warning, "foreign spare", error, next_step)
        }
    };
    let problem = Problem::new(severity, &spare.id, condition, cause, next_step);
    Some(Problem { path: spare.path.clone(), ..problem })
}
