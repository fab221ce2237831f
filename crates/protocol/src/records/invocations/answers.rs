//! The answers in the invocation log of a key.

use barrow_types::{ETag, VersionId};
use serde::{Deserialize, Serialize};

use super::{Invocation, InvocationLog, LogMatch};
use crate::records::key::{Deletion, KeyError, PublishedObject};

/// All older answers are abridged, which leaves a third of their size.
pub(super) const FULL_ANSWER_COUNT: usize = 128;

/// What a request has done to a key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Effect {
    Published(PublishedObject),
    Deleted(Deletion),
    /// The id of the version, if its key has a history.
    AttributesChanged(Option<VersionId>),
}

impl Effect {
    pub fn into_published(self) -> Option<PublishedObject> {
        if let Self::Published(object) = self { Some(object) } else { None }
    }
}

pub type Answer = Result<Effect, KeyError>;

/// The first bytes of an object's MD5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContentDigest([u8; 4]);

impl From<ETag> for ContentDigest {
    fn from(etag: ETag) -> Self {
        Self(std::array::from_fn(|index| etag.md5[index]))
    }
}

/// The final answers of cluster version 2. A retryable error is not one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::records) enum LoggedAnswer {
    Applied(Effect),
    Locked,
    PreconditionFailed,
    NoSuchKey,
    NoSuchVersion,
    DeleteMarker { version: VersionId, is_named: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::records) enum KeyAnswer {
    V2(LoggedAnswer),
    AlreadyPublished(ContentDigest),
    NullVersionProtected,
}

impl KeyAnswer {
    /// Returns `None` unless `answer` is final.
    fn from_answer(answer: &Answer) -> Option<Self> {
        Some(Self::V2(match *answer {
            Ok(ref effect) => LoggedAnswer::Applied(effect.clone()),
            Err(KeyError::Locked) => LoggedAnswer::Locked,
            Err(KeyError::PreconditionFailed) => LoggedAnswer::PreconditionFailed,
            Err(KeyError::NoSuchKey) => LoggedAnswer::NoSuchKey,
            Err(KeyError::NoSuchVersion) => LoggedAnswer::NoSuchVersion,
            Err(KeyError::DeleteMarker { version, is_named }) => {
                LoggedAnswer::DeleteMarker { version, is_named }
            }
            Err(KeyError::NullVersionProtected) => return Some(Self::NullVersionProtected),
            Err(_) => return None,
        }))
    }

    fn to_answer(&self) -> Answer {
        Err(match *self {
            Self::V2(LoggedAnswer::Applied(ref effect)) => return Ok(effect.clone()),
            Self::V2(LoggedAnswer::Locked) => KeyError::Locked,
            Self::V2(LoggedAnswer::PreconditionFailed) => KeyError::PreconditionFailed,
            Self::V2(LoggedAnswer::NoSuchKey) => KeyError::NoSuchKey,
            Self::V2(LoggedAnswer::NoSuchVersion) => KeyError::NoSuchVersion,
            Self::V2(LoggedAnswer::DeleteMarker { version, is_named }) => {
                KeyError::DeleteMarker { version, is_named }
            }
            Self::AlreadyPublished(content) => KeyError::AlreadyPublished(content),
            Self::NullVersionProtected => KeyError::NullVersionProtected,
        })
    }

    fn get_published_content(&self) -> Option<ContentDigest> {
        match self {
            Self::V2(LoggedAnswer::Applied(Effect::Published(object))) => Some(object.etag.into()),
            Self::AlreadyPublished(content) => Some(*content),
            _ => None,
        }
    }

    /// Drops the version id, and all that a repeated PutObject can compute from its body.
    fn abridge_answer(&mut self) {
        let Self::V2(LoggedAnswer::Applied(effect)) = self else { return };
        match effect {
            Effect::Published(object) => *self = Self::AlreadyPublished(object.etag.into()),
            Effect::Deleted(Deletion { version, .. }) | Effect::AttributesChanged(version) => {
                *version = None;
            }
        }
    }
}

impl InvocationLog {
    /// Returns the newest answer that may be that of the call of `request`, and prefers one that has
    /// published the same body.
    pub fn find_answer(&self, request: Invocation) -> Option<LogMatch<Answer>> {
        let has_other_body = |entry: &LogMatch<&KeyAnswer>| {
            let contents = entry.answer.get_published_content().zip(request.body);
            entry.is_ambiguous && contents.is_some_and(|(logged, body)| logged != body)
        };
        // A first attempt with another body is a new call. A later attempt with one may also be a
        // retry that has read a changed file, so it keeps the match and is refused.
        let is_first_attempt = request.attempt.is_some_and(|attempt| attempt.number == 1);
        let LogMatch { answer, age, is_ambiguous } = (self.iterate_matches(request))
            .find(|entry| !has_other_body(entry))
            .or_else(|| self.iterate_matches(request).next().filter(|_| !is_first_attempt))?;
        Some(LogMatch { answer: answer.to_answer(), age, is_ambiguous })
    }

    /// Records `answer` if it is final, and returns whether it is.
    pub fn record_answer(&mut self, invocation: Invocation, answer: &Answer) -> bool {
        let Some(answer) = KeyAnswer::from_answer(answer) else { return false };
        self.add_entry(invocation, answer);
        self.iterate_answers_mut().skip(FULL_ANSWER_COUNT).for_each(KeyAnswer::abridge_answer);
        true
    }

    /// Returns whether many more answers fit before any is abridged.
    pub fn has_spare_capacity(&self) -> bool {
        self.get_entry_count() < FULL_ANSWER_COUNT / 2
    }
}
