//! Applies the lifecycle rules of buckets. One member does it for the keys of its set.
//!
//! The member's own index only suggests what has expired. The swap on the key confirms that the
//! version is still in that state, and decides object lock. All times are by the clock of the set.

use std::collections::BTreeSet;
use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_disk::registers::{IndexRow, ScanStep};
use barrow_protocol::StoreError;
use barrow_protocol::messages::DiskScan;
use barrow_protocol::records::{
    ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE, ALL_UPLOADS_SCOPE, BucketInfo, DeleteRequest,
    ExpectedVersion, Expirable, HistorySummary, KeyRecord, LifecycleRule, ObjectSummary,
    VersionLabel, VersionSummary, WritePolicy, decode_summary, format_history_scope,
    format_object_scope, format_unflushed_scope, format_upload_scope, format_version_scope,
    parse_indexed_key,
};
use barrow_protocol::selection::{Position, Selection};
use barrow_replica::scan_names;
use barrow_set_client::Worker;
use barrow_types::{Limit, ObjectKey, RegisterId, Timestamp, UploadId, UploadRef};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{AuditedDeletion, SweepError};
use crate::maintained::MaintainedReplica;

const PAGE_LENGTH: Limit<usize> = Limit::new(1024, 2);
const EXPIRY_CONCURRENCY: usize = 8;

/// The index entries in which rules find something to expire, in the order in which they must.
#[derive(Clone, Copy)]
enum Scope {
    Objects,
    Versions,
    UnflushedVersions,
    Histories,
    Uploads,
}

impl Scope {
    const ALL: [Self; 5] =
        [Self::Objects, Self::Versions, Self::UnflushedVersions, Self::Histories, Self::Uploads];

    /// Returns `None` if `rule` expires nothing in this scope.
    fn format_prefix(self, bucket: &str, rule: &LifecycleRule) -> Option<String> {
        match self {
            Self::Objects => rule.expiration.map(|_| format_object_scope(bucket)),
            Self::Versions => rule.noncurrent_days.map(|_| format_version_scope(bucket)),
            Self::UnflushedVersions => rule.noncurrent_days.map(|_| format_unflushed_scope(bucket)),
            Self::Histories => rule.expiration.map(|_| format_history_scope(bucket)),
            Self::Uploads => rule.incomplete_upload_days.map(|_| format_upload_scope(bucket)),
        }
    }
}

enum Expiry {
    Version { label: VersionLabel, replaced: Option<Timestamp> },
    Upload(RegisterId, UploadId),
}

impl MaintainedReplica {
    pub(crate) async fn run_lifecycle(self: Arc<Self>) {
        let (worker, config) = (self.workers.register_worker("lifecycle"), &self.config.garbage);
        let interval = config.sweep_interval.min(config.lifecycle_day / 10);
        sleep(self.environment.generate_jitter(interval)).await;
        loop {
            if self.is_serving() {
                worker.record_run(self.apply_lifecycle_rules(&worker).await);
            }
            sleep(interval).await;
        }
    }

    /// A bucket that fails does not stop the others.
    async fn apply_lifecycle_rules(&self, worker: &Worker) -> Result<(), SweepError> {
        let buckets = self.list_local_buckets().await?;
        if buckets.is_empty() || !self.set.is_coordinator(self.member, worker).await {
            return Ok(());
        }
        let mut result = Ok(());
        for name in buckets {
            result = result.and(self.apply_bucket_rules(worker, &name).await);
        }
        result
    }

    async fn apply_bucket_rules(&self, worker: &Worker, bucket: &str) -> Result<(), SweepError> {
        let Some(BucketInfo { settings, .. }) = self.find_bucket(bucket).await? else {
            return Ok(());
        };
        let mut result = Ok(());
        for scope in Scope::ALL {
            for rule in settings.lifecycle.iter().filter(|rule| rule.is_enabled) {
                result = result.and(self.apply_rule(worker, bucket, rule, scope).await);
            }
        }
        result
    }

