//! Observes, and can delay, the register rounds that record holders.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_consensus::{Reply, Request, StartVector};
use barrow_protocol::envelope::{DiskCall, DiskOutcome, Envelope, Response};
use barrow_protocol::messages::Propose;
use barrow_types::encoding::decode_value;
use barrow_types::{ManifestHash, NodeId};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

#[derive(Default)]
pub struct Publications(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each round sent its first message, by round id.
    round_starts: BTreeMap<u64, Instant>,
    /// The records that a member has accepted without knowing of a later start, by round id.
    accepted_records: BTreeMap<u64, Bytes>,
    delays: BTreeMap<u64, Duration>,
    delay_requests: Vec<(Duration, oneshot::Sender<NodeId>)>,
}

/// An accept request that records holders.
pub struct Publication {
    pub delay: Duration,
    round_id: u64,
    record: Bytes,
    fence: StartVector,
}

impl Publications {
    pub fn observe_request(&self, sender: NodeId, request: &[u8]) -> Option<Publication> {
        let envelope =
            Envelope::from_bytes(request).ok().filter(|it| it.method == Propose::METHOD)?;
        let Propose { request, fence, .. } = envelope.decode_message().ok()?;
        let (round_id, mut state) = (request.get_ballot().round_id, self.0.lock());
        state.round_starts.entry(round_id).or_insert_with(Instant::now);
        let (Request::Accept(proposal), Some(fence)) = (request, fence) else { return None };
        for (delay, requester) in std::mem::take(&mut state.delay_requests) {
            if requester.send(sender).is_ok() {
                state.delays.insert(round_id, delay);
            }
        }
        let delay = state.delays.get(&round_id).copied().unwrap_or_default();
        Some(Publication { delay, round_id, record: proposal.value.payload.body, fence })
    }

    pub fn observe_reply(&self, publication: Publication, reply: &[u8]) {
        let reply = decode_value::<Response<DiskOutcome<(Reply, StartVector)>>>("reply", reply);
        if let Ok(Ok((_, Ok((Reply::Accepted, starts))))) = reply
            && publication.fence.includes(&starts)
        {
            self.0.lock().accepted_records.insert(publication.round_id, publication.record);
        }
    }

    /// Delays every message of the next accept phase that records holders, and returns its sender
    /// when it begins.
    pub async fn delay_next_phase(&self, delay: Duration) -> NodeId {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().delay_requests.push((delay, sender));
        receiver.await.expect("the network outlives the faults")
    }

    /// Returns whether a member has accepted a record of the manifest `hash` from a round that began
    /// before `time`, and knew of no start that the round had not seen.
    pub fn was_accepted_in_round_before(&self, hash: ManifestHash, time: Instant) -> bool {
        let state = self.0.lock();
        state.accepted_records.iter().any(|(round_id, record)| {
            state.round_starts[round_id] < time
                && record.windows(hash.0.len()).any(|window| window == hash.0)
        })
    }
}
