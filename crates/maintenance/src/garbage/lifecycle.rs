//! Applies the lifecycle rules of buckets. One member does it for the keys of its set.
//!
//! The member's own index only suggests what has expired. The swap on the key confirms that the
//! version is still in that state, and decides object lock. All times are by the clock of the set.

use std::collections::BTreeSet;
use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_disk::registers::{IndexRow, ScanStep};
use barrow_gateway::AuditedDeletion;
use barrow_protocol::StoreError;
use barrow_protocol::messages::DiskScan;
use barrow_protocol::records::{
    ALL_HISTORIES_SCOPE, ALL_OBJECTS_SCOPE, ALL_UPLOADS_SCOPE, BucketInfo, DeleteRequest,
    ExpectedVersion, Expirable, ExpiryBatch, HistorySummary, KeyRecord, LifecycleRule,
    ObjectSummary, VersionLabel, VersionSummary, WritePolicy, decode_summary, format_history_scope,
    format_object_scope, format_unflushed_scope, format_upload_scope, format_version_scope,
    parse_indexed_key,
};
use barrow_protocol::selection::{Position, Selection};
use barrow_replica::scan_names;
use barrow_set_client::Worker;
use barrow_types::{Limit, ObjectKey, RegisterId, TimeBounds, Timestamp, UploadId, UploadRef};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::SweepError;
use super::marker_budget::MarkerBudget;
use crate::maintained::MaintainedReplica;

pub(super) const PAGE_LENGTH: Limit<usize> = Limit::new(1024, 2);
/// A change of the bucket's settings may have to swap this many keys on each set.
const BATCH_LENGTH: usize = 32;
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

#[derive(Clone, Copy)]
enum Expiry {
    Version { label: VersionLabel, replaced: Option<Timestamp> },
    Upload(UploadId),
}

/// An expiry, and the counters of its key's record from before the rule is read.
struct PreparedExpiry {
    key: ObjectKey,
    item: Expirable,
    expiry: Expiry,
    lock_change_count: u64,
    fence_count: u64,
}

