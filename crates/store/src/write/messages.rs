//! The messages of a shard stream.

use barrow_consensus::StartVector;
use barrow_disk::{DiskError, DiskReport};
use barrow_types::{PartInfo, PartNumber, PartVersion, Timestamp, UploadRef};
use serde::{Deserialize, Serialize};

use super::versions::PartSurvey;

/// The shard that a stream carries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ShardTarget {
    pub upload: UploadRef,
    pub number: PartNumber,
    pub version: PartVersion,
    pub length: u64,
    pub signed_at: Option<Timestamp>,
}

/// The header of a stream's first frame. The header of each later frame is a [`Command`].
#[derive(Serialize, Deserialize)]
pub(super) struct WriteShard {
    pub target: ShardTarget,
    pub command: Command,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Command {
    /// Answered by [`Progress::Opened`].
    Open,
    /// Appends the frame's payload. It has no answer.
    Append,
    /// Appends the last payload and fsyncs the file. Answered by [`Progress::Staged`].
    Stage(PartInfo),
    /// Follows `Stage`. Answered by [`Progress::Committed`].
    Commit,
    /// `Stage` and `Commit` in one step. Answered by [`Progress::Committed`].
    StageAndCommit(PartInfo),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Progress {
    Opened(Box<PartSurvey>),
    Staged,
    /// `is_overtaken` tells whether the disk has a higher version with other content. `starts` is
    /// read after the commit, so a catch-up that it does not reveal has seen the commit.
    Committed {
        is_overtaken: bool,
        starts: StartVector,
    },
}

/// The header of each frame that the disk sends. An error ends the stream.
pub(super) type ShardReply = (DiskReport, Result<Progress, DiskError>);

/// Ends a shard stream that has not committed. It is a call, because a disk with a backlog would
/// not see the end of the stream until it had written the bytes before it.
#[derive(Serialize, Deserialize)]
pub(super) struct CancelShard {
    pub version: PartVersion,
}
