//! Compares this node's wall clock with those of its peers and its clients.
//!
//! A signature is current if it agrees with the median of these clocks. If exactly half of them differ
//! from the others, the node continues from the latest time on which any node has seen most clocks
//! agree. A node that has seen no agreement since its start contributes its wall clock instead.
//!
//! The `Date` header has the median too. Some SDKs set their clocks by it, and another site computes
//! from it when its writes expire.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_protocol::messages::{ReadAgreedTime, ReadClock, ReadNodeClock};
use barrow_runtime::Environment;
use barrow_types::version::Feature;
use barrow_types::{MemberSet, NodeId, Timestamp};
use futures::future::try_join_all;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::client::SetClient;
use crate::cluster::Cluster;
use crate::counted_time::TOLERANCE;

/// A later reply is ignored, so this is also the largest error of a reading.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Smaller differences between clocks cannot be measured.
const RESOLUTION: Duration = REPLY_TIMEOUT.saturating_mul(2);
/// A survey asks this many nodes outside its set, so that those outvote the set in a large cluster.
const MAX_OTHER_NODE_COUNT: usize = 48;
/// A node whose clock is further from the median is reported.
pub const MAX_CLOCK_OFFSET: Duration = Duration::from_mins(1);
/// A node that has left the rotation gets no more requests, so their evidence has to expire.
const EVIDENCE_LIFETIME: Duration = Duration::from_mins(10);
/// Clients that agree with this node outweigh one that contradicted it this long ago.
const EVIDENCE_HOLD_TIME: Duration = Duration::from_mins(1);

pub struct PeerClocks {
    environment: Environment,
    state: Mutex<State>,
}

/// A time, and the instant at which it was current.
#[derive(Clone, Copy)]
struct Reading(Timestamp, Instant);

impl Reading {
    fn extrapolate_time(self) -> Timestamp {
        self.0.add_duration(self.1.elapsed())
    }
}

#[derive(Default)]
struct State {
    /// The wall clock of each other node in the last survey.
    readings: BTreeMap<NodeId, Reading>,
    /// The latest median of any survey without a tie, since the last that the counted time has confirmed.
    agreed_time: Option<Reading>,
    /// During a tie, the latest agreed time of all nodes in the survey.
    tie_breaker: Option<Reading>,
    /// When a client's signature last agreed with the peers and not with this node.
    contradicted_at: Option<Instant>,
}

impl State {
    /// Returns `local` and the peers' times in ascending order.
    fn list_times(&self, local: Timestamp) -> Vec<Timestamp> {
        let peers = self.readings.values().map(|reading| reading.extrapolate_time());
        let mut times: Vec<_> = peers.chain([local]).collect();
        times.sort_unstable();
        times
    }
}

/// Returns the median of the sorted `times`, or the two middle ones if they differ measurably.
fn find_median(times: &[Timestamp]) -> Result<Timestamp, (Timestamp, Timestamp)> {
    let (lower, upper) = (times[(times.len() - 1) / 2], times[times.len() / 2]);
    if upper.get_distance(lower) > RESOLUTION { Err((lower, upper)) } else { Ok(upper) }
}

/// Returns the peers without a member of `set` that a survey asks.
fn select_other_nodes(cluster: &Cluster, set: &SetClient) -> Vec<NodeId> {
    /// 2^32 divided by the golden ratio. The lowest products are spread evenly over the ids without a
    /// period, so every rack and every expansion gets its share of the sample.
    const HASH_FACTOR: u32 = 0x9E37_79B9;
    let member_nodes = Vec::from_iter(MemberSet::ALL.iter().map(|it| set.get_disk(it).node));
    let mut nodes = Vec::from_iter(cluster.get_map().list_nodes());
    nodes.retain(|&node| {
        cluster.versions.has_feature(Feature::NODE_CLOCKS)
            && node != cluster.node
            && !member_nodes.contains(&node)
            && !cluster.is_node_removed(node)
    });
    nodes.sort_by_key(|node| node.0.wrapping_sub(cluster.node.0).wrapping_mul(HASH_FACTOR));
    nodes.truncate(MAX_OTHER_NODE_COUNT);
    nodes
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
        (self.local.get_distance(self.median) > MAX_CLOCK_OFFSET)
            .then(|| self.local.count_seconds_since(self.median))
    }
}

impl PeerClocks {
    pub fn new(environment: Environment) -> Self {
        Self { environment, state: Mutex::default() }
    }

