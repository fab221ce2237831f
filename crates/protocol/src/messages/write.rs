//! The messages of a shard stream.

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk_types::{DiskError, DiskReport, Inventory};
use barrow_types::{
    MemberSet, PartInfo, PartNumber, PartVersion, Timestamp, UploadRef, WRITE_QUORUM,
};
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, StreamCall};
use crate::versions::PartState;

/// While the sender of a shard waits for its next bytes, it sends empty frames this often.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// The shard that a stream carries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardTarget {
    pub upload: UploadRef,
    pub number: PartNumber,
    pub version: PartVersion,
    pub length: u64,
    pub signed_at: Option<Timestamp>,
}

/// The header of a stream's first frame. The header of each later frame is a [`Command`].
#[derive(Serialize, Deserialize)]
pub struct WriteShard {
    pub target: ShardTarget,
    pub command: Command,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Answered by [`Progress::Opened`].
    Open,
    /// Appends the frame's payload, which may be empty. It has no answer.
    Append,
    /// Appends the last payload and fsyncs the file. Answered by [`Progress::Staged`].
    Stage(PartInfo),
    /// Follows `Stage`. As a first frame, it asks for an earlier commit. Answered by
    /// [`Progress::Committed`].
    Commit,
    /// `Stage` and `Commit` in one step. Answered by [`Progress::Committed`].
    StageAndCommit(PartInfo),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Progress {
    /// `delay` is the time that the disk needs for the shards that were opened earlier.
    Opened {
        part_state: Box<PartState>,
        delay: Duration,
    },
    Staged,
    /// `is_overtaken` tells whether the disk has a higher version with other content, for gateways
    /// before 0.4.0. `starts` is read after the commit, so a catch-up that it does not reveal has
    /// seen the commit.
    Committed {
        is_overtaken: bool,
        starts: StartVector,
    },
}

/// The payload of the frame with [`Progress::Opened`], which is otherwise empty. The disk asks to get the
/// shard as a hint, if the quorum can spare it, because earlier hints are awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferralRequest {
    /// How long the disk needs for those. The longest backlog is deferred first.
    pub backlog: Duration,
}

impl DeferralRequest {
    /// The disk writes those hints even if the gateway refuses, which slows the set down.
    pub const URGENT: Self = Self { backlog: Duration::MAX };
}

/// The header of each frame that the disk sends. An error ends the stream.
pub type ShardReply = (DiskReport, Result<Progress, DiskError>);

/// Ends a shard stream that has not committed. It is a call, because a disk with a backlog would
/// not see the end of the stream until it had written the bytes before it.
#[derive(Serialize, Deserialize)]
pub struct CancelShard {
    pub version: PartVersion,
}

impl DiskCall for CancelShard {
    const METHOD: &str = "write.cancel";
    type Reply = ();
}

impl StreamCall for WriteShard {
    const METHOD: &str = "write.shard";
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Markers(Vec<PartInfo>),
    Refusal(PartInfo),
}

#[derive(Serialize, Deserialize)]
pub struct StoreRecord {
    pub upload: UploadRef,
    pub record: Record,
    pub quorum_size: usize,
    /// For the marker with which a gateway lets its own attempt win.
    pub commits: Option<CommitReceipts>,
}

/// The members that have committed an attempt, and the starts that they reported.
#[derive(Clone, Serialize, Deserialize)]
pub struct CommitReceipts {
    pub members: MemberSet,
    pub starts: StartVector,
}

impl CommitReceipts {
    /// Returns whether `starts` leaves 9 members that have not started again since their commit.
    ///
    /// Backfill and catch-up ignore an attempt until it has a marker. While its gateway is paused,
    /// one disk after another can therefore lose its shard, and a marker would then hide a usable
    /// body behind an unreadable one.
    pub fn has_quorum(&self, starts: &StartVector) -> bool {
        self.select_valid(starts).len() >= WRITE_QUORUM
    }

    /// Adds the members of `other`, and removes those that either knows to have started again.
    pub fn merge_receipts(&mut self, other: &Self) {
        self.members = self.select_valid(&other.starts) | other.select_valid(&self.starts);
        self.starts.merge(&other.starts);
    }

    fn select_valid(&self, starts: &StartVector) -> MemberSet {
        let is_valid = |&member: &usize| {
            starts.get_start_number(member) <= self.starts.get_start_number(member)
        };
        self.members.iter().filter(is_valid).collect()
    }
}

impl DiskCall for StoreRecord {
    const METHOD: &str = "write.store_record";
    /// Read after the record is durable, so a catch-up that it does not reveal has seen the record.
    /// `None` if the member stored nothing, because `commits` have no quorum any more.
    type Reply = Option<StartVector>;
}

#[derive(Serialize, Deserialize)]
pub struct ReadInventory(pub UploadRef);

impl DiskCall for ReadInventory {
    const METHOD: &str = "write.inventory";
    type Reply = Inventory;
}

/// Like [`ReadInventory`], for one part. The disk answers from its cache if it can.
#[derive(Serialize, Deserialize)]
pub struct ReadPartInventory {
    pub upload: UploadRef,
    pub number: PartNumber,
}

impl DiskCall for ReadPartInventory {
    const METHOD: &str = "write.part_inventory";
    type Reply = Inventory;
}
