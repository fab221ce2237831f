//! Reads whose result must be newer than the caller's arrival.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use barrow_protocol::StoreError;
use tokio::time::timeout;

/// How long a caller waits to share a read with others before it starts its own.
const SHARED_READ_TIMEOUT: Duration = Duration::from_millis(250);

/// Lets concurrent callers share one read, which stores its result where all of them find it.
#[derive(Default)]
pub struct SharedRead {
    /// Orders the arrivals of callers and the starts of reads.
    event_counter: AtomicU64,
    /// The event number at which the last successful read started.
    last_start: tokio::sync::Mutex<u64>,
}

impl SharedRead {
    /// Returns after a read that started after this call: `read`, or that of another caller.
    pub async fn run_read(
        &self,
        read: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let arrival = self.event_counter.fetch_add(1, SeqCst);
        let Ok(mut last_start) = timeout(SHARED_READ_TIMEOUT, self.last_start.lock()).await else {
            return read.await;
        };
        if *last_start <= arrival {
            let start = self.event_counter.fetch_add(1, SeqCst);
            read.await?;
            *last_start = start;
        }
        Ok(())
    }
}