    /// Reads the clocks of the peers in `set` and outside it. Returns whether any has answered.
    ///
    /// The nodes of one expansion share their sets only with each other, and often a wrong clock too.
    pub async fn survey_nodes(&self, cluster: &Cluster, set: &SetClient) -> bool {
        let peers: MemberSet = MemberSet::ALL.iter().filter(|&it| !set.is_local(it)).collect();
        let requested_at = Instant::now();
        let member_times = set
            .call_members(peers, &ReadClock)
            .map(|(member, reply)| (set.get_disk(member).node, reply.map(|it| it.value)));
        let read_clock = |node| cluster.call_node(node, &ReadNodeClock).map(move |it| (node, it));
        let other_times = FuturesUnordered::from_iter(
            select_other_nodes(cluster, set).into_iter().map(read_clock),
        );
        let replies = stream::select(member_times, other_times).take_until(sleep(REPLY_TIMEOUT));
        let readings = replies.filter_map(|(node, reply)| async move {
            let reading = Reading(reply.ok()?, Instant::now());
            (reading.1 - requested_at <= REPLY_TIMEOUT).then_some((node, reading))
        });
        let readings: BTreeMap<_, _> = readings.collect().await;
        let has_answer = !readings.is_empty();
        if has_answer {
            let counted = set.get_counted_time().time;
            let confirmed_times =
                counted.subtract_duration(RESOLUTION)..counted.add_duration(TOLERANCE);
            let mut state = self.state.lock();
            state.readings = readings;
            let now = Instant::now();
            if let Ok(median) = find_median(&state.list_times(self.environment.get_timestamp()))
                && (state.agreed_time.is_none_or(|it| it.extrapolate_time() < median)
                    || confirmed_times.contains(&median))
            {
                state.agreed_time = Some(Reading(median, now));
            }
        }
        has_answer
    }

    /// If half of the surveyed clocks are ahead of the others, finds out whether they have jumped.
    ///
    /// Only their own nodes can tell, because this node's monotonic clock stops while its machine is
    /// suspended. Without every answer the later half counts, which prolongs no presigned URL.
    pub async fn resolve_tie(&self, cluster: &Cluster, set: &SetClient) {
        let (requested_at, local) = (Instant::now(), self.environment.get_timestamp());
        let has_tie = find_median(&self.state.lock().list_times(local)).is_err();
        let mut tie_breaker = None;
        if has_tie {
            let peers = Vec::from_iter(self.state.lock().readings.keys().copied());
            let own_time = self.get_agreed_time().max(set.get_counted_time().time);
            let calls = peers.into_iter().map(|node| cluster.call_node(node, &ReadAgreedTime));
            if let Ok(Ok(times)) = timeout(REPLY_TIMEOUT, try_join_all(calls)).await {
                tie_breaker =
                    Some(Reading(times.into_iter().fold(own_time, Ord::max), requested_at));
            }
        }
        self.state.lock().tie_breaker = tie_breaker;
    }

    /// Returns the reply to [`ReadAgreedTime`].
    pub fn get_agreed_time(&self) -> Timestamp {
        let agreed_time = self.state.lock().agreed_time;
        agreed_time.map_or_else(|| self.environment.get_timestamp(), Reading::extrapolate_time)
    }

    pub fn has_readings(&self) -> bool {
        !self.state.lock().readings.is_empty()
    }

    pub fn compare_clocks(&self) -> ClockComparison {
        let (local, state) = (self.environment.get_timestamp(), self.state.lock());
        let mut times = state.list_times(local);
        let has_peers = times.len() > 1;
        let median = find_median(&times).unwrap_or_else(|(lower, upper)| {
            state.tie_breaker.map_or(upper, |it| it.extrapolate_time().clamp(lower, upper))
        });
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

    /// Returns the time for the `Date` header of a response.
    pub fn get_response_time(&self) -> Timestamp {
        let clocks = self.compare_clocks();
        // The peers may be the wrong ones, and a client that adopted their time would be refused.
        let is_disputed = clocks.find_offset_seconds().is_some() && !self.is_local_clock_wrong();
        if is_disputed { clocks.local } else { clocks.median }
    }

    /// Returns whether both the peers and a client contradict this node's clock.
    pub fn is_local_clock_wrong(&self) -> bool {
        let contradicted_at = self.state.lock().contradicted_at;
        contradicted_at.is_some_and(|instant| instant.elapsed() < EVIDENCE_LIFETIME)
            && self.compare_clocks().find_offset_seconds().is_some()
    }
}
