//! The calls with which members move to other disks.

use std::time::Duration;

use barrow_disk_types::{DiskResult, StoredShards};
use barrow_types::{Membership, NodeId, UploadRef};
use serde::{Deserialize, Serialize};

use super::salvage::OldDisk;
use crate::envelope::NodeCall;
use crate::records::MoveRecord;
use crate::reports::{JsonReport, NodeStatus};

/// Gives the node these moves, and returns all that it knows.
#[derive(Serialize, Deserialize)]
pub struct ExchangeMembership(pub Membership);

impl NodeCall for ExchangeMembership {
    const METHOD: &str = "moves.exchange_membership";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = Membership;
}

/// Gives the node a durable value of the move record, and returns its status. It does no I/O.
#[derive(Serialize, Deserialize)]
pub struct SurveyNode(pub MoveRecord);

impl NodeCall for SurveyNode {
    const METHOD: &str = "moves.survey_node";
    const TIMEOUT: Duration = Duration::from_secs(3);
    type Reply = JsonReport<NodeStatus>;
}

/// Sends `survey` on to `node`, which has not answered the caller.
#[derive(Serialize, Deserialize)]
pub struct RelaySurvey {
    pub node: NodeId,
    pub survey: SurveyNode,
}

impl NodeCall for RelaySurvey {
    const METHOD: &str = "moves.relay_survey";
    const TIMEOUT: Duration = SurveyNode::TIMEOUT.saturating_add(Duration::from_millis(500));
    /// `None` if `node` does not answer the relay either.
    type Reply = Option<JsonReport<NodeStatus>>;
}

/// Lists the uploads with files on `disk` whose register id starts with `first_byte`.
#[derive(Serialize, Deserialize)]
pub struct ListOldUploads {
    pub disk: OldDisk,
    pub first_byte: u8,
}

impl NodeCall for ListOldUploads {
    const METHOD: &str = "moves.list_uploads";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Reply = DiskResult<Vec<UploadRef>>;
}

#[derive(Serialize, Deserialize)]
pub struct ListOldShards {
    pub disk: OldDisk,
    pub upload: UploadRef,
}

impl NodeCall for ListOldShards {
    const METHOD: &str = "moves.list_shards";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Reply = DiskResult<StoredShards>;
}
