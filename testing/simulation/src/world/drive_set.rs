//! The 12 drives of one set, and the state that they have lost.

use std::cell::Cell;
use std::ops::Deref;
use std::sync::Arc;

use barrow_types::{DiskId, MemberIndex, MemberSet, NodeId, SET_SIZE, SetId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::by_member::ByMember;
use super::publications::Publications;
use super::{Drive, Snapshot};

/// A wipe or a rollback of one member.
pub struct StateLoss {
    pub time: Instant,
    pub member: MemberIndex,
    /// When the member served again, and what the set's drives held then.
    pub recovery: Option<(Instant, Vec<Snapshot>)>,
}

/// The sets of the cluster, by id. Created sets are appended through a shared reference.
pub struct DriveSets {
    possible_sets: Vec<DriveSet>,
    count: Cell<usize>,
}

impl DriveSets {
    pub fn new(count: usize, max_count: usize, create_set: impl Fn(SetId) -> DriveSet) -> Self {
        let possible_sets = (0..max_count as u32).map(SetId).map(create_set).collect();
        Self { possible_sets, count: count.into() }
    }

    /// Returns the added set, whose disks and drives the caller must replace.
    pub fn append_set(&self) -> &DriveSet {
        &self.possible_sets[self.count.replace(self.count.get() + 1)]
    }
}

impl Deref for DriveSets {
    type Target = [DriveSet];

    fn deref(&self) -> &[DriveSet] {
        &self.possible_sets[..self.count.get()]
    }
}

impl<'a> IntoIterator for &'a DriveSets {
    type Item = &'a DriveSet;
    type IntoIter = std::slice::Iter<'a, DriveSet>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

pub struct DriveSet {
    pub id: SetId,
    pub disks: ByMember<DiskId>,
    pub drives: ByMember<Drive>,
    /// When each member lost state, since the cluster last converged.
    pub state_losses: Mutex<Vec<StateLoss>>,
    /// When single files of each member were damaged or removed, since the cluster last converged.
    pub damages: Mutex<Vec<(Instant, MemberIndex)>>,
    /// The files of all members at the start of each round.
    pub old_files: Mutex<Vec<[Snapshot; SET_SIZE]>>,
    /// The latest state loss that left more than 4 members not caught up with theirs.
    pub last_excess_loss: Mutex<Option<Instant>>,
    pub publications: Arc<Publications>,
}

impl DriveSet {
    pub fn new(
        id: SetId,
        disks: [DiskId; SET_SIZE],
        drives: [Drive; SET_SIZE],
        publications: Arc<Publications>,
    ) -> Self {
        Self {
            id,
            disks: ByMember::new(disks),
            drives: ByMember::new(drives),
            publications,
            state_losses: Mutex::default(),
            damages: Mutex::default(),
            old_files: Mutex::default(),
            last_excess_loss: Mutex::default(),
        }
    }

    pub fn get_node(&self, member: MemberIndex) -> NodeId {
        self.disks[member].node
    }

    /// Replaces the files of `member`, as a wipe or a rollback does.
    pub fn replace_files(&self, member: MemberIndex, snapshot: Snapshot) {
        self.drives[member].lose_state(snapshot);
        self.state_losses.lock().push(StateLoss { time: Instant::now(), member, recovery: None });
    }

    pub fn clear_losses(&self) {
        self.state_losses.lock().clear();
        self.damages.lock().clear();
    }

    /// Returns the members that have lost state at `time` or later.
    pub fn find_state_losses(&self, time: Instant) -> MemberSet {
        let losses = self.state_losses.lock();
        losses.iter().filter(|loss| loss.time >= time).map(|loss| loss.member).collect()
    }

    /// Returns the members of which single files were damaged at `time` or later.
    pub fn find_damages(&self, time: Instant) -> MemberSet {
        self.damages.lock().iter().filter(|it| it.0 >= time).map(|&(_, member)| member).collect()
    }

    /// Returns the members that have lost state or single files at `time` or later.
    pub fn find_losses(&self, time: Instant) -> MemberSet {
        self.find_state_losses(time) | self.find_damages(time)
    }

    /// Returns the members that now have an intact file at `path`.
    pub fn find_copies(&self, path: &str) -> MemberSet {
        MemberSet::ALL.iter().filter(|&member| self.drives[member].has_intact_file(path)).collect()
    }
}
