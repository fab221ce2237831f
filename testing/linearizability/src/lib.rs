//! The record of what clients did and saw, and its check for linearizability.
//!
//! The simulation and the audit of real clusters share this model. Each key is checked by itself,
//! together with the existence of its bucket, and starts as [`KeyState::NoObject`].

mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Result, ensure};
use barrow_types::ObjectKey;
use porcupine_rs::{Model, Operation, check_operations};

pub use self::versions::VersionLedger;

/// Identifies one distinct content that a client tried to publish.
pub type ContentId = usize;

/// A position in the order of all calls and replies of a run. No two calls on a key share one.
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
    /// A refusal, such as `NoSuchBucket`, that is right only in this state.
    Confirm(KeyState),
    /// A refusal, such as a failed precondition, that is wrong in this state.
    Exclude(KeyState),
    Delete,
    /// A deletion whose condition demands this content.
    DeleteIfMatch(ContentId),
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
            (Self::Confirm(expected), _) => (state == expected).then_some(state),
            (Self::Exclude(excluded), _) => (state != excluded).then_some(state),
            (Self::Write { .. }, NoBucket) | (Self::DeleteBucket, Object(_)) => None,
            (Self::Write { content, required }, _) => {
                required.is_none_or(|required| required == state).then_some(Object(content))
            }
            (Self::DeleteIfMatch(content), _) => (state == Object(content)).then_some(NoObject),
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

/// A step of the search for a linearization.
///
/// Requests of unknown outcome could make that search exponential. So one is applied only where it
/// changes the state, equal ones only in the order of their calls, and the others after `End`.
#[derive(Clone, Copy, Debug)]
enum Step {
    Known(Effect),
    Unknown { effect: Effect, call: Tick, previous_call: Option<Tick> },
    End,
}

#[derive(Clone)]
struct KeyModel;

impl Model for KeyModel {
    /// The key's state and the calls of the unknown steps applied so far; `None` after the end.
    type State = Option<(KeyState, BTreeSet<Tick>)>;
    /// With the number of steps that the search has left.
    type Op = (Step, Arc<AtomicI64>);
    type Metadata = ();

    fn init() -> Self::State {
        Some((KeyState::NoObject, BTreeSet::new()))
    }

    fn step(state: &Self::State, (step, budget): &Self::Op) -> (bool, Self::State) {
        if budget.fetch_sub(1, Ordering::Relaxed) <= 0 {
            return (true, None);
        }
        let Some((current, mut applied)) = state.clone() else { return (true, None) };
        let next = match *step {
            Step::End => return (true, None),
            Step::Known(effect) => effect.apply_to(current),
            Step::Unknown { effect, call, previous_call } => {
                let is_next = previous_call.is_none_or(|previous| applied.contains(&previous));
                applied.insert(call);
                effect.apply_to(current).filter(|&next| is_next && next != current)
            }
        };
        (next.is_some(), next.map(|next| (next, applied)))
    }
}

/// Simplifies the writes of unknown outcome whose content no reply names. Such a write matters only
/// as the cause of a later refusal, and for that all contents are equal.
fn merge_unseen_writes(entries: &[Entry]) -> Vec<Entry> {
    let is_seen = |content| {
        entries.iter().any(|entry| match entry.effect {
            Effect::Read(seen) => seen == Some(content),
            Effect::DeleteIfMatch(seen) => seen == content,
            Effect::Confirm(state) | Effect::Write { required: Some(state), .. } => {
                state == KeyState::Object(content)
            }
            _ => false,
        })
    };
    let refusals = entries.iter().filter(|entry| matches!(entry.effect, Effect::Exclude(_)));
    let last_refusal = refusals.map(|entry| entry.reply).max();
    let simplify_entry = |&entry: &Entry| match entry.effect {
        Effect::Write { content, required }
            if entry.reply == UNKNOWN_OUTCOME && !is_seen(content) =>
        {
            let effect = Effect::Write { content: ContentId::MAX, required };
            (last_refusal > Some(entry.call)).then_some(Entry { effect, ..entry })
        }
        _ => Some(entry),
    };
    entries.iter().filter_map(simplify_entry).collect()
}

