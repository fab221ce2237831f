//! The answers that a key or bucket gave to its last SDK calls, so that each is applied at most once.
//!
//! An SDK sends the same `amz-sdk-invocation-id` with every attempt of one call. Without this log,
//! an attempt that a proxy has delayed would undo what the client did after the retry succeeded.

use std::collections::VecDeque;

use barrow_types::VersionId;
use barrow_types::encoding::encode_value;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::key::{Deletion, KeyError, PublishedObject};

/// How many invocations a key or a bucket remembers.
pub const INVOCATION_LOG_LENGTH: usize = 16;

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

/// Identifies one call of one client, across all its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvocationId([u8; 16]);

impl InvocationId {
    /// `identity` must be equal for all attempts of a call, and differ for any other call.
    pub fn from_identity(identity: &impl Serialize) -> Self {
        let digest = Sha256::digest(encode_value(identity));
        Self(std::array::from_fn(|index| digest[index]))
    }
}

/// The final answers. A retryable error is not one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum LoggedAnswer {
    Applied(Effect),
    Locked,
    PreconditionFailed,
    NoSuchKey,
    NoSuchVersion,
    DeleteMarker { version: VersionId, is_named: bool },
}

/// Oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct InvocationLog<A = LoggedAnswer>(VecDeque<(InvocationId, A)>);

impl<A> Default for InvocationLog<A> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<A> InvocationLog<A> {
    pub fn find_entry(&self, id: InvocationId) -> Option<&A> {
        self.0.iter().find(|(other, _)| *other == id).map(|(_, answer)| answer)
    }

    pub fn add_entry(&mut self, id: InvocationId, answer: A) {
        if self.0.len() >= INVOCATION_LOG_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back((id, answer));
    }
}

impl InvocationLog {
    pub fn find_answer(&self, id: InvocationId) -> Option<Answer> {
        Some(match self.find_entry(id)? {
            LoggedAnswer::Applied(effect) => Ok(effect.clone()),
            LoggedAnswer::Locked => Err(KeyError::Locked),
            LoggedAnswer::PreconditionFailed => Err(KeyError::PreconditionFailed),
            LoggedAnswer::NoSuchKey => Err(KeyError::NoSuchKey),
            LoggedAnswer::NoSuchVersion => Err(KeyError::NoSuchVersion),
            &LoggedAnswer::DeleteMarker { version, is_named } => {
                Err(KeyError::DeleteMarker { version, is_named })
            }
        })
    }

    /// Records `answer` if it is final.
    pub fn record_answer(&mut self, id: InvocationId, answer: &Answer) {
        let answer = match answer {
            Ok(effect) => LoggedAnswer::Applied(effect.clone()),
            Err(KeyError::Locked) => LoggedAnswer::Locked,
            Err(KeyError::PreconditionFailed) => LoggedAnswer::PreconditionFailed,
            Err(KeyError::NoSuchKey) => LoggedAnswer::NoSuchKey,
            Err(KeyError::NoSuchVersion) => LoggedAnswer::NoSuchVersion,
            &Err(KeyError::DeleteMarker { version, is_named }) => {
                LoggedAnswer::DeleteMarker { version, is_named }
            }
            Err(_) => return,
        };
        self.add_entry(id, answer);
    }
}
