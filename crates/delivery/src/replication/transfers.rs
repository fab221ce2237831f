//! Limits the bodies that one node reads and sends for one remote.
//!
//! A part is read into memory in whole shards, sent, and then stored by the remote. These steps have
//! separate limits: the disks need a short queue, a long round trip needs many parts in memory, and the
//! wait for the remote's disks needs only a connection.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_set_client::{MAX_WINDOW_BYTES, ObjectStream};
use barrow_types::{ObjectInfo, SetId};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::window::{CongestionWindow, WindowPermit};
use crate::error::DeliveryResult;

/// The bodies that all nodes together read from one set at a time. Fewer leave disks idle, and more
/// would let a saturated set occupy the transfers that other sets could use.
const READS_PER_SET: usize = 32;
/// A smaller body does not wait behind the parts of masters.
const MIN_LIMITED_SIZE: u64 = 1 << 20;

pub struct Transfers {
    /// One permit for each body, from the start of its read until the remote has answered.
    bodies: CongestionWindow,
    /// One permit for each byte of a window, until its body has been sent.
    memory: Arc<Semaphore>,
    /// This node's share of [`READS_PER_SET`].
    reads: Mutex<BTreeMap<SetId, Arc<Semaphore>>>,
}

impl Transfers {
    pub fn new(max_body_count: usize) -> Self {
        let memory_bytes = max_body_count.div_ceil(2) * MAX_WINDOW_BYTES;
        let memory = Arc::new(Semaphore::new(memory_bytes));
        Self { bodies: CongestionWindow::new(max_body_count), memory, reads: Mutex::default() }
    }

    /// Waits for all limits, reads the first window of `range`, and passes its stream to `send`.
    pub(super) async fn send_body<F: Future<Output = DeliveryResult<()>>>(
        &self,
        key: &LocatedKey,
        object: &ObjectInfo,
        range: Range<u64>,
        node_count: usize,
        send: impl FnOnce(ObjectStream) -> F,
    ) -> DeliveryResult<()> {
        let size = range.end - range.start;
        let (body, permit) = self.open_body(key, object, range, node_count).await?;
        // The HTTP client would report a failed read as a broken connection.
        let read_error = Arc::new(OnceLock::new());
        let first_error = read_error.clone();
        let body = body.inspect_err(move |error| _ = first_error.set(error.clone()));
        let started_at = Instant::now();
        let result = send(body.boxed()).await;
        match (&result, read_error.get(), permit) {
            (Err(_), Some(error), _) => return Err(error.clone().into()),
            (Ok(()), _, Some(permit)) => permit.record_success(size, started_at.elapsed()),
            (Err(error), _, Some(permit)) if error.may_be_congestion() => permit.record_failure(),
            _ => {}
        }
        result
    }

    async fn open_body(
        &self,
        key: &LocatedKey,
        object: &ObjectInfo,
        range: Range<u64>,
        node_count: usize,
    ) -> Result<(ObjectStream, Option<WindowPermit<'_>>), StoreError> {
        let size = range.end - range.start;
        let read = key.set.read_for_copy(key.register, object, range);
        if size < MIN_LIMITED_SIZE {
            return Ok((read.await?, None));
        }
        let create_limit = || Arc::new(Semaphore::new(READS_PER_SET.div_ceil(node_count)));
        let reads = self.reads.lock().entry(key.set.id).or_insert_with(create_limit).clone();
        let _read_permit = reads.acquire().await;
        let body_permit = self.bodies.acquire_permit().await;
        let window_bytes = size.min(MAX_WINDOW_BYTES as u64) as u32;
        let memory = self.memory.clone().acquire_many_owned(window_bytes).await;
        let hold_memory = move |_: &_| _ = &memory;
        Ok((read.await?.inspect(hold_memory).boxed(), Some(body_permit)))
    }
}
