//! The framing of messages.
//!
//! On the wire a request is its method name and its addressee, followed by the message. Changing
//! the fields of a released message requires a new method name.

use std::time::Duration;

use barrow_disk_types::{DiskError, DiskReport};
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{MemberIndex, MoveEpoch, SetGeneration, SetId};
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

/// Several encoded requests to one disk, which run concurrently. The reply has their encoded replies,
/// in the same order.
#[derive(Serialize, Deserialize)]
pub struct CombinedCalls(pub Vec<Bytes>);

impl CombinedCalls {
    pub const METHOD: &str = "combined";
}

/// The disk that a message is meant for. A node executes it only on the disk in that position and
/// generation, so a sender with a wrong map or a retired set cannot change another set's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedAddress", into = "EncodedAddress")]
pub struct MemberAddress {
    pub set: SetId,
    pub generation: SetGeneration,
    pub member: MemberIndex,
    pub epochs: AddressEpochs,
}

/// The moves that the sender of a message knows of. Both are 0 in a set that has had none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AddressEpochs {
    /// The latest move of any member. A disk refuses the message if a later target has started.
    pub set: MoveEpoch,
    /// The latest move of the addressed member, which tells two disks of one node apart.
    pub member: MoveEpoch,
}

/// `set` has the epochs, and `member` the generation, above its lowest bits. An address without
/// those therefore has the bytes that it had before they existed.
#[derive(Serialize, Deserialize)]
struct EncodedAddress {
    set: SetAndEpochs,
    member: u64,
}

#[derive(Serialize, Deserialize)]
struct SetAndEpochs(u128);

const MEMBER_BITS: u32 = 4;

impl From<MemberAddress> for EncodedAddress {
    fn from(MemberAddress { set, generation, member, epochs }: MemberAddress) -> Self {
        let fields = [epochs.member, epochs.set, set.0];
        let set = fields.into_iter().fold(0, |bits, field| bits << u32::BITS | u128::from(field));
        Self { set: SetAndEpochs(set), member: generation.0 << MEMBER_BITS | member as u64 }
    }
}

impl From<EncodedAddress> for MemberAddress {
    fn from(EncodedAddress { set, member }: EncodedAddress) -> Self {
        let get_field = |index| (set.0 >> (index * u32::BITS)) as u32;
        Self {
            set: SetId(get_field(0)),
            generation: SetGeneration(member >> MEMBER_BITS),
            member: (member % (1 << MEMBER_BITS)) as MemberIndex,
            epochs: AddressEpochs { set: get_field(1), member: get_field(2) },
        }
    }
}

/// Why a node did not execute a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the node does not understand the request")]
    Unsupported,
    #[error("the disk is not open, or is still catching up")]
    DiskUnavailable,
    /// The sender or the node may have missed a move.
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
