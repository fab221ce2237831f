//! Which answers a record retains.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::answers::KeyAnswer;
use super::{Attempt, Invocation, InvocationId, v2};

/// Measured between signing times, so that the log needs no clock. Each of two valid signatures is
/// within 15 minutes of the true time, which leaves an answer at least 15 minutes.
pub const ANSWER_LIFETIME: Duration = Duration::from_mins(45);
/// Every read and change transfers the whole record, so the log of a hot key must stay bounded.
pub const MAX_ANSWER_COUNT: usize = 1024;
/// The predecessor of a retry may still arrive, so this many older answers to retries are kept too.
const MAX_OLDER_RETRY_COUNT: usize = 512;

/// The request that got an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Caller {
    /// An invocation without an attempt, or an entry of release 0.2.0.
    Id(InvocationId),
    Attempt {
        id_prefix: [u8; 8],
        attempt: Attempt,
    },
}

impl Caller {
    fn new(id: InvocationId, attempt: Attempt) -> Self {
        Self::Attempt { id_prefix: std::array::from_fn(|index| id.0[index]), attempt }
    }

    fn is_same_call(&self, request: Invocation) -> bool {
        let (has_same_id, logged) = match *self {
            Self::Id(id) => (id == request.id, request.attempt.map(remove_number)),
            Self::Attempt { id_prefix, attempt } => {
                (request.id.0.starts_with(&id_prefix), Some(attempt))
            }
        };
        let attempts = request.attempt.zip(logged);
        has_same_id
            && attempts.is_none_or(|(it, logged)| it.is_same_call(&logged, request.has_random_id))
    }

    fn get_attempt(&self) -> Option<&Attempt> {
        if let Self::Attempt { attempt, .. } = self { Some(attempt) } else { None }
    }
}

/// Describes an unknown attempt that counts as signed together with `attempt`.
fn remove_number(attempt: Attempt) -> Attempt {
    Attempt { number: 0, nonce: [0; 4], ..attempt }
}

/// Oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::records) struct InvocationLog<A = KeyAnswer>(VecDeque<(Caller, A)>);

impl<A> Default for InvocationLog<A> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<A> InvocationLog<A> {
    pub fn find_entry(&self, invocation: Invocation) -> Option<&A> {
        self.0.iter().rfind(|(caller, _)| caller.is_same_call(invocation)).map(|(_, answer)| answer)
    }

    /// Returns how many entries follow that of `invocation`, if the request may also be a later call
    /// that reuses the id.
    pub fn find_ambiguous_age(&self, invocation: Invocation) -> Option<usize> {
        let attempt = invocation.attempt.filter(|_| !invocation.has_random_id)?;
        let mut callers = self.0.iter().rev().map(|(caller, _)| caller).enumerate();
        let (age, caller) = callers.find(|(_, caller)| caller.is_same_call(invocation))?;
        let logged = caller.get_attempt()?;
        (attempt != *logged && attempt.signed_second >= logged.signed_second).then_some(age)
    }

    pub fn add_entry(&mut self, Invocation { id, attempt, .. }: Invocation, answer: A) {
        if let Some(attempt) = attempt {
            self.remove_expired_entries(attempt);
        }
        self.0.push_back((attempt.map_or(Caller::Id(id), |it| Caller::new(id, it)), answer));
        let is_retry = |caller: &Caller| caller.get_attempt().is_some_and(|it| it.number > 1);
        let older_count = self.0.len().saturating_sub(MAX_ANSWER_COUNT);
        let index = self.0.iter().take(older_count).position(|(caller, _)| !is_retry(caller));
        if let Some(index) = index.or((older_count > MAX_OLDER_RETRY_COUNT).then_some(0)) {
            self.0.remove(index);
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the answers, newest first.
    pub(super) fn iterate_answers_mut(&mut self) -> impl Iterator<Item = &mut A> {
        self.0.iter_mut().rev().map(|(_, answer)| answer)
    }

    pub fn from_v2<B>(log: v2::InvocationLog<B>, convert_answer: fn(B) -> A) -> Self {
        Self(log.0.into_iter().map(|(id, it)| (Caller::Id(id), convert_answer(it))).collect())
    }

    /// The lifetime of an entry without a signing time starts with `latest`.
    fn remove_expired_entries(&mut self, latest: Attempt) {
        self.0.retain_mut(|(caller, _)| {
            if let Caller::Id(id) = *caller {
                *caller = Caller::new(id, remove_number(latest));
            }
            caller.get_attempt().is_some_and(|attempt| !attempt.is_expired(&latest))
        });
    }
}
