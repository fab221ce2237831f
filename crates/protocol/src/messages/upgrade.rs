//! The messages that raise the cluster version.

use std::time::Duration;

use barrow_disk_types::STALL_THRESHOLD;
use barrow_types::NodeId;
use barrow_types::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::envelope::NodeCall;

/// The receiver adopts the sender's version before it replies.
#[derive(Serialize, Deserialize)]
pub struct ExchangeVersion(pub ClusterVersion);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionReport {
    /// The newest version of the node's program.
    pub newest: u16,
    pub current: ClusterVersion,
    /// The version that each disk requires, by `DiskId::index`, or `None` if it is not open. A disk
    /// without a label will get that of its node.
    pub required_by_disks: Vec<Option<u16>>,
}

impl NodeCall for ExchangeVersion {
    const METHOD: &str = "upgrade.exchange_version";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = VersionReport;
}

/// Has the receiver call the nodes that the sender cannot reach.
#[derive(Serialize, Deserialize)]
pub struct ProbeAbsentNodes(pub Vec<NodeId>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsenceReport {
    /// Whether any of the nodes has answered the receiver.
    pub has_reply: bool,
    /// The calls that the receiver has had from older programs since its start.
    pub older_call_count: u64,
}

impl NodeCall for ProbeAbsentNodes {
    const METHOD: &str = "upgrade.probe_absent_nodes";
    const TIMEOUT: Duration = ExchangeVersion::TIMEOUT.saturating_mul(3);
    type Reply = AbsenceReport;
}
