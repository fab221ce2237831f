//! The delivery of hints: shards of acknowledged parts that a gateway keeps for a disk that missed
//! them.

use std::collections::BTreeSet;
use std::iter::Sum;
use std::ops::{Add, Sub};
use std::time::Duration;

use barrow_disk_types::STALL_THRESHOLD;
use barrow_types::{MemberSet, NodeId, PartInfo, PartNumber, SetGeneration, SetId, UploadRef};
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, NodeCall, StreamCall};

/// The mean time between two offers of one gateway to one disk.
pub const HINT_OFFER_INTERVAL: Duration = Duration::from_millis(200);
/// Hints for which no Complete waits never get more of a saturated disk than this.
pub const MAX_HINT_SHARE_PERCENT: u8 = 50;

/// Tells a disk which hints `gateway` has for it, and asks how many bytes it may send now. It
/// replaces that gateway's previous offer.
#[derive(Serialize, Deserialize)]
pub struct OfferHints {
    pub gateway: NodeId,
    pub uploads: Vec<OfferedUpload>,
    pub sending: HintAmount,
    /// The share of a saturated disk that the gateway requests for the hints of all gateways.
    pub share_percent: u8,
    pub is_stopping: bool,
}

/// The hints that one gateway has of one upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferedUpload {
    pub upload: UploadRef,
    /// Includes the hints that are being sent.
    pub part_numbers: BTreeSet<PartNumber>,
    /// Those that are not being sent.
    pub waiting: HintAmount,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HintAmount {
    pub count: u64,
    pub bytes: u64,
}

impl Add for HintAmount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { count: self.count + other.count, bytes: self.bytes + other.bytes }
    }
}

/// Each field saturates at zero.
impl Sub for HintAmount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let count = self.count.saturating_sub(other.count);
        Self { count, bytes: self.bytes.saturating_sub(other.bytes) }
    }
}

impl Sum for HintAmount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::default(), Add::add)
    }
}

/// The hints that the gateway may send now.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HintGrant {
    /// Each upload with a number of hints.
    pub uploads: Vec<(UploadRef, u64)>,
}

impl DiskCall for OfferHints {
    const METHOD: &str = "hints.offer";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = HintGrant;
}

/// Stores the marker and the shard of `part`. Later frames carry the shard's bytes. The reply is
/// one frame with a [`DiskOutcome`](crate::envelope::DiskOutcome).
#[derive(Serialize, Deserialize)]
pub struct WriteHint {
    pub upload: UploadRef,
    pub part: PartInfo,
    /// False once the upload is published, because its markers are garbage then.
    pub is_upload_open: bool,
}

impl StreamCall for WriteHint {
    const METHOD: &str = "hints.write";
}

/// Tells a disk that a Complete waits for the hints of `upload`. They then precede its other hints.
#[derive(Serialize, Deserialize)]
pub struct AwaitHints {
    pub upload: UploadRef,
    /// The Complete does not begin to wait for a disk that needs longer than this for them. With
    /// [`Duration::MAX`], it cannot do without the disk, and the hints may slow the set down.
    pub timeout: Duration,
}

impl DiskCall for AwaitHints {
    const METHOD: &str = "hints.await";
    /// The handler does no I/O, so a member that exceeds this also fails its `Ping`.
    const TIMEOUT: Duration = STALL_THRESHOLD;
    /// How long the disk needs for them, or `None` if it expects none within `timeout`.
    type Reply = Option<Duration>;
}

/// Asks a gateway for which members it has hints of `upload`, whether or not it has offered them.
#[derive(Serialize, Deserialize)]
pub struct ListHintedMembers {
    pub set: SetId,
    pub generation: SetGeneration,
    pub upload: UploadRef,
}

impl NodeCall for ListHintedMembers {
    const METHOD: &str = "hints.list_members";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = MemberSet;
}

/// Asks a gateway how long it would take to deliver its hints if it stopped now.
#[derive(Serialize, Deserialize)]
pub struct PredictHintDelivery;

impl NodeCall for PredictHintDelivery {
    const METHOD: &str = "hints.predict_delivery";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = Duration;
}
