//! Rebuilt shards, and what the members of a set tell each other about repair.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use barrow_disk_types::{IoClass, STALL_THRESHOLD, UndecodableParts};
use barrow_types::{Incarnation, MemberSet, PartInfo, PartNumber, RegisterId, UploadId, UploadRef};
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, StreamCall};
use crate::reports::describe_undecodable_part;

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

/// One block of a correct shard, without its checksum, which a wrong block may share.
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

/// The holders that the objects of one register lack.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MissingHolders {
    pub lacking: MemberSet,
    pub repair_error: Option<String>,
    /// Whether a holder was lost, or is [`LATE_THRESHOLD`](crate::reports::LATE_THRESHOLD) late.
    pub is_overdue: bool,
    /// The uploads of those objects that are not overdue.
    pub recent_uploads: BTreeSet<UploadId>,
    /// Set by the member that merges the pages, from the replies to [`ListSuspectedFiles`].
    #[serde(skip)]
    pub suspected: MemberSet,
    /// Set like `suspected`. With such a part, no member counts as a holder.
    #[serde(skip)]
    pub undecodable_part: Option<PartNumber>,
}

impl MissingHolders {
    /// Returns why the objects cannot get all of their holders.
    pub fn describe_error(&self) -> Option<String> {
        self.undecodable_part.map(describe_undecodable_part).or_else(|| self.repair_error.clone())
    }
}

#[derive(Serialize, Deserialize)]
pub struct ListMissingHolders {
    pub after: Option<RegisterId>,
    /// Asks for a confirmation of everything that was acknowledged at least this long ago.
    pub confirmation_age: Duration,
}

/// The first entry of a disk's list has this id if the list omits objects that other members lack. Its
/// `lacking` has those members.
pub const OMITTED_OBJECTS_ID: RegisterId = RegisterId([0; 32]);

/// The flags are valid on the first page.
#[derive(Default, Serialize, Deserialize)]
pub struct MissingHoldersPage {
    /// Whether the disk knows what it lacks.
    pub is_audited: bool,
    /// Whether it has looked for the files that vanished while it was closed.
    pub has_finished_pass: bool,
    /// Whether the disk has yet to check objects that it knew of before the call.
    pub has_pending_checks: bool,
    /// Whether it has stored and checked every record of `confirmation_age`.
    pub is_confirmed: bool,
    /// Whether its confirmation is overdue.
    pub is_behind: bool,
    pub missing_holders: Vec<(RegisterId, MissingHolders)>,
}

impl DiskCall for ListMissingHolders {
    const METHOD: &str = "repair.missing_holders";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = MissingHoldersPage;
}

/// Asks which files the disk has reason to doubt, and has not checked yet. It replies from memory.
#[derive(Serialize, Deserialize)]
pub struct ListSuspectedFiles;

#[derive(Default, Serialize, Deserialize)]
pub struct SuspectedFiles {
    /// Whether any file may be missing or damaged. `uploads` and `registers` are then empty.
    pub includes_all: bool,
    /// The open or published uploads with a file whose read has failed.
    pub uploads: BTreeSet<UploadRef>,
    /// The registers for whose objects damage was reported.
    pub registers: BTreeSet<RegisterId>,
    pub undecodable_parts: UndecodableParts,
}

impl DiskCall for ListSuspectedFiles {
    const METHOD: &str = "repair.list_suspected_files";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = SuspectedFiles;
}

/// Asks whether the disk can do one kind of work for its whole set.
#[derive(Serialize, Deserialize)]
pub struct ReadCoordinatorState {
    /// The start of the names of the disk's or node's workers that do the work.
    pub worker: String,
    /// The members that count as reachable only if they answer a ping now.
    pub probed: MemberSet,
}

#[derive(Serialize, Deserialize)]
pub struct CoordinatorState {
    /// The members that the disk's node can call.
    pub reachable: MemberSet,
    /// Whether the disk's index may lack records that are overdue.
    pub is_behind: bool,
    /// Whether the worker keeps failing or is stuck.
    pub is_failing: bool,
}

impl DiskCall for ReadCoordinatorState {
    const METHOD: &str = "disk.read_coordinator_state";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = CoordinatorState;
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

/// Has the node of a member rebuild shards at the priority of repair. It needs `DELEGATED_REBUILDS`.
#[derive(Serialize, Deserialize)]
pub struct RebuildShards {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub sources: MemberSet,
    pub targets: MemberSet,
    /// Members that get their shard only if one of `targets` does.
    pub optional_targets: MemberSet,
}

/// A target that is in neither field had its shard already.
#[derive(Serialize, Deserialize)]
pub struct RebuiltShards {
    pub rebuilt: MemberSet,
    /// Members whose shard someone else is writing.
    pub busy: MemberSet,
}

impl DiskCall for RebuildShards {
    const METHOD: &str = "rebuild.delegate";
    /// It waits for memory, for the reads and for the commits. The caller notices a silent node sooner.
    const TIMEOUT: Duration = Duration::from_mins(2);
    /// `None` if the part could not be read, or the shard of a target could not be written.
    type Reply = Option<RebuiltShards>;
}
