//! A successor's registers need space beside the retired files of the survivors.

use barrow_disk::DiskReport;
use barrow_gateway::MAX_INLINE_SIZE;
use barrow_protocol::StoreError;
use barrow_protocol::messages::ReadFormatState;
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, ObjectSummary, decode_summary};
use barrow_protocol::selection::Position;
use barrow_set_client::SetClient;
use barrow_types::MemberSet;
use futures::StreamExt;

use super::RetirementError;
use super::predecessor::Predecessor;

/// An import continues while at most this many members have used half of their reserve.
const MAX_FULL_MEMBER_COUNT: usize = 1;

/// Fails if a disk of the lost `set` may be unable to take the successor's buckets and forwards. Those
/// may use the reserve until it is critical.
pub(super) async fn check_space(set: &SetClient) -> Result<(), RetirementError> {
    let disks = set.describe_members(find_members(set, DiskReport::is_reserve_half_used).await);
    if disks.is_empty() { Ok(()) } else { Err(RetirementError::DisksFull { set: set.id.0, disks }) }
}

/// Fails if the keys of `predecessor` are certain to end the import of the lost `set` early.
pub(super) async fn check_space_for_keys(
    set: &SetClient,
    predecessor: &Predecessor<'_>,
) -> Result<(), RetirementError> {
    let required_bytes = estimate_record_bytes(predecessor).await?;
    let is_too_full = |report: &DiskReport| {
        let mut report = *report;
        report.space.available_bytes = report.space.available_bytes.saturating_sub(required_bytes);
        report.is_reserve_half_used()
    };
    let members = find_members(set, is_too_full).await;
    if members.len() <= MAX_FULL_MEMBER_COUNT {
        return Ok(());
    }
    let disks = set.describe_members(members);
    Err(RetirementError::KeysTooLarge { set: set.id.0, required_bytes, disks })
}

/// Returns a lower bound of what an import adds to each disk. It reads only the index of one old
/// disk, because the records themselves would take a seek each.
async fn estimate_record_bytes(predecessor: &Predecessor<'_>) -> Result<u64, StoreError> {
    let mut members = predecessor.disks.members.iter();
    let Some(member) = members.find(|member| member.has_all_records()) else { return Ok(0) };
    let (mut total_bytes, mut position) = (0, Position::At(ALL_OBJECTS_SCOPE.into()));
    while let Position::At(start) = position {
        let scan = member.scan_page(ALL_OBJECTS_SCOPE.into(), start).await?;
        for row in scan.rows {
            let size = decode_summary::<ObjectSummary>(&row.summary).map_or(0, |it| it.size);
            let inline_bytes = if size <= MAX_INLINE_SIZE { size } else { 0 };
            // The record repeats its index entry.
            total_bytes += 2 * (row.key.len() + row.summary.len()) as u64 + inline_bytes;
        }
        position = scan.end;
    }
    Ok(total_bytes)
}

/// Returns whether further keys leave the successor `set` enough space to serve and to delete.
pub(super) async fn has_space_for_keys(set: &SetClient) -> bool {
    find_members(set, DiskReport::is_reserve_half_used).await.len() <= MAX_FULL_MEMBER_COUNT
}

async fn find_members(set: &SetClient, is_selected: impl Fn(&DiskReport) -> bool) -> MemberSet {
    let replies: Vec<_> = set.call_members(MemberSet::ALL, &ReadFormatState).collect().await;
    let selected = replies
        .into_iter()
        .filter(|(_, reply)| reply.as_ref().is_ok_and(|reply| is_selected(&reply.report)));
    selected.map(|(member, _)| member).collect()
}
