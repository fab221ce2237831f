//! A successor's registers need space beside the retired files of the survivors.

use barrow_disk::DiskReport;
use barrow_protocol::messages::ReadFormatState;
use barrow_set_client::SetClient;
use barrow_types::MemberSet;
use futures::StreamExt;

use super::RetirementError;

/// Fails if a disk of the lost `set` may be unable to take the successor's buckets and forwards. Those
/// may use the reserve until it is critical.
pub(super) async fn check_space(set: &SetClient) -> Result<(), RetirementError> {
    let disks = set.describe_members(find_members(set, DiskReport::is_reserve_half_used).await);
    if disks.is_empty() { Ok(()) } else { Err(RetirementError::DisksFull { set: set.id.0, disks }) }
}

/// Returns whether further keys leave the successor `set` enough space to serve and to delete.
pub(super) async fn has_space_for_keys(set: &SetClient) -> bool {
    find_members(set, DiskReport::is_reserve_half_used).await.len() < 2
}

async fn find_members(set: &SetClient, is_selected: fn(&DiskReport) -> bool) -> MemberSet {
    let replies: Vec<_> = set.call_members(MemberSet::ALL, &ReadFormatState).collect().await;
    let selected = replies
        .into_iter()
        .filter(|(_, reply)| reply.as_ref().is_ok_and(|reply| is_selected(&reply.report)));
    selected.map(|(member, _)| member).collect()
}
