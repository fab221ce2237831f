//! Begins and finishes the changes of an existing bucket.
//!
//! The record holds all that is needed to finish a change, so its own request, the next request and
//! the replicator all take the same steps.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BucketChange, BucketError, BucketInfo, BucketRecord, BucketSettings, BucketSignature,
    Invocation,
};
use barrow_set_client::Retry;
use barrow_types::mark_rare_branch;
use futures::future::{join_all, try_join_all};

use super::LocatedBucket;
use super::signing_order::BucketCall;
use crate::state::Gateway;

const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);

impl Gateway {
    /// Applies `change` to the current settings, which stay as they are if it fails. It may be
    /// called more than once. After success, every writer uses the result, and the previous rules
    /// expire nothing more. Needs every set.
    pub async fn change_bucket_settings(
        &self,
        name: &str,
        call: impl Into<BucketCall>,
        change: impl Fn(&mut BucketSettings) -> Result<(), BucketError> + Send + Sync,
    ) -> Result<(), StoreError> {
        let decide = |BucketInfo { mut settings, .. }| {
            let result = change(&mut settings);
            std::future::ready(Ok(result.map(|()| BucketChange::Settings(Box::new(settings)))))
        };
        self.locate_bucket(name).run_change(call.into(), decide).await?;
        // A new lock or rule should not wait for the members, which also retry after a failure.
        let active_sets = &self.cluster.list_active_sets();
        let uncounted_sets = active_sets.iter().filter(|set| !set.has_counted_time());
        join_all(uncounted_sets.map(|set| self.initialize_counted_time(set, active_sets, &[])))
            .await;
        let sets = self.cluster.list_sets();
        let result = try_join_all(sets.iter().map(|set| set.cancel_expiries(name))).await;
        result.map(drop).map_err(|error| {
            tracing::warn!(bucket = name, %error, "cannot cancel the running expiries of a bucket");
            StoreError::OutcomeUnknown
        })
    }
}

impl LocatedBucket<'_> {
    /// Makes the change that `decide` returns for the current bucket, once for each `invocation`.
    pub(super) async fn run_change<F>(
        &self,
        BucketCall { invocation, signature }: BucketCall,
        decide: impl Fn(BucketInfo) -> F,
    ) -> Result<(), StoreError>
    where
        F: Future<Output = Result<Result<BucketChange, BucketError>, StoreError>>,
    {
        let environment = &self.gateway.environment;
        let is_repeatable = invocation.is_some();
        // Another node may finish the change, so even a request without an invocation needs one.
        let invocation =
            invocation.unwrap_or_else(|| Invocation::from_identity(&environment.generate_u64()));
        let mut retry = Retry::new(environment, "changing the bucket", CHANGE_TIMEOUT);
        let decide = async |record: &BucketRecord| match record.get_bucket() {
            Some(bucket) => decide(bucket.clone()).await,
            None => Ok(Err(BucketError::NoSuchBucket)),
        };
        loop {
            let mut record = self.read_home().await?;
            if let Some(answer) = record.find_ambiguous_answer(invocation) {
                let settings = record.get_bucket().map(|bucket| &bucket.settings);
                let is_still_valid = match (answer, decide(&record).await?) {
                    (Ok(()), Ok(BucketChange::Settings(new))) => settings == Some(&*new),
                    (Ok(()), decision) => decision == Err(BucketError::NoSuchBucket),
                    (Err(refusal), decision) => decision == Err(refusal),
                };
                if !is_still_valid {
                    return Err(StoreError::OutcomeUnknown);
                }
            }
            if !record.has_invocation(invocation) {
                record = self.finish_change(record).await?;
            }
            if !record.has_invocation(invocation) {
                let decision = decide(&record).await?;
                if let Err(refusal) = decision
                    && !is_repeatable
                {
                    return Err(refusal.into());
                }
                record =
                    self.begin_change(&record, invocation, signature.as_ref(), decision).await?;
            }
            if record.has_invocation(invocation)
                && let Some(answer) = self.finish_invocation(record, invocation).await?
            {
                return Ok(answer?);
            }
            retry.wait_for_next_attempt(StoreError::Contended).await?;
        }
    }

    /// Commits `decision`, unless the home has advanced beyond `record`. Returns the home's record.
    async fn begin_change(
        &self,
        record: &BucketRecord,
        invocation: Invocation,
        signature: Option<&BucketSignature>,
        decision: Result<BucketChange, BucketError>,
    ) -> Result<BucketRecord, StoreError> {
        if decision.is_ok() {
            // While a set is unavailable, the request fails without effect instead of being stuck.
            self.gateway.store_on_sets(&self.active_sets, &self.name, record).await?;
        }
        let revision = record.get_revision();
        let begin = |record: &mut BucketRecord| {
            record.begin_change(&self.name, revision, invocation, decision.clone())
        };
        // A refusal undoes nothing, so it needs no order.
        let signature = signature.filter(|_| decision.is_ok());
        Box::pin(self.change_home_in_order(record, signature, begin)).await
    }

    /// Returns the answer to `invocation`, or `None` if a writer has cancelled its change.
    async fn finish_invocation(
        &self,
        mut record: BucketRecord,
        invocation: Invocation,
    ) -> Result<Option<Result<(), BucketError>>, StoreError> {
        let finishing = async {
            if record.find_answer(invocation).is_none() {
                record = self.finish_change(record).await?;
            }
            // Until a set has the outcome, its writers may still use the previous settings.
            if record.find_answer(invocation) == Some(Ok(())) {
                let merged = self.gateway.commit_record(&self.name, &record).await?;
                // The home may have been lost meanwhile, and the outcome with it.
                _ = merged.find_answer(invocation).ok_or(StoreError::OutcomeUnknown)?;
            }
            Ok(record.find_answer(invocation))
        };
        finishing.await.map_err(|error: StoreError| {
            mark_rare_branch!("a change of a bucket is interrupted");
            tracing::warn!(bucket = self.name, %error, "a change of a bucket will finish later");
            StoreError::OutcomeUnknown
        })
    }

    /// Advances from a durable `record` of the home until no change is pending, and returns the
    /// home's record. Each step first stores the current state on every set.
    pub(super) async fn finish_change(
        &self,
        mut record: BucketRecord,
    ) -> Result<BucketRecord, StoreError> {
        while let Some(change) = record.get_pending_change() {
            let latest = match change {
                BucketChange::Frozen(_) => record.clone(),
                _ => self.gateway.commit_record(&self.name, &record).await?,
            };
            let is_refused = *change == BucketChange::ProposedDeletion
                && latest == record
                && !self.fence_writers().await?;
            let revision = record.get_revision();
            let take_step = |record: &mut BucketRecord| {
                // A writer may have cancelled the deletion on its own set.
                record.merge_record(&latest);
                if is_refused {
                    record.cancel_any_deletion();
                }
                record.advance_change(revision);
                record.supersede_retired_homes(self.home.generation);
            };
            record = self.change_home(take_step).await?;
        }
        Ok(record)
    }
}
