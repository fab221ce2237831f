//! Decides which requests a node serves now, which wait and which it refuses.
//!
//! Stock S3 clients try a part three times and then abort the whole upload, so a refusal is
//! expensive and a wait is cheap. [`Admission`] therefore puts a long queue in front of a fixed
//! number of permits for request bodies. All of its decisions are made by a synchronous state
//! machine, `Scheduler`. Every other class of request has a [`Pool`] of its own, so that
//! it stays prompt while the queue of bodies is full. Downloads also need [`ReadCredits`].

mod admission;
mod counter;
mod origin;
mod pool;
mod read_credit;
mod refusals;
mod scheduler;

use std::sync::Arc;
use std::time::Duration;

use barrow_types::{PartNumber, SetId, UploadId};
use serde::{Deserialize, Serialize};

pub use admission::{Admission, Permit};
pub use origin::{BodyOrigin, BodyProgress, BodySpeed};
pub use pool::{Pool, PoolPermit, Requester, TransferablePermit};
pub use read_credit::{Download, ReadCredits};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Requests that are served at once.
    pub permits: usize,
    /// Requests that wait at once.
    pub queue_limit: usize,
    /// The longest wait of any request.
    pub queue_timeout: Duration,
}

/// Returns the time for which a request's disks are busy with earlier bodies, if bodies of the
/// given total size are about to start too. It runs under the queue's lock, so it must be quick.
pub type DelayPredictor = Arc<dyn Fn(u64) -> Duration + Send + Sync>;

/// A request with a body.
#[derive(Clone)]
pub struct Request {
    /// The set that will store the body.
    pub set: SetId,
    /// `None` for PutObject.
    pub part: Option<(UploadId, PartNumber)>,
    /// The attempt number that the client declares, from 1.
    pub attempt: u32,
    /// Shortens [`Limits::queue_timeout`] for a client that abandons requests sooner.
    pub timeout: Option<Duration>,
    /// The length of the body, or zero if it is unknown.
    pub size: u64,
    /// The nodes over which the clients spread their requests.
    pub node_count: usize,
    pub predict_delay: DelayPredictor,
    pub origin: BodyOrigin,
}

impl Request {
    fn can_be_resent(&self) -> bool {
        self.part.is_some() || !self.origin.may_be_stream
    }

    fn get_upload(&self) -> Option<UploadId> {
        self.part.map(|(upload, _)| upload)
    }
}

/// Why a request got no permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the node's request queue is full")]
    QueueFull,
    #[error("the node or the disks had no capacity within the queue timeout")]
    Timeout,
    #[error("the node is cut off from the cluster")]
    Isolated,
}

impl Refusal {
    fn get_label(self) -> &'static str {
        match self {
            Self::QueueFull => "queue_full",
            Self::Timeout => "timeout",
            Self::Isolated => "isolated",
        }
    }
}

/// A snapshot of one node's [`Admission`]. Peaks and counts cover the life of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionStatus {
    pub permits: usize,
    pub permits_in_use: usize,
    pub permits_in_use_peak: usize,
    pub queue_limit: usize,
    pub queue_depth: usize,
    pub queue_depth_peak: usize,
    pub granted_count: u64,
    pub refused_count: u64,
}
