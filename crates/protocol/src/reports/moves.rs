//! The reports on spares, and on the moves of members to them.

use barrow_types::MoveCause;
use serde::{Deserialize, Serialize};

/// A configured disk that has no member.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SpareStatus {
    pub id: String,
    /// The disk's directory on its node.
    pub path: Option<String>,
    pub state: SpareState,
    /// Why the disk is failed, unmounted or foreign, or why its copy does not advance.
    pub error: Option<String>,
    pub total_bytes: u64,
    /// Present in the state `receiving`.
    pub copy: Option<CopyProgress>,
    /// The sets of which it keeps data from before their resets. It takes no member meanwhile.
    pub retired_sets: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpareState {
    /// Its node has yet to examine it.
    #[default]
    Opening,
    /// It is empty and works, so it can take a member.
    Ready,
    /// It copies the shards of a disk that is being drained.
    Receiving,
    /// It still has the files of a member that has moved to another disk.
    Vacated,
    /// Its node deletes files that no set needs.
    Erasing,
    Unmounted,
    /// It has other data, which its node leaves untouched.
    Foreign,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CopyProgress {
    /// The shard bytes that the target has copied since its node began or resumed the copy.
    pub copied_bytes: u64,
    /// An estimate for the first pass over the source's files, from 0 to 1.
    pub completed_fraction: f64,
    /// The time that the current pass still needs. `None` until it has a rate.
    pub remaining_seconds: Option<u64>,
    /// Whether the target lacks only what the source has stored during the last pass, and further
    /// passes would not reduce that.
    pub is_finished: bool,
    /// Whether the last pass has ended with a timeout or a failed connection, and no shard has been copied since.
    pub has_timed_out: bool,
    /// Whether the last pass has ended for lack of space, and no shard has been copied since.
    pub is_target_full: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct MoveStatus {
    /// Whether set 0 has answered. Otherwise the drains and the suspension may be outdated.
    pub is_current: bool,
    /// Whether an operator has suspended the automatic moves.
    pub is_suspended: bool,
    pub spare_delay_seconds: u64,
    /// The configured disks without a member, in any state, apart from those of drained nodes.
    pub spare_count: usize,
    /// Those that can take a member now.
    pub ready_spare_count: usize,
    /// Those that an operator's drain or a new set has taken.
    pub reserved_spare_count: usize,
    /// One for each member that is out of service.
    pub takeovers: Vec<Takeover>,
    pub drains: Vec<DrainStatus>,
    pub drained_nodes: Vec<String>,
    /// One for each disk that has lost its member and has got no other, the latest first.
    pub departures: Vec<Departure>,
    /// The moved members with whose node or rack their set now loses more disks than planned.
    pub concentrated_disks: Vec<String>,
    /// The nodes for some of whose members no ready spare would fit, if the cluster has spares.
    pub uncovered_nodes: Vec<String>,
    /// The sets that `barrow admin create-sets` has asked for, and that take no keys yet.
    pub pending_set_count: usize,
    /// Why not all of those can be formed.
    pub set_obstacle: Option<String>,
}

/// What `barrow admin create-sets` does. A disk that fails meanwhile changes the plan.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SetCreationPlan {
    /// The disks of each new set.
    pub sets: Vec<Vec<String>>,
    /// The moves that free those of these disks which have members now.
    pub moves: Vec<PlannedCopy>,
    pub remaining_spare_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedCopy {
    pub disk: String,
    pub target: String,
    pub used_bytes: u64,
}

/// What will happen if the member on `disk` stays out of service for `repair.spare_delay`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Takeover {
    pub disk: String,
    pub set: u32,
    /// The spare that would take over now.
    pub target: Option<String>,
    /// Why none would, or why that one waits.
    pub obstacle: Option<Obstacle>,
}

/// Why a member cannot move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    #[error("the automatic moves are suspended")]
    Suspended,
    #[error("several nodes do not answer, which may be the outage of a rack or a partition")]
    SeveralSilentNodes,
    #[error("fewer than 8 other disks of its set work, so a spare could not catch up")]
    TooFewPeers,
    #[error(
        "it still serves reads, and its set or some object or part has fewer than 9 other disks"
    )]
    SourceNeeded,
    #[error("a new disk of its set must first copy the set's records")]
    BlankPeer,
    #[error("a part of an open upload cannot be read without it")]
    PartsNeeded,
    #[error(
        "moves need set 0 to accept writes, or 2 of the sets 0 to 2 in a cluster that has them"
    )]
    NoDecidingSet,
    #[error("no spare is ready")]
    NoSpare,
    #[error("every ready spare is too small for its data")]
    SparesTooSmall,
    #[error("with any ready spare, the loss of one node or rack would stop its set's writes")]
    SparesTooClose,
    #[error("the last spares are kept for failed disks, and for sets that lack two members")]
    SparesReserved,
    #[error("an earlier move of its set must finish first")]
    EarlierMove,
    #[error("its target cannot take it, and is replaced after repair.spare_delay")]
    TargetUnusable,
    #[error("its target is full, and no ready spare has room for its data")]
    TargetFull,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainStatus {
    pub disk: String,
    pub set: u32,
    pub target: String,
    pub cause: MoveCause,
    pub copy: CopyProgress,
    /// Why the copy does not advance.
    pub error: Option<String>,
    /// Why the mover has neither committed the move nor replaced its target.
    pub obstacle: Option<Obstacle>,
}

/// A committed move, as seen from the disk that it has left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Departure {
    pub disk: String,
    pub set: u32,
    /// The disk that has the member now.
    pub target: String,
    pub cause: MoveCause,
    /// Whether `target` works, has checked its files and lacks no object.
    pub is_refilled: bool,
}
