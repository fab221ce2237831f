//! Lists buckets, objects and uploads across all sets.
//!
//! Each disk keeps an ordered index of the values that it has accepted. A listing scans every
//! disk with one call per node (`fetch`), counts the votes within each set (`tally`),
//! and merges the sets (`merge`). It reads a register only where the members of a set disagree.

pub(crate) mod fetch;
pub(crate) mod merge;
pub(crate) mod page;
mod subsets;
pub(crate) mod tally;
pub(crate) mod versions;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BUCKET_SCOPE, BucketRecord, BucketSummary, HistorySummary, IndexedUpload, IndexedUploads,
    KeyRecord, ObjectSummary, RegisterRecord, UploadSummary, decode_summary, format_history_scope,
    format_object_scope, format_upload_scope,
};
use barrow_protocol::selection::Selection;
use barrow_types::encoding::{DecodeError, Versioned};
use barrow_types::{ObjectKey, SetId, UploadId};
use bytes::Bytes;

use self::merge::{Filter, Found, Merge};
use self::page::{ListEntry, ListPage, ListRequest};
use crate::state::Gateway;

const NO_FILTER: Filter = &|_, _| true;

/// A range of the index whose keys consist of a scope and the text that clients see.
struct Query {
    scope_length: usize,
    selection: Selection,
    start: Bytes,
    /// `None` selects every set of the cluster.
    sets: Option<Vec<SetId>>,
}

impl Query {
    fn from_scope(scope: String) -> Self {
        let (scope_length, selection) = (scope.len(), Selection::new(scope, ""));
        Self { scope_length, start: selection.prefix.clone(), selection, sets: None }
    }

    fn from_request(scope: &str, request: &ListRequest) -> Self {
        let selection = Selection::new(scope.to_owned() + &request.prefix, &request.delimiter);
        let start = selection.get_successor(&(scope.to_owned() + &request.start_after).into());
        Self { scope_length: scope.len(), selection, start, sets: None }
    }

    /// With `includes_start`, the query starts with the key `request.start_after` itself.
    fn from_marker(scope: &str, request: &ListRequest, includes_start: bool) -> Self {
        let mut query = Self::from_request(scope, request);
        let key_marker = Bytes::from(scope.to_owned() + &request.start_after);
        if includes_start && query.selection.find_common_prefix(&key_marker).is_none() {
            query.start = key_marker.max(query.selection.prefix.clone());
        }
        query
    }
}

impl Gateway {
    /// Returns all buckets in ascending order of name.
    pub async fn list_buckets(&self) -> Result<Vec<BucketSummary>, StoreError> {
        let buckets = self.list_scope::<BucketRecord, _>(BUCKET_SCOPE.into(), usize::MAX).await?;
        Ok(buckets.into_iter().map(|(_, bucket)| bucket).collect())
    }

    pub async fn list_objects(
        &self,
        request: &ListRequest,
    ) -> Result<ListPage<ObjectSummary>, StoreError> {
        let query = Query::from_request(&format_object_scope(&request.bucket), request);
        let count = request.get_lookahead_count();
        let entries = self.run_query::<KeyRecord, _>(query, NO_FILTER, count).await?;
        // An object proves that its bucket exists.
        if entries.is_empty() {
            self.get_bucket(&request.bucket).await?;
        }
        Ok(request.create_page(entries))
    }