/// Returns `None` if the search exceeds `max_step_count`.
fn is_linearizable(entries: &[Entry], max_step_count: i64) -> Option<bool> {
    let entries = &merge_unseen_writes(entries);
    let mut steps = vec![(Step::End, UNKNOWN_OUTCOME - 2, UNKNOWN_OUTCOME - 1)];
    for &Entry { effect, call, reply } in entries {
        let step = match effect {
            // Many concurrent observations would make the search exponential too. One that spans an
            // equal observation can take that one's position.
            Effect::Read(_) | Effect::Confirm(_) | Effect::Exclude(_)
                if entries
                    .iter()
                    .any(|it| it.effect == effect && it.call > call && it.reply <= reply) =>
            {
                continue;
            }
            _ if reply != UNKNOWN_OUTCOME => Step::Known(effect),
            _ => {
                let equals = entries.iter().filter(|it| (it.effect, it.reply) == (effect, reply));
                let previous_call = equals.map(|it| it.call).filter(|&other| other < call).max();
                Step::Unknown { effect, call, previous_call }
            }
        };
        steps.push((step, call, reply));
    }
    let budget = Arc::new(AtomicI64::new(max_step_count));
    let to_operation = |(step, call_time, return_time)| Operation::<KeyModel> {
        client_id: None,
        call_time,
        return_time,
        op: (step, budget.clone()),
        metadata: None,
    };
    let is_valid = check_operations(&steps.into_iter().map(to_operation).collect::<Vec<_>>());
    (budget.load(Ordering::Relaxed) >= 0).then_some(is_valid)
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
        self.search_for_violation(i64::MAX).map(drop)
    }

    /// Returns the number of keys that remain undecided, because their search exceeds `max_step_count`.
    pub fn search_for_violation(&self, max_step_count: i64) -> Result<u64> {
        let mut undecided_count = 0;
        for (key, entries) in &self.entries {
            let verdict = is_linearizable(entries, max_step_count);
            undecided_count += u64::from(verdict.is_none());
            let listing = entries.iter().map(|entry| format!("\n  {entry:?}"));
            ensure!(
                verdict != Some(false),
                "the history of {key} is not linearizable:{}",
                listing.collect::<String>()
            );
        }
        Ok(undecided_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE: Effect = Effect::Write { content: 1, required: None };

    fn is_accepted(entries: &[(Effect, Tick, Tick)]) -> bool {
        let mut history = History::default();
        for &(effect, call, reply) in entries {
            history.record_effect(&ObjectKey::default(), effect, call, reply);
        }
        history.check_linearizability().is_ok()
    }

    #[test]
    fn search_beyond_its_step_limit_is_counted() {
        let mut history = History::default();
        history.record_effect(&ObjectKey::default(), WRITE, 1, 2);
        assert_eq!(history.search_for_violation(100).unwrap(), 0);
        history.record_effect(&ObjectKey::default(), Effect::Read(None), 3, 4);
        assert_eq!(history.search_for_violation(1).unwrap(), 1);
        assert!(history.search_for_violation(100).is_err());
    }

    #[test]
    fn lost_write_is_a_violation() {
        assert!(!is_accepted(&[(WRITE, 1, 2), (Effect::Read(None), 3, 4)]));
        assert!(is_accepted(&[(WRITE, 1, 4), (Effect::Read(None), 2, 3)]));
    }

    #[test]
    fn write_of_unknown_outcome_may_appear_late_but_not_vanish() {
        let (write, absent, present) =
            ((WRITE, 1, UNKNOWN_OUTCOME), Effect::Read(None), Effect::Read(Some(1)));
        assert!(is_accepted(&[write, (absent, 2, 3), (present, 4, 5)]));
        assert!(!is_accepted(&[write, (present, 2, 3), (absent, 4, 5)]));
    }

    #[test]
    fn delete_of_unknown_outcome_takes_effect_at_most_once() {
        let second_write = Effect::Write { content: 2, required: None };
        let mut entries = vec![(Effect::Delete, 1, UNKNOWN_OUTCOME), (WRITE, 3, 4)];
        entries.extend([
            (Effect::Read(None), 5, 6),
            (second_write, 7, 8),
            (Effect::Read(None), 9, 10),
        ]);
        assert!(!is_accepted(&entries));
        entries.push((Effect::Delete, 2, UNKNOWN_OUTCOME));
        assert!(is_accepted(&entries));
    }

    #[test]
    fn only_one_conditional_deletion_of_a_content_succeeds() {
        let write = Effect::Write { content: 2, required: None };
        let mut entries = vec![(write, 1, 2), (Effect::DeleteIfMatch(2), 3, 6)];
        assert!(is_accepted(&entries));
        entries.push((Effect::DeleteIfMatch(2), 4, 5));
        assert!(!is_accepted(&entries));
    }

    #[test]
    fn refusal_needs_a_state_that_explains_it() {
        let refusal = (Effect::Exclude(KeyState::NoObject), 2, 3);
        assert!(!is_accepted(&[refusal]));
        assert!(is_accepted(&[(WRITE, 1, UNKNOWN_OUTCOME), refusal]));
        assert!(!is_accepted(&[(Effect::Confirm(KeyState::NoBucket), 1, 2)]));
    }

    #[test]
    fn write_and_bucket_deletion_cannot_both_succeed() {
        assert!(!is_accepted(&[(WRITE, 1, 4), (Effect::DeleteBucket, 2, 3)]));
    }
}
