//! Bucket operations, and the handshake that keeps writes out of a deleted bucket.
//!
//! A writer commits `Completing` on its key and then reads the bucket. DeleteBucket freezes the
//! bucket and then scans the keys. At least one of the two sees the other's mark, and ends the
//! other's attempt before it proceeds.

pub(crate) mod copies;

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BucketChange, BucketError, BucketInfo, BucketRecord, BucketSettings, InvocationId,
};
use barrow_set_client::SetClient;
use barrow_types::RegisterId;

use crate::located_key::LocatedKey;
use crate::state::Gateway;

/// Of the concurrent changes to one bucket's settings, only one finishes per attempt.
const MAX_SETTINGS_ATTEMPTS: usize = 32;
pub(crate) const MAX_CHANGE_BACKOFF: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct BucketCreation {
    pub bucket: BucketInfo,
    /// False if the bucket existed already.
    pub is_new: bool,
}

impl Gateway {
    pub async fn create_bucket(
        &self,
        name: &str,
        owner: &str,
    ) -> Result<BucketCreation, StoreError> {
        self.create_bucket_with_settings(name, owner, &BucketSettings::default()).await
    }

    /// An existing bucket keeps its settings.
    pub async fn create_bucket_with_settings(
        &self,
        name: &str,
        owner: &str,
        settings: &BucketSettings,
    ) -> Result<BucketCreation, StoreError> {
        // Some clients send CreateBucket before every upload, so that case must not write, and must
        // work without the bucket's home. It may also be the retry that acknowledges the creation,
        // so 9 disks must have it.
        if let Some(bucket) = self.read_durable_bucket_through_any_set(name).await?.get_bucket() {
            return Ok(BucketCreation { bucket: bucket.clone(), is_new: false });
        }
        let created = self.environment.get_timestamp();
        let create = |record: &mut BucketRecord| {
            let is_new = record.get_bucket().is_none();
            record.create_bucket(name, owner, created);
            if let Some(initial) = record.get_settings_mut().filter(|_| is_new) {
                initial.clone_from(settings);
            }
            BucketCreation { bucket: record.create_bucket(name, owner, created).clone(), is_new }
        };
        // No copy of an absent bucket is live, so none needs freezing.
        self.change_bucket_and_copies(name, create).await
    }

    /// Needs any one set if the bucket exists, and otherwise its home.
    pub async fn get_bucket(&self, name: &str) -> Result<BucketInfo, StoreError> {
        self.extract_bucket(name, &self.read_bucket_through_any_set(name).await?)
    }

    /// Like [`Self::get_bucket`], but the answer survives state loss, so it can justify a deletion.
    pub async fn get_durable_bucket(&self, name: &str) -> Result<BucketInfo, StoreError> {
        self.extract_bucket(name, &self.read_durable_bucket_through_any_set(name).await?)
    }

    /// Like [`Self::get_bucket`], but asks only the set of `key` if the bucket exists.
    pub async fn get_key_bucket(&self, key: &LocatedKey) -> Result<BucketInfo, StoreError> {
        let name = &key.name.bucket;
        self.extract_bucket(name, &self.read_bucket_through(&key.set, name).await?)
    }

    /// Applies `change` to the current settings, which stay as they are if it fails. It may be
    /// called more than once. After success, [`Self::confirm_bucket`] returns the result on every
    /// node. Needs every set.
    pub async fn change_bucket_settings(
        &self,
        name: &str,
        invocation: Option<InvocationId>,
        change: impl Fn(&mut BucketSettings) -> Result<(), BucketError> + Send + Sync,
    ) -> Result<(), StoreError> {
        let decide = |mut bucket: BucketInfo| {
            std::future::ready(Ok(change(&mut bucket.settings).map(|()| Some(bucket))))
        };
        for _ in 0..MAX_SETTINGS_ATTEMPTS {
            if self.attempt_bucket_change(name, BucketChange::Settings, invocation, decide).await? {
                return Ok(());
            }
            tokio::time::sleep(self.environment.generate_jitter(MAX_CHANGE_BACKOFF)).await;
        }
        Err(StoreError::Contended)
    }

    /// Keeps a request to a misspelled bucket from creating a key register, which is never removed.
    /// It may succeed for a bucket that has been deleted.
    pub(crate) async fn check_bucket_known(&self, name: &str) -> Result<(), StoreError> {
        if !self.known_buckets.contains(name) {
            self.get_bucket(name).await?;
        }
        Ok(())
    }

    /// Returns the bucket of `key` once it is live, with every change of its settings that was
    /// acknowledged before this call. A writer must call this after it has committed `Completing`
    /// and before it publishes in that epoch.
    pub async fn confirm_bucket(&self, key: &LocatedKey) -> Result<BucketInfo, StoreError> {
        let name = &key.name.bucket;
        let mut record = self.read_bucket_through(&key.set, name).await?;
        if record.get_undecided_change() == Some(BucketChange::Deletion) {
            let cancel_any_deletion = |record: &mut BucketRecord| {
                record.cancel_any_deletion();
                record.clone()
            };
            record = self.change_bucket(name, cancel_any_deletion).await?;
        }
        self.extract_bucket(name, &record)
    }

    fn extract_bucket(&self, name: &str, record: &BucketRecord) -> Result<BucketInfo, StoreError> {
        self.known_buckets.record_existence(name, record.get_bucket().is_some());
        record.get_bucket().cloned().ok_or(StoreError::NoSuchBucket)
    }

    /// Returns `NoSuchBucket` if the bucket is known not to exist, and otherwise `absence`, which
    /// is true either way.
    pub(crate) async fn explain_absence(&self, bucket: &str, absence: StoreError) -> StoreError {
        match self.get_bucket(bucket).await {
            Err(StoreError::NoSuchBucket) => StoreError::NoSuchBucket,
            _ => absence,
        }
    }
}

impl Gateway {
    pub(crate) async fn read_bucket(&self, name: &str) -> Result<BucketRecord, StoreError> {
        let register = RegisterId::for_bucket(name);
        self.get_home_set(register).read_register(register).await
    }

    /// Returns a value that 9 members have accepted.
    pub(crate) async fn read_durable_bucket(&self, name: &str) -> Result<BucketRecord, StoreError> {
        let register = RegisterId::for_bucket(name);
        self.get_home_set(register).read_durable_register(register).await
    }

    pub(crate) async fn change_bucket<T: Send>(
        &self,
        name: &str,
        change: impl Fn(&mut BucketRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        let register = RegisterId::for_bucket(name);
        self.get_home_set(register).change_register(register, |record| Ok(change(record))).await
    }

    pub fn get_home_set(&self, register: RegisterId) -> SetClient {
        self.cluster.get_set(self.cluster.map.get_set(register))
    }
}
