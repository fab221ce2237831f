//! Which answers a record retains.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::answers::KeyAnswer;
use super::{Attempt, IdReuse, Invocation, InvocationId, StoredInvocation, v2};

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

    fn may_share_call(&self, request: Invocation) -> bool {
        match *self {
            Self::Id(id) => id == request.id,
            Self::Attempt { id_prefix, attempt: logged } => {
                let fits = |attempt: Attempt| attempt.may_share_call(&logged, request.id_reuse);
                request.id.0.starts_with(&id_prefix) && request.attempt.is_none_or(fits)
            }
        }
    }

    fn get_attempt(&self) -> Option<&Attempt> {
        if let Self::Attempt { attempt, .. } = self { Some(attempt) } else { None }
    }
}

/// Describes an unknown attempt that counts as signed together with `attempt`.
fn remove_number(attempt: Attempt) -> Attempt {
    Attempt { number: 0, nonce: [0; 4], ..attempt }
}

/// A logged answer that may be that of a request's call.
pub(in crate::records) struct LogMatch<A> {
    pub answer: A,
    /// How many entries follow it.
    pub age: usize,
    /// Whether the request may also be a new call that reuses the id.
    pub is_ambiguous: bool,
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
    /// Returns the entries that may belong to the call of `request`, newest first.
    pub fn iterate_matches(&self, request: Invocation) -> impl Iterator<Item = LogMatch<&A>> {
        let entries = self.0.iter().rev().enumerate();
        let matches = entries.filter(move |(_, (caller, _))| caller.may_share_call(request));
        matches.map(move |(age, (caller, answer))| {
            let is_own_entry = caller.get_attempt() == request.attempt.as_ref();
            LogMatch {
                answer,
                age,
                is_ambiguous: request.id_reuse != IdReuse::Never && !is_own_entry,
            }
        })
    }

    pub fn find_entry(&self, request: Invocation) -> Option<&A> {
        self.iterate_matches(request).next().map(|entry| entry.answer)
    }

    pub fn add_entry(&mut self, invocation: impl Into<StoredInvocation>, answer: A) {
        let StoredInvocation { id, attempt, .. } = invocation.into();
        if let Some(attempt) = attempt {
            self.remove_expired_entries(attempt);
        }
        let caller = attempt.map_or(Caller::Id(id), |attempt| Caller::new(id, attempt));
        self.0.push_back((caller, answer));
        let is_retry =
            |caller: &Caller| caller.get_attempt().is_some_and(|attempt| attempt.number > 1);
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
        let convert_entry = |(id, answer)| (Caller::Id(id), convert_answer(answer));
        Self(log.0.into_iter().map(convert_entry).collect())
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
