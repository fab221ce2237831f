//! The framing of messages.
//!
//! On the wire a request is its method name and its addressee, followed by the message. Changing
//! the fields of a released message requires a new method name.

use std::time::Duration;

use barrow_disk::{DiskError, DiskReport};
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{MemberIndex, SetGeneration, SetId};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(10);

pub trait Message: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Message for T {}

/// A request to one disk. Its reply travels with the disk's [`DiskReport`].
pub trait DiskCall: Message {
    const METHOD: &str;
    const TIMEOUT: Duration = DEFAULT_CALL_TIMEOUT;
    /// Whether a disk that has not caught up yet may answer.
    const ALLOWS_CATCHING_UP: bool = false;
    type Reply: Message;
}

/// A request to a node as a whole.
pub trait NodeCall: Message {
    const METHOD: &str;
    const TIMEOUT: Duration = DEFAULT_CALL_TIMEOUT;
    type Reply: Message;
}

/// The header of the first frame of a stream to one disk. If the disk is unavailable, the stream
/// ends without a frame.
pub trait StreamCall: Message {
    const METHOD: &str;
    /// See [`DiskCall::ALLOWS_CATCHING_UP`].
    const ALLOWS_CATCHING_UP: bool = false;
}

/// The disk that a message is meant for. A node executes it only on the disk in that position and
/// generation, so a sender with a wrong map or a retired set cannot change another set's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedAddress", into = "EncodedAddress")]
pub struct MemberAddress {
    pub set: SetId,
    pub generation: SetGeneration,
    pub member: MemberIndex,
}

/// `member` has the generation above its lowest bits, so the addresses of a set that has never been
/// reset have the bytes of cluster version 2.
#[derive(Serialize, Deserialize)]
struct EncodedAddress {
    set: SetId,
    member: u64,
}

const MEMBER_BITS: u32 = 4;

impl From<MemberAddress> for EncodedAddress {
    fn from(MemberAddress { set, generation, member }: MemberAddress) -> Self {
        Self { set, member: generation.0 << MEMBER_BITS | member as u64 }
    }
}

impl From<EncodedAddress> for MemberAddress {
    fn from(EncodedAddress { set, member }: EncodedAddress) -> Self {
        let generation = SetGeneration(member >> MEMBER_BITS);
        Self { set, generation, member: (member % (1 << MEMBER_BITS)) as MemberIndex }
    }
}

/// Why a node did not execute a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the node does not understand the request")]
    Unsupported,
    #[error("the disk is not open, or is still catching up")]
    DiskUnavailable,
    #[error("no disk of the node is member {} of set {}", .0.member, .0.set.0)]
    WrongNode(MemberAddress),
}

/// The wire form of a reply.
pub type Response<T> = Result<T, Rejection>;

pub type DiskOutcome<T> = (DiskReport, Result<T, DiskError>);

/// `address` is `None` for a [`NodeCall`].
pub fn encode_request(
    method: &str,
    address: Option<MemberAddress>,
    message: &impl Serialize,
) -> Bytes {
    encode_value(&(method, address, message))
}

/// A request whose message is not decoded yet.
pub struct Envelope<'a> {
    pub method: &'a str,
    pub address: Option<MemberAddress>,
    message: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn from_bytes(bytes: &'a [u8]) -> Response<Self> {
        let ((method, address), message) =
            postcard::take_from_bytes(bytes).map_err(|_| Rejection::Unsupported)?;
        Ok(Self { method, address, message })
    }

    pub fn decode_message<M: Message>(&self) -> Response<M> {
        decode_value("request", self.message).map_err(|_| Rejection::Unsupported)
    }
}
