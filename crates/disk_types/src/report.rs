//! What a disk says about itself in every reply.

use std::fmt;
use std::time::Duration;

use barrow_types::Incarnation;
use serde::{Deserialize, Serialize};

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

/// Assumed until the first shard is durable. It is low because a body that has started stays.
pub const INITIAL_BYTES_PER_SECOND: f64 = 1e6;

/// How a disk keeps up with the shards of clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteEstimate {
    /// The time for the shards that are ahead of a new one.
    pub delay: Duration,
    /// Durable bytes per second in which a shard waited for the disk. It is at least 1.
    pub bytes_per_second: u64,
}

impl Default for WriteEstimate {
    fn default() -> Self {
        Self { delay: Duration::ZERO, bytes_per_second: INITIAL_BYTES_PER_SECOND as u64 }
    }
}

impl WriteEstimate {
    /// Returns the delay after `added_bytes` more have been announced.
    pub fn predict_delay(&self, added_bytes: u64) -> Duration {
        let seconds = added_bytes as f64 / self.bytes_per_second.max(1) as f64;
        self.delay.saturating_add(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
    }
}

/// The capacity of a file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub total_bytes: u64,
    pub available_bytes: u64,
}
