//! The problems of nodes and disks.

use std::collections::BTreeMap;

use barrow_admin::calls::GatewayStatus;
use barrow_disk::DiskState;
use barrow_protocol::reports::{ClusterStatus, DiskStatus, NodeStatus, SetStatus, WorkerStatus};
use barrow_set_client::compute_median;

use super::Severity::{Notice, Warning};
use super::retirement::find_retired_disk;
use super::sets::{can_rebuild_disks, is_nearly_full, may_need_every_disk};
use super::{NEARLY_FULL_FRACTION, Problem};
use crate::admin::output::{compute_used_fraction, format_age, format_bytes, format_fullness};

const REPLACE_DISK: &str = "Replace the disk, and mount an empty file system at this path.";
const REPLACE_AND_KEEP_DISK: &str = "Replace the disk, and mount an empty file system at this path. \
                                     Keep the old disk until status is healthy.";
const CHECK_FAILING_DISK: &str = "Check dmesg, smartctl, the mount and its permissions. Replace the \
                                  disk if it stays so.";
const CHECK_DISK: &str = "Check dmesg and smartctl. Replace the disk if it stays so.";
const KEEP_DISK: &str = "Correct the fault if you can, but do not erase or discard the disk: its set \
                         may need its data. See \"Objects at risk\" in the runbook.";

pub fn list_hardware_problems(
    cluster: &ClusterStatus,
    gateways: &[GatewayStatus],
    rpc_addresses: &BTreeMap<String, String>,
) -> Vec<Problem> {
    let nodes = cluster.nodes.iter();
    let mut problems = Vec::new();
    for node in nodes.clone() {
        if node.disks.is_empty() && cluster.moves.drained_nodes.contains(&node.name) {
            continue;
        }
        problems.extend(find_node_problem(node, gateways, rpc_addresses.get(&node.name)));
        problems.extend(find_link_problem(node, &cluster.nodes, gateways));
        problems.extend(find_latency_problem(node, &cluster.nodes));
        problems.extend(find_restart_problem(node));
        problems.extend(
            node.workers.iter().filter_map(|worker| find_worker_problem(&node.name, worker)),
        );
    }
    let mut disks: Vec<_> =
        nodes.filter(|node| node.error.is_none()).flat_map(|node| &node.disks).collect();
    // The text of `status` cuts a long list off.
    disks.sort_by_key(|disk| {
        (disk.state == DiskState::Serving, disk.error.is_none(), !disk.is_stalled)
    });
    let mut sizes_by_set = BTreeMap::<u32, Vec<u64>>::new();
    for disk in disks.iter().filter(|disk| disk.total_bytes > 0) {
        sizes_by_set.entry(disk.set).or_default().push(disk.total_bytes);
    }
    for disk in disks {
        let set = cluster.sets.get(disk.set as usize);
        let size_problem =
            sizes_by_set.get(&disk.set).and_then(|sizes| find_size_problem(disk, set, sizes));
        let problem = find_retired_disk(disk).or_else(|| find_disk_problem(disk, set));
        let disk_problems = problem.into_iter().chain(size_problem).chain(find_watch_problem(disk));
        let set = Some(disk.set);
        problems.extend(disk_problems.map(|problem| Problem {
            path: disk.path.clone(),
            set,
            ..problem
        }));
        // A worker also fails because of other disks, so no path suggests replacing this one.
        problems.extend(list_worker_problems(disk).map(|problem| Problem { set, ..problem }));
    }
    problems
}

/// A peer that has stopped, or that most nodes cannot call, is a problem of its own.
fn find_link_problem(
    node: &NodeStatus,
    nodes: &[NodeStatus],
    gateways: &[GatewayStatus],
) -> Option<Problem> {
    let is_reachable_for_others = |name: &&String| {
        let failing_count =
            nodes.iter().filter(|other| other.unreachable_nodes.contains(name)).count();
        nodes.iter().any(|peer| peer.name == **name && peer.error.is_none())
            || gateways.iter().any(|gateway| gateway.node == **name)
                && 2 * failing_count < nodes.len()
    };
    let peers = node.unreachable_nodes.iter().filter(is_reachable_for_others);
    let peers = Vec::from_iter(peers.map(String::as_str));
    let cause = format!("it cannot call {}", peers.join(", "));
    let next_step = "Check the network and the firewalls between these nodes, and their addresses \
                     in this node's file.";
    (!peers.is_empty()).then(|| Problem::new(Warning, &node.name, "broken link", cause, next_step))
}

fn find_latency_problem(node: &NodeStatus, nodes: &[NodeStatus]) -> Option<Problem> {
    let callers = nodes.iter().filter(|caller| caller.late_nodes.contains(&node.name));
    let callers = Vec::from_iter(callers.map(|caller| caller.name.as_str()));
    let subject = match callers[..] {
        _ if node.error.is_some() => return None,
        [] => return None,
        [name] => name.to_owned(),
        [name, ..] => format!("{} nodes, such as {name},", callers.len()),
    };
    let cause = format!("its replies to {subject} take over 0.5 s, so new parts skip its disks");
    let next_step =
        "Check its CPU load, its memory and its network. Its disks catch up by themselves.";
    Some(Problem::new(Warning, &node.name, "late", cause, next_step))
}

