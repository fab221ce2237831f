//! The time by the clocks of a set's nodes. Retention and expiry never trust a single node.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::ReadClock;
use barrow_types::{MemberSet, Timestamp, WRITE_QUORUM};
use futures::StreamExt;
use tokio::time::Instant;

use crate::client::SetClient;

/// For this long a reading is advanced by the monotonic clock instead of being repeated.
const READING_LIFETIME: Duration = Duration::from_secs(1);

impl SetClient {
    /// Returns the median of the clocks of 9 members. A node has at most 4 of them, so the result
    /// lies between two correct clocks even if one node's is wrong.
    pub async fn read_clock(&self) -> Result<Timestamp, StoreError> {
        if let Some((time, read_at)) = *self.clock_reading.lock()
            && let age = read_at.elapsed()
            && age < READING_LIFETIME
        {
            return Ok(Timestamp(time.0.saturating_add(age.as_millis() as u64)));
        }
        let replies = self.call_members(MemberSet::ALL, &ReadClock);
        let times = replies.filter_map(|(_, reply)| std::future::ready(reply.ok()));
        let mut times: Vec<_> = times.map(|reply| reply.value).take(WRITE_QUORUM).collect().await;
        if times.len() < WRITE_QUORUM {
            return Err(StoreError::from_write_quorum(self.id, times.len()));
        }
        times.sort();
        let median = times[WRITE_QUORUM / 2];
        *self.clock_reading.lock() = Some((median, Instant::now()));
        Ok(median)
    }
}
