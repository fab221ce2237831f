//! The time by the clocks of a set's nodes. No stored time depends on a single node.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::ReadClock;
use barrow_types::{MemberSet, Timestamp, WRITE_QUORUM};
use futures::StreamExt;
use tokio::time::Instant;

use crate::client::SetClient;
use crate::counted_time::{ContinuousTime, CountedTime};

/// For this long a reading is advanced by the monotonic clock instead of being repeated.
const READING_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ClockState {
    /// The last time that the members reported.
    reading: Option<ClockReading>,
    pub counted: Option<CountedTime>,
    /// Held while this node stores a first counted time, so that no peer takes that for an outage.
    pub start_lock: Arc<tokio::sync::Mutex<()>>,
    /// When this node last merged the members' counted times.
    pub members_polled_at: Option<Instant>,
    /// The start of the last read that has found a counted time in the register.
    pub register_read_at: Option<Instant>,
    pub continuous: Option<ContinuousTime>,
    /// How far the wall clocks were ahead of `counted` when this node last stored it.
    pub uncounted_seconds: Option<i64>,
}

#[derive(Clone, Copy)]
struct ClockReading {
    time: Timestamp,
    /// By this node's monotonic clock, which stops while the machine is suspended.
    requested_at: Instant,
    /// The same moment by its wall clock.
    local_time: Timestamp,
    received_at: Instant,
}

impl ClockReading {
    /// The lifetime starts with the request, because the node may have paused before the replies.
    fn extrapolate_time(&self, local_time: Timestamp) -> Option<Timestamp> {
        let age = self.requested_at.elapsed().max(local_time.duration_since(self.local_time));
        (age < READING_LIFETIME).then(|| self.time.add_duration(self.received_at.elapsed()))
    }
}

impl SetClient {
    /// Returns the median of the clocks of 9 members. A node has at most 4 of them, so the result
    /// lies between two correct clocks even if one node's is wrong.
    pub async fn read_clock(&self) -> Result<Timestamp, StoreError> {
        let (requested_at, local_time) = (Instant::now(), self.environment.get_timestamp());
        let reading = self.clock.lock().reading;
        if let Some(time) = reading.and_then(|it| it.extrapolate_time(local_time)) {
            return Ok(time);
        }
        let replies = self.call_members(MemberSet::ALL, &ReadClock);
        let times = replies.filter_map(|(_, reply)| std::future::ready(reply.ok()));
        let mut times: Vec<_> = times.map(|reply| reply.value).take(WRITE_QUORUM).collect().await;
        if times.len() < WRITE_QUORUM {
            return Err(StoreError::from_write_quorum(self.id, times.len()));
        }
        times.sort();
        let (time, received_at) = (times[WRITE_QUORUM / 2], Instant::now());
        self.clock.lock().reading =
            Some(ClockReading { time, requested_at, local_time, received_at });
        Ok(time)
    }
}
