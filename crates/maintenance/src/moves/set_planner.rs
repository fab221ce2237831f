//! Chooses the disks of new sets, and the drains that free such disks. It does no I/O.
//!
//! The *pool* has the ready spares, and the disks that earlier drains for new sets are freeing. A
//! number of sets fits into it if no node or rack must give more than that many times its limit for
//! one set. If too few disks qualify, a surplus spare takes over a member on a node that is below its
//! limit, which puts that member's disk into the pool instead.
//!
//! The mover plans again in every pass, so a disk that fails only changes the plan.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use barrow_placement::{ClusterMap, Concentration};
use barrow_protocol::records::{PlannedMove, SetRequest};
use barrow_types::{DiskId, MoveCause, NodeId, SET_SIZE};

use super::planner::{Plan, is_smaller};
use super::survey::{Member, Survey};

/// Why no further set can be formed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetObstacle {
    #[error(
        "a set needs {SET_SIZE} spares beside the {kept_count} that are kept, and {usable_count} are usable"
    )]
    TooFewSpares { usable_count: usize, kept_count: usize },
    #[error(
        "a set may have {} disks on a node and {} in a rack, and too few members can move to the \
         spares within these limits; add spares to other nodes or racks",
        .0.on_node, .0.in_rack
    )]
    SparesTooClose(Concentration),
    #[error("a node with members does not answer, or has not examined its spares")]
    SurveyIncomplete,
    #[error(
        "a disk whose member has moved keeps its files while its set is at risk, or its new disk \
         cannot be repaired; see `barrow admin status`"
    )]
    DonorNeeded,
}

/// A disk of the pool.
#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub disk: DiskId,
    total_bytes: u64,
    /// False while the disk has a member, or its files.
    pub is_ready: bool,
}

pub(super) struct SetPlan {
    pub sets: Vec<[Candidate; SET_SIZE]>,
    /// Those that the move record lacks.
    pub drains: Vec<PlannedMove>,
    pub remaining_spare_count: usize,
    /// Present if `sets` has fewer than requested.
    pub obstacle: Option<SetObstacle>,
}

/// Plans as many of the sets of `request` as possible.
pub(super) fn plan_sets(plan: &Plan, request: SetRequest) -> SetPlan {
    let mut planner = SetPlanner::new(plan);
    let surplus_count = planner.pool.len().saturating_sub(request.kept_spare_count);
    let max_count = request.set_count.min(surplus_count / SET_SIZE);
    // A set holds only as much as its smallest disk, so the large disks first get sets of their own.
    for size in planner.list_size_classes() {
        let counts = (1..=max_count - planner.sets.len()).rev();
        if let Some(next) = counts.filter_map(|count| planner.clone().add_sets(count, size)).next()
        {
            planner = next;
        }
    }
    let SetPlanner { sets, drains, pool, limit, .. } = planner;
    let obstacle = (sets.len() < request.set_count).then_some(match sets.len() < max_count {
        true => SetObstacle::SparesTooClose(limit),
        false => SetObstacle::TooFewSpares {
            usable_count: pool.len(),
            kept_count: request.kept_spare_count,
        },
    });
    SetPlan { sets, drains, remaining_spare_count: pool.len(), obstacle }
}

/// The disks that several new sets have got so far.
struct Selection<'a> {
    map: &'a ClusterMap,
    candidates: Vec<Candidate>,
    node_counts: BTreeMap<NodeId, usize>,
    rack_counts: BTreeMap<&'a Option<String>, usize>,
    /// For all of those sets together.
    limit: Concentration,
}

