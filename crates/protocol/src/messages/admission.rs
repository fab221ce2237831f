//! The queue of a set, in which the bodies of all gateways wait, and the sets that a gateway reaches.
//!
//! A gateway that gets any error tries another node, and at last itself.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_disk_types::{STALL_THRESHOLD, WriteEstimate};
use barrow_types::{MemberSet, NodeId, SET_SIZE, SetId, UploadId};
use serde::{Deserialize, Serialize};

use crate::envelope::NodeCall;

/// How the members of a set keep up with writes, as one gateway has seen it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WriteLoad {
    pub estimates: [WriteEstimate; SET_SIZE],
    pub slow: MemberSet,
    pub failed: MemberSet,
}

/// Queues a body, and is answered when that may start.
#[derive(Serialize, Deserialize)]
pub struct AwaitGrant {
    pub set: SetId,
    pub gateway: NodeId,
    /// A random number that identifies the call.
    pub ticket: u64,
    /// `None` for PutObject.
    pub upload: Option<UploadId>,
    pub size: u64,
    pub retry_count: u32,
    pub can_be_resent: bool,
    /// The queue timeout of the request, and what is left of it.
    pub timeout: Duration,
    pub remaining_time: Duration,
    /// It may be old, so only an idle queue uses it.
    pub last_known_load: WriteLoad,
}

impl NodeCall for AwaitGrant {
    const METHOD: &str = "admission.await_grant";
    /// The longest queue timeout. The gateway ends the call at the request's own.
    const TIMEOUT: Duration = Duration::from_hours(1);
    type Reply = QueueOutcome;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum QueueOutcome {
    /// The body may start unless its disks report a longer write delay than this.
    Granted(Duration),
    /// The body has timed out, or its gateway has seemed to be down.
    Dropped,
    UnknownSet,
}

/// Withdraws a body, or reports that its disks now count it. With an unknown ticket, it only reports.
#[derive(Serialize, Deserialize)]
pub struct FinishGrant {
    pub set: SetId,
    pub ticket: u64,
    /// Present if a write quorum has answered the gateway since the grant.
    pub load: Option<WriteLoad>,
}

impl NodeCall for FinishGrant {
    const METHOD: &str = "admission.finish_grant";
    type Reply = ();
}

/// Tells the queue that a client has left, which suggests its timeout. An older program ignores it.
#[derive(Serialize, Deserialize)]
pub struct ReportAbandonment {
    pub set: SetId,
    pub upload: UploadId,
    pub wait_time: Duration,
}

impl NodeCall for ReportAbandonment {
    const METHOD: &str = "admission.report_abandonment";
    type Reply = ();
}

/// Asks of which sets a node reaches no write quorum. It probes these, and those that it suspects.
#[derive(Serialize, Deserialize)]
pub struct ListUnreachableSets(pub BTreeSet<SetId>);

impl NodeCall for ListUnreachableSets {
    const METHOD: &str = "admission.list_unreachable_sets";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = BTreeSet<SetId>;
}
