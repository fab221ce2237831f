//! Every set but a bucket's home has a copy of its record, so that a write reads only its own set.
//!
//! The bucket's register alone decides. A change freezes the record, then every copy, and only then
//! commits. A copy that is not frozen is therefore current. A reader whose copy is frozen or absent
//! asks the register.

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BucketChange, BucketCopy, BucketError, BucketInfo, BucketRecord, InvocationId,
};
use barrow_set_client::SetClient;
use barrow_types::{RegisterId, SetId};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;

use crate::state::Gateway;

/// How long a request waits for the copies of a decided record. Synchronization does the rest.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(2);

impl Gateway {
    /// Returns the current record of the bucket `name`. It asks only `set` if that has a live copy.
    pub(crate) async fn read_bucket_through(
        &self,
        set: &SetClient,
        name: &str,
    ) -> Result<BucketRecord, StoreError> {
        match self.read_live_copy(set, name).await? {
            Some(record) => Ok(record),
            None => self.read_bucket(name).await,
        }
    }

    /// Like [`Self::read_bucket_through`], with whichever set answers first.
    pub(crate) async fn read_bucket_through_any_set(
        &self,
        name: &str,
    ) -> Result<BucketRecord, StoreError> {
        self.cluster.read_any_set(async |set| self.read_bucket_through(&set, name).await).await
    }

    /// Like [`Self::read_bucket_through_any_set`], but 9 disks have accepted the record.
    pub(crate) async fn read_durable_bucket_through_any_set(
        &self,
        name: &str,
    ) -> Result<BucketRecord, StoreError> {
        let read_set = async |set| match self.read_live_copy(&set, name).await? {
            Some(record) => Ok(record),
            None => self.read_durable_bucket(name).await,
        };
        self.cluster.read_any_set(read_set).await
    }

    async fn read_live_copy(
        &self,
        set: &SetClient,
        name: &str,
    ) -> Result<Option<BucketRecord>, StoreError> {
        if set.id == self.get_bucket_home(name) {
            return Ok(None);
        }
        Ok(read_copy(set, name).await?.into_live_record())
    }

    /// Freezes the bucket on every set, and replaces it by the result of `decide`, where `None`
    /// deletes it. Returns false if another request has ended the change first. An `invocation` that
    /// has an answer gets it again.
    pub(crate) async fn attempt_bucket_change<F>(
        &self,
        name: &str,
        change: BucketChange,
        invocation: Option<InvocationId>,
        decide: impl FnOnce(BucketInfo) -> F,
    ) -> Result<bool, StoreError>
    where
        F: Future<Output = Result<Result<Option<BucketInfo>, BucketError>, StoreError>>,
    {
        // Recording an answer ends the revision, so no other attempt can finish it.
        let begin_change = |record: &mut BucketRecord| match record.find_answer(invocation) {
            Some(answer) => Break(answer),
            None => Continue(record.begin_change(change)),
        };
        let frozen = match self.change_bucket(name, begin_change).await? {
            Break(answer) => return Ok(answer.map(|()| true)?),
            Continue(frozen) => frozen.ok_or(StoreError::NoSuchBucket)?,
        };
        let bucket = frozen.get_bucket().cloned().ok_or(StoreError::NoSuchBucket)?;
        let decision = match self.freeze_copies(name, &frozen).await {
            Ok(true) => decide(bucket).await.map(Some),
            outcome => outcome.map(|_| None),
        };
        let end_change = |record: &mut BucketRecord| {
            let (revision, decision) = (frozen.get_revision(), decision.clone().ok().flatten());
            let answer = decision.and_then(|it| record.answer_change(revision, invocation, it));
            record.cancel_change(revision);
            answer
        };
        // If this fails, a writer or the synchronization cancels the change.
        let ending = self.change_bucket_and_copies(name, end_change).await;
        decision?;
        Ok(ending?.transpose()?.is_some())
    }

    /// Commits `change`, and sends the record to the sets that take it in time.
    pub(crate) async fn change_bucket_and_copies<T: Send>(
        &self,
        name: &str,
        change: impl Fn(&mut BucketRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        // Only a set that is active before the commit is frozen by every later change.
        let sets = self.exclude_home(name, self.cluster.list_active_sets());
        let (result, record) =
            self.change_bucket(name, |record| (change(record), record.clone())).await?;
        let updates = sets.iter().map(|set| store_copy(set, name, &record));
        _ = timeout(UPDATE_TIMEOUT, join_all(updates)).await;
        Ok(result)
    }

    /// Returns whether every copy equals `frozen`.
    async fn freeze_copies(&self, name: &str, frozen: &BucketRecord) -> Result<bool, StoreError> {
        // A set that this misses gets its first copy from a later read of the register.
        self.cluster.refresh_map().await?;
        let sets = self.exclude_home(name, self.cluster.list_sets());
        let freezes = sets.iter().map(|set| store_copy(set, name, frozen));
        Ok(try_join_all(freezes).await?.into_iter().all(|is_frozen| is_frozen))
    }

    pub(crate) fn exclude_home(&self, name: &str, mut sets: Vec<SetClient>) -> Vec<SetClient> {
        let home = self.get_bucket_home(name);
        sets.retain(|set| set.id != home);
        sets
    }

    pub(crate) fn get_bucket_home(&self, name: &str) -> SetId {
        self.cluster.map.get_set(RegisterId::for_bucket(name))
    }
}

pub(crate) async fn read_copy(set: &SetClient, name: &str) -> Result<BucketCopy, StoreError> {
    set.read_register(BucketCopy::get_register_id(name)).await
}

/// Returns false if the set has a later record.
pub(crate) async fn store_copy(
    set: &SetClient,
    name: &str,
    record: &BucketRecord,
) -> Result<bool, StoreError> {
    let merge_record = |copy: &mut BucketCopy| Ok(copy.merge_record(record));
    set.change_register(BucketCopy::get_register_id(name), merge_record).await
}
