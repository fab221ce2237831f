//! Decides the next step of a drain. Status shows the obstacle that the mover has got from here.

#[cfg(test)]
mod tests;

use std::time::Duration;

use barrow_placement::Fit;
use barrow_protocol::records::PlannedMove;
use barrow_protocol::reports::Obstacle;
use barrow_types::MoveCause;

use super::planner::Plan;
use super::survey::Member;
use super::timers::{Timers, Trigger};

/// The rate of a disk swings, and a copy that ends within this time needs no rebuild.
const SLOW_SOURCE_DELAY: Duration = Duration::from_secs(20);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum DrainStep {
    /// The target goes on copying.
    Copy,
    /// The member moves, provided that its set's data has enough other holders.
    Commit,
    /// The drain gets another target.
    Replace(PlannedMove),
    Cancel,
}

impl Plan<'_> {
    /// `delay` is `repair.spare_delay`.
    pub fn choose_drain_step(
        &self,
        member: &Member,
        drain: &PlannedMove,
        timers: &Timers,
        delay: Duration,
    ) -> Result<DrainStep, Obstacle> {
        let &PlannedMove { target, cause, .. } = drain;
        if self.record.is_suspended && !cause.is_requested() {
            return Err(Obstacle::Suspended);
        }
        if !self.is_target_usable(member, target) {
            let is_due = timers.has_lasted(member, Trigger::TargetUnusable, delay)
                || self.record.drained_nodes.contains(&target.node);
            return match cause {
                _ if !is_due => Err(Obstacle::TargetUnusable),
                // The plan of the sets decides whether this disk is still the one to free.
                MoveCause::NewSet => Ok(DrainStep::Cancel),
                _ => self.plan_move(member, cause).map(DrainStep::Replace),
            };
        }
        let spare = &self.survey.spares[&target];
        let copy = spare.copy.unwrap_or_default();
        // A rebuild leaves the set with 11 holders, so a better tolerance waits for a source that is only busy.
        let should_rebuild = timers.has_lasted(member, Trigger::SlowSource, SLOW_SOURCE_DELAY)
            && (cause != MoveCause::Tolerance
                || timers.has_lasted(member, Trigger::Unreliable, delay));
        if copy.is_target_full {
            let planned = self.plan_move(member, cause)?;
            let is_allowed =
                cause != MoveCause::Tolerance || self.is_improvement(member, planned.target);
            if planned.target != target && is_allowed {
                return Ok(DrainStep::Replace(planned));
            }
            // A target of the source's size has room for the registers, because it has fewer shards. It
            // leaves the last objects with 11 holders, which only the removal of the source is worth.
            let must_leave = matches!(cause, MoveCause::Drain | MoveCause::DiskFault);
            if !must_leave || !(1..=spare.total_bytes).contains(&member.get_total_bytes()) {
                return Err(Obstacle::TargetFull);
            }
        } else if !copy.is_finished && !should_rebuild {
            return Ok(DrainStep::Copy);
        }
        self.check_peers(member)?;
        self.check_blank_peers(member)?;
        // The target fits beside the peers' future disks, so a bad fit now waits for one of their drains.
        if self.rate_current_fit(member, target) == Fit::Unacceptable
            || self.survey.list_peers(member).any(|peer| timers.is_move_running(peer))
        {
            return Err(Obstacle::EarlierMove);
        }
        Ok(DrainStep::Commit)
    }
}
