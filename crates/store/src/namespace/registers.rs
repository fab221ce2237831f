//! Typed access to the registers of keys and buckets.

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_types::{ObjectKey, RegisterId};
use tokio::time::Instant;

use super::{BucketRecord, KeyError, KeyRecord, MAX_UPLOADS_PER_KEY};
use crate::garbage::{list_file_owners, list_releases};
use crate::{Store, StoreError};

/// No repetition of a change starts after this long.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(10);

impl From<KeyError> for StoreError {
    fn from(error: KeyError) -> Self {
        match error {
            KeyError::NoSuchKey => Self::NoSuchKey,
            KeyError::NoSuchUpload => Self::NoSuchUpload,
            KeyError::PreconditionFailed => Self::PreconditionFailed,
            KeyError::TooManyUploads => Self::TooManyUploads { limit: MAX_UPLOADS_PER_KEY },
            KeyError::OtherCompletion(_) | KeyError::EpochEnded => Self::Contended,
            KeyError::InvocationReused => Self::InvocationReused,
            KeyError::OutcomeForgotten => Self::OutcomeUnknown,
        }
    }
}

impl Store {
    pub(crate) async fn read_key(&self, key: &ObjectKey) -> Result<KeyRecord, StoreError> {
        self.read_register(RegisterId::for_key(key)).await
    }

    /// Commits `change`, and then tells the set's disks which files it has made garbage.
    pub(crate) async fn change_key<T: Send>(
        &self,
        key: &ObjectKey,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        self.change_key_with_fence(key, None, |record, _| change(record)).await
    }

    /// Like [`change_key`](Self::change_key), for a change that records holders.
    /// [`change_register_with_fence`](Self::change_register_with_fence) describes `fence`.
    pub(crate) async fn change_key_with_fence<T: Send>(
        &self,
        key: &ObjectKey,
        fence: Option<&StartVector>,
        change: impl Fn(&mut KeyRecord, &StartVector) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        let register = RegisterId::for_key(key);
        let change_and_list_releases = |record: &mut KeyRecord, starts: &StartVector| {
            let owners = list_file_owners(record);
            let result = change(record, starts);
            Ok((result, list_releases(owners, record)))
        };
        let (result, releases) = self
            .change_register_with_fence(register, fence.cloned(), change_and_list_releases)
            .await?;
        self.announce_releases(register, releases);
        Ok(result)
    }

    /// Like [`change_key`](Self::change_key), for a `change` that recognizes its own effect. On a
    /// busy key an outcome can leave the register's log, and repeating the change then finds it.
    pub(super) async fn change_key_idempotently<T: Send>(
        &self,
        key: &ObjectKey,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        repeat_until_outcome_known(|| self.change_key(key, &change)).await
    }

    pub(super) async fn read_bucket(&self, name: &str) -> Result<BucketRecord, StoreError> {
        self.read_register(RegisterId::for_bucket(name)).await
    }

    pub(super) async fn change_bucket<T: Send>(
        &self,
        name: &str,
        change: impl Fn(&mut BucketRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        self.change_register(RegisterId::for_bucket(name), |record| Ok(change(record))).await
    }
}

/// Repeats `commit_change`, which must recognize its own effect, while its outcome is unknown.
pub(super) async fn repeat_until_outcome_known<T, F: Future<Output = Result<T, StoreError>>>(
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
