//! `barrow admin create-sets`: forms sets from surplus spares.
//!
//! The command only stores the number of sets in the move record. The mover frees the disks and
//! reserves 12 of them, and the worker of this module then adds that set to the map:
//!
//! 1. It proposes an expansion without nodes, which no other proposal replaces. The set's id is now
//!    safe from added nodes. If those have got the number first, it ends the reservation instead.
//! 2. It commits 12 moves, which give the set's members their disks.
//! 3. It formats those disks, and lists and activates the expansion as added nodes do.
//!
//! `crates/protocol/tests/model/set_creation.rs` checks these steps.

use std::sync::Arc;
use std::time::Duration;

use barrow_placement::{Expansion, ExpansionNumber};
use barrow_protocol::StoreError;
use barrow_protocol::records::{DECIDING_SET, ExpansionPhase, MoveRecord, ReservedSet, SetRequest};
use barrow_protocol::reports::{PlannedCopy, SetCreationPlan};
use barrow_set_client::Retry;
use barrow_types::{Membership, MoveCause, SetId, WRITE_QUORUM, mark_rare_branch};
use tokio::time::sleep;

use super::commands::{MoveError, PLANNING_TIMEOUT};
use super::planner::Plan;
use super::set_planner::{SetObstacle, SetPlan, plan_sets};
use super::survey::Survey;
use crate::administration::Administration;
use crate::administration::formatting::FormatError;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Plan<'_> {
    /// Starts the drains that the requested sets need, and reserves the disks of one that is ready.
    pub(super) fn advance_set_request(&mut self, active_expansion_count: ExpansionNumber) {
        let Survey { map, record, .. } = self.survey;
        // With a partial or outdated survey, the plan could free disks that no set needs.
        if record.set_request.set_count == 0
            || record.reserved_set.is_some()
            || self.record.membership != record.membership
            || !self.survey.is_complete()
            || record.membership.has_all_members(map.get_next_set())
            || active_expansion_count + 1 != map.get_next_expansion()
        {
            return;
        }
        let SetPlan { sets, drains, .. } = plan_sets(self, record.set_request);
        self.record.drains.extend(drains.into_iter().map(|drain| (drain.source, drain)));
        let ready = sets.iter().find(|set| set.iter().all(|candidate| candidate.is_ready));
        self.record.reserved_set = ready.map(|set| ReservedSet {
            number: map.get_next_expansion(),
            set: map.get_next_set(),
            disks: set.map(|candidate| candidate.disk),
        });
    }
}

/// Counts the created sets whose members have disks, but which take no keys yet.
pub(super) fn count_forming_sets(membership: &Membership, active_set_count: usize) -> usize {
    (active_set_count as u32..).take_while(|&set| membership.has_all_members(SetId(set))).count()
}

impl Administration {
    /// Asks for as many sets as leave `kept_spare_count` spares, instead of any earlier request.
    pub async fn request_sets(
        &self,
        kept_spare_count: usize,
        is_dry_run: bool,
    ) -> Result<SetCreationPlan, MoveError> {
        let mut retry = Retry::new(&self.cluster.environment, "planning sets", PLANNING_TIMEOUT);
        loop {
            let (survey, _) = &self.take_survey().await?;
            if !survey.is_complete() {
                let pause = retry.wait_for_delay(CHECK_INTERVAL, StoreError::Contended).await;
                pause.map_err(|_| MoveError::NoSet(SetObstacle::SurveyIncomplete))?;
                continue;
            }
            let mut plan = Plan::new(survey);
            let sets = plan_sets(&plan, SetRequest { set_count: usize::MAX, kept_spare_count });
            let set_count = sets.sets.len() + usize::from(plan.record.reserved_set.is_some());
            let active_count = self.cluster.count_active_sets();
            if let Some(obstacle) = sets.obstacle
                && set_count + count_forming_sets(&plan.record.membership, active_count) == 0
            {
                return Err(MoveError::NoSet(obstacle));
            }
            plan.record.set_request = SetRequest { set_count, kept_spare_count };
            if !is_dry_run && let Err(error) = self.commit_plan(survey, &plan.record).await {
                retry.wait_for_next_attempt(error).await?;
                continue;
            }
            return Ok(describe_plan(survey, &sets));
        }
    }

