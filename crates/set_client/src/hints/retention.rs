//! The shards that an attempt keeps while it is written, to resend them or to make hints of them.

use barrow_erasure::{ShardSegment, ShardSegments};
use barrow_protocol::messages::{Command, ShardTarget};
use barrow_types::{MemberIndex, MemberSet, PartVersion, SET_SIZE};
use bytes::Bytes;

use super::store::{HintStore, Reservation};

/// Why an attempt keeps the frames of all 12 shards.
#[derive(Clone, Copy)]
pub enum HistoryPurpose {
    /// The attempt may be its client's last one.
    Retry,
    /// One failed stream would end the attempt.
    MinimalQuorum,
    /// The disks are too busy to rebuild the shards of failed streams cheaply.
    Hints,
}

impl HistoryPurpose {
    /// Returns the fraction of the budget that running attempts may use, including this history.
    fn get_budget_fraction(self) -> f64 {
        match self {
            Self::Retry => 1.0,
            Self::MinimalQuorum => 1.0 / 2.0,
            Self::Hints => 1.0 / 3.0,
        }
    }
}

/// Every frame after Open. It shares the encoder's buffers, so it copies nothing.
struct FrameHistory {
    frames: Vec<(Command, ShardSegments)>,
    _reservation: Reservation,
}

/// A copy of one member's shard, which shares no memory with the other shards.
pub struct ShardCopy {
    pub member: MemberIndex,
    pub frames: Vec<Bytes>,
    reservations: Vec<Reservation>,
}

impl ShardCopy {
    fn new(member: MemberIndex) -> Self {
        Self { member, frames: Vec::new(), reservations: Vec::new() }
    }

    /// Returns false if `segment` does not fit in `store`.
    fn append_segment(&mut self, store: &HintStore, segment: &ShardSegment) -> bool {
        if segment.is_empty() {
            return true;
        }
        let length = segment.iter().map(|chunk| chunk.len() as u64).sum();
        let Some(reservation) = store.reserve_bytes(length, 1.0) else { return false };
        self.reservations.push(reservation);
        self.frames.push(segment.concat().into());
        true
    }
}

/// Keeps either all shards of an attempt, or copies of a few.
pub struct RetainedShards {
    store: HintStore,
    version: PartVersion,
    history: Option<FrameHistory>,
    copies: Vec<ShardCopy>,
}

impl RetainedShards {
    /// Keeps all shards if there is a `purpose` and memory for it, and otherwise those of `members`.
    pub fn new(
        store: &HintStore,
        target: &ShardTarget,
        purpose: Option<HistoryPurpose>,
        members: MemberSet,
    ) -> Self {
        let history_bytes = target.length * SET_SIZE as u64;
        let history = purpose
            .and_then(|purpose| store.reserve_bytes(history_bytes, purpose.get_budget_fraction()))
            .map(|reservation| FrameHistory { frames: Vec::new(), _reservation: reservation });
        let copied = if history.is_some() { MemberSet::EMPTY } else { members };
        let copies = copied.iter().map(ShardCopy::new).collect();
        Self { store: store.clone(), version: target.version, history, copies }
    }

    pub fn record_frame(&mut self, command: &Command, segments: &ShardSegments) {
        if let Some(history) = &mut self.history {
            history.frames.push((command.clone(), segments.clone()));
        }
        self.copies.retain_mut(|copy| {
            copy.append_segment(&self.store, &segments[self.version.get_shard_index(copy.member)])
        });
    }

    /// Returns the frames of `member` after Open, if all shards are kept.
    pub fn list_frames(
        &self,
        member: MemberIndex,
    ) -> Option<impl Iterator<Item = (&Command, &ShardSegment)>> {
        let shard_index = self.version.get_shard_index(member);
        let frames = self.history.as_ref()?.frames.iter();
        Some(frames.map(move |(command, segments)| (command, &segments[shard_index])))
    }

    /// Returns the shards of those of `members` that were kept, and releases the others.
    pub fn into_copies(mut self, members: MemberSet) -> Vec<ShardCopy> {
        let copy_from_history = |member| {
            let mut copy = ShardCopy::new(member);
            let mut frames = self.list_frames(member)?;
            frames.all(|(_, segment)| copy.append_segment(&self.store, segment)).then_some(copy)
        };
        let mut copies = Vec::from_iter(members.iter().filter_map(copy_from_history));
        copies.extend(self.copies.drain(..).filter(|copy| members.contains(copy.member)));
        copies
    }
}
