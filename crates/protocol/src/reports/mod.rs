//! The reports that the admin commands print. Their field names are the JSON interface.
//!
//! The statuses of nodes and sets travel as a [`JsonReport`]. A new field must therefore be an
//! `Option`, or be covered by `#[serde(default)]`, and needs nothing else.

mod delivery;
mod json;
mod moves;
mod objects;
mod repair;
mod uploads;

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk_types::{DiskState, Space};
pub use barrow_runtime::WorkerStatus;
use barrow_types::{SET_SIZE, SetId, WRITE_QUORUM};
use serde::{Deserialize, Serialize};

pub use self::delivery::*;
pub use self::json::*;
pub use self::moves::*;
pub use self::objects::*;
pub use self::repair::*;
pub use self::uploads::*;
use crate::usage::BucketUsages;

/// A new shard or record that a live disk lacks is work in progress for this long. After that it
/// is *overdue*, and counts as lost redundancy.
pub const LATE_THRESHOLD: Duration = Duration::from_secs(30);

pub const SCRUB_WORKER: &str = "scrub";

/// Covers the nodes that answered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ConfigurationStatus {
    pub differences: Vec<ConfigurationDifference>,
    pub revoked_keys: Vec<RevokedKey>,
    /// Whether a reset may have lost revocations and changes of buckets.
    pub has_unconfirmed_records: bool,
    /// The configured keys that are refused for that reason.
    pub suspended_keys: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigurationDifference {
    /// A top-level key of the file, such as `access_keys`.
    pub section: String,
    /// The nodes that agree with each other, largest group first.
    pub node_groups: Vec<Vec<String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokedKey {
    pub id: String,
    /// The nodes whose configuration still has the key.
    pub configured_on: Vec<String>,
}

/// Element `n` is the number of objects with `n` live holders.
pub type HolderHistogram = [u64; SET_SIZE + 1];

/// In ascending severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Every disk serves, and every object and open upload has 12 live holders.
    Healthy,
    /// A disk is out of service, full, behind or unchecked, an object lacks holders, or the nodes'
    /// configurations differ. One more disk may be lost.
    Degraded,
    /// Too many disks are still checking their files to tell, or the cluster map cannot be read.
    #[default]
    Unknown,
    /// An object or upload has fewer than 9 live holders, or a set has fewer than 9 live disks.
    AtRisk,
}

impl Health {
    /// `unknown_count` further live members may turn out to be holders.
    pub fn from_holders(live_holders: usize, unknown_count: usize) -> Self {
        match live_holders {
            SET_SIZE => Self::Healthy,
            WRITE_QUORUM.. => Self::Degraded,
            count if count + unknown_count >= WRITE_QUORUM => Self::Unknown,
            _ => Self::AtRisk,
        }
    }

