//! Reads a bucket from one set. A request asks the bucket's home only if that set's copy cannot
//! tell, and then once.

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketChange, BucketInfo, BucketRecord, BucketSettings};
use barrow_set_client::SetClient;
use barrow_types::mark_rare_branch;

use crate::located_key::LocatedKey;
use crate::state::Gateway;

#[derive(Clone, Copy)]
struct BucketRead<'a> {
    /// `None` selects whichever set answers first.
    set: Option<&'a SetClient>,
    is_durable: bool,
    is_copy_sufficient: fn(&BucketRecord) -> bool,
}

const ANY_SET: BucketRead =
    BucketRead { set: None, is_durable: false, is_copy_sufficient: BucketRecord::is_usable_copy };

impl Gateway {
    /// Returns the bucket with the settings that writers use. Needs any one set if the bucket
    /// exists, and otherwise its home.
    pub async fn get_bucket(&self, name: &str) -> Result<BucketInfo, StoreError> {
        self.extract_bucket(name, &self.read_bucket(name, ANY_SET).await?)
    }

    /// Like [`Self::get_bucket`], but the answer survives state loss, so it can justify a deletion.
    pub async fn get_durable_bucket(&self, name: &str) -> Result<BucketInfo, StoreError> {
        let read = BucketRead { is_durable: true, ..ANY_SET };
        self.extract_bucket(name, &self.read_bucket(name, read).await?)
    }

    /// Like [`Self::get_durable_bucket`], but returns `None` unless the bucket exists and its creation
    /// has reached every set.
    pub(super) async fn find_created_bucket(
        &self,
        name: &str,
    ) -> Result<Option<BucketInfo>, StoreError> {
        let is_copy_sufficient =
            |record: &BucketRecord| record.is_usable_copy() && !record.has_pending_creation();
        let read = BucketRead { set: None, is_durable: true, is_copy_sufficient };
        let record = self.read_bucket(name, read).await?;
        Ok(self.extract_bucket(name, &record).ok().filter(|_| !record.has_pending_creation()))
    }

    /// Like [`Self::get_bucket`], but asks the set of `key`.
    pub async fn get_key_bucket(&self, key: &LocatedKey) -> Result<BucketInfo, StoreError> {
        self.extract_bucket(&key.name.bucket, &self.read_key_bucket(key).await?)
    }

    pub(crate) async fn read_key_bucket(
        &self,
        key: &LocatedKey,
    ) -> Result<BucketRecord, StoreError> {
        self.read_bucket(&key.name.bucket, BucketRead { set: Some(&key.set), ..ANY_SET }).await
    }

    /// Returns the settings as a client has configured them. The read is linearizable, so it needs
    /// the bucket's home while they are changing, and every set if a reset of the home has interrupted that.
    pub async fn get_bucket_settings(&self, name: &str) -> Result<BucketSettings, StoreError> {
        let read = BucketRead { is_copy_sufficient: BucketRecord::is_current_copy, ..ANY_SET };
        let mut record = self.read_bucket(name, read).await?;
        let bucket = self.locate_bucket(name);
        if record.has_inherited_settings(bucket.home.generation) {
            record = Box::pin(bucket.finish_change(bucket.read_home().await?)).await?;
        }
        Ok(record.get_bucket().ok_or(StoreError::NoSuchBucket)?.settings.clone())
    }

    /// Returns the quota that the last successful change has set, or a later one. It is `None` for a
    /// bucket that does not exist.
    pub async fn get_bucket_quota(&self, name: &str) -> Result<Option<u64>, StoreError> {
        let record = self.read_bucket(name, ANY_SET).await?;
        self.known_buckets.record_read(name, &record);
        Ok(record.get_quota_bytes())
    }

    /// Like [`Self::get_key_bucket`], but cancels a pending deletion. A writer must call this after
    /// it has committed `Completing` and before it publishes in that epoch.
    pub async fn confirm_bucket(&self, key: &LocatedKey) -> Result<BucketInfo, StoreError> {
        let name = &key.name.bucket;
        let mut record: BucketRecord = self.read_record(&key.set, name).await?;
        if record.get_pending_change() == Some(&BucketChange::ProposedDeletion) {
            mark_rare_branch!("a writer cancels a DeleteBucket on its own set");
            let cancel = BucketRecord::cancel_proposed_deletion;
            record = Box::pin(self.change_record(&key.set, name, cancel)).await?;
        }
        if !record.is_usable_copy() {
            record = Box::pin(self.confirm_bucket_at_home(key)).await?;
        }
        self.extract_bucket(name, &record)
    }

    async fn confirm_bucket_at_home(&self, key: &LocatedKey) -> Result<BucketRecord, StoreError> {
        let bucket = self.locate_bucket(&key.name.bucket);
        let mut record = bucket.read_home().await?;
        if record.get_pending_change().is_some_and(BucketChange::is_deletion) {
            mark_rare_branch!("a writer cancels a DeleteBucket on the bucket's home");
            record = bucket.change_home(BucketRecord::cancel_any_deletion).await?;
        }
        // The object must keep its bucket even if the home is lost. The second read proves that no
        // successor of the home has copied the records before they had this value.
        if record.is_usable_copy() {
            self.store_record(&key.set, &bucket.name, &record).await?;
            bucket.read_home().await?;
        }
        Ok(record)
    }

    /// Keeps a request to a misspelled bucket from creating a key register, which is never removed.
    /// It may succeed for a bucket that has been deleted.
    pub(crate) async fn check_bucket_known(&self, name: &str) -> Result<(), StoreError> {
        if !self.known_buckets.contains(name) {
            self.get_bucket(name).await?;
        }
        Ok(())
    }

    /// Returns `NoSuchBucket` if the bucket is known not to exist, and otherwise `absence`, which
    /// is true either way.
    pub(crate) async fn explain_absence(&self, bucket: &str, absence: StoreError) -> StoreError {
        match self.get_bucket(bucket).await {
            Err(StoreError::NoSuchBucket) => StoreError::NoSuchBucket,
            _ => absence,
        }
    }

    async fn read_bucket(
        &self,
        name: &str,
        read: BucketRead<'_>,
    ) -> Result<BucketRecord, StoreError> {
        let name = &name.to_owned();
        let read_set = |set: SetClient| async move {
            let record = if read.is_durable {
                self.read_record(&set, name).await?
            } else {
                self.read_committed_record(&set, name).await?
            };
            Ok::<_, StoreError>((set.id, record))
        };
        let (source, record) = match read.set {
            Some(set) => read_set(set.clone()).await?,
            None => self.cluster.read_any_set(read_set).await?,
        };
        if (read.is_copy_sufficient)(&record) {
            return Ok(record);
        }
        let home = self.get_bucket_home(name);
        Ok(if source == home.id { record } else { read_set(home).await?.1 })
    }

    pub(super) fn extract_bucket(
        &self,
        name: &str,
        record: &BucketRecord,
    ) -> Result<BucketInfo, StoreError> {
        self.known_buckets.record_read(name, record);
        record.compute_effective_bucket().ok_or(StoreError::NoSuchBucket)
    }
}
