//! Quorum sizes, and counting replies of members that may lose state.

use serde::{Deserialize, Serialize};

/// From its lowest bits, a start number has a nonce, a counter, and the epoch of its member.
const NONCE_BITS: u32 = u32::BITS;
const EPOCH_SHIFT: u32 = u64::BITS;

/// One of epoch 0 is encoded like a `u64`, which it was before cluster version 5.
pub type StartNumber = u128;

/// The sizes that define a register's fault tolerance. Any read quorum and any write quorum share
/// `read + write - member_count` members. A read sees a change while one of those still has it, so
/// all the others may have lost their state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Quorums {
    pub member_count: usize,
    /// Members needed in each phase of a read.
    pub read: usize,
    /// Members needed in each phase of a change.
    pub write: usize,
}

impl Quorums {
    /// Returns how many peers with data a member must merge before it votes. A member with data
    /// counts itself, so that exactly `read` survivors can restart. It counts toward a write quorum
    /// only once it has merged `write - 1` peers.
    pub fn get_catch_up_peer_count(&self, is_blank: bool) -> usize {
        if is_blank { self.read } else { self.read - 1 }
    }
}

/// For each member, the number of its latest start that the holder of the vector knows of.
///
/// A member that starts takes a higher number and stores it on each peer before it copies that
/// peer's state. A peer's reply to a proposer therefore either precedes the copy, which then
/// includes its effect, or reveals the start, which voids what the member replied before it.
///
/// A member that moves to another disk gets a higher *epoch*. Every start of the new disk is then
/// later than any that the old disk can make, so the old disk's replies stay void for good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StartVector(Vec<StartNumber>);

impl StartVector {
    pub fn get_start_number(&self, member: usize) -> StartNumber {
        self.0.get(member).copied().unwrap_or(0)
    }

    /// Gives `member` its next start number. The caller must first merge the vectors of a catch-up
    /// quorum, which together know every start that has counted toward a write quorum.
    ///
    /// They may not know a start that was interrupted earlier, so the new number can have the same
    /// counter as that one. The random `nonce` keeps the two numbers distinct.
    pub fn record_start(&mut self, member: usize, nonce: u32) {
        self.0.resize(self.0.len().max(member + 1), 0);
        let counter = (self.0[member] >> NONCE_BITS) + 1;
        self.0[member] = counter << NONCE_BITS | StartNumber::from(nonce);
    }

    /// Must precede [`Self::record_start`] on a disk that has got `member` by the move `epoch`.
    pub fn enter_epoch(&mut self, member: usize, epoch: u32) {
        self.0.resize(self.0.len().max(member + 1), 0);
        self.0[member] = self.0[member].max(StartNumber::from(epoch) << EPOCH_SHIFT);
    }

    /// Returns the move that brought `member` to the disk of its latest start, or 0.
    pub fn get_member_epoch(&self, member: usize) -> u32 {
        (self.get_start_number(member) >> EPOCH_SHIFT) as u32
    }

    /// Returns the latest move whose target has started.
    pub fn get_set_epoch(&self) -> u32 {
        self.0.iter().max().map_or(0, |number| (number >> EPOCH_SHIFT) as u32)
    }

    /// Returns whether another disk has started as `member`, after the one that has it by the move
    /// `epoch`. The old disk must not store such a vector, or it would reply with that start.
    pub fn has_successor(&self, member: usize, epoch: u32) -> bool {
        self.get_member_epoch(member) > epoch
    }

    /// Returns whether the disk that holds this vector may answer a caller that knows the set's moves
    /// up to `epoch`. An earlier caller would count old disks, also in reads that have no [`Tally`].
    pub fn admits_caller(&self, epoch: u32) -> bool {
        self.get_set_epoch() <= epoch
    }

    /// Raises each number to that in `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        for (number, other_number) in self.0.iter_mut().zip(&other.0) {
            *number = (*number).max(*other_number);
        }
    }

    /// Returns whether the disk at `member` that holds this vector has made the latest start that
    /// `peer` knows of that member. A higher own number counts only beside a common start, whose nonce
    /// proves that both vectors are from one history of the set.
    pub fn continues_starts(&self, peer: &Self, member: usize) -> bool {
        let (own_number, known_number) =
            (self.get_start_number(member), peer.get_start_number(member));
        let has_common_start = self.0.iter().zip(&peer.0).any(|(a, b)| a == b && *a != 0);
        [0, own_number].contains(&known_number) || (own_number > known_number && has_common_start)
    }

    /// Returns whether merging `other` would change nothing.
    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().enumerate().all(|(member, &number)| number <= self.get_start_number(member))
    }
}

