//! The answers that a key or bucket gave to recent SDK calls, so that each is applied at most once.
//!
//! An SDK sends the same `amz-sdk-invocation-id` with every attempt of one call. Without this log,
//! an attempt that a proxy has delayed would undo what the client did after the retry succeeded.
//!
//! Forked processes can draw equal ids. Unless the SDK is known to avoid that, an equal id does not
//! prove that a request is a repeat: its attempt number and signing time must fit too. Where they
//! fit a new call as well, the request is *ambiguous*. It gets the logged answer only if a new call
//! would change nothing, and otherwise fails.

mod answers;
mod log;
#[cfg(test)]
mod tests;
pub(super) mod v2;

use barrow_types::Timestamp;
use barrow_types::encoding::encode_value;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::answers::{Answer, ContentDigest, Effect};
pub(super) use self::answers::{KeyAnswer, LoggedAnswer};
pub(super) use self::log::InvocationLog;
pub use self::log::{ANSWER_LIFETIME, MAX_ANSWER_COUNT};

/// Equal for all attempts of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvocationId([u8; 16]);

impl InvocationId {
    pub fn from_identity(identity: &impl Serialize) -> Self {
        let digest = Sha256::digest(encode_value(identity));
        Self(std::array::from_fn(|index| digest[index]))
    }
}

/// One request of an SDK's call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invocation {
    pub id: InvocationId,
    /// If it is `None`, `id` alone identifies the call.
    pub attempt: Option<Attempt>,
    /// Whether the SDK is known to draw other ids in each forked process.
    pub has_random_id: bool,
}

impl Invocation {
    /// Returns an invocation without an [`Attempt`].
    pub fn from_identity(identity: &impl Serialize) -> Self {
        Self { id: InvocationId::from_identity(identity), attempt: None, has_random_id: false }
    }

    /// Makes requests that differ in `detail` different calls.
    pub fn with_detail(self, detail: &impl Serialize) -> Self {
        Self { id: InvocationId::from_identity(&(self.id, detail)), ..self }
    }
}

/// What distinguishes the requests that have one [`InvocationId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// Counts from 1, and is 0 if the client does not number its attempts.
    number: u32,
    /// By the client's clock.
    signed_second: u64,
    /// Random, so that a request which repeats a swap recognizes its own answer.
    nonce: [u8; 4],
}

impl Attempt {
    pub fn new(number: Option<u32>, signed_at: Timestamp, nonce: u32) -> Self {
        let (number, nonce) = (number.unwrap_or(0), nonce.to_le_bytes());
        Self { number, signed_second: signed_at.0 / 1000, nonce }
    }

    /// Returns whether this attempt belongs to the same call as `logged`, which has the same id.
    fn is_same_call(&self, logged: &Self, has_random_id: bool) -> bool {
        match (self.number, logged.number) {
            _ if self == logged => true,
            _ if logged.is_expired(self) => false,
            // The CRT client repeats the number of the first attempt in its retries.
            _ if has_random_id => true,
            (0, _) => true,
            (number, 0) => number > 1,
            // A retry is not signed before its predecessor.
            (number, other) if number > other => self.signed_second >= logged.signed_second,
            // A delayed attempt, unless a new call can have begun in the second of the retry.
            (number, other) if number < other => self.signed_second < logged.signed_second,
            // A call sends each attempt once.
            _ => false,
        }
    }

    fn is_expired(&self, latest: &Self) -> bool {
        latest.signed_second.saturating_sub(self.signed_second) > ANSWER_LIFETIME.as_secs()
    }
}