    pub fn get_exit_code(self) -> u8 {
        match self {
            Self::Healthy => 0,
            Self::Degraded => 1,
            Self::Unknown | Self::AtRisk => 2,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterStatus {
    pub health: Health,
    pub object_count: u64,
    /// New objects whose last shards are being written. No other count but `object_count` has them.
    pub objects_in_progress: u64,
    /// Objects with fewer than 12 live holders.
    pub degraded_objects: u64,
    /// Objects with fewer than 9 live holders. Each set names some of them.
    pub at_risk_objects: u64,
    pub objects_by_live_holders: HolderHistogram,
    /// Open uploads with a part that has fewer than 12 live holders.
    pub degraded_uploads: u64,
    /// The same with fewer than 9.
    pub at_risk_uploads: u64,
    pub uploads_by_live_holders: HolderHistogram,
    pub repair: RepairStatus,
    pub configuration: ConfigurationStatus,
    pub moves: MoveStatus,
    pub nodes: Vec<NodeStatus>,
    pub sets: Vec<SetStatus>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub name: String,
    /// Why the node did not answer. Its disks are then reported as failed.
    pub error: Option<String>,
    /// The disks that have members.
    pub disks: Vec<DiskStatus>,
    /// Its other disks. Empty if the node did not answer.
    pub spares: Vec<SpareStatus>,
    /// The nodes that it has failed to call.
    pub unreachable_nodes: Vec<String>,
    /// The nodes whose replies to it have been late for [`LATE_THRESHOLD`].
    pub late_nodes: Vec<String>,
    /// How far the node's wall clock is ahead of its peers', if they differ by over a minute.
    pub clock_offset_seconds: Option<i64>,
    /// The largest lead or lag of the wall clocks against the counted time of one of its sets.
    pub uncounted_seconds: Option<i64>,
    /// The sections that differed at the last reload, and that only a restart applies.
    pub pending_restart_sections: Vec<String>,
    pub delivery_failures: Vec<DeliveryFailure>,
    /// Why the node's last pass as the mover has left a member in place, by the id of its disk.
    pub move_obstacles: BTreeMap<String, Obstacle>,
    /// The background work that belongs to no disk.
    pub workers: Vec<WorkerStatus>,
}

impl NodeStatus {
    /// Returns the disk `id`, if the node reports it as a member of `set`.
    pub fn find_disk(&self, id: &str, set: SetId) -> Option<&DiskStatus> {
        self.disks.iter().find(|disk| disk.id == id && disk.set == set.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    pub id: String,
    /// The disk's directory on its node. `None` if the reporting node's configuration lacks it.
    pub path: Option<String>,
    pub set: u32,
    pub state: DiskState,
    /// Why the disk is out of service.
    pub error: Option<String>,
    pub is_slow: bool,
    /// For how long the disk has been slow. After 30 s, a short recovery does not interrupt that.
    pub slow_seconds: Option<u64>,
    pub is_stalled: bool,
    pub is_full: bool,
    /// Whether the disk is full or read-only, and serves reads although it cannot catch up.
    #[serde(default)]
    pub serves_only_reads: bool,
    pub has_injected_faults: bool,
    /// Whether an operation has failed within the last minute, even if its repetition succeeded.
    #[serde(default)]
    pub has_recent_errors: bool,
    /// Registers in which the disk is known to be behind its peers.
    pub lagging_registers: usize,
    /// Whether the disk may lack records or checks that are overdue.
    #[serde(default)]
    pub is_behind: bool,
    /// Whether the disk has yet to compare all of its files with its records, or to check a file
    /// whose read has failed, or whether its scrub cannot advance or it has a `watch_error`.
    #[serde(default)]
    pub is_unchecked: bool,
    /// Whether `watch_error` is the only cause of `is_unchecked`.
    #[serde(default)]
    pub is_only_unwatched: bool,
    /// Whether the disk's node answers, but does not know that the disk has a member.
    #[serde(default)]
    pub is_unknown_to_node: bool,
    /// Why the disk would not notice at once if another program removed some of its files.
    pub watch_error: Option<String>,
    /// Whether only an inventory pass finds a file that another program removes from a small object.
    #[serde(default)]
    pub has_unwatched_small_objects: bool,
    /// Whether the disk is refused because it is from before a reset of its set.
    #[serde(default)]
    pub is_retired: bool,
    /// Whether the disk keeps files from before a reset of its set.
    #[serde(default)]
    pub has_retired_data: bool,
    /// All sets of which the disk keeps such files. It may have been a member of another set.
    #[serde(default)]
    pub retired_sets: Vec<u32>,
    pub total_bytes: u64,
    pub available_bytes: u64,
    pub backlog_bytes: u64,
    /// The shards that this disk has missed, and that gateways currently offer to it.
    #[serde(default)]
    pub hint_count: usize,
    /// The last measured service rates, which are capacities and not current throughput.
    pub write_bytes_per_second: Option<u64>,
    pub read_bytes_per_second: Option<u64>,
    pub repair: RepairStatus,
    pub scrub: ScrubStatus,
    pub workers: Vec<WorkerStatus>,
}

impl DiskStatus {
    /// Describes a disk about which nothing else is known.
    pub fn new(id: &str, set: SetId, state: DiskState, error: Option<String>) -> Self {
        Self {
            id: id.to_owned(),
            path: None,
            set: set.0,
            state,
            error,
            is_slow: false,
            slow_seconds: None,
            is_stalled: false,
            is_full: false,
            serves_only_reads: false,
            has_injected_faults: false,
            has_recent_errors: false,
            lagging_registers: 0,
            is_behind: false,
            is_unchecked: false,
            is_only_unwatched: false,
            is_unknown_to_node: false,
            watch_error: None,
            has_unwatched_small_objects: false,
            is_retired: false,
            has_retired_data: false,
            retired_sets: Vec::new(),
            total_bytes: 0,
            available_bytes: 0,
            backlog_bytes: 0,
            hint_count: 0,
            write_bytes_per_second: None,
            read_bytes_per_second: None,
            repair: RepairStatus::default(),
            scrub: ScrubStatus::default(),
            workers: Vec::new(),
        }
    }

    /// Uploads also skip a good disk for moments, which is no problem for an operator.
    pub fn is_persistently_slow(&self) -> bool {
        self.slow_seconds.is_some_and(|seconds| seconds >= LATE_THRESHOLD.as_secs())
    }

    /// Returns whether the disk serves, completes I/O and passes its probes.
    pub fn is_working(&self) -> bool {
        self.state == DiskState::Serving && !self.is_stalled && self.error.is_none()
    }

    /// Returns whether the disk serves and completes I/O, and its worker `name` has no problem.
    pub fn can_run_worker(&self, name: &str) -> bool {
        self.state == DiskState::Serving && !self.is_stalled && !self.has_worker_problem(name)
    }

    pub fn has_worker_problem(&self, name: &str) -> bool {
        self.workers.iter().any(|it| it.name == name && it.has_problem())
    }
}

/// Counters start when the disk is opened.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ScrubStatus {
    /// Whether a pass is requested or running.
    pub is_running: bool,
    /// An estimate for the current pass, from 0 to 1.
    pub completed_fraction: f64,
    pub completed_passes: u64,
    pub verified_bytes: u64,
    pub corrupt_shards: u64,
    /// Always true. The command line of release 0.4.0 ignores the following fields without it.
    pub has_pass_ids: bool,
    /// Whether a pass that an operator has requested has yet to end.
    pub is_requested: bool,
    /// The random id of the latest pass that started at the first file.
    pub started_pass: Option<u64>,
    /// The id of the latest such pass that has ended without skipping a file.
    pub verified_pass: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SetStatus {
    pub set: u32,
    pub health: Health,
    /// Whether a disk has reported on the set. If none has, all counts are 0.
    pub has_answered: bool,
    /// Whether that disk could not compare its records with its peers', so that counts may be outdated.
    pub may_omit_keys: bool,
    /// Whether that disk has yet to examine open uploads, so that `buckets` may omit their parts.
    pub may_omit_parts: bool,
    /// Whether the set waits for the end of a reset: its own, or one that has overlooked it.
    pub is_reset_pending: bool,
    pub disks: Vec<String>,
    pub live_disk_count: usize,
    /// Whether a disk has yet to check objects, whose holders may be fewer than counted.
    pub has_pending_checks: bool,
    pub object_count: u64,
    pub objects_in_progress: u64,
    pub objects_by_live_holders: HolderHistogram,
    /// Objects that have fewer than 9 live holders, or whose repair keeps failing.
    pub problem_object_count: u64,
    /// The first of those.
    pub named_objects: Vec<DegradedObject>,
    /// The pending repairs that keep failing. An object counts once for each disk that lacks it.
    pub failing_repair_count: u64,
    /// The indexes in `disks` of those that hold every counted object.
    pub complete_members: Vec<usize>,
    pub uploads: UploadStatus,
    pub load: LoadStatus,
    pub buckets: BucketUsages,
    pub delivery_backlogs: Vec<DeliveryBacklog>,
}

/// What placement sees of a set. Sizes and rates count the bytes of objects, not of shards.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct LoadStatus {
    /// Keys that were placed on the set or sent a part to it in the last 15 s.
    pub active_uploads: u32,
    /// The rate that the disks can take, or `None` if they have written no part since they started.
    pub bytes_per_second: Option<u64>,
    pub free_bytes: u64,
    pub capacity_bytes: u64,
    /// `free_bytes` and `capacity_bytes` for objects with 12 holders, which the fullest disk limits.
    pub redundant_space: Option<Space>,
    /// Whether the set refuses parts of the usual size for lack of space.
    pub is_full: bool,
}

impl LoadStatus {
    /// Returns the space for 11 holders if the report has no other.
    pub fn get_redundant_space(&self) -> Space {
        let space = Space { total_bytes: self.capacity_bytes, available_bytes: self.free_bytes };
        self.redundant_space.unwrap_or(space)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DegradedObject {
    /// `bucket/key`.
    pub name: String,
    pub live_holders: usize,
    pub repair_error: Option<String>,
}
