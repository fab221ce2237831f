//! Observes, and can delay, the register rounds that record holders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_consensus::{Reply, Request, StartVector};
use barrow_protocol::envelope::{DiskCall, DiskOutcome, Envelope, Response};
use barrow_protocol::messages::Propose;
use barrow_protocol::records::HeldObject;
use barrow_types::encoding::decode_value;
use barrow_types::{ManifestHash, MemberIndex, MemberSet, NodeId, ObjectData};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

#[derive(Default)]
pub struct Publications(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each round sent its first message, by round id.
    round_starts: BTreeMap<u64, Instant>,
    /// By manifest and round id, the holders that the round has sent in an accept request.
    proposed_holders: BTreeMap<ManifestHash, BTreeMap<u64, MemberSet>>,
    /// The rounds that a member has accepted without knowing of a later start.
    accepted_rounds: BTreeSet<u64>,
    delays: BTreeMap<u64, Duration>,
    delay_requests: Vec<(Duration, oneshot::Sender<NodeId>)>,
}

/// An accept request that records holders.
pub struct Publication {
    pub delay: Duration,
    round_id: u64,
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
        let payload = &proposal.value.payload;
        let unflushed = HeldObject::list_unflushed(payload).unwrap_or_default();
        for held in
            unflushed.into_iter().chain(HeldObject::from_payload(payload).unwrap_or_default())
        {
            if let ObjectData::Sharded { manifest, holders, .. } = held.object.data {
                let rounds = state.proposed_holders.entry(manifest).or_default();
                rounds.insert(round_id, holders.get_members());
            }
        }
        Some(Publication { delay, round_id, fence })
    }

    pub fn observe_reply(&self, publication: Publication, reply: &[u8]) {
        let reply = decode_value::<Response<DiskOutcome<(Reply, StartVector)>>>("reply", reply);
        if let Ok(Ok((_, Ok((Reply::Accepted, starts))))) = reply
            && publication.fence.includes(&starts)
        {
            self.0.lock().accepted_rounds.insert(publication.round_id);
        }
    }

    /// Delays every message of the next accept phase that records holders, and returns its sender
    /// when it begins.
    pub async fn delay_next_phase(&self, delay: Duration) -> NodeId {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().delay_requests.push((delay, sender));
        receiver.await.expect("the network outlives the faults")
    }

    /// Finds the rounds that began before `time` and proposed `member` as a holder of the manifest
    /// `hash`. Returns `None` if there is none, and otherwise whether a member that knew of no start
    /// which the round had not seen has accepted one.
    pub fn find_proposal_before(
        &self,
        hash: ManifestHash,
        member: MemberIndex,
        time: Instant,
    ) -> Option<bool> {
        let state = self.0.lock();
        let rounds = state.proposed_holders.get(&hash)?.iter();
        rounds
            .filter(|(id, holders)| holders.contains(member) && state.round_starts[id] < time)
            .map(|(id, _)| state.accepted_rounds.contains(id))
            .max()
    }
}
