//! Decides which requests a node serves now, which wait and which it refuses.
//!
//! Stock S3 clients try a part three times and then abort the whole upload, so a refusal is
//! expensive and a wait is cheap. A body therefore waits in a long queue, for two things in turn:
//!
//! 1. The [`SetQueue`] of its set, which runs on one node for all gateways, decides when the disks
//!    can take it.
//! 2. The [`Admission`] of its gateway gives it one of a fixed number of permits.
//!
//! Every other class of request has a [`Pool`] of its own, so that it stays fast while the queue of
//! bodies is full. Downloads also need [`ReadCredits`].

mod admission;
mod counter;
mod deadlines;
mod origin;
mod pool;
mod read_credit;
mod scheduler;
mod set_queue;
mod ticker;

use std::sync::Arc;
use std::time::Duration;

use barrow_types::{PartNumber, SetId, UploadId};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

pub use admission::{Admission, Permit};
pub use deadlines::{STOCK_ATTEMPT_COUNT, Waiter};
pub use origin::{BodyOrigin, BodyProgress, BodySpeed};
pub use pool::{Pool, PoolPermit, Requester, TransferablePermit};
pub use read_credit::{Download, ReadCredits};
pub use set_queue::{
    Abandonment, DelayPredictor, SetQueue, TARGET_DELAY, compute_target_delay, report_if_abandoned,
};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Requests that are served at once.
    pub permits: usize,
    /// Requests that wait at once.
    pub queue_limit: usize,
    /// The longest wait of any request.
    pub queue_timeout: Duration,
}

/// The right of one body to start on its set.
pub struct SetGrant {
    /// The longest write delay at which the body may start.
    pub delay_limit: Duration,
    /// Is dropped once the disks count the body in their delay, or the body will not start.
    pub guard: Box<dyn Send + Sync>,
}

/// Waits for a [`SetGrant`]. Dropping the future withdraws the body from its set's queue.
pub type SetGate = Arc<dyn Fn(Waiter) -> BoxFuture<'static, SetGrant> + Send + Sync>;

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
    /// Whether the request ranks as if it had already waited for the rest of the queue timeout. That
    /// holds for a client with a short `timeout` whose refusals the gateway extends.
    pub has_waited: bool,
    /// The length of the body, or zero if it is unknown.
    pub size: u64,
    pub origin: BodyOrigin,
}

impl Request {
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
