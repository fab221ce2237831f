//! Decides whether the cluster serves every request without some of its nodes.

use barrow_disk::DiskState;
use barrow_protocol::messages::{AssessStop, StopImpact};
use barrow_protocol::reports::DiskStatus;
use barrow_set_client::SetClient;
use barrow_types::{MemberSet, NodeId, READ_QUORUM, SET_SIZE, WRITE_QUORUM};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Administration;
use super::responsive::request_report;

#[derive(Serialize, Deserialize)]
pub struct StopCheck {
    pub can_stop: bool,
    /// The fewest serving disks that a set of the nodes would keep.
    pub remaining_disk_count: usize,
    /// Why the nodes cannot stop.
    pub reasons: Vec<String>,
}

impl Administration {
    /// Checks the sets that have a disk on one of `stopping_nodes`. It reserves nothing.
    pub async fn check_stop(&self, stopping_nodes: &[NodeId]) -> StopCheck {
        // The map may grow in between, so the sets come first.
        let sets = self.cluster.list_sets();
        let nodes = self.cluster.get_map().list_nodes().map(|node| self.get_node_status(node));
        let nodes = join_all(nodes).await;
        let checks = sets.iter().filter_map(|set| {
            let is_stopping = |&member: &usize| stopping_nodes.contains(&set.disks[member].node);
            let stopping: MemberSet = (0..SET_SIZE).filter(is_stopping).collect();
            let disks =
                set.disks.map(|disk| &nodes[disk.node.0 as usize].disks[usize::from(disk.index)]);
            (!stopping.is_empty()).then(|| check_set(set, disks, stopping))
        });
        let (counts, reasons): (Vec<_>, Vec<_>) = join_all(checks).await.into_iter().unzip();
        let reasons: Vec<_> = reasons.into_iter().flatten().collect();
        StopCheck {
            can_stop: reasons.is_empty(),
            remaining_disk_count: counts.into_iter().min().unwrap_or(SET_SIZE),
            reasons,
        }
    }
}

/// Returns the number of serving disks that remain, and why `stopping` cannot stop.
async fn check_set(
    set: &SetClient,
    disks: [&DiskStatus; SET_SIZE],
    stopping: MemberSet,
) -> (usize, Option<String>) {
    let select_members = |is_selected: fn(&DiskStatus) -> bool| -> MemberSet {
        (0..SET_SIZE).filter(|&member| is_selected(disks[member])).collect()
    };
    let serving = select_members(DiskStatus::is_working);
    let writable = serving - select_members(|disk| disk.is_full);
    // A set that is too full to take parts has no such quorum to lose.
    let (usable, state) = match writable.len() >= WRITE_QUORUM && writable != serving {
        true => (writable, "full or not serving"),
        false => (serving, "not serving"),
    };
    let usable_count = (usable - stopping).len();
    let reason = if usable_count < WRITE_QUORUM {
        let unusable = set.describe_members(!(usable | stopping)).join(", ");
        let cause = if unusable.is_empty() { unusable } else { format!(" ({state}: {unusable})") };
        Some(format!("{usable_count} disks would remain, and writes need {WRITE_QUORUM}{cause}"))
    } else {
        let unresponsive =
            select_members(|disk| disk.state != DiskState::Serving || disk.is_stalled);
        let create_call = |members| AssessStop { members, stopping };
        match request_report(set, serving, unresponsive, create_call).await {
            Some(impact) => describe_impact(impact),
            None => Some("no disk reports on its objects".to_owned()),
        }
    };
    ((serving - stopping).len(), reason.map(|reason| format!("set {}: {reason}", set.id.0)))
}

fn describe_impact(impact: StopImpact) -> Option<String> {
    let StopImpact { audited_count, has_pending_checks, object_count, upload_count } = impact;
    if audited_count < READ_QUORUM {
        return Some(format!(
            "{audited_count} other disks have checked their files, and reads need {READ_QUORUM}"
        ));
    }
    if has_pending_checks {
        return Some("the disks are still checking recent objects".to_owned());
    }
    (object_count + upload_count > 0).then(|| {
        format!(
            "{object_count} objects and {upload_count} open uploads would have fewer than \
             {READ_QUORUM} live holders, until repair restores others"
        )
    })
}
