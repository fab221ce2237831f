//! What a disk says about itself in every reply.

use std::fmt;
use std::time::Duration;

use barrow_types::Incarnation;
use serde::{Deserialize, Serialize};

use crate::{Space, WriteEstimate};

/// A disk that completes no I/O, or a node that answers nothing, for this long is not live.
pub const STALL_THRESHOLD: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    Opening,
    /// Open but without state, until it is formatted or has caught up.
    Blank,
    /// Empty, and its directory is not a mount point.
    Unmounted,
    /// Labelled for another position, layout or cluster, or locked by another opener.
    Foreign,
    /// Open, but it must not vote or say what it lacks.
    CatchingUp,
    Serving,
    Failed,
}

impl fmt::Display for DiskState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Opening => "opening",
            Self::Blank => "blank",
            Self::Unmounted => "unmounted",
            Self::Foreign => "foreign",
            Self::CatchingUp => "catching up",
            Self::Serving => "serving",
            Self::Failed => "failed",
        })
    }
}

/// Shard bytes transferred per second of busy time. Queueing and isolated stragglers do not lower
/// it. Small shards do, so compare it only between the disks of one set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceRate {
    pub bytes_per_second: u64,
    /// Time since the last measured transfer finished.
    pub age: Duration,
}

/// The measurements of a disk's I/O scheduler.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskLoad {
    /// `None` until two writes have finished.
    pub write_rate: Option<ServiceRate>,
    /// `None` until two reads have finished.
    pub read_rate: Option<ServiceRate>,
    /// Bytes of the shard reads and writes that are queued or running.
    pub backlog_bytes: u64,
    /// How long several jobs have been running without any job finishing. One straggler on an
    /// otherwise idle disk is not a stall.
    pub stall_age: Duration,
    /// Time since the last job of [`crate::IoClass::Client`] was submitted.
    pub client_idle_time: Option<Duration>,
}

impl DiskLoad {
    pub fn is_stalled(&self) -> bool {
        self.stall_age >= STALL_THRESHOLD
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub incarnation: Incarnation,
    pub state: DiskState,
    pub load: DiskLoad,
    pub writes: WriteEstimate,
    pub space: Space,
    /// Whether the disk refuses new shards to protect its reserve for metadata.
    pub is_full: bool,
    /// Whether the disk's own node has measured it as slower than the others of its set.
    pub is_slow: bool,
}
