//! Limits the bodies that one node reads and sends for one remote.
//!
//! A part is first read into memory in whole shards, and then sent. The two steps have separate limits,
//! because the disks need a short queue and a link with a long round trip needs many connections.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_set_client::ObjectStream;
use barrow_types::{ObjectInfo, SetId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The bodies that all nodes together read from one set at a time. Fewer leave disks idle, and more
/// would let a saturated set occupy the transfers that other sets could use.
const READS_PER_SET: usize = 32;
/// A smaller body does not wait behind the parts of masters.
const MIN_LIMITED_SIZE: u64 = 1 << 20;

pub struct Transfers {
    /// One permit for each body, from the start of its read until the remote has answered.
    bodies: Semaphore,
    /// This node's share of [`READS_PER_SET`].
    reads: Mutex<BTreeMap<SetId, Arc<Semaphore>>>,
}

impl Transfers {
    pub fn new(max_body_count: usize) -> Self {
        Self { bodies: Semaphore::new(max_body_count), reads: Mutex::default() }
    }

    /// Waits for both limits, and reads the first window of `range`. The caller holds the permit while
    /// it sends the stream.
    pub(super) async fn open_body(
        &self,
        key: &LocatedKey,
        object: &ObjectInfo,
        range: Range<u64>,
        node_count: usize,
    ) -> Result<(ObjectStream, Option<SemaphorePermit<'_>>), StoreError> {
        let is_limited = range.end - range.start >= MIN_LIMITED_SIZE;
        let read = key.set.read_for_copy(key.register, object, range);
        if !is_limited {
            return Ok((read.await?, None));
        }
        let create_limit = || Arc::new(Semaphore::new(READS_PER_SET.div_ceil(node_count)));
        let reads = self.reads.lock().entry(key.set.id).or_insert_with(create_limit).clone();
        let _read_permit = reads.acquire().await;
        let body_permit = self.bodies.acquire().await.ok();
        Ok((read.await?, body_permit))
    }
}
