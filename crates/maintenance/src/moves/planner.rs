//! Chooses the spare for a member. It does no I/O, so status can show what the mover would do.

#[cfg(test)]
pub(super) mod tests;

use std::cmp::Reverse;

use barrow_disk::{Space, get_reserve};
use barrow_placement::Fit;
use barrow_protocol::records::{MoveRecord, PlannedMove};
use barrow_protocol::reports::{Obstacle, SpareState};
use barrow_types::{
    DiskId, MoveCause, NodeId, READ_QUORUM, SET_SIZE, WRITE_QUORUM, mark_rare_branch,
};

use super::condition::DiskCondition;
use super::record::select_voters;
use super::survey::{Member, Survey};

/// One in this many spares is kept for failed disks and for sets that lack two members. A dead node
/// could otherwise take them all.
pub(super) const RESERVE_DIVISOR: usize = 8;

/// Returns whether a disk of `size` would noticeably reduce the capacity of a set whose disks have
/// `usual_size`. Status calls a disk small below the same share.
pub(super) fn is_smaller(size: u64, usual_size: u64) -> bool {
    size < usual_size / 10 * 9
}

/// The next value of the move record. Each decision sees the earlier ones.
pub(super) struct Plan<'a> {
    pub survey: &'a Survey,
    pub record: MoveRecord,
}

impl<'a> Plan<'a> {
    pub fn new(survey: &'a Survey) -> Self {
        Self { survey, record: survey.record.clone() }
    }

