//! Typed access to a key's register on one set.

use std::pin::pin;
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_protocol::StoreError;
use barrow_protocol::records::KeyRecord;
use barrow_runtime::Environment;
use barrow_set_client::{Retry, SetClient};
use barrow_types::{ObjectKey, RegisterId, SetId, UploadId, UploadRef};

use crate::signer::{check_signer, commit_as_signer};

/// No further attempt of a change that loses races against other requests starts after this long.
pub(crate) const CONTENTION_TIMEOUT: Duration = Duration::from_secs(10);

/// A key, and the set that has its record and its data.
#[derive(Clone)]
pub struct LocatedKey {
    pub name: ObjectKey,
    pub register: RegisterId,
    pub set: SetClient,
    /// The set that the hash of `name` selects.
    pub home: SetId,
}

impl LocatedKey {
    pub(crate) fn with_set(&self, set: SetClient) -> Self {
        Self { set, ..self.clone() }
    }

    pub fn is_home(&self) -> bool {
        self.set.id == self.home
    }

    /// Returns whether `record`, which comes from this set, is the owner's.
    pub(crate) fn is_owner(&self, record: &KeyRecord) -> bool {
        record.is_owner(self.is_home())
    }

    pub fn get_upload_ref(&self, id: UploadId) -> UploadRef {
        UploadRef { register: self.register, id }
    }

    pub async fn read_record(&self) -> Result<KeyRecord, StoreError> {
        self.set.read_register(self.register).await
    }

    /// Returns a value that 9 members have accepted.
    pub async fn read_durable_record(&self) -> Result<KeyRecord, StoreError> {
        self.set.read_durable_register(self.register).await
    }

    /// Changes an object or upload that this set is known to have had. The set may no longer own
    /// the key, so a change that would add one then fails with [`StoreError::Contended`].
    pub async fn change_record<T: Send>(
        &self,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        self.change_record_with_fence(None, |record, _| change(record)).await
    }

    /// Like [`Self::change_record`], for a `change` that recognizes its own effect. On a busy key an
    /// outcome can leave the register's log, and repeating the change then finds it.
    pub(crate) async fn change_record_idempotently<T: Send>(
        &self,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        repeat_until_outcome_known(&self.set.environment, || self.change_record(&change)).await
    }

    /// Like [`Self::change_record`], for a change that records holders.
    pub(crate) async fn change_record_with_fence<T: Send>(
        &self,
        fence: Option<&StartVector>,
        change: impl Fn(&mut KeyRecord, &StartVector) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        let change_unless_moved = |record: &mut KeyRecord, starts: &StartVector| {
            check_signer()?;
            let previous = (!self.is_owner(record)).then(|| record.clone());
            let result = change(record, starts);
            match previous {
                Some(previous) if !self.is_owner(record) && !record.is_empty() => {
                    *record = previous;
                    Err(StoreError::Contended)
                }
                _ => Ok(result),
            }
        };
        let Self { set, register, .. } = self;
        let commit = pin!(set.change_key_record_with_fence(*register, fence, change_unless_moved));
        commit_as_signer(set.id, commit).await?
    }
}

/// Repeats `commit_change`, which must recognize its own effect, while its outcome is unknown.
pub(crate) async fn repeat_until_outcome_known<T, F: Future<Output = Result<T, StoreError>>>(
    environment: &Environment,
    commit_change: impl Fn() -> F,
) -> Result<T, StoreError> {
    let mut retry = Retry::new(environment, "changing the key", CONTENTION_TIMEOUT);
    let mut result = commit_change().await;
    while matches!(result, Err(StoreError::OutcomeUnknown))
        && retry.wait_for_next_attempt(StoreError::OutcomeUnknown).await.is_ok()
    {
        match commit_change().await {
            repeated @ (Ok(_) | Err(StoreError::OutcomeUnknown)) => result = repeated,
            Err(_) => break,
        }
    }
    result
}
