//! Decides whether the cluster serves every request without some of its nodes.

use barrow_disk::DiskState;
use barrow_protocol::messages::{AssessStop, PredictHintDelivery, StopImpact};
use barrow_protocol::reports::{DiskStatus, NodeStatus};
use barrow_set_client::SetClient;
use barrow_types::{MemberSet, NodeId, READ_QUORUM, SET_SIZE, SetId, WRITE_QUORUM};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::Administration;
use super::responsive::Reporters;
use super::status::list_member_statuses;

#[derive(Serialize, Deserialize)]
pub struct StopCheck {
    pub can_stop: bool,
    /// The fewest serving disks that a set of the nodes would keep.
    pub remaining_disk_count: usize,
    /// The fewest live holders that an object or part would keep, unless it is lost. `None` if a set
    /// did not tell.
    pub fewest_holders: Option<usize>,
    /// Why the nodes cannot stop.
    pub reasons: Vec<String>,
}

/// Whether the disks that would not notice the removal of a file count as holders.
enum UnwatchedDisks {
    /// For a stop, after which the data must not depend on files that may have vanished.
    Excluded,
    /// For a move, whose source goes on serving its shards.
    Counted,
}

impl Administration {
    /// Checks the sets that have a disk on one of `stopping_nodes`. The stop must not take an
    /// object or part below `min_holders` live holders. The check reserves nothing.
    pub async fn check_stop(&self, stopping_nodes: &[NodeId], min_holders: usize) -> StopCheck {
        // A move can give a node a member of any set.
        futures::join!(self.cluster.attempt_map_refresh(), self.attempt_move_refresh());
        // The map may grow in between, so the sets come first.
        let sets = self.cluster.list_sets();
        let nodes = self.cluster.get_map().list_nodes().map(|node| self.get_node_status(node));
        let nodes = join_all(nodes).await;
        let checks = sets.iter().filter_map(|set| {
            let is_stopping = |&member: &usize| stopping_nodes.contains(&set.get_disk(member).node);
            let stopping: MemberSet = (0..SET_SIZE).filter(is_stopping).collect();
            // A former disk serves the shards of objects with under 8 holders, which prevent any stop.
            let mut former = (0..SET_SIZE).flat_map(|member| set.list_former_disks(member));
            (!stopping.is_empty() || former.any(|disk| stopping_nodes.contains(&disk.node)))
                .then(|| check_set(set, &nodes, stopping, min_holders, UnwatchedDisks::Excluded))
        });
        let hint_checks = stopping_nodes.iter().map(|&node| self.describe_hint_backlog(node));
        let reasons = Vec::from_iter(join_all(hint_checks).await.into_iter().flatten());
        let without_sets = StopCheck {
            can_stop: reasons.is_empty(),
            remaining_disk_count: SET_SIZE,
            fewest_holders: Some(SET_SIZE),
            reasons,
        };
        join_all(checks).await.into_iter().fold(without_sets, |total, check| StopCheck {
            can_stop: total.can_stop && check.can_stop,
            remaining_disk_count: total.remaining_disk_count.min(check.remaining_disk_count),
            fewest_holders: total.fewest_holders.min(check.fewest_holders),
            reasons: [total.reasons, check.reasons].concat(),
        })
    }

    /// Returns a reason if `node` needs over half of its drain timeout to deliver its hints. Its running
    /// requests may take the other half. A node that does not answer has no hints that can be delivered.
    async fn describe_hint_backlog(&self, node: NodeId) -> Option<String> {
        let delivery_time = self.cluster.call_node(node, &PredictHintDelivery).await.ok()?;
        let drain_timeout = self.cluster.config.drain_timeout;
        (delivery_time > drain_timeout / 2).then(|| {
            format!(
                "{} needs {delivery_time:.0?} to deliver the shards that disks have missed, which is \
                 over half of cluster.drain_timeout ({drain_timeout:?})",
                self.cluster.get_map().get_node_name(node)
            )
        })
    }

    /// Returns whether `set` keeps a write quorum, and everything in it 9 holders, without `members`.
    pub(crate) async fn can_move_members(
        &self,
        set: SetId,
        members: MemberSet,
        nodes: &[NodeStatus],
    ) -> bool {
        let set = &self.cluster.get_set(set);
        check_set(set, nodes, members, WRITE_QUORUM, UnwatchedDisks::Counted).await.can_stop
    }