    async fn apply_rule(
        &self,
        worker: &Worker,
        bucket: &str,
        rule: &LifecycleRule,
        scope: Scope,
    ) -> Result<(), SweepError> {
        let Some(prefix) = scope.format_prefix(bucket, rule) else { return Ok(()) };
        let selection = Selection::new(format!("{prefix}{}", rule.prefix), "");
        let (mut position, mut result) = (Position::At(selection.prefix.clone()), Ok(()));
        while let Position::At(start) = position {
            let now = self.set.read_time_bounds().await?.earliest;
            let registers = self.disk.get_registers();
            let DiskScan { rows, end } =
                scan_names(registers, &selection, start, PAGE_LENGTH.get()).await?;
            let expire_row = |row: IndexRow| {
                let key = ObjectKey::new(bucket, parse_indexed_key(&row.key[prefix.len()..]));
                worker.track_step(async move {
                    for (item, expiry) in self.find_expired(scope, &row, &key, rule, now).await? {
                        self.expire_item(&key, item, expiry, now).await?;
                    }
                    Ok(())
                })
            };
            let mut results =
                stream::iter(rows).map(expire_row).buffer_unordered(EXPIRY_CONCURRENCY);
            while let Some(row_result) = results.next().await {
                result = result.and(row_result);
            }
            position = end;
        }
        result
    }

    async fn find_expired(
        &self,
        scope: Scope,
        row: &IndexRow,
        key: &ObjectKey,
        rule: &LifecycleRule,
        now: Timestamp,
    ) -> DiskResult<Vec<(Expirable, Expiry)>> {
        let is_expired =
            |item| rule.is_expired(&key.key, item, now, self.config.garbage.lifecycle_day);
        let expire_version = |item, label, replaced| (item, Expiry::Version { label, replaced });
        let mut candidates = Vec::new();
        match scope {
            Scope::Objects => {
                let ObjectSummary { published, .. } = decode_summary(&row.summary)?;
                if is_expired(Expirable::CurrentObject(published))
                    && let record = self.read_local_record(row.register).await?
                    && let Some((_, &label)) = record.get_object().zip(record.get_current_label())
                {
                    candidates.push(expire_version(
                        Expirable::CurrentObject(label.published),
                        label,
                        None,
                    ));
                }
            }
            Scope::Versions => {
                let VersionSummary { label, replaced, .. } = decode_summary(&row.summary)?;
                if let Some(time) = replaced
                    && is_expired(Expirable::NoncurrentVersion(time))
                    && let record =
                        self.read_local_version(UploadRef::new(key, label.upload)).await?
                    && let Some(start) = record.find_noncurrent_start(time)
                {
                    let item = Expirable::NoncurrentVersion(start);
                    candidates.push(expire_version(item, label, replaced));
                }
            }
            Scope::UnflushedVersions => {
                let record = self.read_local_record(row.register).await?;
                candidates.extend(record.get_updates().iter().filter_map(|update| {
                    let replaced = update.version.as_ref()?.replaced?;
                    let start = record.find_commit_time(update)?.max(replaced);
                    let item = Expirable::NoncurrentVersion(start);
                    Some(expire_version(item, update.label, Some(replaced)))
                }));
            }
            Scope::Histories => {
                let HistorySummary { current, noncurrent_count, .. } =
                    decode_summary(&row.summary)?;
                if current.object.is_none() && noncurrent_count == 0 {
                    let item = Expirable::OnlyDeleteMarker(current.label.published);
                    candidates.push(expire_version(item, current.label, None));
                }
            }
            Scope::Uploads => {
                let record = self.read_local_record(row.register).await?;
                candidates.extend(record.get_uploads().iter().filter_map(|upload| {
                    // `initiated` is later if the wall clocks were behind the counted time.
                    let start = upload.get_settings()?.created.max(upload.initiated);
                    let item = Expirable::IncompleteUpload(start);
                    Some((item, Expiry::Upload(row.register, upload.id)))
                }));
            }
        }
        candidates.retain(|(item, _)| is_expired(*item));
        Ok(candidates)
    }