impl<'a> Selection<'a> {
    fn get_rack(&self, disk: DiskId) -> &'a Option<String> {
        &self.map.get_node(disk.node).rack
    }

    /// Returns the concentration that `disk` would have, unless that exceeds the limit.
    fn measure_addition(&self, disk: DiskId) -> Option<Concentration> {
        let concentration = Concentration {
            on_node: self.node_counts.get(&disk.node).map_or(1, |count| count + 1),
            in_rack: self.rack_counts.get(self.get_rack(disk)).map_or(1, |count| count + 1),
        };
        concentration.is_within(self.limit).then_some(concentration)
    }

    fn add_candidate(&mut self, candidate: Candidate) {
        *self.node_counts.entry(candidate.disk.node).or_default() += 1;
        *self.rack_counts.entry(self.get_rack(candidate.disk)).or_default() += 1;
        self.candidates.push(candidate);
    }

    /// Gives the disks of each rack and node to the sets in turn, so that none exceeds its share.
    fn divide_into_sets(&self) -> impl Iterator<Item = [Candidate; SET_SIZE]> + use<> {
        let mut sorted = self.candidates.clone();
        sorted.sort_by_key(|candidate| (self.get_rack(candidate.disk), candidate.disk));
        let count = sorted.len() / SET_SIZE;
        (0..count).map(move |set| std::array::from_fn(|member| sorted[member * count + set]))
    }
}

#[derive(Clone)]
struct SetPlanner<'a> {
    survey: &'a Survey,
    /// For one new set.
    limit: Concentration,
    pool: Vec<Candidate>,
    /// The members that may still move, with the size of their disks. The emptiest disk is first.
    donors: Vec<(&'a Member, u64)>,
    /// By set, the disks of its members once all drains have finished.
    future_disks: Vec<[DiskId; SET_SIZE]>,
    sets: Vec<[Candidate; SET_SIZE]>,
    drains: Vec<PlannedMove>,
}

impl<'a> SetPlanner<'a> {
    fn new(plan: &Plan<'a>) -> Self {
        let (survey, record) = (plan.survey, &plan.record);
        let get_future_disk = |member: &Member| {
            record.drains.get(&member.disk).map_or(member.disk, |drain| drain.target)
        };
        let donors = survey.list_members().filter(|member| {
            // Its new disk would lack the same objects, and the old one would be kept for them.
            let is_blocked = member.status.as_ref().is_some_and(|disk| disk.repair.is_blocked);
            member.is_working()
                && !is_blocked
                && survey.count_working_peers(member) == SET_SIZE - 1
                && plan.check_peers(member).is_ok()
                && !record.drains.contains_key(&member.disk)
                && !record.drained_nodes.contains(&member.disk.node)
        });
        let mut donors = Vec::from_iter(donors.map(|member| (member, member.get_total_bytes())));
        donors.sort_by_key(|(member, _)| member.get_used_bytes());
        let list_future_disks =
            |members: &Vec<Member>| std::array::from_fn(|index| get_future_disk(&members[index]));
        Self {
            survey,
            limit: survey.map.get_planned_concentration(survey.map.find_least_tolerant_set()),
            pool: list_pool(plan),
            donors,
            future_disks: survey.sets.iter().map(list_future_disks).collect(),
            sets: Vec::new(),
            drains: Vec::new(),
        }
    }

    /// Returns the largest size in each group of disks with about equal sizes, in descending order.
    fn list_size_classes(&self) -> Vec<u64> {
        let pool_sizes = self.pool.iter().map(|candidate| candidate.total_bytes);
        let mut sizes = Vec::from_iter(pool_sizes.chain(self.donors.iter().map(|donor| donor.1)));
        sizes.sort_unstable_by_key(|&size| std::cmp::Reverse(size));
        sizes.dedup_by(|size, largest| !is_smaller(*size, *largest));
        sizes
    }

