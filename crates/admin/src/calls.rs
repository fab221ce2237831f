//! The admin calls. Each is a signed request for `/_barrow/admin/NAME`, with JSON both ways.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_admission::AdmissionStatus;
use barrow_disk_types::{DeviceErrno, FaultChange};
use barrow_maintenance::{FormatReport, LostObjectDeletion, RiskListing};
use barrow_placement::ClusterMap;
use barrow_protocol::messages::RiskCursor;
use barrow_protocol::reports::{ClusterStatus, DiskStatus, Inspection, UploadList, Verification};
use barrow_types::{ObjectKey, SetId};
use http::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::traffic::Traffic;

pub const PATH_PREFIX: &str = "/_barrow/admin/";

pub trait AdminCall: Serialize + DeserializeOwned {
    const NAME: &str;
    /// The calls that a dashboard repeats use GET, which a node does not log by default.
    const METHOD: Method = Method::POST;
    /// How long a client waits for the reply.
    const TIMEOUT: Duration = Duration::from_mins(2);
    /// Whether another node may run the call while the first one still does. A GET always may.
    const IS_REPEATABLE: bool = false;
    type Reply: Serialize + DeserializeOwned;
}

/// Describes only the node that receives it, without any I/O.
#[derive(Serialize, Deserialize)]
pub struct GetNodeReport;

#[derive(Serialize, Deserialize)]
pub struct NodeReport {
    pub gateway: GatewayStatus,
    pub disks: Vec<DiskStatus>,
    /// The newest cluster version of the node's program.
    pub newest_version: u16,
    /// The disks of the cluster that the node takes for failed.
    #[serde(default)]
    pub failed_disk_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct GatewayStatus {
    pub node: String,
    pub version: String,
    #[serde(flatten)]
    pub admission: AdmissionStatus,
    #[serde(flatten)]
    pub traffic: Traffic,
}

impl AdminCall for GetNodeReport {
    const NAME: &str = "node";
    const METHOD: Method = Method::GET;
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Reply = NodeReport;
}

#[derive(Default, Serialize, Deserialize)]
pub struct GetClusterStatus {
    /// Whether to ignore work in progress, instead of waiting until it is durable.
    pub is_sample: bool,
}

impl AdminCall for GetClusterStatus {
    const NAME: &str = "status";
    const METHOD: Method = Method::GET;
    type Reply = ClusterStatus;
}

/// Inspects the object of `key`, or one of its uploads.
#[derive(Serialize, Deserialize)]
pub struct InspectKey {
    pub key: ObjectKey,
    pub upload_id: Option<String>,
    pub version_id: Option<String>,
}

impl AdminCall for InspectKey {
    const NAME: &str = "inspect";
    type Reply = Inspection;
}

#[derive(Serialize, Deserialize)]
pub struct VerifyObject {
    pub key: ObjectKey,
    pub version_id: Option<String>,
}

impl AdminCall for VerifyObject {
    const NAME: &str = "verify";
    const TIMEOUT: Duration = Duration::from_hours(24);
    type Reply = Verification;
}

/// Describes the `limit` oldest multipart uploads in progress.
#[derive(Serialize, Deserialize)]
pub struct ListUploads {
    pub limit: usize,
}

impl AdminCall for ListUploads {
    const NAME: &str = "uploads";
    const METHOD: Method = Method::GET;
    type Reply = UploadList;
}

/// Returns one page of the objects and uploads of `set` that have fewer than 9 live holders.
#[derive(Serialize, Deserialize)]
pub struct ListKeysAtRisk {
    pub set: SetId,
    pub start: RiskCursor,
}

impl AdminCall for ListKeysAtRisk {
    const NAME: &str = "at-risk";
    const METHOD: Method = Method::GET;
    const TIMEOUT: Duration = Duration::from_hours(24);
    type Reply = RiskListing;
}

/// Deletes the object that `upload_id` published, if it is lost and still current.
#[derive(Serialize, Deserialize)]
pub struct DeleteLostObject {
    pub key: ObjectKey,
    pub upload_id: String,
}

impl AdminCall for DeleteLostObject {
    const NAME: &str = "delete-lost";
    const TIMEOUT: Duration = Duration::from_hours(24);
    type Reply = LostObjectDeletion;
}

/// The reply to a call that goes to several nodes: one message for each node on which it failed.
pub type NodeFailures = Vec<String>;

#[derive(Serialize, Deserialize)]
pub struct StartRepair;

impl AdminCall for StartRepair {
    const NAME: &str = "repair";
    type Reply = NodeFailures;
}

#[derive(Serialize, Deserialize)]
pub struct ControlScrub {
    /// `None` selects all disks.
    pub disk: Option<String>,
    pub is_cancellation: bool,
}

impl AdminCall for ControlScrub {
    const NAME: &str = "scrub";
    type Reply = NodeFailures;
}

#[derive(Serialize, Deserialize)]
pub struct ChangeFaults {
    /// `None` selects all disks.
    pub disk: Option<String>,
    pub change: FaultChange,
    /// The error of the operations that `error_rate` fails. `None` keeps it.
    pub errno: Option<DeviceErrno>,
}

impl AdminCall for ChangeFaults {
    const NAME: &str = "faults";
    type Reply = NodeFailures;
}

#[derive(Serialize, Deserialize)]
pub struct FormatCluster;

impl AdminCall for FormatCluster {
    const NAME: &str = "format";
    type Reply = FormatReport;
}

/// Describes the map as the node that receives it knows it.
#[derive(Serialize, Deserialize)]
pub struct GetLayout;

#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub map: ClusterMap,
    /// The sets with higher ids are joining.
    pub active_set_count: usize,
    /// Why this node has not joined the cluster yet.
    pub join_error: Option<String>,
    /// The sets that `barrow admin create-sets` has yet to add.
    #[serde(default)]
    pub pending_set_count: usize,
}

impl AdminCall for GetLayout {
    const NAME: &str = "layout";
    const METHOD: Method = Method::GET;
    const TIMEOUT: Duration = Duration::from_secs(10);
    type Reply = Layout;
}

/// Unlike [`GetLayout`], fails if the node cannot confirm that it knows of every set.
#[derive(Serialize, Deserialize)]
pub struct ListSets;

impl AdminCall for ListSets {
    const NAME: &str = "sets";
    const METHOD: Method = Method::GET;
    type Reply = Vec<SetId>;
}

/// Returns one page of the keys of `bucket`, or all buckets if that is empty, from the sets that
/// answer.
#[derive(Default, Serialize, Deserialize)]
pub struct ListAvailable {
    pub bucket: String,
    pub prefix: String,
    pub start_after: String,
    pub skipped_sets: BTreeSet<SetId>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct AvailablePage {
    pub entries: Vec<AvailableEntry>,
    pub is_truncated: bool,
    /// Those of the call, and all that have no quorum.
    pub skipped_sets: BTreeSet<SetId>,
}

#[derive(Serialize, Deserialize)]
pub struct AvailableEntry {
    pub name: String,
    /// `None` for a bucket.
    pub size: Option<u64>,
}

impl AdminCall for ListAvailable {
    const NAME: &str = "list";
    const METHOD: Method = Method::GET;
    const TIMEOUT: Duration = Duration::from_hours(1);
    type Reply = AvailablePage;
}
