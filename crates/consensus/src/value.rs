//! What a register holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Ballot;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the outcome log no longer shows whether an earlier proposal took effect")]
pub struct OutcomeExpired;

/// One row that a register contributes to its disk's ordered listing index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexEntry {
    /// Unique among all registers.
    pub key: Bytes,
    pub summary: Bytes,
}

/// The payload of the store's registers. It is opaque to acceptors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payload {
    /// The encoded record, or empty if the register was never changed.
    pub body: Bytes,
    pub index_entries: Vec<IndexEntry>,
}

impl Payload {
    pub fn count_bytes(&self) -> usize {
        let entry_sizes = self.index_entries.iter().map(|it| it.key.len() + it.summary.len());
        self.body.len() + entry_sizes.sum::<usize>()
    }
}

/// States that the changes from `first_sequence` up to the next entry came from round `round_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct OutcomeEntry {
    first_sequence: u64,
    round_id: u64,
}

/// A payload and the recent history of the changes that produced it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Value<P = Payload> {
    /// The number of changes so far.
    pub sequence: u64,
    /// In ascending order of `first_sequence`.
    outcome_log: Vec<OutcomeEntry>,
    pub payload: P,
}

impl<P> Value<P> {
    /// Returns the value after round `round_id` has replaced the payload.
    pub(crate) fn create_successor(&self, payload: P, round_id: u64, log_capacity: usize) -> Self {
        let sequence = self.sequence + 1;
        let mut outcome_log = self.outcome_log.clone();
        if outcome_log.last().is_none_or(|entry| entry.round_id != round_id) {
            outcome_log.push(OutcomeEntry { first_sequence: sequence, round_id });
            outcome_log.drain(..outcome_log.len().saturating_sub(log_capacity));
        }
        Self { sequence, outcome_log, payload }
    }

    /// Returns whether change number `sequence` in this value's history came from `round_id`.
    pub(crate) fn includes_change(
        &self,
        sequence: u64,
        round_id: u64,
    ) -> Result<bool, OutcomeExpired> {
        if sequence > self.sequence {
            return Ok(false);
        }
        let entry = self.outcome_log.iter().rfind(|entry| entry.first_sequence <= sequence);
        entry.map(|entry| entry.round_id == round_id).ok_or(OutcomeExpired)
    }
}

/// A value under a ballot. Equal ballots imply equal values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal<P = Payload> {
    pub ballot: Ballot,
    pub value: Value<P>,
}

impl<P> Proposal<P> {
    /// Returns the same value under a ballot that proves its commit. A write quorum must have accepted
    /// `self`, and its round must not be continued.
    pub fn into_commit_mark(self) -> Self {
        Self { ballot: self.ballot.to_commit_mark(), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_value(round_ids: &[u64], log_capacity: usize) -> Value<()> {
        let apply = |value: Value<()>, &id| value.create_successor((), id, log_capacity);
        round_ids.iter().fold(Value::default(), apply)
    }

    #[test]
    fn consecutive_changes_of_one_round_share_a_log_entry() {
        let value = build_value(&[7, 7, 7, 8, 8], 2);
        assert_eq!(value.includes_change(1, 7), Ok(true));
        assert_eq!(value.includes_change(3, 7), Ok(true));
        assert_eq!(value.includes_change(4, 7), Ok(false));
        assert_eq!(value.includes_change(5, 8), Ok(true));
        assert_eq!(value.includes_change(6, 8), Ok(false));
    }

    #[test]
    fn outcome_older_than_the_log_is_reported_as_expired() {
        let value = build_value(&[7, 8, 9], 2);
        assert_eq!(value.includes_change(1, 7), Err(OutcomeExpired));
        assert_eq!(value.includes_change(2, 8), Ok(true));
    }
}
