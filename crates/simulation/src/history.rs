//! The record of what clients did and saw, and its check for linearizability.

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::{Result, bail};
use barrow_types::ObjectKey;
use porcupine_rs::{Model, Operation, check_operations};

/// Identifies one distinct content that a client tried to publish.
pub type ContentId = usize;

/// A position in the order of all calls and replies of a run.
pub type Tick = i64;

/// The reply tick of a request that may take effect at any later time, or never.
pub const UNKNOWN_OUTCOME: Tick = Tick::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum KeyState {
    NoBucket,
    NoObject,
    Object(ContentId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// A read or listing returned this content, or not-found.
    Read(Option<ContentId>),
    /// `required` is the state that the write's condition demands.
    Write {
        content: ContentId,
        required: Option<KeyState>,
    },
    Delete,
    CreateBucket,
    DeleteBucket,
}

impl Effect {
    /// Returns the next state, or `None` if the request cannot succeed in `state`.
    fn apply_to(self, state: KeyState) -> Option<KeyState> {
        use KeyState::{NoBucket, NoObject, Object};
        match (self, state) {
            (Self::Read(content), Object(current)) => (content == Some(current)).then_some(state),
            (Self::Read(content), _) => content.is_none().then_some(state),
            (Self::Write { .. }, NoBucket) | (Self::DeleteBucket, Object(_)) => None,
            (Self::Write { content, required }, _) => {
                required.is_none_or(|required| required == state).then_some(Object(content))
            }
            (Self::Delete, Object(_)) | (Self::CreateBucket, NoBucket) => Some(NoObject),
            (Self::Delete | Self::CreateBucket, _) => Some(state),
            (Self::DeleteBucket, _) => Some(NoBucket),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    effect: Effect,
    call: Tick,
    reply: Tick,
}

#[derive(Clone)]
struct KeyModel;

impl Model for KeyModel {
    type State = KeyState;
    type Op = Entry;
    type Metadata = ();

    fn init() -> KeyState {
        KeyState::NoObject
    }

    fn step(state: &KeyState, entry: &Entry) -> (bool, KeyState) {
        let next = entry.effect.apply_to(*state);
        (next.is_some() || entry.reply == UNKNOWN_OUTCOME, next.unwrap_or(*state))
    }
}

/// A request that failed definitely is not recorded, so that any trace of it is a violation.
#[derive(Default)]
pub struct History {
    tick: Tick,
    entries: BTreeMap<ObjectKey, Vec<Entry>>,
}

impl History {
    pub fn advance_tick(&mut self) -> Tick {
        self.tick += 1;
        self.tick
    }

    pub fn record_effect(&mut self, key: &ObjectKey, effect: Effect, call: Tick, reply: Tick) {
        let entries = self.entries.entry(key.clone()).or_default();
        // Identical Completes are one write, which takes effect before the first of them succeeds.
        let is_write = matches!(effect, Effect::Write { .. });
        match entries.iter_mut().find(|entry| is_write && entry.effect == effect) {
            Some(entry) => {
                (entry.call, entry.reply) = (entry.call.min(call), entry.reply.min(reply))
            }
            None => entries.push(Entry { effect, call, reply }),
        }
    }

    pub fn check_linearizability(&self) -> Result<()> {
        for (key, entries) in &self.entries {
            // A write of unknown outcome that nobody saw can be ordered last. Leaving it out keeps
            // the search small.
            let is_relevant = |entry: &&Entry| match entry.effect {
                Effect::Write { content, .. } if entry.reply == UNKNOWN_OUTCOME => {
                    entries.iter().any(|other| other.effect == Effect::Read(Some(content)))
                }
                _ => true,
            };
            let to_operation = |&entry: &Entry| Operation::<KeyModel> {
                client_id: None,
                call_time: entry.call,
                return_time: entry.reply,
                op: entry,
                metadata: None,
            };
            let operations: Vec<_> = entries.iter().filter(is_relevant).map(to_operation).collect();
            if !check_operations(&operations) {
                let mut listing = String::new();
                for operation in &operations {
                    write!(listing, "\n  {:?}", operation.op)?;
                }
                bail!("the history of {key} is not linearizable:{listing}");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE: Effect = Effect::Write { content: 1, required: None };

    fn is_linearizable(entries: &[(Effect, Tick, Tick)]) -> bool {
        let mut history = History::default();
        for &(effect, call, reply) in entries {
            history.record_effect(&ObjectKey::default(), effect, call, reply);
        }
        history.check_linearizability().is_ok()
    }

    #[test]
    fn lost_write_is_a_violation() {
        assert!(!is_linearizable(&[(WRITE, 1, 2), (Effect::Read(None), 3, 4)]));
        assert!(is_linearizable(&[(WRITE, 1, 4), (Effect::Read(None), 2, 3)]));
    }

    #[test]
    fn write_of_unknown_outcome_may_appear_late_but_not_vanish() {
        let (write, absent, present) =
            ((WRITE, 1, UNKNOWN_OUTCOME), Effect::Read(None), Effect::Read(Some(1)));
        assert!(is_linearizable(&[write, (absent, 2, 3), (present, 4, 5)]));
        assert!(!is_linearizable(&[write, (present, 2, 3), (absent, 4, 5)]));
    }

    #[test]
    fn write_and_bucket_deletion_cannot_both_succeed() {
        assert!(!is_linearizable(&[(WRITE, 1, 4), (Effect::DeleteBucket, 2, 3)]));
    }
}