    /// Lists multipart uploads by key and then by age. With an `upload_id_marker`, the listing
    /// starts with the later uploads of the key `request.start_after`.
    pub async fn list_uploads(
        &self,
        request: &ListRequest,
        upload_id_marker: Option<UploadId>,
    ) -> Result<ListPage<UploadSummary>, StoreError> {
        let generation = self.get_bucket(&request.bucket).await?.generation;
        let scope = format_upload_scope(&request.bucket);
        let query = Query::from_marker(&scope, request, upload_id_marker.is_some());
        let is_visible = |key: &[u8], upload: &IndexedUpload| {
            upload.bucket_generation == Some(generation)
                && (key != request.start_after.as_bytes()
                    || Some(upload.summary.id) > upload_id_marker)
        };
        // A malformed entry passes the filter, so that decoding it below reports the error.
        let filter = |index_key: &[u8], summary: &[u8]| {
            let uploads = decode_summary(summary).ok().map(|IndexedUploads(uploads)| uploads);
            let key = &index_key[scope.len()..];
            uploads.is_none_or(|uploads| uploads.iter().any(|upload| is_visible(key, upload)))
        };

        let mut entries = Vec::new();
        let count = request.get_lookahead_count();
        for entry in self.run_query::<KeyRecord, IndexedUploads>(query, &filter, count).await? {
            match entry {
                ListEntry::CommonPrefix(prefix) => entries.push(ListEntry::CommonPrefix(prefix)),
                ListEntry::Key(key, IndexedUploads(uploads)) => {
                    let visible = uploads.into_iter().filter(|it| is_visible(key.as_bytes(), it));
                    entries
                        .extend(visible.map(|upload| ListEntry::Key(key.clone(), upload.summary)));
                }
            }
        }
        Ok(request.create_page(entries))
    }

    /// Counts versions and delete markers too. A key can only go from the first scan to the second.
    pub(crate) async fn has_objects(&self, bucket: &str) -> Result<bool, StoreError> {
        let (objects, histories) = (format_object_scope(bucket), format_history_scope(bucket));
        if !self.list_scope::<KeyRecord, ObjectSummary>(objects, 1).await?.is_empty() {
            return Ok(true);
        }
        // Releases before 0.4.0 could add delete markers to the empty key, which no listing shows.
        let histories = self.list_scope::<KeyRecord, HistorySummary>(histories, 2).await?;
        Ok(histories.iter().any(|(key, _)| !key.is_empty()))
    }

    /// Returns the uploads of every generation of `bucket`, PutObjects included.
    pub(crate) async fn list_all_uploads(
        &self,
        bucket: &str,
    ) -> Result<Vec<(ObjectKey, IndexedUpload)>, StoreError> {
        let scope = format_upload_scope(bucket);
        let keys = self.list_scope::<KeyRecord, IndexedUploads>(scope, usize::MAX).await?;
        let pair_with_key = |(key, IndexedUploads(uploads)): (String, _)| {
            std::iter::repeat(ObjectKey::new(bucket, key)).zip(uploads)
        };
        Ok(keys.into_iter().flat_map(pair_with_key).collect())
    }

    async fn list_scope<R: RegisterRecord, T: Versioned>(
        &self,
        scope: String,
        count: usize,
    ) -> Result<Vec<(String, T)>, StoreError> {
        let entries = self.run_query::<R, T>(Query::from_scope(scope), NO_FILTER, count).await?;
        let keys = entries.into_iter().filter_map(|entry| match entry {
            ListEntry::Key(key, summary) => Some((key, summary)),
            ListEntry::CommonPrefix(_) => None,
        });
        Ok(keys.collect())
    }

    /// Returns up to `count` entries whose summaries of type `T` come from records of type `R`.
    async fn run_query<R: RegisterRecord, T: Versioned>(
        &self,
        query: Query,
        filter: Filter<'_>,
        count: usize,
    ) -> Result<Vec<ListEntry<T>>, StoreError> {
        let scan_sets = |sets| {
            let (selection, start) = (query.selection.clone(), query.start.clone());
            Merge::new(self, sets, selection, start, filter).collect_names::<R>(count)
        };
        let names = match query.sets.clone() {
            Some(sets) => scan_sets(sets).await?,
            None => self.scan_every_set(scan_sets).await?,
        };
        names.into_iter().map(|found| Ok(decode_entry(found, query.scope_length)?)).collect()
    }
}

fn decode_entry<T: Versioned>(
    (name, summary): Found,
    scope_length: usize,
) -> Result<ListEntry<T>, DecodeError> {
    let name = String::from_utf8(name[scope_length..].to_vec())
        .map_err(|_| DecodeError::Malformed { format: T::FORMAT_NAME })?;
    Ok(match summary {
        Some(summary) => ListEntry::Key(name, decode_summary(&summary)?),
        None => ListEntry::CommonPrefix(name),
    })
}