    async fn expire_item(
        &self,
        key: &ObjectKey,
        item: Expirable,
        expiry: Expiry,
        now: Timestamp,
    ) -> Result<(), SweepError> {
        // The lock is read first, because it may be released right after the rule is removed.
        let mut lock_change_count = 0;
        if let Expiry::Version { label, .. } = expiry {
            let (register, id) = (RegisterId::for_key(key), Some(label.get_unique_id()));
            let mut record: KeyRecord = self.set.read_durable_register(register).await?;
            lock_change_count = record.get_lock_change_count();
            let view = self.set.read_archive(register, &mut record, id).await?;
            let version = record.find_version(id, &view).map_err(StoreError::from)?;
            if let Expirable::NoncurrentVersion(_) = item
                && let Some(object) = version.and_then(|it| it.object)
                && !object.attributes.lock.permits_deletion(now, false)
            {
                return Ok(());
            }
        }
        // A pass can take hours, and must not outlive a rule that has been removed.
        let Some(bucket) = self.find_bucket(&key.bucket).await? else { return Ok(()) };
        let day = self.config.garbage.lifecycle_day;
        let mut rules = bucket.settings.lifecycle.iter();
        let Some(rule) = rules.find(|rule| rule.is_expired(&key.key, item, now, day)) else {
            return Ok(());
        };
        let create_audit = |operation| AuditedDeletion {
            rule: Some(&rule.id),
            ..AuditedDeletion::new(operation, key)
        };
        let kind = match expiry {
            Expiry::Version { label, replaced } => {
                // A current object expires as if a client deleted it.
                let is_named = !matches!(item, Expirable::CurrentObject(_));
                let request = DeleteRequest {
                    version: is_named.then(|| label.get_unique_id()),
                    expected: Some(ExpectedVersion {
                        label,
                        replaced,
                        must_be_only_version: matches!(item, Expirable::OnlyDeleteMarker(_)),
                        lock_change_count,
                        versioning: WritePolicy::new(&bucket, now.into()).state,
                    }),
                    ..Default::default()
                };
                let result = self.gateway.delete_object(key, &request, None).await;
                // The state has changed since it was read. The next pass decides again.
                if matches!(result, Err(StoreError::Locked | StoreError::PreconditionFailed)) {
                    return Ok(());
                }
                let version = Some(label.get_version_id());
                AuditedDeletion { version, ..create_audit("ExpireObject") }
                    .record_deletion(&result);
                result?;
                "version"
            }
            Expiry::Upload(register, id) => {
                let result = self.set.change_key_record(register, |it| it.abort_upload(id)).await;
                if let Ok(Err(_)) = result {
                    return Ok(());
                }
                AuditedDeletion { upload_id: Some(id), ..create_audit("ExpireUpload") }
                    .record_outcome(result.as_ref().err(), false);
                _ = result?;
                "upload"
            }
        };
        metrics::counter!("barrow_lifecycle_expirations_total", "kind" => kind).increment(1);
        Ok(())
    }

    async fn find_bucket(&self, name: &str) -> Result<Option<BucketInfo>, StoreError> {
        match self.gateway.get_durable_bucket(name).await {
            Err(StoreError::NoSuchBucket) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the buckets that have a key on this disk, with one seek for each.
    async fn list_local_buckets(&self) -> DiskResult<BTreeSet<String>> {
        let mut buckets = BTreeSet::new();
        for scope in [ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE, ALL_UPLOADS_SCOPE] {
            let add_bucket = move |buckets: &mut BTreeSet<String>, row: IndexRow| {
                let end = row.key.iter().position(|byte| b"/?".contains(byte));
                let Some(end) = end.filter(|_| row.key.starts_with(scope.as_bytes())) else {
                    return ScanStep::Stop;
                };
                buckets.insert(parse_indexed_key(&row.key[scope.len()..end]));
                ScanStep::Seek(Selection::new(row.key.slice(..=end), "").get_end())
            };
            buckets =
                self.disk.get_registers().scan_index(scope.into(), buckets, add_bucket).await?;
        }
        Ok(buckets)
    }
}