    /// Forms `count` further sets of disks that are not smaller than `size`, or none.
    fn add_sets(mut self, count: usize, size: u64) -> Option<Self> {
        let Concentration { on_node, in_rack } = self.limit;
        let mut selection = Selection {
            map: &self.survey.map,
            candidates: Vec::new(),
            node_counts: BTreeMap::new(),
            rack_counts: BTreeMap::new(),
            limit: Concentration { on_node: on_node * count, in_rack: in_rack * count },
        };
        for _ in 0..count * SET_SIZE {
            let from_pool = self.take_from_pool(&selection, size);
            let candidate = from_pool.or_else(|| self.free_disk(&selection, size))?;
            selection.add_candidate(candidate);
        }
        self.sets.extend(selection.divide_into_sets());
        Some(self)
    }

    fn take_from_pool(&mut self, selection: &Selection, size: u64) -> Option<Candidate> {
        let rank_candidate = |(index, candidate): (usize, &Candidate)| {
            let concentration = selection.measure_addition(candidate.disk)?;
            let rank = (concentration, candidate.total_bytes, !candidate.is_ready);
            (!is_smaller(candidate.total_bytes, size)).then_some((rank, index))
        };
        let (_, index) = self.pool.iter().enumerate().filter_map(rank_candidate).min()?;
        Some(self.pool.remove(index))
    }

    /// Plans the drain of the emptiest disk that `selection` can use, and returns that disk.
    fn free_disk(&mut self, selection: &Selection, size: u64) -> Option<Candidate> {
        let find_drain = |(index, &(member, total_bytes)): (usize, &(&Member, u64))| {
            selection.measure_addition(member.disk).filter(|_| !is_smaller(total_bytes, size))?;
            Some((index, self.find_target(member)?))
        };
        let (donor_index, pool_index) = self.donors.iter().enumerate().find_map(find_drain)?;
        let (&Member { disk, role, .. }, total_bytes) = self.donors.remove(donor_index);
        let target = self.pool.remove(pool_index).disk;
        self.future_disks[role.set.0 as usize][role.member] = target;
        self.drains.push(PlannedMove { role, source: disk, target, cause: MoveCause::NewSet });
        Some(Candidate { disk, total_bytes, is_ready: false })
    }

    /// Returns the index in the pool of the smallest spare with which the set of `member` keeps its
    /// size and its tolerance, whether or not the drains of its other members finish.
    fn find_target(&self, member: &Member) -> Option<usize> {
        let (map, set) = (&self.survey.map, member.role.set.0 as usize);
        let limit = map.get_planned_concentration(member.role.set);
        let current_disks = std::array::from_fn(|index| self.survey.sets[set][index].disk);
        let keeps_tolerance = |mut disks: [DiskId; SET_SIZE], target| {
            disks[member.role.member] = target;
            map.measure_concentration(&disks, target).is_within(limit)
        };
        let targets = self.pool.iter().enumerate().filter(|(_, target)| {
            target.is_ready
                && !is_smaller(target.total_bytes, member.get_total_bytes())
                && target.total_bytes > member.get_used_bytes()
                && keeps_tolerance(self.future_disks[set], target.disk)
                && keeps_tolerance(current_disks, target.disk)
        });
        targets.min_by_key(|(_, target)| target.total_bytes).map(|(index, _)| index)
    }
}

fn list_pool(plan: &Plan) -> Vec<Candidate> {
    let (survey, record) = (plan.survey, &plan.record);
    let describe_spare = |disk, is_ready| {
        Some(Candidate { disk, total_bytes: survey.spares.get(&disk)?.total_bytes, is_ready })
    };
    let ready = plan.list_free_spares().filter_map(|disk| describe_spare(disk, true));
    let vacated = plan.list_freed_disks().filter_map(|disk| describe_spare(disk, false));
    let drains = record.drains.values().filter(|drain| drain.cause == MoveCause::NewSet);
    let draining = drains.filter_map(|drain| {
        let total_bytes = survey.find_member(drain.source)?.get_total_bytes();
        Some(Candidate { disk: drain.source, total_bytes, is_ready: false })
    });
    let pool = ready.chain(vacated).chain(draining);
    pool.filter(|candidate| !record.drained_nodes.contains(&candidate.disk.node)).collect()
}
