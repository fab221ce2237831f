//! The disk's side of a listing.

use barrow_disk::DiskResult;
use barrow_disk::registers::{IndexRow, Registers, ScanStep};
use barrow_protocol::messages::DiskScan;
use barrow_protocol::records::{ALL_UPLOADS_SCOPE, IndexedUploads, decode_summary};
use barrow_protocol::selection::{Position, Selection};
use barrow_types::UploadRef;
use bytes::Bytes;

/// Exceeds what the register id, the vote and the lengths of an encoded row take.
const ROW_OVERHEAD_BYTES: usize = 80;

/// Reads up to `limit` names. It seeks past a common prefix, so the cost does not depend on how
/// many keys share one.
pub async fn scan_names(
    registers: &Registers,
    selection: &Selection,
    start: Bytes,
    limit: usize,
) -> DiskResult<DiskScan> {
    scan_names_within(registers, selection, start, limit, usize::MAX).await
}

/// Like [`scan_names`], but also ends with the row that reaches `byte_limit`.
pub async fn scan_names_within(
    registers: &Registers,
    selection: &Selection,
    start: Bytes,
    limit: usize,
    byte_limit: usize,
) -> DiskResult<DiskScan> {
    let visit_row = create_name_visitor(selection.clone(), limit, byte_limit);
    registers.scan_index(start, DiskScan { rows: Vec::new(), end: Position::End }, visit_row).await
}

/// Returns the function that collects the rows of [`scan_names_within`].
pub fn create_name_visitor(
    selection: Selection,
    limit: usize,
    byte_limit: usize,
) -> impl FnMut(&mut DiskScan, IndexRow) -> ScanStep {
    let mut byte_count = 0;
    move |scan, row| {
        if !row.key.starts_with(&selection.prefix) {
            return ScanStep::Stop;
        }
        if scan.rows.len() >= limit || byte_count >= byte_limit {
            scan.end = Position::At(selection.get_name(&row.key));
            return ScanStep::Stop;
        }
        let step = match selection.find_common_prefix(&row.key) {
            Some(common_prefix) => ScanStep::Seek(selection.get_successor(&common_prefix)),
            None => ScanStep::Next,
        };
        byte_count += row.key.len() + row.summary.len() + ROW_OVERHEAD_BYTES;
        scan.rows.push(row);
        step
    }
}

/// Returns the open and completing uploads, PutObjects included, according to one disk's own
/// index. That disk may be behind or ahead of the committed values.
pub async fn list_open_uploads(registers: &Registers) -> DiskResult<Vec<UploadRef>> {
    Ok(scan_open_uploads(registers, ALL_UPLOADS_SCOPE.into(), usize::MAX).await?.0)
}

/// Returns one page of [`list_open_uploads`], and the start of the next.
pub(crate) async fn scan_open_uploads(
    registers: &Registers,
    start: Bytes,
    byte_limit: usize,
) -> DiskResult<(Vec<UploadRef>, Position)> {
    let selection = Selection::new(ALL_UPLOADS_SCOPE, "");
    let scan = scan_names_within(registers, &selection, start, usize::MAX, byte_limit).await?;
    let mut uploads = Vec::new();
    for IndexRow { register, summary, .. } in scan.rows {
        let IndexedUploads(indexed) = decode_summary(&summary)?;
        uploads.extend(indexed.iter().map(|upload| UploadRef { register, id: upload.summary.id }));
    }
    Ok((uploads, scan.end))
}
