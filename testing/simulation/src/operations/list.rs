//! ListObjects and ListObjectVersions, in pages of a random size.

use anyhow::{Result, bail, ensure};
use barrow_gateway::{ListEntry, ListPage, ListRequest, ListedVersion};
use barrow_protocol::StoreError;
use barrow_protocol::records::ObjectSummary;
use barrow_types::VersionId;

use crate::client::Connection;
use crate::model::versions::{Coverage, SeenVersion};
use crate::model::{Bucket, Interval, Key};
use crate::workload::Workload;

pub async fn list_objects(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let list_page = |connection: Connection, request, _| async move {
        connection.node.gateway.list_objects(&request).await
    };
    let describe_entry = |object: &ObjectSummary| (None, Some(object.clone()));
    list_bucket(workload, &key.bucket, Coverage::CurrentObject, list_page, describe_entry)
        .await
        .map(drop)
}

/// Lists the whole bucket, and returns the versions of `key`, newest first.
pub async fn list_key_versions(
    workload: &Workload<'_>,
    key: &Key,
) -> Result<Option<Vec<ListedVersion>>> {
    let Some(entries) = list_versions(workload, &key.bucket).await? else { return Ok(None) };
    Ok(Some(entries.into_iter().filter(|it| it.0 == key.name.key).map(|it| it.1).collect()))
}

pub async fn list_versions(
    workload: &Workload<'_>,
    bucket: &Bucket,
) -> Result<Option<Vec<(String, ListedVersion)>>> {
    let list_page = |connection: Connection, request, last: Option<ListedVersion>| async move {
        connection.node.gateway.list_versions(&request, last.map(|it| it.marker)).await
    };
    let describe_entry = |version: &ListedVersion| (Some(version.id), version.object.clone());
    list_bucket(workload, bucket, Coverage::All, list_page, describe_entry).await
}

/// Requests all pages, each with the last entry so far, and records them for every key of `bucket`.
async fn list_bucket<T: Clone + Send, F>(
    workload: &Workload<'_>,
    bucket: &Bucket,
    coverage: Coverage,
    list_page: impl Fn(Connection, ListRequest, Option<T>) -> F,
    describe_entry: fn(&T) -> (Option<VersionId>, Option<ObjectSummary>),
) -> Result<Option<Vec<(String, T)>>>
where
    F: Future<Output = Result<ListPage<T>, StoreError>> + Send + 'static,
{
    let (start, limit) =
        (workload.advance_tick(), workload.world.random.choose_item(&[2, 7, 1000]));
    let mut entries: Vec<(String, T)> = Vec::new();
    loop {
        let (start_after, last) = entries.last().cloned().unzip();
        let (name, start_after) = (bucket.name.clone(), start_after.unwrap_or_default());
        let request = ListRequest { bucket: name, start_after, limit, ..Default::default() };
        let reply =
            workload.send_with_retries(|connection| list_page(connection, request, last)).await;
        let Some(page) = workload.accept_reply(bucket, reply)? else { return Ok(None) };
        for entry in page.entries {
            let ListEntry::Key(name, item) = entry else { bail!("a common prefix was listed") };
            entries.push((name, item));
        }
        if !page.is_truncated {
            break;
        }
    }
    ensure!(entries.is_sorted_by_key(|(name, _)| name), "the listed keys are out of order");
    let interval = Interval { start, end: workload.advance_tick() };
    for key in workload.list_keys(bucket) {
        let versions = entries.iter().filter(|(name, _)| *name == key.name.key).map(|(_, item)| {
            let (id, object) = describe_entry(item);
            let content = object.map(|it| workload.contents.find_content(it.etag)).transpose()?;
            Ok(SeenVersion { id, content: content.map(|it| it.id), attributes: None })
        });
        key.record_observation(interval, coverage, versions.collect::<Result<Vec<_>>>()?);
    }
    Ok(Some(entries))
}
