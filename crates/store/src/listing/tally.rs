//! Combines the scans of the members of one set.

use barrow_disk::registers::IndexRow;
use barrow_types::READ_QUORUM;
use bytes::Bytes;

use super::disk_scan::DiskScan;
use super::selection::{Position, Selection};

/// A name that may exist in a set.
pub(super) struct Sighting {
    pub name: Bytes,
    /// The first row of that name on some member.
    pub row: IndexRow,
    /// Whether 8 members accepted `row` in the same ballot, which proves it committed.
    pub is_committed: bool,
}

/// Returns the position that 8 of `scans` have reached, and the names before it in ascending
/// order. A name that 8 members lack is omitted: an acknowledged change reached 9 of the 12.
///
/// Panics if there are fewer than 8 scans.
pub(super) fn tally_scans(
    selection: &Selection,
    scans: Vec<DiskScan>,
) -> (Position, Vec<Sighting>) {
    let mut ends: Vec<_> = scans.iter().map(|scan| scan.end.clone()).collect();
    ends.sort();
    let end = ends[ends.len() - READ_QUORUM].clone();

    let rows = scans.into_iter().flat_map(|scan| scan.rows);
    let named_rows = rows.map(|row| (selection.get_name(&row.key), row));
    let mut named_rows: Vec<_> = named_rows.filter(|(name, _)| end.is_after(name)).collect();
    // The stable sort merges the members' ascending runs.
    named_rows.sort_by(|(_, a), (_, b)| (&a.key, a.vote).cmp(&(&b.key, b.vote)));

    let tally_name = |rows: &[(Bytes, IndexRow)]| {
        let votes = rows.chunk_by(|(_, a), (_, b)| a.vote == b.vote && a.key == b.key);
        let majority = votes.max_by_key(|rows| rows.len())?;
        let (name, row) = majority[0].clone();
        let lacking_count = ends.iter().filter(|end| end.is_after(&name)).count() - rows.len();
        let is_committed = row.vote.is_some() && majority.len() >= READ_QUORUM;
        (lacking_count < READ_QUORUM).then_some(Sighting { name, row, is_committed })
    };
    let sightings = named_rows.chunk_by(|(a, _), (b, _)| a == b).filter_map(tally_name).collect();
    (end, sightings)
}
