//! A listing that does without the sets that are lost.

use barrow_gateway::{Gateway, ListEntry, ListRequest};
use barrow_protocol::StoreError;
use barrow_protocol::records::ObjectSummary;

use crate::calls::{AvailableEntry, AvailablePage, ListAvailable};

const PAGE_SIZE: usize = 10_000;

pub(crate) async fn list_available(
    gateway: &Gateway,
    ListAvailable { bucket, prefix, start_after, mut skipped_sets }: ListAvailable,
) -> Result<AvailablePage, StoreError> {
    if bucket.is_empty() {
        let names = gateway.list_available_buckets(&mut skipped_sets).await?.into_iter();
        let entries = names.map(|name| AvailableEntry { name, size: None }).collect();
        return Ok(AvailablePage { entries, is_truncated: false, skipped_sets });
    }
    let request =
        ListRequest { bucket, prefix, start_after, limit: PAGE_SIZE, ..Default::default() };
    let page = gateway.list_available_objects(&request, &mut skipped_sets).await?;
    if page.entries.is_empty() {
        gateway.get_bucket(&request.bucket).await?;
    }
    let convert_entry = |entry| match entry {
        ListEntry::Key(name, ObjectSummary { size, .. }) => {
            AvailableEntry { name, size: Some(size) }
        }
        ListEntry::CommonPrefix(name) => AvailableEntry { name, size: None },
    };
    let entries = page.entries.into_iter().map(convert_entry).collect();
    Ok(AvailablePage { entries, is_truncated: page.is_truncated, skipped_sets })
}
