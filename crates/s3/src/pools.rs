//! The bounded pool of each class of request.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{Admission, Limits, Pool, ReadCredits};

use crate::unsent_documents::UnsentDocuments;

/// Below the 30 s after which the Java SDK abandons a request, and the 31 s of the CRT client.
pub(crate) const SHORT_QUEUE_TIMEOUT: Duration = Duration::from_secs(25);

pub(crate) struct Pools {
    /// Parts, objects and copies.
    pub bodies: Admission,
    /// GetObject, until the last byte is sent.
    pub reads: Pool,
    pub read_credits: ReadCredits,
    /// Complete and Abort.
    pub completions: Pool,
    /// Listings need every set, so during an outage all of them wait.
    pub listings: Pool,
    /// Every other S3 operation.
    pub metadata: Pool,
    pub admin: Pool,
    /// Health checks and metrics, which need no signature.
    pub monitoring: Pool,
    /// Reads of CORS rules, which need no signature either.
    pub cors: Pool,
    /// Reads of the access keys that this node does not know, which precede the check of a signature.
    pub key_lookups: Pool,
    pub documents: Arc<UnsentDocuments>,
}

impl Pools {
    pub fn new(bodies: Admission) -> Self {
        let create_pool = |class, permits, queue_limit| {
            Pool::new(class, Limits { permits, queue_limit, queue_timeout: SHORT_QUEUE_TIMEOUT })
        };
        Self {
            bodies,
            reads: create_pool("read", 512, 2048),
            read_credits: ReadCredits::default(),
            completions: create_pool("completion", 128, 1024),
            listings: create_pool("listing", 128, 2048),
            metadata: create_pool("metadata", 128, 2048),
            admin: create_pool("admin", 64, 256),
            monitoring: create_pool("monitoring", 64, 256),
            cors: create_pool("cors", 64, 1024),
            key_lookups: create_pool("key", 64, 1024),
            documents: UnsentDocuments::new(),
        }
    }

    /// Returns the number of bodies that wait for a permit.
    pub fn get_queue_depth(&self) -> usize {
        self.bodies.get_status().queue_depth
    }
}