    /// Returns the members that are out of service, those of the sets with the fewest disks first.
    pub fn list_outages(&self) -> Vec<&'a Member> {
        let mut outages: Vec<_> =
            self.survey.list_members().filter(|member| member.is_out_of_service()).collect();
        // The others of its set wait for a target that does not start, so it must get a spare first.
        outages.sort_by_key(|member| {
            (self.survey.count_working_peers(member), !self.survey.is_starting_target(member))
        });
        outages
    }

    /// Fails if the outage of `member` may have a cause that no spare removes. Such a time does not
    /// count toward `repair.spare_delay`.
    pub fn check_outage(&self, member: &Member) -> Result<MoveCause, Obstacle> {
        let silent_nodes = &self.survey.silent_nodes;
        let is_silent = silent_nodes.contains(&member.disk.node);
        if is_silent && silent_nodes.len() > 1 {
            return Err(Obstacle::SeveralSilentNodes);
        }
        self.check_peers(member)?;
        Ok(if is_silent { MoveCause::NodeOutage } else { MoveCause::DiskFault })
    }

    /// Fails unless the set can do without `member`, and a blank disk can catch up with it.
    pub fn check_peers(&self, member: &Member) -> Result<(), Obstacle> {
        match self.survey.count_working_peers(member) {
            _ if self.survey.pending_sets.contains(&member.role.set) => Err(Obstacle::TooFewPeers),
            ..READ_QUORUM => Err(Obstacle::TooFewPeers),
            ..WRITE_QUORUM if member.get_condition().serves_reads() => Err(Obstacle::SourceNeeded),
            _ => Ok(()),
        }
    }

    /// Fails while a move of `member` would give its set a second blank disk. The source of a move no
    /// longer votes even if it works again, so each blank target counts like a lost disk.
    ///
    /// It does not wait for a disk that is down, or for an earlier target that does not open. Two such
    /// disks could otherwise keep each other from being replaced.
    pub fn check_blank_peers(&self, member: &Member) -> Result<(), Obstacle> {
        let is_blank = |peer: &Member| {
            matches!(peer.get_condition(), DiskCondition::CatchingUp { is_blank: true, .. })
                || self.survey.is_starting_target(peer)
        };
        let get_epoch = |record: &MoveRecord| record.membership.get_set_epoch(member.role.set);
        let has_moved = get_epoch(&self.record) != get_epoch(&self.survey.record);
        match has_moved || self.survey.list_peers(member).any(is_blank) {
            true => Err(Obstacle::BlankPeer),
            false => Ok(()),
        }
    }

    /// Commits the takeovers of `members` that are possible now. One that waits for a blank peer
    /// keeps its spare from the later ones, whose sets need it less.
    pub fn commit_takeovers(&mut self, members: &[&Member]) {
        let mut projection = Self { survey: self.survey, record: self.record.clone() };
        for member in members {
            let Ok(planned) = projection.plan_takeover(member) else { continue };
            projection.record.commit_move(planned);
            if self.check_blank_peers(member).is_ok() {
                mark_rare_branch!("a spare takes over from a disk that is out of service");
                self.record.commit_move(planned);
            }
        }
    }

    /// Returns the automatic move of a `member` that is out of service.
    pub fn plan_takeover(&self, member: &Member) -> Result<PlannedMove, Obstacle> {
        let cause = self.check_outage(member)?;
        if self.record.is_suspended {
            return Err(Obstacle::Suspended);
        }
        let drain = self.record.drains.get(&member.disk);
        // An operator's drain still keeps the source from becoming a spare.
        let is_drained = drain.is_some_and(|drain| drain.cause == MoveCause::Drain);
        let planned = self.plan_move(member, if is_drained { MoveCause::Drain } else { cause })?;
        // In a small cluster, all later moves depend on one set.
        let is_urgent = planned.cause != MoveCause::NodeOutage
            || select_voters(self.survey.sets.len()).0 == [member.role.set]
            || self.survey.count_working_peers(member) < SET_SIZE - 1;
        if !is_urgent && drain.is_none() {
            self.check_reserve()?;
        }
        Ok(planned)
    }

    /// Fails if only the reserved spares are left.
    pub fn check_reserve(&self) -> Result<(), Obstacle> {
        let reserved_count = self.survey.spares.len() / RESERVE_DIVISOR;
        match self.list_free_spares().count() > reserved_count {
            true => Ok(()),
            false => Err(Obstacle::SparesReserved),
        }
    }

    /// Returns a move of `member` to the target of its drain if that is still usable, and otherwise
    /// to the best free spare. A full target yields to a spare that has room.
    pub fn plan_move(&self, member: &Member, cause: MoveCause) -> Result<PlannedMove, Obstacle> {
        let reserved = self.record.drains.get(&member.disk).map(|drain| drain.target);
        let target = match reserved.filter(|&target| self.is_target_usable(member, target)) {
            // The plan of the sets needs the other spares.
            Some(target) if self.is_full(target) && cause != MoveCause::NewSet => {
                self.choose_spare(member, |spare| self.has_room(member, spare)).unwrap_or(target)
            }
            Some(target) => target,
            None => self.choose_spare(member, |_| true)?,
        };
        Ok(PlannedMove { role: member.role, source: member.disk, target, cause })
    }

    /// Returns whether `member` can still move to the `target` that its drain has reserved.
    pub fn is_target_usable(&self, member: &Member, target: DiskId) -> bool {
        let state = self.survey.spares.get(&target).map(|spare| spare.state);
        matches!(state, Some(SpareState::Ready | SpareState::Receiving))
            && !self.record.drained_nodes.contains(&target.node)
            && self.rate_fit(member, target) != Fit::Unacceptable
            // Other files have then filled it.
            && !(self.is_full(target) && self.has_room(member, target))
    }

    fn is_full(&self, target: DiskId) -> bool {
        self.survey.spares[&target].copy.is_some_and(|copy| copy.is_target_full)
    }

    /// Returns whether `spare` is large enough for the data of `member` beside its reserve.
    fn has_room(&self, member: &Member, spare: DiskId) -> bool {
        let total_bytes = self.survey.spares[&spare].total_bytes;
        let reserve = get_reserve(Space { total_bytes, available_bytes: total_bytes });
        total_bytes - reserve > self.survey.compute_peer_median(member, Member::get_used_bytes)
    }

    /// Notes the former disks that have become targets, and stops giving up the spares that answer again.
    pub fn record_returned_disks(&mut self) {
        let MoveRecord { membership, drains, optional, .. } = &mut self.record;
        drains.values().for_each(|drain| membership.record_reuse(drain.target));
        optional.abandoned_disks.retain(|&disk| {
            let is_opening =
                self.survey.spares.get(&disk).is_some_and(|it| it.state == SpareState::Opening);
            (self.survey.is_silent_spare(disk) || is_opening)
                && self.survey.map.resolve_role(disk, membership).is_none()
        });
    }

    /// Returns the spares that are ready, and that no move of this plan has taken.
    pub fn list_free_spares(&self) -> impl Iterator<Item = DiskId> + Clone {
        let ready = self.survey.spares.iter().filter(|(_, spare)| spare.state == SpareState::Ready);
        ready.map(|(&disk, _)| disk).filter(|&disk| {
            self.survey.map.resolve_role(disk, &self.record.membership).is_none()
                && !self.record.is_reserved(disk)
                && !self.record.drained_nodes.contains(&disk.node)
        })
    }

    /// Counts the disks without a member that an operator's command has taken from the ready spares:
    /// the targets of drains, and the disks that are on their way into a new set.
    pub fn count_reserved_spares(&self) -> usize {
        let targets = self.record.drains.values().filter(|drain| drain.cause.is_requested());
        let freed = self.list_freed_disks();
        targets.count() + freed.count() + self.record.reserved_set.iter().len() * SET_SIZE
    }

    /// Returns the disks whose members have left for the sake of a new set, and that are not empty yet.
    pub fn list_freed_disks(&self) -> impl Iterator<Item = DiskId> {
        let departures = self.record.membership.list_departures();
        let sources =
            departures.filter(|entry| entry.cause == MoveCause::NewSet).map(|entry| entry.source);
        sources.filter(|disk| {
            let state = self.survey.spares.get(disk).map(|spare| spare.state);
            matches!(state, Some(SpareState::Vacated | SpareState::Erasing))
        })
    }

    /// Rates `disk` in place of `member`, beside the disks that its peers have or are moving to.
    pub fn rate_fit(&self, member: &Member, disk: DiskId) -> Fit {
        self.survey.map.rate_fit(member.role.set, &self.list_future_disks(member, disk), disk)
    }

    /// Returns whether `spare` keeps the tolerance of the set of `member`, and removes a drawback of
    /// its disk: a lower tolerance after a move, or being full because it is smaller than its peers.
    pub fn is_improvement(&self, member: &Member, spare: DiskId) -> bool {
        let usual_bytes = self.survey.compute_peer_median(member, Member::get_total_bytes);
        let is_too_small = member.status.as_ref().is_some_and(|disk| disk.is_full)
            && is_smaller(member.get_total_bytes(), usual_bytes);
        let removes_drawback = match is_too_small {
            true => !is_smaller(self.survey.spares[&spare].total_bytes, usual_bytes),
            false => self.is_concentrated(member),
        };
        removes_drawback && self.rate_fit(member, spare) == Fit::KeepsTolerance
    }

    /// Returns whether a move has put `member` on a node or in a rack with too many disks of its set.
    pub fn is_concentrated(&self, member: &Member) -> bool {
        member.role.epoch > 0 && self.rate_fit(member, member.disk) != Fit::KeepsTolerance
    }

    fn list_future_disks(&self, member: &Member, disk: DiskId) -> [DiskId; SET_SIZE] {
        let current = self.survey.map.resolve_members(member.role.set, &self.record.membership);
        let mut disks = current
            .map(|source| self.record.drains.get(&source).map_or(source, |drain| drain.target));
        disks[member.role.member] = disk;
        disks
    }

    /// Like [`Self::rate_fit`], beside the disks that the peers have now. A drain of one of them may
    /// still be cancelled.
    pub fn rate_current_fit(&self, member: &Member, disk: DiskId) -> Fit {
        let mut disks = self.survey.map.resolve_members(member.role.set, &self.record.membership);
        disks[member.role.member] = disk;
        self.survey.map.rate_fit(member.role.set, &disks, disk)
    }

    fn choose_spare(
        &self,
        member: &Member,
        is_eligible: impl Fn(DiskId) -> bool,
    ) -> Result<DiskId, Obstacle> {
        let used_bytes = self.survey.compute_peer_median(member, Member::get_used_bytes);
        let usual_bytes = self.survey.compute_peer_median(member, Member::get_total_bytes);
        let get_size = |disk: DiskId| self.survey.spares[&disk].total_bytes;

        let free_spares: Vec<_> = self.list_free_spares().collect();
        let rate_fit = |disk| self.rate_fit(member, disk).max(self.rate_current_fit(member, disk));
        let get_rank = |&disk: &DiskId| {
            let disks = self.list_future_disks(member, disk);
            let concentration = self.survey.map.measure_concentration(&disks, disk);
            let free_count = free_spares.iter().filter(|spare| spare.node == disk.node).count();
            (
                rate_fit(disk),
                is_smaller(get_size(disk), usual_bytes),
                !self.has_room(member, disk),
                concentration.on_node,
                // A node that refills several disks shares its link among them.
                self.count_refills(disk.node),
                concentration.in_rack,
                Reverse(free_count),
            )
        };
        let large_spares = free_spares
            .iter()
            .copied()
            .filter(|&disk| get_size(disk) > used_bytes && is_eligible(disk));
        match large_spares.min_by_key(get_rank) {
            Some(best) if rate_fit(best) != Fit::Unacceptable => Ok(best),
            Some(_) => Err(Obstacle::SparesTooClose),
            None if free_spares.is_empty() => Err(Obstacle::NoSpare),
            None => Err(Obstacle::SparesTooSmall),
        }
    }

    /// Counts the disks of `node` that are being filled, or will be once this plan is committed.
    fn count_refills(&self, node: NodeId) -> usize {
        let moves = self.record.membership.list_moves().filter(|entry| entry.target.node == node);
        let surveyed_epoch = self.survey.record.membership.get_epoch();
        let refills = moves.filter(|entry| {
            entry.epoch > surveyed_epoch
                || self.survey.find_member(entry.target).is_some_and(|last| !last.is_refilled())
        });
        let drains = self.record.drains.values().filter(|drain| drain.target.node == node);
        refills.count() + drains.count()
    }
}
