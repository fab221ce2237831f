//! The disk's side of a listing.

use std::time::Duration;

use barrow_disk::DiskError;
use barrow_disk::registers::{IndexRow, Registers, ScanStep};
use barrow_types::UploadRef;
use barrow_types::encoding::encode_value;
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::index::ALL_UPLOADS_SCOPE;
use super::selection::{Position, Selection};
use super::summary::{IndexedUploads, decode_summary};
use crate::Store;
use crate::routing::NodeCall;

/// Scans the indexes of several disks of one node.
#[derive(Serialize, Deserialize)]
pub(super) struct ScanIndexes {
    pub selection: Selection,
    pub scans: Vec<DiskScanRequest>,
    /// A disk that takes longer is left out, so that it does not delay the node's other disks.
    pub disk_timeout: Duration,
}

#[derive(Serialize, Deserialize)]
pub(super) struct DiskScanRequest {
    pub disk_index: u16,
    pub start: Bytes,
    pub limit: usize,
}

/// The first row of each name from the requested start up to `end`.
#[derive(Serialize, Deserialize)]
pub(super) struct DiskScan {
    pub rows: Vec<IndexRow>,
    pub end: Position,
}

impl NodeCall for ScanIndexes {
    const METHOD: &str = "listing.scan";
    /// In the order of `scans`, with `None` for a disk that cannot answer. Each [`DiskScan`] is
    /// encoded, because members usually agree and the gateway then decodes only one.
    type Reply = Vec<Option<Bytes>>;

    async fn execute(self, store: &Store) -> Self::Reply {
        let (selection, disk_timeout) = (&self.selection, self.disk_timeout);
        let scan_disk = |request: DiskScanRequest| async move {
            let disk = store.get_ready_disk(request.disk_index)?;
            let scan = scan_names(disk.get_registers(), selection, request.start, request.limit);
            Some(encode_value(&tokio::time::timeout(disk_timeout, scan).await.ok()?.ok()?))
        };
        join_all(self.scans.into_iter().map(scan_disk)).await
    }
}

/// Reads up to `limit` names. It seeks past a common prefix, so the cost does not depend on how
/// many keys share one.
async fn scan_names(
    registers: &Registers,
    selection: &Selection,
    start: Bytes,
    limit: usize,
) -> Result<DiskScan, DiskError> {
    let selection = selection.clone();
    let visit_row = move |scan: &mut DiskScan, row: IndexRow| {
        if !row.key.starts_with(&selection.prefix) {
            return ScanStep::Stop;
        }
        if scan.rows.len() >= limit {
            scan.end = Position::At(selection.get_name(&row.key));
            return ScanStep::Stop;
        }
        let step = match selection.find_common_prefix(&row.key) {
            Some(common_prefix) => ScanStep::Seek(selection.get_successor(&common_prefix)),
            None => ScanStep::Next,
        };
        scan.rows.push(row);
        step
    };
    registers.scan_index(start, DiskScan { rows: Vec::new(), end: Position::End }, visit_row).await
}

/// Returns the open and completing uploads, PutObjects included, according to one disk's own
/// index. That disk may be behind or ahead of the committed values.
pub(crate) async fn list_open_uploads(registers: &Registers) -> Result<Vec<UploadRef>, DiskError> {
    let selection = Selection::new(ALL_UPLOADS_SCOPE, "");
    let scan = scan_names(registers, &selection, selection.prefix.clone(), usize::MAX).await?;
    let mut uploads = Vec::new();
    for IndexRow { register, summary, .. } in scan.rows {
        let IndexedUploads(indexed) = decode_summary(&summary)?;
        uploads.extend(indexed.iter().map(|upload| UploadRef { register, id: upload.summary.id }));
    }
    Ok(uploads)
}