/// `rpc_address` is `None` if this machine's configuration lacks the node.
fn find_node_problem(
    node: &NodeStatus,
    gateways: &[GatewayStatus],
    rpc_address: Option<&String>,
) -> Option<Problem> {
    let is_running = gateways.iter().any(|gateway| gateway.node == node.name);
    if let Some(error) = &node.error {
        let cause = match rpc_address.filter(|&address| !error.contains(address)) {
            Some(address) => format!("{error} (its configured address is {address})"),
            None => error.clone(),
        };
        let next_step = if is_running {
            "It runs, but its peers cannot call it. Check its address in their files, its \
             firewall, its cluster secret and its certificate, and reload them. If it has missed \
             an upgrade, install that."
        } else if node.disks.is_empty() {
            "Spares have taken over its members. Repair the node, whose disks then become spares, \
             or remove it with `barrow cluster remove-node NODE`."
        } else {
            "Check the node's power and network, and `systemctl status barrow` on it. Its disks \
             catch up by themselves."
        };
        return Some(Problem::new(Warning, &node.name, "down", cause, next_step));
    }
    (!is_running).then(|| {
        let cause = "its S3 port does not answer this machine, so its traffic is not counted";
        let next_step = "Check its entry in this machine's configuration, its firewall, and its \
                         certificate and access keys.";
        Problem::new(Notice, &node.name, "unreachable", cause, next_step)
    })
}

fn find_restart_problem(node: &NodeStatus) -> Option<Problem> {
    let sections = &node.pending_restart_sections;
    (!sections.is_empty()).then(|| {
        let cause = format!("a reload cannot apply its file's changes to {}", sections.join(", "));
        let next_step = "Restart these nodes in turn; see \"Upgrade or restart\" in the runbook.";
        Problem::new(Warning, &node.name, "restart pending", cause, next_step)
    })
}