    /// Returns whether every part of the open uploads of `set` is readable without `members`.
    pub(crate) async fn are_parts_readable_without(&self, set: SetId, members: MemberSet) -> bool {
        let set = &self.cluster.get_set(set);
        let candidates = !members;
        let reporters =
            Reporters { set, candidates, unresponsive: members, expected_count: READ_QUORUM };
        let impact = fetch_impact(reporters, members, READ_QUORUM).await;
        impact.is_some_and(|impact| !impact.has_pending_checks && impact.upload_count == 0)
    }
}

async fn check_set(
    set: &SetClient,
    nodes: &[NodeStatus],
    stopping: MemberSet,
    min_holders: usize,
    unwatched_disks: UnwatchedDisks,
) -> StopCheck {
    let disks = list_member_statuses(set, nodes).map(|(_, disk)| disk);
    let select_members = |is_selected: fn(&DiskStatus) -> bool| -> MemberSet {
        (0..SET_SIZE).filter(|&member| is_selected(&disks[member])).collect()
    };
    let serving = select_members(DiskStatus::is_working);
    let writable = serving - select_members(|disk| disk.is_full);
    // A set that is too full to take parts has no such quorum to lose.
    let (usable, state) = match writable.len() >= WRITE_QUORUM && writable != serving {
        true => (writable, "full or not serving"),
        false => (serving, "not serving"),
    };
    let usable_count = (usable - stopping).len();
    let mut fewest_holders = None;
    let reason = if usable_count < WRITE_QUORUM {
        let cause = describe_cause(set, state, !(usable | stopping));
        Some(format!("{usable_count} disks would remain, and writes need {WRITE_QUORUM}{cause}"))
    } else {
        let unresponsive =
            select_members(|disk| disk.state != DiskState::Serving || disk.is_stalled);
        let expected_count = (serving - stopping).len();
        let reporters = Reporters { set, candidates: serving, unresponsive, expected_count };
        let unwatched = match unwatched_disks {
            UnwatchedDisks::Excluded => {
                select_members(|disk| disk.watch_error.is_some()) - stopping
            }
            UnwatchedDisks::Counted => MemberSet::EMPTY,
        };
        match fetch_impact(reporters, stopping | unwatched, min_holders).await {
            Some(impact) => {
                fewest_holders = impact.fewest_holders;
                describe_impact(impact, min_holders)
                    .map(|it| it + &describe_cause(set, "unwatched", unwatched))
            }
            None => Some("no disk reports on its objects".to_owned()),
        }
    };
    StopCheck {
        can_stop: reason.is_none(),
        remaining_disk_count: (serving - stopping).len(),
        fewest_holders,
        reasons: Vec::from_iter(reason.map(|reason| format!("set {}: {reason}", set.id.0))),
    }
}

/// Returns the suffix of a reason that names the `members` in `state`, if there are any.
fn describe_cause(set: &SetClient, state: &str, members: MemberSet) -> String {
    let names = set.describe_members(members).join(", ");
    if names.is_empty() { names } else { format!(" ({state}: {names})") }
}

async fn fetch_impact(
    reporters: Reporters<'_>,
    stopping: MemberSet,
    min_holders: usize,
) -> Option<StopImpact> {
    let rank_impact = |impact: StopImpact| {
        let member_count = if impact.has_pending_checks { 0 } else { impact.audited_count };
        Some((impact, member_count))
    };
    let create_call = |members| AssessStop { members, stopping, min_holders };
    reporters.request_report(create_call, rank_impact).await.map(|(impact, _)| impact)
}

fn describe_impact(impact: StopImpact, min_holders: usize) -> Option<String> {
    let StopImpact { audited_count, object_count, upload_count, .. } = impact;
    if audited_count < min_holders {
        return Some(format!(
            "{audited_count} other disks have checked their files, and {min_holders} must have"
        ));
    }
    if impact.has_pending_checks {
        return Some("the disks are still checking recent objects".to_owned());
    }
    // An upload counts with no holder until it is examined.
    let (verb, fewest) = match impact.fewest_holders {
        Some(0) => ("are not known to keep", None),
        count => ("would have fewer than", count.map(|count| format!(" (as few as {count})"))),
    };
    (object_count + upload_count > 0).then(|| {
        format!(
            "{object_count} objects and {upload_count} open uploads {verb} \
             {min_holders} live holders{}, until repair restores others",
            fewest.unwrap_or_default()
        )
    })
}
