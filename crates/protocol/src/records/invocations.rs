//! The answers that a key gave to its last SDK calls, so that each call is applied at most once.
//!
//! An SDK sends the same `amz-sdk-invocation-id` with every attempt of one call. Without this log,
//! an attempt that a proxy has delayed would undo what the client did after the retry succeeded.

use std::collections::VecDeque;

use barrow_types::encoding::encode_value;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::key::{KeyError, PublishedObject};

/// How many invocations a key remembers.
pub const INVOCATION_LOG_LENGTH: usize = 16;

/// The object that a write published, `None` for a deletion, or the refusal.
pub type Answer = Result<Option<PublishedObject>, KeyError>;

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
enum LoggedAnswer {
    Published(PublishedObject),
    Deleted,
    PreconditionFailed,
    NoSuchKey,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvocationLog(VecDeque<(InvocationId, LoggedAnswer)>);

impl InvocationLog {
    pub fn find_answer(&self, id: InvocationId) -> Option<Answer> {
        let (_, answer) = self.0.iter().find(|(other, _)| *other == id)?;
        Some(match answer {
            LoggedAnswer::Published(object) => Ok(Some(object.clone())),
            LoggedAnswer::Deleted => Ok(None),
            LoggedAnswer::PreconditionFailed => Err(KeyError::PreconditionFailed),
            LoggedAnswer::NoSuchKey => Err(KeyError::NoSuchKey),
        })
    }

    /// Records `answer` if it is final.
    pub fn record_answer(&mut self, id: InvocationId, answer: &Answer) {
        let answer = match answer {
            Ok(Some(object)) => LoggedAnswer::Published(object.clone()),
            Ok(None) => LoggedAnswer::Deleted,
            Err(KeyError::PreconditionFailed) => LoggedAnswer::PreconditionFailed,
            Err(KeyError::NoSuchKey) => LoggedAnswer::NoSuchKey,
            Err(_) => return,
        };
        if self.0.len() >= INVOCATION_LOG_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back((id, answer));
    }
}
