//! The problems that the reset of a set leaves.

use barrow_protocol::reports::{ClusterStatus, ConfigurationStatus, DiskStatus, SetStatus};

use super::Problem;
use super::Severity::{Critical, Notice, Warning};
use crate::admin::output::escape_name;
use crate::admin::status::list_disks;

/// Replaces the problem of a set that does not answer.
pub fn find_pending_reset(set: &SetStatus) -> Option<Problem> {
    let cause = "it does not serve until its own reset or that of another set has finished";
    let next_step = "Start all nodes, and reset any other lost set. If `barrow admin reset-set` has \
                     failed for a set, follow its message, and repeat it for that one.";
    set.is_reset_pending.then(|| {
        Problem::new(Critical, format!("set {}", set.set), "reset unfinished", cause, next_step)
    })
}

/// Replaces the problem of a foreign disk.
pub fn find_retired_disk(disk: &DiskStatus) -> Option<Problem> {
    let next_step = "Mount its replacement here again. `barrow admin salvage` reads the old disk at \
                     any path, and `barrow admin erase-retired` makes it an empty member.";
    let cause = disk.error.as_ref().filter(|_| disk.is_retired)?;
    Some(Problem::new(Warning, &disk.id, "retired", cause, next_step))
}

pub fn list_retired_data(cluster: &ClusterStatus) -> impl Iterator<Item = Problem> {
    cluster.sets.iter().filter(|set| !set.is_reset_pending).filter_map(|set| {
        let members = list_disks(cluster).filter(|disk| {
            disk.retired_sets.contains(&set.set) || (disk.set == set.set && disk.has_retired_data)
        });
        let spares = cluster.nodes.iter().flat_map(|node| &node.spares);
        let count =
            members.count() + spares.filter(|spare| spare.retired_sets.contains(&set.set)).count();
        let cause = format!("disks that keep data from before its reset: {count}");
        let next_step = "Run `barrow admin salvage` with the old disks. Afterwards \
                         `barrow admin erase-retired` frees the space.";
        (count > 0)
            .then(|| Problem::new(Notice, format!("set {}", set.set), "old data", cause, next_step))
    })
}

pub fn find_unconfirmed_records(status: &ConfigurationStatus) -> Option<Problem> {
    let cause = "a reset by release 0.4.0 may have lost revocations and changes of buckets";
    let (severity, cause) = match escape_name(&status.suspended_keys.join(", ")) {
        keys if keys.is_empty() => (Notice, cause.to_owned()),
        keys => (Critical, format!("{cause}, so these keys are suspended: {keys}")),
    };
    let next_step = "Revoke leaked keys again, correct the buckets' settings, and run \
                     `barrow admin salvage --end-suspension`.";
    let problem = Problem::new(severity, "cluster records", "unconfirmed", cause, next_step);
    status.has_unconfirmed_records.then_some(problem)
}
