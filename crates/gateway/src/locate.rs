//! The step from a key or a bucket to its set, and typed access to its register.

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketRecord, KeyRecord};
use barrow_set_client::SetClient;
use barrow_types::{ObjectKey, RegisterId, UploadId, UploadRef};
use tokio::time::Instant;

use crate::state::Gateway;

/// No repetition of a change starts after this long.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(10);

/// A key, and the set that has its record and its data.
#[derive(Clone)]
pub struct LocatedKey {
    pub name: ObjectKey,
    pub register: RegisterId,
    pub set: SetClient,
}

impl Gateway {
    pub fn locate_key(&self, key: &ObjectKey) -> LocatedKey {
        let register = RegisterId::for_key(key);
        LocatedKey { name: key.clone(), register, set: self.get_home_set(register) }
    }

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

    fn get_home_set(&self, register: RegisterId) -> SetClient {
        self.cluster.get_set(self.cluster.map.get_set(register))
    }
}

impl LocatedKey {
    pub fn get_upload_ref(&self, id: UploadId) -> UploadRef {
        UploadRef { register: self.register, id }
    }

    pub async fn read_record(&self) -> Result<KeyRecord, StoreError> {
        self.set.read_register(self.register).await
    }

    /// Returns a value that 9 members have accepted.
    pub(crate) async fn read_durable_record(&self) -> Result<KeyRecord, StoreError> {
        self.set.read_durable_register(self.register).await
    }

    pub async fn change_record<T: Send>(
        &self,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        self.set.change_key_record(self.register, change).await
    }

    /// Like [`Self::change_record`], for a `change` that recognizes its own effect. On a busy key an
    /// outcome can leave the register's log, and repeating the change then finds it.
    pub(crate) async fn change_record_idempotently<T: Send>(
        &self,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        repeat_until_outcome_known(|| self.change_record(&change)).await
    }

    /// Like [`Self::change_record`], for a change that records holders.
    pub(crate) async fn change_record_with_fence<T: Send>(
        &self,
        fence: Option<&StartVector>,
        change: impl Fn(&mut KeyRecord, &StartVector) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        self.set.change_key_record_with_fence(self.register, fence, change).await
    }
}

/// Repeats `commit_change`, which must recognize its own effect, while its outcome is unknown.
pub(crate) async fn repeat_until_outcome_known<T, F: Future<Output = Result<T, StoreError>>>(
    commit_change: impl Fn() -> F,
) -> Result<T, StoreError> {
    let deadline = Instant::now() + REPETITION_TIMEOUT;
    let mut result = commit_change().await;
    while matches!(result, Err(StoreError::OutcomeUnknown)) && Instant::now() < deadline {
        match commit_change().await {
            repeated @ (Ok(_) | Err(StoreError::OutcomeUnknown)) => result = repeated,
            Err(_) => break,
        }
    }
    result
}
