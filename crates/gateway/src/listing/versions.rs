//! ListObjectVersions.
//!
//! It scans objects, then histories, and then the version registers of each key that has some. A
//! version only ever moves in that direction, so one that exists throughout is never missed.

use std::collections::BTreeMap;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    HistorySummary, KeyRecord, ObjectSummary, VersionRecord, VersionSummary, decode_summary,
    format_history_scope, format_object_scope, format_version_key, format_version_position,
};
use barrow_protocol::selection::Selection;
use barrow_set_client::SetClient;
use barrow_types::encoding::Versioned;
use barrow_types::{ObjectKey, Timestamp, VersionId};
use futures::{StreamExt, TryStreamExt, stream};

use super::merge::Merge;
use super::page::{ListEntry, ListPage, ListRequest};
use super::{NO_FILTER, Query};
use crate::state::Gateway;

/// Keys whose versions one listing scans at a time.
const KEY_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedVersion {
    pub id: VersionId,
    /// The version marker that continues after this entry, even once it is deleted.
    pub marker: VersionId,
    pub is_latest: bool,
    pub modified: Timestamp,
    /// `None` for a delete marker.
    pub object: Option<ObjectSummary>,
}

/// What the key records say about one name.
enum Head {
    CommonPrefix,
    Object(ObjectSummary),
    History(Box<HistorySummary>),
}

impl Gateway {
    /// Lists versions by key and then from the newest. With a `version_marker`, the listing starts
    /// with the older versions of the key `request.start_after`.
    pub async fn list_versions(
        &self,
        request: &ListRequest,
        mut version_marker: Option<VersionId>,
    ) -> Result<ListPage<ListedVersion>, StoreError> {
        let (count, mut entries) = (request.get_lookahead_count(), Vec::new());
        let mut remainder = request.clone();
        while entries.len() < count {
            let missing_count = count - entries.len();
            let (heads, mut last_name) =
                self.list_heads(&remainder, version_marker.is_some(), missing_count).await?;
            let (mut selected, mut expected_count) = (Vec::new(), 0);
            for (name, head) in heads {
                let marker = version_marker.filter(|_| name == remainder.start_after);
                expected_count += match (&head, marker) {
                    (_, Some(_)) => 0,
                    (Head::History(history), _) => history.noncurrent_count as usize + 1,
                    _ => 1,
                };
                selected.push((ObjectKey::new(&request.bucket, &name), head, marker));
                if expected_count >= missing_count {
                    last_name = Some(name);
                    break;
                }
            }
            let expansions = stream::iter(selected)
                .map(|(key, head, marker)| self.expand_head(key, head, marker, missing_count));
            entries.extend(expansions.buffered(KEY_CONCURRENCY).try_concat().await?);
            let Some(name) = last_name else { break };
            (remainder.start_after, version_marker) = (name, None);
        }
        if entries.is_empty() {
            self.get_bucket(&request.bucket).await?;
        }
        Ok(request.create_page(entries))
    }

    /// Returns the first `count` version registers of `key` with a sequence below `end`, except
    /// `held_sequences`. On a full set, a failed flush can leave those undecided and unreadable.
    pub(crate) async fn scan_versions(
        &self,
        set: &SetClient,
        key: &ObjectKey,
        end: u64,
        held_sequences: Vec<u64>,
        count: usize,
    ) -> Result<Vec<VersionSummary>, StoreError> {
        let Some(first) = end.checked_sub(1) else { return Ok(Vec::new()) };
        let selection = Selection::new(format_version_key(key, ""), "");
        let format_prefix = |sequence| format_version_key(key, &format_version_position(sequence));
        let mut merge = Merge::new(self, [set.id], selection, format_prefix(first), NO_FILTER);
        merge.skipped_prefixes = held_sequences.into_iter().map(format_prefix).collect();
        let rows = merge.collect_names::<VersionRecord>(count).await?.into_iter();
        rows.map(|(_, summary)| Ok(decode_summary(&summary.unwrap_or_default())?)).collect()
    }

