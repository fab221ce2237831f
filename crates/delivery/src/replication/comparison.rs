//! `barrow admin compare`: reads back the copy of every version that a bucket's rules select.

use barrow_gateway::LocatedKey;
use barrow_gateway::{ListEntry, ListRequest};
use barrow_protocol::records::{
    CopyReason, Destination, ReplicationRule, Version, select_destinations,
};
use barrow_types::{Limit, ObjectKey};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::lookup::CopyFinder;
use super::verification::{find_content_difference, get_attribute_name, list_attribute_changes};
use crate::dispatcher::Delivery;
use crate::error::{DeliveryError, DeliveryResult};

/// The number of versions whose keys make a page.
const PAGE_LENGTH: Limit<usize> = Limit::new(1000, 2);
const KEY_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CompareCopies {
    pub bucket: String,
    pub prefix: String,
    pub start_after: String,
    /// Whether to queue each version that differs.
    pub requeues: bool,
}

/// A version counts once for each of its destinations.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ComparisonPage {
    pub equal_count: u64,
    pub pending_count: u64,
    pub differences: Vec<CopyDifference>,
    /// One for each key that could not be compared to its end.
    pub errors: Vec<String>,
    /// `None` after the last page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_start_after: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CopyDifference {
    pub key: String,
    pub version_id: String,
    pub remote: String,
    /// `absent`, `not current`, `delete marker`, or the name of the first property that differs.
    pub difference: String,
}

impl ComparisonPage {
    pub fn append_page(&mut self, other: Self) {
        self.equal_count += other.equal_count;
        self.pending_count += other.pending_count;
        self.differences.extend(other.differences);
        self.errors.extend(other.errors);
    }
}

impl Delivery {
    pub async fn compare_copies(&self, call: CompareCopies) -> DeliveryResult<ComparisonPage> {
        let CompareCopies { bucket, prefix, start_after, requeues } = call;
        let settings = self.gateway.get_bucket_settings(&bucket).await?;
        let rules = settings.list_replication_rules();
        if rules.is_empty() {
            let reason = format!("the bucket {bucket} has no replication rules");
            return Err(DeliveryError::Unconfigured(reason));
        }
        // A remote that is down, or that has lost its bucket, fails once instead of for each key.
        for rule in rules {
            self.create_finder(&ObjectKey::new(&bucket, ""), &rule.destination)?
                .check_versioning()
                .await?;
        }
        let limit = PAGE_LENGTH.get();
        let request = ListRequest { bucket, prefix, start_after, limit, ..Default::default() };
        let listing = self.gateway.list_versions(&request, None).await?;
        let mut names =
            Vec::from_iter(listing.entries.into_iter().filter_map(|entry| match entry {
                ListEntry::Key(name, _) => Some(ObjectKey::new(&request.bucket, name)),
                ListEntry::CommonPrefix(_) => None,
            }));
        names.dedup();
        let next_start_after =
            names.last().filter(|_| listing.is_truncated).map(|it| it.key.clone());
        let compare_name = |name: ObjectKey| async move {
            let mut page = ComparisonPage::default();
            if let Err(error) = self.compare_key(&name, rules, requeues, &mut page).await {
                page.errors.push(format!("{name}: {error}"));
            }
            page
        };
        let mut total = ComparisonPage { next_start_after, ..Default::default() };
        let mut pages = stream::iter(names).map(compare_name).buffered(KEY_CONCURRENCY);
        while let Some(page) = pages.next().await {
            total.append_page(page);
        }
        Ok(total)
    }

    async fn compare_key(
        &self,
        name: &ObjectKey,
        rules: &[ReplicationRule],
        requeues: bool,
        page: &mut ComparisonPage,
    ) -> DeliveryResult<()> {
        let (key, record) = self.gateway.locate_key(name).await?;
        let mut versions = self.gateway.list_key_versions(&key, &record).await?;
        // A worker may start at the first queued version, which must therefore be the oldest.
        versions.sort_by_key(|version| version.label.sequence);
        let mut destinations = Vec::from_iter(rules.iter().map(|rule| &rule.destination));
        destinations.sort();
        destinations.dedup();
        for destination in destinations {
            let mut finder = self.create_finder(name, destination)?;
            for version in versions.iter().filter(|it| needs_copy(name, it, destination, rules)) {
                if version.find_pending_copy(destination).is_some() {
                    page.pending_count += 1;
                    continue;
                }
                let difference = match version.object {
                    Some(_) => self.compare_object(&mut finder, version, destination).await?,
                    None => compare_marker(&finder, &versions).await?,
                };
                let (difference, reason) = match difference {
                    Some(difference) => (difference, CopyReason::Comparison),
                    None if is_copy_hidden(&key, &finder, version, destination).await? => {
                        ("not current", CopyReason::Reordering)
                    }
                    None => {
                        page.equal_count += 1;
                        continue;
                    }
                };
                page.differences.push(CopyDifference {
                    key: name.key.clone(),
                    version_id: version.label.get_version_id().to_string(),
                    remote: destination.remote.clone(),
                    difference: difference.to_owned(),
                });
                if requeues {
                    let id = version.label.get_unique_id();
                    self.gateway.requeue_version(name, id, destination, reason).await?;
                }
            }
        }
        Ok(())
    }

    async fn compare_object(
        &self,
        finder: &mut CopyFinder,
        version: &Version,
        destination: &Destination,
    ) -> DeliveryResult<Option<&'static str>> {
        let copy = finder.find_copy(version, destination).await?;
        let Some((object, copy)) = version.object.as_ref().zip(copy) else {
            return Ok(Some("absent"));
        };
        if let Some(name) = find_content_difference(object, &copy) {
            return Ok(Some(name));
        }
        let now = self.gateway.environment.get_timestamp();
        Ok(list_attribute_changes(finder, object, &copy, now)
            .await?
            .first()
            .map(get_attribute_name))
    }
}

/// An object from before the rules counts too. A delete marker counts only while it is current.
fn needs_copy(
    name: &ObjectKey,
    version: &Version,
    destination: &Destination,
    rules: &[ReplicationRule],
) -> bool {
    let has_been_queued = version.copies.contains_key(destination);
    match &version.object {
        Some(object) => {
            has_been_queued
                || select_destinations(rules, &name.key, Some(object)).contains(&destination)
        }
        None => has_been_queued && version.replaced.is_none(),
    }
}

/// Returns whether `version` is the current object here, but a delete marker or the copy of another
/// version is current at the remote. An object that a client has written there may be newer.
async fn is_copy_hidden(
    key: &LocatedKey,
    finder: &CopyFinder,
    version: &Version,
    destination: &Destination,
) -> DeliveryResult<bool> {
    if version.object.is_none() || version.replaced.is_some() || version.find_source_id().is_some()
    {
        return Ok(false);
    }
    let current = finder.find_current().await?;
    if current.is_some_and(|it| it.source_id.is_none() || it.has_origin_of(version)) {
        return Ok(false);
    }
    // A change of the key can have been copied meanwhile, or be on its way.
    let record = key.read_record().await?;
    Ok(record.get_current_label() == Some(&version.label)
        && record.find_copy_queue(destination).is_none())
}

/// The current version is a delete marker, so no copy of `versions` may be current at the remote.
async fn compare_marker(
    finder: &CopyFinder,
    versions: &[Version],
) -> DeliveryResult<Option<&'static str>> {
    let current = finder.find_current().await?;
    let is_copy =
        current.is_some_and(|it| versions.iter().any(|version| it.has_origin_of(version)));
    Ok(is_copy.then_some("delete marker"))
}
