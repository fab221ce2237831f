//! Retires a lost set, and formats its successor.
//!
//! No set need have a quorum, so the 12 disks themselves exclude concurrent resets. A reset locks
//! all of them twice. If the second round finds its own locks, it had all at one time, and no earlier
//! reset can change a disk after it has read that. It therefore never retires a successor that
//! another reset can still complete, and only the reset that creates a generation formats its disks.

use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{LockDiskForReset, ResetAttempt, ResetPlan, RetireDisk};
use barrow_set_client::{CallError, Retry, SetClient};
use barrow_types::{
    DiskId, MemberSet, Retirements, SetGeneration, SetId, Timestamp, mark_rare_branch,
};
use futures::future::join_all;

use super::RetirementError;
use crate::administration::Administration;

const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

impl Administration {
    /// Locks the disks of `set` for `attempt`, and decides what a reset must do.
    pub(super) async fn plan_reset(
        &self,
        set: &SetClient,
        attempt: ResetAttempt,
    ) -> Result<ResetPlan, RetirementError> {
        let retirements = &self.cluster.get_retirements();
        let create_call =
            |disk| LockDiskForReset { disk, attempt, retirements: retirements.clone() };
        let lock_disks = || self.call_all_disks(set, create_call);
        let mut retry = Retry::new(&set.environment, "locking the disks", LOCK_TIMEOUT);
        let (states, plan) = loop {
            lock_disks().await?;
            let states = lock_disks().await?;
            let plan = ResetPlan::from_states(set.id, attempt, &states);
            // Two resets that start together take each other's locks.
            if plan != ResetPlan::LockLost
                || retry.wait_for_next_attempt(StoreError::Contended).await.is_err()
            {
                break (states, plan);
            }
        };
        states.iter().for_each(|state| self.cluster.adopt_retirements(&state.retirements));
        let returned: MemberSet =
            MemberSet::ALL.iter().filter(|&member| states[member].is_retired).collect();
        let is_active = !self.cluster.get_retirements().is_pending(set.id);
        match plan {
            ResetPlan::LockLost => Err(RetirementError::LockLost { set: set.id.0 }),
            ResetPlan::NotLost { formatted_count } => {
                Err(RetirementError::SetNotLost { set: set.id.0, formatted_count })
            }
            ResetPlan::Retire { .. } if is_active && !returned.is_empty() => {
                let disks = set.describe_members(returned);
                Err(RetirementError::OldDisksReturned { set: set.id.0, disks })
            }
            plan => Ok(plan),
        }
    }

    /// Makes all disks of `set` members of a pending successor. `attempt` must have their locks.
    /// A new generation also exceeds `highest_mounted`, which the cluster may have forgotten.
    pub(super) async fn retire_disks(
        &self,
        set: &SetClient,
        attempt: ResetAttempt,
        plan: ResetPlan,
        highest_mounted: SetGeneration,
    ) -> Result<(), RetirementError> {
        let (generation, is_new_generation) = match plan {
            ResetPlan::LockLost | ResetPlan::NotLost { .. } => {
                unreachable!("plan_reset fails instead")
            }
            ResetPlan::Resume(generation) => {
                mark_rare_branch!("a reset continues an unfinished one");
                (generation, false)
            }
            ResetPlan::Retire { highest_generation } => {
                let now = self.read_generation_time(set.id).await?;
                (highest_generation.max(highest_mounted).generate_successor(now, attempt.0), true)
            }
        };
        self.call_all_disks(set, |disk| RetireDisk {
            disk,
            attempt,
            generation,
            is_new_generation,
        })
        .await?;
        let successor = self.cluster.get_retirements().begin_successor(set.id, generation);
        self.announce_retirements(&successor).await;
        Ok(())
    }

    /// Returns the time that puts a successor of the set `id` above all forgotten generations.
    async fn read_generation_time(&self, id: SetId) -> Result<Timestamp, StoreError> {
        let mut retry = Retry::new(&self.cluster.environment, "reading the clocks", LOCK_TIMEOUT);
        loop {
            match self.cluster.get_latest_generation(id).read_clock().await {
                Ok(time) => return Ok(time),
                // The disks that it has retired tell no time, but a pending generation has its own.
                Err(_) if self.cluster.get_retirements().is_pending(id) => return Ok(Timestamp(0)),
                Err(error) => retry.wait_for_next_attempt(error).await?,
            }
        }
    }

    /// Returns once every node that answers has `retirements`. The others get them by gossip.
    pub(crate) async fn announce_retirements(&self, retirements: &Retirements) {
        let cluster = &self.cluster;
        cluster.adopt_retirements(retirements);
        let map = cluster.get_largest_map();
        join_all(map.list_nodes().map(|node| cluster.exchange_retirements(node))).await;
    }

    /// Returns once all 12 nodes of `set` have this node's retirements.
    pub(super) async fn require_announcement(
        &self,
        set: &SetClient,
    ) -> Result<(), RetirementError> {
        let exchanges = set.get_disks().map(|disk| self.cluster.exchange_retirements(disk.node));
        collect_replies(set, join_all(exchanges).await).map(drop)
    }

    /// Returns the replies by member, or an error that names every disk that failed.
    pub(super) async fn call_all_disks<T, C: NodeCall<Reply = DiskResult<T>>>(
        &self,
        set: &SetClient,
        create_call: impl Fn(DiskId) -> C,
    ) -> Result<Vec<T>, RetirementError> {
        let calls =
            set.get_disks().map(|disk| self.cluster.call_node(disk.node, &create_call(disk)));
        let replies = join_all(calls).await.into_iter();
        collect_replies(set, replies.map(|reply| Ok(reply??)).collect())
    }
}

/// Returns the values of `replies`, which are by member, or an error that names every disk that failed.
fn collect_replies<T>(
    set: &SetClient,
    replies: Vec<Result<T, CallError>>,
) -> Result<Vec<T>, RetirementError> {
    let (mut values, mut failures) = (Vec::new(), Vec::new());
    for (member, reply) in replies.into_iter().enumerate() {
        match reply {
            Ok(value) => values.push(value),
            Err(error) => failures.push(format!("{}: {error}", set.describe_member(member))),
        }
    }
    if failures.is_empty() {
        return Ok(values);
    }
    Err(RetirementError::DisksUnavailable { set: set.id.0, failures })
}