    /// Returns about `count` names, and the last that the scans have covered unless that is all.
    async fn list_heads(
        &self,
        request: &ListRequest,
        includes_start: bool,
        count: usize,
    ) -> Result<(BTreeMap<String, Head>, Option<String>), StoreError> {
        let count = count.saturating_add(usize::from(includes_start));
        let query_scope = |scope: String| Query::from_marker(&scope, request, includes_start);
        let mut heads = BTreeMap::new();
        let objects = query_scope(format_object_scope(&request.bucket));
        let create_head = |it: ObjectSummary| (!it.is_versioned).then_some(Head::Object(it));
        let last_object = self.add_heads(&mut heads, objects, count, create_head).await?;
        let histories = query_scope(format_history_scope(&request.bucket));
        let create_head = |history| Some(Head::History(Box::new(history)));
        let last_history = self.add_heads(&mut heads, histories, count, create_head).await?;
        let last_name = last_object.into_iter().chain(last_history).min();
        heads.retain(|name, _| last_name.as_ref().is_none_or(|last| name <= last));
        Ok((heads, last_name))
    }

    /// Returns the last name if there may be more.
    async fn add_heads<T: Versioned>(
        &self,
        heads: &mut BTreeMap<String, Head>,
        query: Query,
        count: usize,
        create_head: fn(T) -> Option<Head>,
    ) -> Result<Option<String>, StoreError> {
        let entries = self.run_query::<KeyRecord, T>(query, NO_FILTER, count).await?;
        let last_name = entries.get(count - 1).map(|entry| entry.get_name().to_owned());
        heads.extend(entries.into_iter().filter_map(|entry| match entry {
            ListEntry::Key(key, summary) => Some((key, create_head(summary)?)),
            ListEntry::CommonPrefix(prefix) => Some((prefix, Head::CommonPrefix)),
        }));
        Ok(last_name)
    }

    /// Returns the entries of one name that follow `marker`: all, or at least `count`.
    async fn expand_head(
        &self,
        key: ObjectKey,
        head: Head,
        marker: Option<VersionId>,
        count: usize,
    ) -> Result<Vec<ListEntry<ListedVersion>>, StoreError> {
        let end = match (marker, &head) {
            (None, _) => u64::MAX,
            // The position of a deleted `null` version is unknown, and any version may follow it.
            (Some(VersionId::Null), Head::History(it)) => it.null_sequence.unwrap_or(u64::MAX),
            (Some(VersionId::Null), _) => 0,
            (Some(VersionId::Unique { sequence, .. }), _) => sequence,
        };
        let versions = match head {
            Head::CommonPrefix => return Ok(vec![ListEntry::CommonPrefix(key.key)]),
            Head::Object(_) if end == 0 => Vec::new(),
            Head::Object(object) => {
                let (id, modified) = (VersionId::Null, object.modified);
                vec![ListedVersion {
                    id,
                    marker: id,
                    is_latest: true,
                    modified,
                    object: Some(object),
                }]
            }
            Head::History(history) => self.list_history(&key, *history, end, count).await?,
        };
        Ok(versions.into_iter().map(|version| ListEntry::Key(key.key.clone(), version)).collect())
    }

    /// Returns the newest `count` versions with a sequence below `end`.
    async fn list_history(
        &self,
        key: &ObjectKey,
        HistorySummary { current, has_archive, null_sequence, updates, .. }: HistorySummary,
        end: u64,
        count: usize,
    ) -> Result<Vec<ListedVersion>, StoreError> {
        let latest = current.label;
        let mut versions = BTreeMap::new();
        if has_archive {
            // Only a salvaged version can be on another set than the one that issued its upload.
            let set = match self.cluster.get_retirements().is_empty() {
                true => self.locate_upload(key, latest.upload).await?.set,
                false => self.locate_key(key).await?.0.set,
            };
            let held = updates.iter().map(|&(sequence, _)| sequence).collect();
            let archived =
                self.scan_versions(&set, key, end.min(latest.sequence), held, count).await?;
            versions.extend(archived.into_iter().map(|it| (it.label.sequence, Some(it))));
        }
        versions.extend(updates);
        versions.insert(latest.sequence, Some(current));
        let list_version = |VersionSummary { label, object, .. }| {
            // `null` names another version than an orphan that was written under that id.
            let is_null = null_sequence == Some(label.sequence);
            let id = if is_null { VersionId::Null } else { label.get_unique_id() };
            ListedVersion {
                id,
                marker: label.get_unique_id(),
                is_latest: label == latest,
                modified: label.modified,
                object,
            }
        };
        let older = versions.into_iter().rev().filter(|(sequence, _)| *sequence < end);
        Ok(older.filter_map(|(_, version)| version).take(count).map(list_version).collect())
    }
}