    /// Ends the request for sets, and its drains. A set whose disks are reserved is still formed.
    pub async fn cancel_set_request(&self) -> Result<(), MoveError> {
        let cancel = |record: &mut MoveRecord| {
            record.set_request.set_count = record.reserved_set.iter().len();
            record.drains.retain(|_, drain| drain.cause != MoveCause::NewSet);
        };
        self.change_move_record(cancel).await?;
        Ok(())
    }

    /// Counts the requested sets that take no keys yet, as far as this node knows.
    pub fn count_pending_sets(&self) -> usize {
        let record = self.cluster.get_known_move_record().unwrap_or_default();
        let membership = self.cluster.get_membership();
        record.set_request.set_count
            + count_forming_sets(&membership, self.cluster.count_active_sets())
    }

    /// Adds each reserved set to the map, while this node coordinates the deciding set. It never returns.
    pub async fn run_set_creation(self: Arc<Self>) {
        let cluster = &self.cluster;
        let worker = cluster.workers.register_worker("set-creation");
        loop {
            sleep(CHECK_INTERVAL).await;
            let has_work = cluster.get_known_move_record().is_some_and(|record| {
                record.reserved_set.is_some()
                    || record.membership.has_all_members(SetId(cluster.count_active_sets() as u32))
            });
            let set = cluster.get_set(DECIDING_SET);
            if has_work && worker.track_step(set.is_coordinated_locally(&worker)).await {
                worker.track_run(self.form_next_set()).await;
            } else {
                worker.record_success();
            }
        }
    }

    async fn form_next_set(&self) -> Result<(), FormatError> {
        let cluster = &self.cluster;
        let reserved = self.read_move_record().await?.reserved_set;
        cluster.refresh_map_from(&cluster.get_set(DECIDING_SET)).await?;
        if let Some(reserved) = reserved {
            self.settle_reservation(&reserved).await?;
        }
        let map = cluster.get_map();
        if cluster.get_membership().has_all_members(map.get_next_set()) {
            let number = map.get_next_expansion();
            // A reset of the deciding set may have lost the proposal.
            let proposal = self.propose_expansion(number, &Expansion::CREATED_SET).await?;
            if !proposal.is_created_set() {
                return Err(StoreError::Contended.into());
            }
            cluster.announce_membership().await;
            // The set can no longer be given up, so a failed disk must not block it.
            self.format_added_sets(&[cluster.get_set(map.get_next_set())], WRITE_QUORUM).await?;
            self.list_expansion(number, &proposal).await?;
        }
        match (1..).zip(cluster.list_expansions()).last() {
            Some((number, last))
                if last.phase == ExpansionPhase::Listed && last.expansion.is_created_set() =>
            {
                self.activate_expansion(number, last).await?;
                mark_rare_branch!("a set of spares becomes active");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    async fn settle_reservation(&self, reserved: &ReservedSet) -> Result<(), StoreError> {
        // No set may lack an earlier expansion, or its last phase, once this one is listed.
        self.gateway.store_expansions(&self.cluster.list_sets()).await?;
        let proposal = self.propose_expansion(reserved.number, &Expansion::CREATED_SET).await?;
        let has_number = proposal.is_created_set();
        self.change_move_record(|record| record.settle_reserved_set(reserved, has_number)).await?;
        Ok(())
    }
}

fn describe_plan(survey: &Survey, plan: &SetPlan) -> SetCreationPlan {
    let Survey { map, record, .. } = survey;
    let planned = plan.sets.iter().map(|set| set.map(|candidate| candidate.disk));
    let sets = record.reserved_set.map(|reserved| reserved.disks).into_iter().chain(planned);
    let running = record.drains.values().filter(|drain| drain.cause == MoveCause::NewSet);
    let moves = running.chain(&plan.drains).map(|drain| PlannedCopy {
        disk: map.get_disk_name(drain.source),
        target: map.get_disk_name(drain.target),
        used_bytes: survey.find_member(drain.source).map_or(0, |member| member.get_used_bytes()),
    });
    SetCreationPlan {
        sets: sets.map(|disks| disks.map(|disk| map.get_disk_name(disk)).to_vec()).collect(),
        moves: moves.collect(),
        remaining_spare_count: plan.remaining_spare_count,
    }
}
