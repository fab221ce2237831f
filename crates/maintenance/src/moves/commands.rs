//! An operator's control of moves: drains, and the suspension of the automatic ones.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::MoveRecord;
use barrow_set_client::Retry;
use barrow_types::version::Feature;
use barrow_types::{DiskId, MoveCause, NodeId};

use super::planner::Plan;
use super::survey::Survey;
use crate::administration::Administration;

/// How long a command plans again while other moves change the record.
const PLANNING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum MoveError {
    #[error("members can move only once every node runs release 0.5.0 or later")]
    UpgradeUnfinished,
    #[error("nothing was drained, because {}", reasons.join("; "))]
    Refused { reasons: Vec<String> },
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The disks and the whole nodes of one command.
#[derive(Clone, Default)]
pub struct DrainSelection {
    pub disks: Vec<DiskId>,
    pub nodes: Vec<NodeId>,
}

impl DrainSelection {
    fn contains_disk(&self, disk: DiskId) -> bool {
        self.disks.contains(&disk) || self.nodes.contains(&disk.node)
    }
}

impl Administration {
    /// Once this returns with `is_suspended`, only an operator's drain moves a member.
    pub async fn suspend_moves(&self, is_suspended: bool) -> Result<(), MoveError> {
        self.check_move_feature()?;
        self.change_move_record(|record| record.is_suspended = is_suspended).await?;
        Ok(())
    }

    /// Reserves a spare for each member of `selection`, or for none. A member whose disk cannot be
    /// read moves at once, because nothing can be copied. The call can be repeated.
    pub async fn start_drains(&self, selection: &DrainSelection) -> Result<(), MoveError> {
        self.check_move_feature()?;
        let mut retry = Retry::new(&self.cluster.environment, "planning a drain", PLANNING_TIMEOUT);
        loop {
            let (survey, _) = self.take_survey().await?;
            let plan = plan_drains(&survey, selection)?;
            match self.commit_plan(&survey, &plan).await {
                Err(error @ StoreError::Contended) => retry.wait_for_next_attempt(error).await?,
                result => return Ok(result?),
            }
        }
    }

    /// Ends the drains of `selection` that are not committed, and lets its nodes take members again.
    pub async fn cancel_drains(&self, selection: &DrainSelection) -> Result<(), MoveError> {
        self.check_move_feature()?;
        let cancel = |record: &mut MoveRecord| {
            record.drains.retain(|&source, _| !selection.contains_disk(source));
            record.drained_nodes.retain(|node| !selection.nodes.contains(node));
        };
        self.change_move_record(cancel).await?;
        Ok(())
    }

    fn check_move_feature(&self) -> Result<(), MoveError> {
        let has_feature = self.cluster.versions.has_feature(Feature::MEMBER_MOVES);
        has_feature.then_some(()).ok_or(MoveError::UpgradeUnfinished)
    }
}

fn plan_drains(survey: &Survey, selection: &DrainSelection) -> Result<MoveRecord, MoveError> {
    let mut plan = Plan::new(survey);
    plan.record.drained_nodes.extend(&selection.nodes);
    let mut reasons = Vec::new();
    for member in survey.list_members().filter(|member| selection.contains_disk(member.disk)) {
        let result = plan.plan_move(member, MoveCause::Drain).and_then(|planned| {
            if member.is_out_of_service() && !member.serves_reads() {
                return plan.check_peers(member).map(|()| plan.record.commit_move(planned));
            }
            plan.record.drains.insert(member.disk, planned);
            Ok(())
        });
        if let Err(obstacle) = result {
            let name = survey.map.get_disk_name(member.disk);
            reasons.push(format!("{name} cannot move: {obstacle}"));
        }
    }
    if reasons.is_empty() { Ok(plan.record) } else { Err(MoveError::Refused { reasons }) }
}
