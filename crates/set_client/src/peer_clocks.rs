//! Compares this node's wall clock with those of its peers and its clients.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_protocol::messages::ReadClock;
use barrow_runtime::Environment;
use barrow_types::{MemberSet, NodeId, Timestamp};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::client::SetClient;

/// A later reply is ignored, so this is also the largest error of a reading.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Smaller differences between clocks cannot be measured.
const RESOLUTION: Duration = REPLY_TIMEOUT.saturating_mul(2);
/// A node whose clock is further from the median is reported.
const MAX_OFFSET: Duration = Duration::from_mins(1);
/// A node that has left the rotation gets no more requests, so their evidence has to expire.
const EVIDENCE_LIFETIME: Duration = Duration::from_mins(10);
/// Clients that agree with this node outweigh one that contradicted it this long ago.
const EVIDENCE_HOLD_TIME: Duration = Duration::from_mins(1);

pub struct PeerClocks {
    environment: Environment,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The wall clock of each other node in the last survey, and when its reply arrived.
    readings: BTreeMap<NodeId, (Timestamp, Instant)>,
    /// When a client's signature last agreed with the peers and not with this node.
    contradicted_at: Option<Instant>,
}

/// What the clocks show at one instant. The peers' are advanced by the monotonic clock, so a jump of
/// this node's shows at once.
pub struct ClockComparison {
    pub local: Timestamp,
    /// Of this node and its peers. It equals `local` unless they differ measurably.
    pub median: Timestamp,
    /// Every time that differs measurably from `median`, or `None` if no peer has ever answered.
    pub outliers: Option<Vec<Timestamp>>,
}

impl ClockComparison {
    pub fn get_earliest_time(&self) -> Timestamp {
        self.local.min(self.median)
    }

    /// Returns how many seconds this node is ahead of its peers, unless that is tolerable.
    pub fn find_offset_seconds(&self) -> Option<i64> {
        (self.local.get_distance(self.median) > MAX_OFFSET)
            .then(|| self.local.count_seconds_since(self.median))
    }
}

impl PeerClocks {
    pub fn new(environment: Environment) -> Self {
        Self { environment, state: Mutex::default() }
    }

    /// Reads the clocks of the other nodes of `set`. Returns whether any has answered.
    pub async fn survey_set(&self, set: &SetClient) -> bool {
        let peers: MemberSet = MemberSet::ALL.iter().filter(|&it| !set.is_local(it)).collect();
        let requested_at = Instant::now();
        let replies = set.call_members(peers, &ReadClock).take_until(sleep(REPLY_TIMEOUT));
        let readings = replies.filter_map(|(member, reply)| async move {
            let reading = (reply.ok()?.value, Instant::now());
            (reading.1 - requested_at <= REPLY_TIMEOUT).then(|| (set.disks[member].node, reading))
        });
        let readings: BTreeMap<_, _> = readings.collect().await;
        let has_answer = !readings.is_empty();
        if has_answer {
            self.state.lock().readings = readings;
        }
        has_answer
    }

    pub fn has_readings(&self) -> bool {
        !self.state.lock().readings.is_empty()
    }

    pub fn compare_clocks(&self) -> ClockComparison {
        let (local, state) = (self.environment.get_timestamp(), self.state.lock());
        let peers = state.readings.values().map(|(time, at)| time.add_duration(at.elapsed()));
        let mut times: Vec<_> = peers.chain([local]).collect();
        times.sort_unstable();
        let (median, has_peers) = (times[times.len() / 2], times.len() > 1);
        let median = if median.get_distance(local) > RESOLUTION { median } else { local };
        times.retain(|time| time.get_distance(median) > RESOLUTION);
        ClockComparison { local, median, outliers: has_peers.then_some(times) }
    }

    /// Records that a request with a valid signature was signed at `time`.
    pub fn record_signing_time(&self, clocks: &ClockComparison, time: Timestamp) {
        let contradicted_at = &mut self.state.lock().contradicted_at;
        if clocks.find_offset_seconds().is_none() {
            *contradicted_at = None;
        } else if time.get_distance(clocks.median) < time.get_distance(clocks.local) {
            *contradicted_at = Some(Instant::now());
        } else {
            contradicted_at.take_if(|instant| instant.elapsed() > EVIDENCE_HOLD_TIME);
        }
    }

    /// Returns whether both the peers and a client contradict this node's clock.
    pub fn is_local_clock_wrong(&self) -> bool {
        let contradicted_at = self.state.lock().contradicted_at;
        contradicted_at.is_some_and(|instant| instant.elapsed() < EVIDENCE_LIFETIME)
            && self.compare_clocks().find_offset_seconds().is_some()
    }
}