/// Runs all `steps`, even if some fail. Returns the values of the others, and the first error.
async fn run_steps<T>(
    worker: &Worker,
    steps: Vec<impl Future<Output = Result<T, SweepError>>>,
) -> (Vec<T>, Result<(), SweepError>) {
    let steps = Vec::from_iter(steps.into_iter().map(|step| worker.track_step(step)));
    let mut results = stream::iter(steps).buffer_unordered(EXPIRY_CONCURRENCY);
    let (mut values, mut result) = (Vec::new(), Ok(()));
    while let Some(step_result) = results.next().await {
        result = result.and(step_result.map(|value| values.push(value)));
    }
    (values, result)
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
        let Some(info) = self.find_bucket(bucket).await? else {
            return Ok(());
        };
        let (budget, mut result) = (MarkerBudget::new(self, &info), Ok(()));
        for scope in Scope::ALL {
            for rule in info.settings.lifecycle.iter().filter(|rule| rule.is_enabled) {
                result = result.and(self.apply_rule(worker, bucket, rule, scope, &budget).await);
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
        budget: &MarkerBudget<'_>,
    ) -> Result<(), SweepError> {
        let Some(prefix) = scope.format_prefix(bucket, rule) else { return Ok(()) };
        let selection = Selection::new(format!("{prefix}{}", rule.prefix), "");
        let (mut position, mut result) = (Position::At(selection.prefix.clone()), Ok(()));
        while let Position::At(start) = position {
            let time = &self.set.read_time_bounds().await?;
            let now = time.earliest;
            let registers = self.disk.get_registers();
            let DiskScan { rows, end } =
                scan_names(registers, &selection, start, PAGE_LENGTH.get()).await?;
            let prepare_row = async |row: &IndexRow| {
                let key = ObjectKey::new(bucket, parse_indexed_key(&row.key[prefix.len()..]));
                let mut expiries = Vec::new();
                for (item, expiry) in self.find_expired(scope, row, &key, rule, time).await? {
                    if matches!(item, Expirable::CurrentObject(_)) {
                        budget.charge_expiry(row.register, now).await?;
                    }
                    expiries.extend(self.prepare_expiry(key.clone(), item, expiry, now).await?);
                }
                Ok(expiries)
            };
            for rows in rows.chunks(BATCH_LENGTH) {
                let (expiries, preparation) =
                    run_steps(worker, rows.iter().map(&prepare_row).collect()).await;
                let expiration = self.expire_batch(worker, bucket, &expiries, now).await;
                result = result.and(preparation).and(expiration);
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
        time: &TimeBounds,
    ) -> DiskResult<Vec<(Expirable, Expiry)>> {
        let day = self.config.garbage.lifecycle_day;
        let is_expired = |item| rule.is_expired(&key.key, item, time.earliest, day);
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
                    Some((item, Expiry::Upload(upload.id)))
                }));
            }
        }
        candidates.retain_mut(|(item, _)| {
            *item = item.correct_start(&time.corrections);
            is_expired(*item)
        });
        Ok(candidates)
    }

    /// Returns `None` if the version is locked. The lock is read before the rule, because it may be
    /// released right after the rule is removed.
    async fn prepare_expiry(
        &self,
        key: ObjectKey,
        item: Expirable,
        expiry: Expiry,
        now: Timestamp,
    ) -> Result<Option<PreparedExpiry>, StoreError> {
        let register = RegisterId::for_key(&key);
        let mut record: KeyRecord = self.set.read_durable_register(register).await?;
        let (lock_change_count, fence_count) =
            (record.get_lock_change_count(), record.get_expiry_fence_count());
        if let (Expirable::NoncurrentVersion(_), Expiry::Version { label, .. }) = (item, expiry) {
            let id = Some(label.get_unique_id());
            let view = self.set.read_archive(register, &mut record, id).await?;
            if let Some(object) = record.find_version(id, &view)?.and_then(|it| it.object)
                && !object.attributes.lock.permits_deletion(now, false)
            {
                return Ok(None);
            }
        }
        Ok(Some(PreparedExpiry { key, item, expiry, lock_change_count, fence_count }))
    }

    /// `rows` has the expiries of each index row.
    async fn expire_batch(
        &self,
        worker: &Worker,
        bucket: &str,
        rows: &[Vec<PreparedExpiry>],
        now: Timestamp,
    ) -> Result<(), SweepError> {
        let keys =
            BTreeSet::from_iter(rows.iter().flatten().map(|it| RegisterId::for_key(&it.key)));
        if keys.is_empty() {
            return Ok(());
        }
        let batch =
            ExpiryBatch { id: self.environment.generate_u64(), bucket: bucket.into(), keys };
        let steps = Vec::from_iter(rows.iter().map(|row| async move {
            for expiry in row {
                self.expire_item(expiry, now).await?;
            }
            Ok(())
        }));
        self.set.run_expiry_batch(&batch, async { run_steps(worker, steps).await.1 }).await
    }

    async fn expire_item(
        &self,
        prepared: &PreparedExpiry,
        now: Timestamp,
    ) -> Result<(), SweepError> {
        let &PreparedExpiry { ref key, item, expiry, lock_change_count, fence_count } = prepared;
        // A pass can take hours, and must not outlive a rule that has been removed.
        let Some(bucket) = self.find_bucket(&key.bucket).await? else { return Ok(()) };
        let day = self.config.garbage.lifecycle_day;
        let mut rules = bucket.settings.lifecycle.iter();
        let Some(rule) = rules.find(|rule| rule.is_expired(&key.key, item, now, day)) else {
            return Ok(());
        };
        let rule = Some(rule.id.as_str());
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
                        fence_count,
                        versioning: WritePolicy::new(&bucket, now.into()).state,
                    }),
                    ..Default::default()
                };
                let version = Some(label.get_version_id());
                let result =
                    AuditedDeletion { version, rule, ..AuditedDeletion::new("ExpireObject", key) }
                        .run_deletion(&self.gateway, &request)
                        .await;
                // The state has changed since it was read. The next pass decides again.
                if result.as_ref().is_err_and(StoreError::is_deletion_refusal) {
                    return Ok(());
                }
                result?;
                "version"
            }
            Expiry::Upload(id) => {
                let abort = |record: &mut KeyRecord| {
                    record.get_expiry_fence_count() == fence_count
                        && record.abort_upload(id).is_ok()
                };
                let abort = self.set.change_key_record(RegisterId::for_key(key), abort);
                let audit = AuditedDeletion { rule, ..AuditedDeletion::for_upload(key, id) };
                if !audit.run_abort(abort).await? {
                    return Ok(());
                }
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
