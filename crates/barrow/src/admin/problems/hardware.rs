//! The problems of nodes and disks.

use barrow_admin::calls::GatewayStatus;
use barrow_disk::DiskState;
use barrow_protocol::reports::{ClusterStatus, DiskStatus, NodeStatus, WorkerStatus};

use super::Severity::{Notice, Warning};
use super::{NEARLY_FULL_FRACTION, Problem};
use crate::admin::output::{compute_used_fraction, format_bytes, format_fullness};

const REPLACE_DISK: &str = "Replace the disk, and mount an empty file system at this path.";
const CHECK_DISK: &str = "Check dmesg and smartctl. Replace the disk if it stays so.";

pub fn list_hardware_problems(cluster: &ClusterStatus, gateways: &[GatewayStatus]) -> Vec<Problem> {
    let nodes = cluster.nodes.iter();
    let mut problems: Vec<_> =
        nodes.clone().filter_map(|node| find_node_problem(node, gateways)).collect();
    problems.extend(nodes.clone().flat_map(|node| {
        node.workers.iter().filter_map(|worker| find_worker_problem(&node.name, worker))
    }));
    let mut disks: Vec<_> =
        nodes.filter(|node| node.error.is_none()).flat_map(|node| &node.disks).collect();
    // The text of `status` cuts a long list off.
    disks.sort_by_key(|disk| {
        (disk.state == DiskState::Serving, disk.error.is_none(), !disk.is_stalled)
    });
    for disk in disks {
        let set_load = cluster.sets.get(disk.set as usize).map(|set| set.load).unwrap_or_default();
        let is_set_nearly_full =
            compute_used_fraction(set_load.free_bytes, set_load.capacity_bytes)
                >= NEARLY_FULL_FRACTION;
        let disk_problems = find_disk_problem(disk, is_set_nearly_full).into_iter();
        problems.extend(disk_problems.chain(list_worker_problems(disk)).map(|problem| Problem {
            path: disk.path.clone(),
            set: Some(disk.set),
            ..problem
        }));
    }
    problems
}

fn find_node_problem(node: &NodeStatus, gateways: &[GatewayStatus]) -> Option<Problem> {
    if let Some(error) = &node.error {
        let next_step = "Check the node's power and network, and `systemctl status barrow` on it. \
                         Its disks catch up by themselves.";
        return Some(Problem::new(Warning, &node.name, "down", error, next_step));
    }
    gateways.iter().all(|gateway| gateway.node != node.name).then(|| {
        let cause = "its S3 port does not answer this machine, so its traffic is not counted";
        let next_step = "Check its entry in this machine's configuration, its firewall, and its \
                         certificate and access keys.";
        Problem::new(Notice, &node.name, "unreachable", cause, next_step)
    })
}

/// Returns the most important problem. A set that is nearly full stands for all of its disks.
fn find_disk_problem(disk: &DiskStatus, is_set_nearly_full: bool) -> Option<Problem> {
    let state = disk.state.to_string();
    let fullness = format_fullness(disk.available_bytes, disk.total_bytes);
    let used_fraction = compute_used_fraction(disk.available_bytes, disk.total_bytes);
    let (severity, condition, cause, next_step) = match disk.state {
        DiskState::Failed => (Warning, &*state, "it returns I/O errors".into(), REPLACE_DISK),
        DiskState::Unmounted => {
            (Warning, &*state, "nothing is mounted".into(), "Mount the disk at this path.")
        }
        DiskState::Foreign => {
            let next_step = "Its data is untouched. Mount it at its own position, or stop the \
                             process that locks it. Empty it only if no cluster needs it.";
            (Warning, &*state, "it has other data".into(), next_step)
        }
        _ if disk.is_stalled => {
            (Warning, "stalled", "no operation has finished for seconds".into(), CHECK_DISK)
        }
        DiskState::Opening => {
            (Notice, &*state, "its node is reading its metadata".into(), "None yet.")
        }
        DiskState::Blank | DiskState::CatchingUp => {
            let next_step = "None, unless its set has too few disks. A new cluster needs \
                             `barrow cluster format`.";
            (Notice, &*state, "it is copying its set's metadata".into(), next_step)
        }
        DiskState::Serving if disk.error.is_some() => {
            let next_step = "Correct the mount or its permissions, or replace the disk.";
            (Warning, "failing", String::new(), next_step)
        }
        DiskState::Serving if disk.is_full => {
            let cause = format!("{fullness}; it refuses new shards");
            (Warning, "full", cause, "Delete objects, or replace the disk with a larger one.")
        }
        DiskState::Serving if disk.is_slow => {
            let cause = "it is far slower than the rest of its set, so uploads skip it";
            (Warning, "slow", cause.into(), CHECK_DISK)
        }
        DiskState::Serving if used_fraction >= NEARLY_FULL_FRACTION && !is_set_nearly_full => {
            let next_step = "Remove other programs' files, or replace the disk with a larger one.";
            (Warning, "nearly full", fullness, next_step)
        }
        DiskState::Serving if disk.repair.pending_objects > 0 => {
            let (count, size) = (disk.repair.pending_objects, disk.repair.pending_bytes);
            let cause = format!("objects to restore: {count}, with {}", format_bytes(size));
            (Notice, "repairing", cause, "None. Repair runs by itself.")
        }
        DiskState::Serving if disk.lagging_registers > 0 => {
            let cause = format!("keys to copy from its set: {}", disk.lagging_registers);
            (Notice, "behind", cause, "None. It copies them by itself.")
        }
        DiskState::Serving => return None,
    };
    let cause = disk.error.clone().unwrap_or(cause);
    Some(Problem::new(severity, &disk.id, condition, cause, next_step))
}

fn list_worker_problems(disk: &DiskStatus) -> impl Iterator<Item = Problem> {
    // The disk's own problem already has the error of a failing catch-up.
    let workers = disk.workers.iter().filter(|it| !it.is_failing || it.last_error != disk.error);
    workers.filter_map(|worker| find_worker_problem(&disk.id, worker))
}

/// `owner` is the name of the worker's node or disk.
fn find_worker_problem(owner: &str, worker: &WorkerStatus) -> Option<Problem> {
    let subject = format!("{owner} {}", worker.name);
    if let Some(seconds) = worker.stuck_seconds {
        let cause = format!("one step has been running for {seconds} s");
        let next_step = "Solve the other problems first. Restart the node if it stays so.";
        return Some(Problem::new(Warning, subject, "stuck", cause, next_step));
    }
    worker.is_failing.then(|| {
        let error = worker.last_error.as_deref().unwrap_or_default();
        let cause = format!("{} failures in a row: {error}", worker.consecutive_failures);
        let next_step = "Solve the other problems first. The work is retried.";
        Problem::new(Notice, subject, "failing", cause, next_step)
    })
}