/// The replies of one phase, without those that predate a known start of their sender.
///
/// A start that only a read quorum has stored can be erased by successive state losses. A reply
/// therefore also counts only if it knows the starts of the other senders, which proves that none
/// of them has lost state since it was sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally<T> {
    known_starts: StartVector,
    /// Indexed by member.
    replies: Vec<Option<(StartVector, T)>>,
}

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self { known_starts: StartVector::default(), replies: Vec::new() }
    }
}

impl<T: PartialEq> Tally<T> {
    pub fn add_reply(&mut self, member: usize, starts: &StartVector, reply: T) {
        self.replies.resize_with(self.replies.len().max(member + 1), || None);
        self.merge_starts(starts);
        if starts.get_start_number(member) == self.known_starts.get_start_number(member) {
            self.replies[member] = Some((starts.clone(), reply));
        }
    }

    /// Drops the replies that predate a start in `starts`.
    pub fn merge_starts(&mut self, starts: &StartVector) {
        for (sender, earlier_reply) in self.replies.iter_mut().enumerate() {
            if starts.get_start_number(sender) > self.known_starts.get_start_number(sender) {
                *earlier_reply = None;
            }
        }
        self.known_starts.merge(starts);
    }

    pub fn get_known_starts(&self) -> &StartVector {
        &self.known_starts
    }

    /// Returns the reply of `member`, if it counts.
    pub fn get_reply(&self, member: usize) -> Option<&T> {
        let (starts, reply) = self.replies.get(member)?.as_ref()?;
        let mut senders = (0..self.replies.len()).filter(|&sender| self.replies[sender].is_some());
        senders
            .all(|it| starts.get_start_number(it) == self.known_starts.get_start_number(it))
            .then_some(reply)
    }

    /// Returns the members whose reply counts.
    pub fn list_members(&self) -> impl Iterator<Item = usize> {
        (0..self.replies.len()).filter(|&member| self.get_reply(member).is_some())
    }

    pub fn count_replies(&self, expected: &T) -> usize {
        (0..self.replies.len()).filter(|&member| self.get_reply(member) == Some(expected)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_from_before_a_start_is_not_counted_in_either_arrival_order() {
        let before = StartVector::default();
        let mut after = StartVector::default();
        after.record_start(0, 7);

        for replies in [[(0, &before), (1, &after)], [(1, &after), (0, &before)]] {
            let mut tally = Tally::default();
            replies.into_iter().for_each(|(member, starts)| tally.add_reply(member, starts, ()));
            assert_eq!(tally.count_replies(&()), 1);
            tally.add_reply(2, &before, ());
            assert_eq!(tally.count_replies(&()), 2);
        }
    }

    #[test]
    fn start_number_exceeds_the_plain_counter_of_an_earlier_format() {
        let mut starts = StartVector(vec![1000]);
        starts.record_start(0, 0);
        assert!(starts.get_start_number(0) > 1000);
    }

    #[test]
    fn only_the_disk_of_the_latest_start_continues_the_starts_of_a_peer() {
        let add_start = |starts: &StartVector, member, nonce| {
            let mut starts = starts.clone();
            starts.record_start(member, nonce);
            starts
        };
        let peer = add_start(&add_start(&StartVector::default(), 0, 1), 1, 2);
        let (interrupted, replaced) = (add_start(&peer, 0, 3), add_start(&peer, 0, 4));
        let foreign = (5..8).fold(StartVector::default(), |it, nonce| add_start(&it, 0, nonce));
        assert!(peer.continues_starts(&add_start(&peer, 1, 8), 0));
        assert!(interrupted.continues_starts(&peer, 0));
        assert!(!peer.continues_starts(&replaced, 0));
        assert!(!foreign.continues_starts(&peer, 0));
    }
}
