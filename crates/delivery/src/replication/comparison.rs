//! `barrow admin compare`: reads back the copy of every version that a bucket's rules select.

use barrow_gateway::{ListEntry, ListRequest, LocatedKey};
use barrow_protocol::records::{DeliveryRules, Version};
use barrow_types::{Limit, ObjectKey};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::attributes::ObservedCopy;
use super::decisions::LocalEntry;
use super::findings::{Finding, KeyComparison, list_compared_versions};
use super::lookup::CopyFinder;
use super::verification::read_lock_time;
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
    /// What clients of the remote have done, and replication leaves alone. These versions count as equal.
    #[serde(default)]
    pub notes: Vec<CopyDifference>,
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
        self.notes.extend(other.notes);
        self.errors.extend(other.errors);
    }
}

impl Delivery {
    pub async fn compare_copies(&self, call: CompareCopies) -> DeliveryResult<ComparisonPage> {
        let CompareCopies { bucket, prefix, start_after, requeues } = call;
        let settings = self.gateway.get_bucket_settings(&bucket).await?;
        let Some(rules) = settings.delivery.as_deref().filter(|it| !it.replication.is_empty())
        else {
            let reason = format!("the bucket {bucket} has no replication rules");
            return Err(DeliveryError::Unconfigured(reason));
        };
        // A remote that is down, or that has lost its bucket, fails once instead of for each key.
        for rule in &rules.replication {
            self.create_finder(&ObjectKey::new(&bucket, ""), &rule.destination)?
                .check_versioning(None)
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
        rules: &DeliveryRules,
        requeues: bool,
        page: &mut ComparisonPage,
    ) -> DeliveryResult<()> {
        let (key, record) = self.gateway.locate_key(name).await?;
        let mut versions = self.gateway.list_key_versions(&key, &record).await?;
        versions.retain(|it| !record.is_unflagged_expiry(it, key.set.config.garbage.lifecycle_day));
        // A worker may start at the first queued version, which must therefore be the oldest.
        versions.sort_by_key(|version| version.label.sequence);
        let mut destinations =
            Vec::from_iter(rules.replication.iter().map(|rule| &rule.destination));
        destinations.sort();
        destinations.dedup();
        let (site, last_stamp) = (self.gateway.get_site_id(&name.bucket), record.get_last_stamp());
        for destination in destinations {
            let compared =
                list_compared_versions(&name.key, &versions, destination, &rules.replication);
            let Some(head) = compared.last().map(|version| version.label) else { continue };
            let is_pending = |version: &Version| version.find_pending_copy(destination).is_some();
            if compared.iter().all(|version| is_pending(version)) {
                page.pending_count += compared.len() as u64;
                continue;
            }
            let mut finder = self.create_finder(name, destination)?;
            let comparison = KeyComparison {
                versions: &versions,
                remote: &finder.find_current(None).await?,
                is_current_restored: record.is_current_restored(),
                epoch: rules.get_epoch(destination),
            };
            let mut findings = Vec::new();
            for version in compared {
                // The queue ends with a check of the head.
                let has_queue = record.find_copy_queue(destination).is_some();
                if is_pending(version) || (version.label == head && has_queue) {
                    page.pending_count += 1;
                    continue;
                }
                let entry = LocalEntry { version, destination, site, last_stamp };
                let is_head = version.label == head;
                let found = compare_version(&key, &mut finder, &comparison, entry, is_head).await?;
                findings.push((version, found));
            }
            // A change of the key can have been copied meanwhile, or be on its way.
            let has_difference = |found: &[Finding]| {
                found.iter().any(|finding| matches!(finding, Finding::Difference(..)))
            };
            let has_changed = findings.iter().any(|(_, found)| has_difference(found)) && {
                let latest = key.read_record().await?;
                latest.get_current_label() != record.get_current_label()
                    || latest.find_copy_queue(destination).is_some()
                        && record.find_copy_queue(destination).is_none()
            };
            for (version, found) in findings {
                if has_changed && has_difference(&found) {
                    page.pending_count += 1;
                    continue;
                }
                page.equal_count += u64::from(!has_difference(&found));
                for finding in found {
                    let (list, difference) = match finding {
                        Finding::Note(note) => (&mut page.notes, note),
                        Finding::Difference(difference, _) => (&mut page.differences, difference),
                    };
                    list.push(CopyDifference {
                        key: name.key.clone(),
                        version_id: version.label.get_version_id().to_string(),
                        remote: destination.remote.clone(),
                        difference: difference.to_owned(),
                    });
                    if let Finding::Difference(_, repair) = finding
                        && requeues
                    {
                        let id = version.label.get_unique_id();
                        self.gateway.requeue_version(name, id, destination, Some(repair)).await?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Reads what [`KeyComparison::compare_version`] needs.
async fn compare_version<'a>(
    key: &LocatedKey,
    finder: &mut CopyFinder,
    comparison: &KeyComparison<'a>,
    entry: LocalEntry<'a>,
    is_head: bool,
) -> DeliveryResult<Vec<Finding>> {
    let (version, remote) = (entry.version, comparison.remote);
    let copy = finder.find_copy(entry, remote, false, true).await?;
    let Some(object) = &copy else { return comparison.compare_version(entry, None, is_head) };
    let tags = Some(finder.get_client().read_tags(&finder.key, &object.id).await?);
    let now = read_lock_time(key, version).await?;
    let copy = ObservedCopy { object, tags, remote, now };
    comparison.compare_version(entry, Some(&copy), is_head)
}
