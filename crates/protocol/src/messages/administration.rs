//! What an operator's commands send.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_config::ConfigSummary;
use barrow_disk_types::{DeviceErrno, DiskResult, FaultChange, STALL_THRESHOLD};
use barrow_types::{DiskId, Incarnation, MemberSet, UploadId, UploadRef};
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, MemberAddress, NodeCall};
use crate::reports::{Health, JsonReport, KeyAtRisk, NodeStatus, SetStatus, UploadProgress};

#[derive(Serialize, Deserialize)]
pub struct GetConfigSummary;

impl NodeCall for GetConfigSummary {
    const METHOD: &str = "access.configuration";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = ConfigSummary;
}

#[derive(Serialize, Deserialize)]
pub struct GetGatewayLoad;

/// How slowly a node serves its clients, over the last seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GatewayLoad {
    /// How late its timers fire on average, which shows a lack of CPU time.
    pub scheduling_delay: Duration,
    /// How long its queue of bodies takes to get permits.
    pub queue_delay: Duration,
    /// Whether it fails its health check because it is far slower than its peers.
    pub is_withdrawn: bool,
}

impl NodeCall for GetGatewayLoad {
    const METHOD: &str = "gateway.load";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = GatewayLoad;
}

/// A node call, because it must reach a disk that its faults keep from opening.
#[derive(Serialize, Deserialize)]
pub struct ChangeFaults {
    pub disk: Option<DiskId>,
    pub change: FaultChange,
}

impl NodeCall for ChangeFaults {
    const METHOD: &str = "disks.change_faults";
    type Reply = DiskResult<()>;
}

/// Selects the error of the operations that an injected `error_rate` fails.
#[derive(Serialize, Deserialize)]
pub struct SetFaultErrno {
    pub disk: Option<DiskId>,
    pub errno: DeviceErrno,
}

impl NodeCall for SetFaultErrno {
    const METHOD: &str = "disks.set_fault_errno";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub struct ReadFormatState;

#[derive(Serialize, Deserialize)]
pub struct DiskFormatState {
    pub is_blank: bool,
    pub has_data: bool,
}

impl DiskCall for ReadFormatState {
    const METHOD: &str = "disks.read_format_state";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = DiskFormatState;
}

/// A node call, because the report of the disk that it closes would read as a failure.
#[derive(Serialize, Deserialize)]
pub struct FormatDisk {
    pub address: MemberAddress,
    /// The blank disk that the sender has seen. Another one lacks what a reset has stored on it, or
    /// has replaced a disk with data since.
    pub incarnation: Incarnation,
}

impl NodeCall for FormatDisk {
    const METHOD: &str = "disks.format";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Reply = DiskResult<()>;
}

#[derive(Serialize, Deserialize)]
pub struct StartRepair;

impl NodeCall for StartRepair {
    const METHOD: &str = "repair.start";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub struct ControlScrub {
    /// `None` selects all disks.
    pub disk: Option<DiskId>,
    /// Whether to return a requested pass to the scheduled pace, instead of starting one.
    pub is_cancellation: bool,
}

impl NodeCall for ControlScrub {
    const METHOD: &str = "scrub.control";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub struct GetNodeStatus;

impl NodeCall for GetNodeStatus {
    const METHOD: &str = "status.node";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = JsonReport<NodeStatus>;
}

/// Where a page starts. The objects of a set precede its uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RiskCursor {
    /// `bucket/key`.
    Object(String),
    Upload(Option<UploadRef>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct RiskPage {
    pub objects: Vec<KeyAtRisk>,
    pub uploads: Vec<KeyAtRisk>,
    pub next: Option<RiskCursor>,
}

/// Replies with a page and the number of live members, unless the disk is blank. The number is 0
/// if the disk could not bring its index up to date.
#[derive(Serialize, Deserialize)]
pub struct ListKeysAtRisk(pub RiskCursor);

impl DiskCall for ListKeysAtRisk {
    const METHOD: &str = "status.list_keys_at_risk";
    /// A page may scan the whole index.
    const TIMEOUT: Duration = Duration::from_mins(2);
    /// The survivors of a set that has lost its quorum can still name its objects.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Option<(RiskPage, usize)>;
}

#[derive(Serialize, Deserialize)]
pub struct SummarizeSet {
    /// The members to wait for. The others do not count as live.
    pub members: MemberSet,
    /// `None` counts only the missing holders that are overdue.
    pub barrier: Option<Barrier>,
}

/// Selects everything that was acknowledged before a command began.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Barrier {
    /// The time since the command began.
    pub age: Duration,
    /// [`SetSummary::awaited_uploads`] of the command's previous call.
    pub awaited_uploads: Option<BTreeSet<UploadId>>,
}

#[derive(Serialize, Deserialize)]
pub struct SetSummary {
    pub status: SetStatus,
    /// The health once the work in progress has finished.
    pub expected_health: Health,
    /// The only uploads from before the barrier, open or published, that may have work in progress.
    /// `None` if any may.
    pub awaited_uploads: Option<BTreeSet<UploadId>>,
    /// Whether the reporting disk could learn of all uploads and objects that count.
    pub is_view_complete: bool,
}

impl DiskCall for SummarizeSet {
    const METHOD: &str = "status.set";
    const TIMEOUT: Duration = Duration::from_secs(15);
    /// The survivors of a set that has lost its quorum can still name its objects.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = JsonReport<SetSummary>;
}

/// Replies with the `limit` oldest multipart uploads of the set, and the number of all.
#[derive(Serialize, Deserialize)]
pub struct ListUploadProgress {
    /// As in [`SummarizeSet`].
    pub members: MemberSet,
    pub limit: usize,
}

impl DiskCall for ListUploadProgress {
    const METHOD: &str = "status.list_uploads";
    type Reply = (Vec<UploadProgress>, usize);
}
