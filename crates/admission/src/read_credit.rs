//! Starts only as many downloads as a set can serve, so that those which have started finish.
//!
//! Permits cannot do that, because a download may hold one for its client's sake while the disks
//! are idle. So a download starts only while the bytes that the running ones await from its set are
//! fewer than the set delivers in [`TARGET_DELAY`]. By Little's law, that bounds their wait.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use barrow_types::SetId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::Refusal;
use crate::pool::record_refusal;

const TARGET_DELAY: Duration = Duration::from_secs(5);
/// The credit of a set that has delivered nothing.
const INITIAL_CREDIT_BYTES: f64 = (32 << 20) as f64;
/// About how much a download asks of the disks at a time.
const MAX_DEMAND_BYTES: u64 = 8 << 20;
/// A download up to this size costs no more than the metadata read before it, and never waits.
const SMALL_DOWNLOAD_BYTES: u64 = 64 << 10;

/// Tokio's mutex serves its waiters in order.
type FifoLock = tokio::sync::Mutex<()>;

/// The credit that each set gives to the downloads of one node.
#[derive(Default)]
pub struct ReadCredits(Mutex<BTreeMap<SetId, Arc<SetCredit>>>);

struct SetCredit {
    state: Mutex<State>,
    /// Its holder is the next to start, and the only one that waits for `changed`.
    queue: FifoLock,
    /// A client has one download in `queue` at a time, so clients take turns.
    client_queues: Mutex<BTreeMap<IpAddr, Weak<FifoLock>>>,
    changed: Notify,
}

struct State {
    awaited_bytes: u64,
    /// As of `updated_at`. It decays with the time constant [`TARGET_DELAY`].
    delivered_bytes: f64,
    updated_at: Instant,
}

/// A download that has started. It begins in the state of waiting for its set.
pub struct Download {
    credit: Arc<SetCredit>,
    remaining_bytes: u64,
    awaited_bytes: u64,
}

impl ReadCredits {
    /// Waits until `set` has credit for a download of `size` bytes, at most until `deadline`.
    pub async fn start_download(
        &self,
        set: SetId,
        client: IpAddr,
        size: u64,
        deadline: Instant,
    ) -> Result<Download, Refusal> {
        let credit = self.0.lock().entry(set).or_insert_with(SetCredit::new).clone();
        let mut download =
            Download { credit: credit.clone(), remaining_bytes: size, awaited_bytes: 0 };
        if size <= SMALL_DOWNLOAD_BYTES {
            return Ok(download);
        }
        let client_queue = credit.get_client_queue(client);
        let start = async {
            let _turns = (client_queue.lock().await, credit.queue.lock().await);
            while !credit.state.lock().has_credit() {
                credit.changed.notified().await;
            }
            download.record_wait();
        };
        timeout_at(deadline, start).await.map_err(|_| record_refusal("read", Refusal::Timeout))?;
        Ok(download)
    }
}

impl SetCredit {
    fn new() -> Arc<Self> {
        let state = State { awaited_bytes: 0, delivered_bytes: 0.0, updated_at: Instant::now() };
        Arc::new(Self {
            state: Mutex::new(state),
            queue: FifoLock::default(),
            client_queues: Mutex::default(),
            changed: Notify::new(),
        })
    }

    fn get_client_queue(&self, client: IpAddr) -> Arc<FifoLock> {
        let mut queues = self.client_queues.lock();
        queues.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::default();
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(client, Arc::downgrade(&queue));
            queue
        })
    }
}

impl State {
    fn add_delivery(&mut self, byte_count: u64) {
        let now = Instant::now();
        let age = now - std::mem::replace(&mut self.updated_at, now);
        self.delivered_bytes *= (-age.div_duration_f64(TARGET_DELAY)).exp();
        self.delivered_bytes += byte_count as f64;
    }

    fn has_credit(&mut self) -> bool {
        self.add_delivery(0);
        (self.awaited_bytes as f64) < INITIAL_CREDIT_BYTES + self.delivered_bytes
    }
}

impl Download {
    /// Records that the client is ready for bytes that the set has not delivered yet.
    pub fn record_wait(&mut self) {
        if self.awaited_bytes == 0 {
            self.awaited_bytes = self.remaining_bytes.min(MAX_DEMAND_BYTES);
            self.credit.state.lock().awaited_bytes += self.awaited_bytes;
        }
    }

    /// Ends the current wait, if there is one.
    pub fn record_delivery(&mut self, byte_count: u64) {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
        let mut state = self.credit.state.lock();
        state.awaited_bytes -= std::mem::take(&mut self.awaited_bytes);
        state.add_delivery(byte_count);
        self.credit.changed.notify_one();
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.record_delivery(0);
    }
}
