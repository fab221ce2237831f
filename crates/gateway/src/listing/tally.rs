//! Combines the scans of the members of one set.

use barrow_disk_types::IndexRow;
use barrow_protocol::messages::DiskScan;
use barrow_protocol::selection::{Position, Selection};
use barrow_types::READ_QUORUM;
use barrow_types::encoding::{DecodeError, decode_value};
use bytes::Bytes;

/// A name that may exist in a set.
pub struct Candidate {
    pub name: Bytes,
    /// The first row of that name on some member.
    pub row: IndexRow,
    /// Whether 8 members accepted `row` in the same ballot, which proves it committed.
    pub is_committed: bool,
}

/// A row with its name, and how many members reported it.
struct CountedRow {
    name: Bytes,
    row: IndexRow,
    member_count: usize,
}

/// Returns the position that 8 of `encoded_scans` have reached, and the names before it in
/// ascending order. A name that 8 members lack is omitted: an acknowledged change reached 9 of 12.
///
/// Panics if there are fewer than 8 scans.
pub(crate) fn tally_scans(
    selection: &Selection,
    mut encoded_scans: Vec<Bytes>,
) -> Result<(Position, Vec<Candidate>), DecodeError> {
    let (mut ends, mut rows) = (Vec::new(), Vec::new());
    encoded_scans.sort();
    for equal_scans in encoded_scans.chunk_by(Bytes::eq) {
        let scan: DiskScan = decode_value("index scan", &equal_scans[0])?;
        let member_count = equal_scans.len();
        ends.extend(std::iter::repeat_n(scan.end, member_count));
        for row in scan.rows {
            rows.push(CountedRow { name: selection.get_name(&row.key), row, member_count });
        }
    }
    ends.sort();
    let end = ends[ends.len() - READ_QUORUM].clone();
    rows.retain(|row| end.is_after(&row.name));
    // The stable sort merges the ascending runs.
    rows.sort_by(|a, b| (&a.row.key, a.row.vote).cmp(&(&b.row.key, b.row.vote)));

    let count_members =
        |rows: &[CountedRow]| rows.iter().map(|row| row.member_count).sum::<usize>();
    let tally_name = |rows: &[CountedRow]| {
        let majority =
            rows.chunk_by(|a, b| a.row == b.row).max_by_key(|rows| count_members(rows))?;
        let CountedRow { name, row, .. } = &majority[0];
        let lacking_count =
            ends.iter().filter(|end| end.is_after(name)).count() - count_members(rows);
        let is_committed = row.vote.is_some() && count_members(majority) >= READ_QUORUM;
        (lacking_count < READ_QUORUM).then(|| Candidate {
            name: name.clone(),
            row: row.clone(),
            is_committed,
        })
    };
    Ok((end, rows.chunk_by(|a, b| a.name == b.name).filter_map(tally_name).collect()))
}

#[cfg(test)]
mod tests {
    use barrow_consensus::Ballot;
    use barrow_types::RegisterId;
    use barrow_types::encoding::encode_value;

    use super::*;

    /// Tallies one key, which each group of members lacks or has with a vote. Returns whether the
    /// key counts as committed, or `None` if it counts as absent.
    fn tally_key(lacking_count: usize, groups: &[(usize, Option<u64>)]) -> Option<bool> {
        let encode_scan = |rows| encode_value(&DiskScan { rows, end: Position::End });
        let mut scans = vec![encode_scan(Vec::new()); lacking_count];
        for &(member_count, counter) in groups {
            let (register, vote) = (RegisterId([0; 32]), counter.map(|it| Ballot::new(it, 0)));
            let row = IndexRow { key: "key".into(), summary: Bytes::new(), register, vote };
            scans.extend(vec![encode_scan(vec![row]); member_count]);
        }
        let (_, candidates) = tally_scans(&Selection::new("", ""), scans).unwrap();
        candidates.first().map(|candidate| candidate.is_committed)
    }

    #[test]
    fn only_eight_equal_reports_decide_a_key() {
        assert_eq!(tally_key(4, &[(8, Some(1))]), Some(true));
        assert_eq!(tally_key(8, &[(4, Some(1))]), None);
        assert_eq!(tally_key(7, &[(1, Some(1))]), Some(false));
        assert_eq!(tally_key(0, &[(7, Some(1)), (5, Some(2))]), Some(false));
        assert_eq!(tally_key(0, &[(3, Some(1)), (9, None)]), Some(false));
    }
}
