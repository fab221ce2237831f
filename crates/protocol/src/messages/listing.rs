//! Scans of the disks' ordered indexes.

use std::time::Duration;

use barrow_disk_types::IndexRow;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{MemberAddress, NodeCall};
use crate::selection::{Position, Selection};

/// Scans the indexes of several disks of one node.
#[derive(Serialize, Deserialize)]
pub struct ScanIndexes {
    pub selection: Selection,
    pub scans: Vec<DiskScanRequest>,
    /// A disk that takes longer is left out, so that it does not delay the node's other disks.
    pub disk_timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct DiskScanRequest {
    pub address: MemberAddress,
    pub start: Bytes,
    pub limit: usize,
}

/// The first row of each name from the requested start up to `end`.
#[derive(Serialize, Deserialize)]
pub struct DiskScan {
    pub rows: Vec<IndexRow>,
    pub end: Position,
}

impl NodeCall for ScanIndexes {
    const METHOD: &str = "listing.scan";
    /// In the order of `scans`, with `None` for a disk that cannot answer. Each [`DiskScan`] is
    /// encoded, because members usually agree and the gateway then decodes only one.
    type Reply = Vec<Option<Bytes>>;
}
