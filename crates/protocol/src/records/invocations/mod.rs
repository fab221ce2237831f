//! The answers that a key or bucket gave to recent SDK calls, so that each is applied at most once.
//!
//! An SDK sends the same `amz-sdk-invocation-id` with every attempt of one call. Without this log,
//! an attempt that a proxy has delayed would undo what the client did after the retry succeeded.
//!
//! Forked processes can draw equal ids. Unless the client is known to avoid that, a request with a
//! logged id is *ambiguous*: it is either another attempt of that call, or a new call. Applying it
//! could undo a later write, and repeating the answer could drop a new call. It therefore gets the
//! logged answer only if a new call would get the same one and change nothing, and otherwise fails
//! without effect.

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
pub use self::log::{ANSWER_LIFETIME, MAX_ANSWER_COUNT};
pub(super) use self::log::{InvocationLog, LogMatch};

/// Equal for all attempts of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvocationId([u8; 16]);

impl InvocationId {
    pub fn from_identity(identity: &impl Serialize) -> Self {
        let digest = Sha256::digest(encode_value(identity));
        Self(std::array::from_fn(|index| digest[index]))
    }
}

impl From<InvocationId> for u64 {
    fn from(InvocationId(bytes): InvocationId) -> Self {
        u128::from_le_bytes(bytes) as u64
    }
}

/// Whether two calls of a client can have the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IdReuse {
    /// It draws each id from the operating system, or its runtime cannot fork.
    Never,
    /// Forked processes draw the same ids, but a call signs each attempt number only once.
    AfterFork,
    /// Its ids may repeat, and its retries may have the number of the first attempt.
    Unknown,
}

/// One request of an SDK's call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Invocation {
    pub id: InvocationId,
    /// If it is `None`, `id` alone identifies the call.
    pub attempt: Option<Attempt>,
    pub id_reuse: IdReuse,
    /// Of a PutObject, once its body has been read.
    pub body: Option<ContentDigest>,
}

impl Invocation {
    pub fn new(id: InvocationId, attempt: Attempt, id_reuse: IdReuse) -> Self {
        Self { id, attempt: Some(attempt), id_reuse, body: None }
    }

    /// Returns an invocation without an [`Attempt`]. `identity` must be unique.
    pub fn from_identity(identity: &impl Serialize) -> Self {
        let id = InvocationId::from_identity(identity);
        Self { id, attempt: None, id_reuse: IdReuse::Never, body: None }
    }

    /// Makes requests that differ in `detail` different calls.
    pub fn with_detail(self, detail: &impl Serialize) -> Self {
        Self { id: InvocationId::from_identity(&(self.id, detail)), ..self }
    }
}

/// What a bucket record stores of the [`Invocation`] that has begun its pending change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct StoredInvocation {
    id: InvocationId,
    attempt: Option<Attempt>,
    has_random_id: bool,
}

impl From<Invocation> for StoredInvocation {
    fn from(Invocation { id, attempt, id_reuse, .. }: Invocation) -> Self {
        Self { id, attempt, has_random_id: id_reuse == IdReuse::Never }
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

    /// Returns whether this attempt can belong to the same call as `logged`, which has the same id.
    fn may_share_call(&self, logged: &Self, id_reuse: IdReuse) -> bool {
        // An HTTP library or a proxy can send one attempt twice, but cannot sign it again.
        let is_signed_again = self.number != 0
            && self.number == logged.number
            && self.signed_second != logged.signed_second;
        let is_forked_call = id_reuse == IdReuse::AfterFork && is_signed_again;
        !is_forked_call && !logged.is_expired(self)
    }

    fn is_expired(&self, latest: &Self) -> bool {
        latest.signed_second.saturating_sub(self.signed_second) > ANSWER_LIFETIME.as_secs()
    }
}