/// Returns `replacement`, which says to replace a disk, unless `set` may need that disk's data.
fn choose_advice(set: Option<&SetStatus>, replacement: &'static str) -> &'static str {
    if set.is_none_or(may_need_every_disk) { KEEP_DISK } else { replacement }
}

/// `sizes` are those of the disks in its set.
fn find_size_problem(disk: &DiskStatus, set: Option<&SetStatus>, sizes: &[u64]) -> Option<Problem> {
    let median = compute_median(sizes.iter().copied())?;
    (1..median / 10 * 9).contains(&disk.total_bytes).then(|| {
        let [size, median] = [disk.total_bytes, median].map(format_bytes);
        let cause = format!(
            "it has {size} and the rest of its set {median}; once it is full, objects get 11 holders"
        );
        let next_step = choose_advice(set, "Replace it with one of the set's size.");
        Problem::new(Notice, &disk.id, "small", cause, next_step)
    })
}

fn find_watch_problem(disk: &DiskStatus) -> Option<Problem> {
    let error = disk.watch_error.as_ref()?;
    let cause = format!("{error}, so only an inventory pass finds removed files");
    let next_step = "Raise the limit with sysctl, and run `barrow admin repair`.";
    Some(Problem::new(Warning, &disk.id, "unwatched", cause, next_step))
}

/// Returns the most important problem. A set that is nearly full stands for all of its disks.
fn find_disk_problem(disk: &DiskStatus, set: Option<&SetStatus>) -> Option<Problem> {
    let is_set_nearly_full = set.is_some_and(|set| is_nearly_full(set.load));
    let state = disk.state.to_string();
    let fullness = format_fullness(disk.available_bytes, disk.total_bytes);
    let used_fraction = compute_used_fraction(disk.available_bytes, disk.total_bytes);
    let (severity, condition, cause, next_step) = match disk.state {
        DiskState::Failed if disk.is_unknown_to_node => {
            let next_step = "Keep the disk. If this stays so, copy the current configuration file to \
                             its node, and restart that.";
            (Warning, "unconfigured", String::new(), next_step)
        }
        DiskState::Failed if is_access_denied(disk) => {
            let next_step = "Make the user of the barrow service the owner of this path.";
            (Warning, &*state, String::new(), next_step)
        }
        DiskState::Failed => {
            let next_step = match set {
                Some(set) if may_need_every_disk(set) && can_rebuild_disks(set) => {
                    REPLACE_AND_KEEP_DISK
                }
                _ => choose_advice(set, REPLACE_DISK),
            };
            (Warning, &*state, "it returns I/O errors".into(), next_step)
        }
        DiskState::Unmounted => {
            (Warning, &*state, "nothing is mounted".into(), "Mount the disk at this path.")
        }
        DiskState::Foreign => {
            let next_step = "Its data is untouched. Mount it at its own position, or stop the \
                             process that locks it. Empty it only if no cluster needs it.";
            (Warning, &*state, "it has other data".into(), next_step)
        }
        _ if disk.is_stalled => {
            let cause = "no operation has finished for seconds";
            (Warning, "stalled", cause.into(), choose_advice(set, CHECK_DISK))
        }
        _ if disk.serves_only_reads => {
            let next_step = "Free some of its space or correct its mount, or replace the disk.";
            (Warning, "read-only", String::new(), choose_advice(set, next_step))
        }
        DiskState::Serving if disk.error.is_some() => {
            (Warning, "failing", String::new(), choose_advice(set, CHECK_FAILING_DISK))
        }
        _ if disk.has_recent_errors => {
            let cause = "it has returned I/O errors within the last minute";
            (Warning, "failing", cause.into(), choose_advice(set, CHECK_FAILING_DISK))
        }
        DiskState::Opening => {
            (Notice, &*state, "its node is reading its metadata".into(), "None yet.")
        }
        DiskState::Blank | DiskState::CatchingUp if disk.is_full && disk.error.is_some() => {
            let next_step = "It has no space for its set's metadata. Remove other programs' files, or \
                             replace the disk with a larger one.";
            (Warning, "full", String::new(), choose_advice(set, next_step))
        }
        DiskState::Blank | DiskState::CatchingUp => {
            let next_step = "None, unless its set has too few disks. A new cluster needs \
                             `barrow cluster format`.";
            (Notice, &*state, "it is copying its set's metadata".into(), next_step)
        }
        DiskState::Serving if disk.is_full => {
            let cause = format!("{fullness}; it refuses new shards");
            let next_step = "Delete objects, or replace the disk with a larger one.";
            (Warning, "full", cause, choose_advice(set, next_step))
        }
        DiskState::Serving if disk.is_persistently_slow() => {
            let age = format_age(disk.slow_seconds.unwrap_or_default());
            let cause = format!("for {age} it has been slower than its set, so uploads skip it");
            (Warning, "slow", cause, choose_advice(set, CHECK_DISK))
        }
        DiskState::Serving if used_fraction >= NEARLY_FULL_FRACTION && !is_set_nearly_full => {
            let next_step = "Remove other programs' files, or replace the disk with a larger one.";
            (Warning, "nearly full", fullness, choose_advice(set, next_step))
        }
        DiskState::Serving if disk.repair.pending_objects > 0 => {
            let (count, size) = (disk.repair.pending_objects, disk.repair.pending_bytes);
            let cause = format!("objects to restore: {count}, with {}", format_bytes(size));
            (Notice, "repairing", cause, "None. Repair runs by itself.")
        }
        DiskState::Serving if disk.is_behind => {
            let cause = "it has yet to copy or check changes of its set";
            (Notice, "behind", cause.into(), "None, unless its node cannot connect to its peers.")
        }
        DiskState::Serving if disk.is_unchecked && disk.watch_error.is_none() => {
            let cause = "it is checking its files, after a start or a failed read";
            (Notice, "checking", cause.into(), "None. Those files count once they are checked.")
        }
        DiskState::Serving => return None,
    };
    let cause = disk.error.clone().unwrap_or(cause);
    Some(Problem::new(severity, &disk.id, condition, cause, next_step))
}

fn is_access_denied(disk: &DiskStatus) -> bool {
    disk.error.as_ref().is_some_and(|error| error.contains("Permission denied"))
}

fn list_worker_problems(disk: &DiskStatus) -> impl Iterator<Item = Problem> {
    // The disk's own problem already has the error of a failing catch-up.
    let workers =
        disk.workers.iter().filter(|worker| !worker.is_failing || worker.last_error != disk.error);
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
        Problem::new(Notice, subject, "retrying", cause, next_step)
    })
}

#[cfg(test)]
mod tests {
    use barrow_disk::DiskError;
    use barrow_types::SetId;
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn disk_that_its_node_does_not_know_needs_no_replacement() {
        let failed = DiskStatus::new("node0/spare0", SetId(0), DiskState::Failed, None);
        let disk = DiskStatus { is_unknown_to_node: true, ..failed };
        let problem = find_disk_problem(&disk, Some(&SetStatus::default())).unwrap();
        assert!(problem.next_step.contains("the current configuration file"));
    }

    #[test]
    fn late_node_is_named_unless_it_is_down() {
        let create_node = |name: &str| NodeStatus {
            name: name.to_owned(),
            late_nodes: vec!["node2".to_owned()],
            ..NodeStatus::default()
        };
        let (nodes, mut late) = (["node0", "node1"].map(create_node), create_node("node2"));
        assert!(find_latency_problem(&nodes[0], &nodes).is_none());
        let cause = find_latency_problem(&late, &nodes).unwrap().cause;
        assert!(cause.starts_with("its replies to 2 nodes, such as node0, take"), "{cause}");
        late.error = Some("timeout".to_owned());
        assert!(find_latency_problem(&late, &nodes).is_none());
    }

    #[test]
    fn disk_that_denies_access_needs_no_replacement() {
        for (errno, expected) in [(Errno::ACCESS, true), (Errno::IO, false)] {
            let error = DiskError::from(std::io::Error::from(errno)).to_string();
            let disk = DiskStatus::new("node0/disk0", SetId(0), DiskState::Failed, Some(error));
            let problem = find_disk_problem(&disk, None).unwrap();
            assert_eq!(problem.next_step.contains("the owner"), expected);
        }
    }
}
