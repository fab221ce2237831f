//! Rebuilt shards, and what the members of a set tell each other about repair.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use barrow_disk::{IoClass, STALL_THRESHOLD};
use barrow_types::{Incarnation, MemberSet, PartInfo, RegisterId, UploadRef};
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, StreamCall};

/// A position in the change log of one start of a disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChangeCursor {
    pub start: (Incarnation, u64),
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ListChangedUploads {
    pub after: Option<ChangeCursor>,
}

#[derive(Serialize, Deserialize)]
pub struct ChangedUploads {
    /// `None` if any upload may have changed.
    pub uploads: Option<BTreeSet<UploadRef>>,
    pub cursor: ChangeCursor,
}

impl DiskCall for ListChangedUploads {
    const METHOD: &str = "backfill.list_changes";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = ChangedUploads;
}

/// One stored block of a correct shard. Its CRC would not do, because a wrong block may share it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExpectedBlock {
    /// Offsets in the shard.
    pub range: Range<u64>,
    pub sha256: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct DiscardWrongShard {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub expected: ExpectedBlock,
}

impl DiskCall for DiscardWrongShard {
    const METHOD: &str = "rebuild.discard_wrong_shard";
    type Reply = ();
}

/// Later frames carry the shard's bytes. The reply is one frame with a [`DiskOutcome`].
#[derive(Clone, Serialize, Deserialize)]
pub struct WriteRebuiltShard {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub class: IoClass,
}

impl StreamCall for WriteRebuiltShard {
    const METHOD: &str = "rebuild.shard";
}

/// The form in which peers and status learn of a [`CheckResult`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MissingHolders {
    pub lacking: MemberSet,
    pub repair_error: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct ListMissingHolders {
    pub after: Option<RegisterId>,
}

#[derive(Serialize, Deserialize)]
pub struct MissingHoldersPage {
    pub is_audited: bool,
    /// Whether the disk has yet to check objects that it knew of before the call.
    pub has_pending_checks: bool,
    pub missing_holders: Vec<(RegisterId, MissingHolders)>,
}

impl DiskCall for ListMissingHolders {
    const METHOD: &str = "repair.list_missing_holders";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = MissingHoldersPage;
}

/// Reserves the rebuild of this disk's shard for the caller, so that no two write it.
#[derive(Serialize, Deserialize)]
pub struct ClaimShard {
    pub upload: UploadRef,
    pub part: PartInfo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    Granted,
    /// A gateway or another member is writing the shard, or is about to.
    Busy,
    Committed,
}

impl DiskCall for ClaimShard {
    const METHOD: &str = "rebuild.claim_shard";
    type Reply = Claim;
}
