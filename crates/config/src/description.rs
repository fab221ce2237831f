//! The `cluster.json` file, through which tools find and control a local cluster.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// `barrow cluster up` writes this once the cluster accepts writes.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub config: PathBuf,
    pub access_key: String,
    pub secret_key: String,
    /// The authority that clients must trust, if the endpoints use HTTPS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<PathBuf>,
    pub nodes: Vec<NodeDescription>,
}

impl ClusterDescription {
    pub const FILE_NAME: &str = "cluster.json";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeDescription {
    pub name: String,
    pub endpoint: String,
    pub pid: u32,
    /// The program and arguments that restart this node.
    pub command: Vec<String>,
    pub disks: Vec<DiskDescription>,
    #[serde(default)]
    pub spares: Vec<DiskDescription>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskDescription {
    pub id: String,
    pub path: PathBuf,
}
