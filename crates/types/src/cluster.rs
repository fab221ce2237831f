//! Names of nodes, disks and sets, and the quorum sizes.

use std::fmt;
use std::ops::{BitAnd, BitOr, Not, Sub};

use serde::{Deserialize, Serialize};

/// Disks in a set, and shards of a part.
pub const SET_SIZE: usize = 12;
/// Members that suffice to read a register or decode a part.
pub const READ_QUORUM: usize = 8;
/// Members that must hold a write before it is acknowledged.
pub const WRITE_QUORUM: usize = 9;

/// Random identifier that binds disks and connections to one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub [u8; 16]);

/// Index of a node in the cluster map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// A disk's position in its node's configuration. A replacement disk keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId {
    pub node: NodeId,
    /// Index among the disks of `node`, which its spares follow.
    pub index: u16,
}

/// Index of a set in the cluster map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SetId(pub u32);

/// Random number that a disk draws each time it starts blank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// Position of a disk in its set, below [`SET_SIZE`].
pub type MemberIndex = usize;

/// A subset of the members of one set.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberSet(u16);

impl MemberSet {
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self((1 << SET_SIZE) - 1);

    pub fn contains(self, member: MemberIndex) -> bool {
        self.0 & (1 << member) != 0
    }

    pub fn insert(&mut self, member: MemberIndex) {
        assert!(member < SET_SIZE, "member index {member} is not below {SET_SIZE}");
        self.0 |= 1 << member;
    }

    pub fn remove(&mut self, member: MemberIndex) {
        self.0 &= !(1 << member);
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = MemberIndex> + Clone {
        (0..SET_SIZE).filter(move |&member| self.contains(member))
    }
}

impl FromIterator<MemberIndex> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberIndex>>(members: I) -> Self {
        let mut set = Self::EMPTY;
        members.into_iter().for_each(|member| set.insert(member));
        set
    }
}

impl BitAnd for MemberSet {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for MemberSet {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for MemberSet {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl Not for MemberSet {
    type Output = Self;
    fn not(self) -> Self {
        Self::ALL - self
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
