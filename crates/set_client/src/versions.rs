//! Reads and flushes the registers of noncurrent versions.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    FileRetention, KeyRecord, NoncurrentView, Version, VersionLabel, VersionRecord, VersionUpdate,
};
use barrow_types::{ObjectKey, RegisterId, Timestamp, UploadRef, VersionId, mark_rare_branch};
use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::client::SetClient;
use crate::register::keys::find_returnable_key;

/// How long a committed change waits for its flush, which keeps a hot key's record small.
const FLUSH_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

impl SetClient {
    /// Returns the version that `upload` has published, if it still exists.
    pub async fn read_version(&self, upload: UploadRef) -> Result<Option<Version>, StoreError> {
        self.read_upload_version(&self.read_register(upload.register).await?, upload).await
    }

    /// Like [`Self::read_version`], for a caller that has read the key's `record`.
    pub async fn read_upload_version(
        &self,
        record: &KeyRecord,
        upload: UploadRef,
    ) -> Result<Option<Version>, StoreError> {
        if let id @ Some(_) = record.find_held_id(upload.id) {
            return Ok(record.find_version(id, &NoncurrentView::default())?);
        }
        let archived: VersionRecord = self.read_register(upload.get_version_register()).await?;
        Ok(archived.into_version())
    }

    /// Reads the register of the version `id`, unless `record` makes that unnecessary. It replaces
    /// `record` with a later value if `null` has named another version since.
    pub async fn read_archive(
        &self,
        register: RegisterId,
        record: &mut KeyRecord,
        id: Option<VersionId>,
    ) -> Result<NoncurrentView, StoreError> {
        let mut target = None;
        while let Some(upload) = record.find_archived_upload(id) {
            // A deleted version never returns, so the second read of the record confirms it.
            if target == Some((upload, None)) {
                break;
            }
            let version_register = UploadRef { register, id: upload }.get_version_register();
            let version =
                self.read_register::<VersionRecord>(version_register).await?.into_version();
            let is_final = version.is_some() || id != Some(VersionId::Null);
            target = Some((upload, version));
            if is_final {
                break;
            }
            mark_rare_branch!("a null version is replaced between the two reads of a lookup");
            *record = self.read_register(register).await?;
        }
        Ok(NoncurrentView { eviction_count: record.get_eviction_count(), target, newest: None })
    }

    /// Applies the deletion rule to values that 9 members have accepted.
    pub async fn read_retention(&self, upload: UploadRef) -> Result<FileRetention, StoreError> {
        let record: KeyRecord = self.read_durable_register(upload.register).await?;
        if let Some(retention) = record.find_retention(upload.id) {
            return Ok(retention);
        }
        let version: VersionRecord =
            self.read_durable_register(upload.get_version_register()).await?;
        Ok(version.get_retention())
    }

    /// Flushes all updates in the key's `register`, whose gateway has not. If one fails, the key's
    /// record gets the time from which the age of its version counts.
    pub async fn flush_key_record(&self, register: RegisterId) -> Result<(), StoreError> {
        let record: KeyRecord = self.read_durable_register(register).await?;
        let (key, updates, now) = (
            record.get_key(),
            record.get_updates(),
            self.read_time_bounds().await?.get_period_start(),
        );
        let get_time = |update: &_| record.find_commit_time(update).unwrap_or(now);
        let (revisions, error) = self.store_updates(key, updates, get_time).await;
        self.evict_updates(register, &revisions).await?;
        let Some(error) = error else { return Ok(()) };
        if updates.iter().any(|update| record.find_commit_time(update).is_none()) {
            mark_rare_branch!("a key's record dates an update whose flush has failed");
            let record_time = |latest: &mut KeyRecord| {
                latest.record_commit_time(record.get_last_revision(), now);
                Ok(())
            };
            self.change_register(register, record_time).await?;
        }
        Err(error)
    }

    /// Empties the register of a version that its key's record does not know.
    pub async fn delete_orphaned_version(
        &self,
        key: &ObjectKey,
        label: VersionLabel,
    ) -> Result<(), StoreError> {
        let delete = |record: &mut VersionRecord| {
            record.delete_orphan(label);
            Ok(())
        };
        self.change_register(UploadRef::new(key, label.upload).get_version_register(), delete).await
    }

    /// Flushes `updates`, which 9 members have accepted in the key's `register`. It returns once
    /// their own registers have them, and evicts the updates in the background.
    pub(crate) async fn flush_updates(
        &self,
        register: RegisterId,
        key: ObjectKey,
        updates: Vec<VersionUpdate>,
    ) {
        let (set, (sender, stored)) = (self.clone(), oneshot::channel::<()>());
        self.environment.spawn_task(async move {
            // The members flush what remains, and report their failures.
            let Ok(time) = set.read_time_bounds().await else { return };
            let (revisions, _) =
                set.store_updates(&key, &updates, |_| time.get_period_start()).await;
            drop(sender);
            _ = set.evict_updates(register, &revisions).await;
        });
        _ = timeout(FLUSH_WAIT_TIMEOUT, stored).await;
    }

    /// Returns the revisions of the updates that are now in their own registers, and the first
    /// error. `get_time` returns a time of the set at which an update was committed already.
    async fn store_updates(
        &self,
        key: &ObjectKey,
        updates: &[VersionUpdate],
        get_time: impl Fn(&VersionUpdate) -> Timestamp,
    ) -> (Vec<u64>, Option<StoreError>) {
        let stores: Vec<_> =
            updates.iter().map(|it| self.store_update(key, it, get_time(it))).collect();
        let results = join_all(stores).await;
        (results.iter().flatten().copied().collect(), results.into_iter().find_map(Result::err))
    }

    async fn store_update(
        &self,
        key: &ObjectKey,
        update: &VersionUpdate,
        time: Timestamp,
    ) -> Result<u64, StoreError> {
        let register = UploadRef::new(key, update.label.upload).get_version_register();
        let apply = |record: &mut VersionRecord| {
            record.apply_update(key, update, time);
            Ok(update.revision)
        };
        self.change_register(register, apply).await
    }

    async fn evict_updates(
        &self,
        register: RegisterId,
        revisions: &[u64],
    ) -> Result<(), StoreError> {
        if revisions.is_empty() {
            return Ok(());
        }
        let evict = |record: &mut KeyRecord| {
            revisions.iter().for_each(|&revision| record.evict_update(revision));
            Ok(find_returnable_key(record))
        };
        if let Some(key) = self.change_register(register, evict).await? {
            self.resources.emptied_keys.push_key(key);
        }
        Ok(())
    }
}
