//! DeleteObject: removes an object or a version, or adds a delete marker.

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    ChangeSource, CompletionEpoch, DeleteRequest, Deletion, Effect, IdReuse, Invocation, KeyError,
    KeyRecord, NoncurrentView, WriteConditions, WritePolicy,
};
use barrow_set_client::Retry;
use barrow_types::{ObjectKey, UploadId, VersionId};

use crate::located_key::CONTENTION_TIMEOUT;
use crate::policy::run_with_change_source;
use crate::state::Gateway;
use crate::versions::ChangeKind;

impl Gateway {
    /// Succeeds if the bucket exists but the object or version does not, except with `If-Match`.
    pub async fn delete_object(
        &self,
        key: &ObjectKey,
        request: &DeleteRequest,
        invocation: Option<Invocation>,
    ) -> Result<Deletion, StoreError> {
        let attempt = DeleteAttempt { request, invocation };
        let delete = |record: &mut KeyRecord, policy: &WritePolicy, view: &NoncurrentView| {
            attempt.apply_deletion(record, policy, view, None)
        };
        let result = if request.expected.is_some() {
            let expiry = self.change_version(key, request.version, ChangeKind::Expiry, delete);
            let expiry = run_with_change_source(ChangeSource::Lifecycle, Box::pin(expiry));
            barrow_set_client::run_as_expiry(expiry).await?
        } else if request.version.is_some() {
            self.change_version(key, request.version, ChangeKind::Deletion, delete).await?
        } else {
            let guess = self.guess_owner(key, None);
            let policy = &match self.read_unconfirmed_policy(&guess).await {
                // The key may have left the set on which this node last found it.
                Err(StoreError::NoQuorum { .. }) if !guess.is_home() => {
                    self.read_unconfirmed_policy(&self.locate_key(key).await?.0).await?
                }
                policy => policy?,
            };
            // Even without an object this is a change, so that no earlier undecided write succeeds
            // later.
            let view = &NoncurrentView::default();
            self.change_key(key, |record| delete(record, &policy.get_policy(), view)).await?.1
        };
        match result {
            Err(KeyError::BucketUnconfirmed) => self.add_first_delete_marker(key, attempt).await,
            result => Ok(result?),
        }
    }

    /// The marker makes the bucket nonempty, so it takes the steps of a PutObject.
    async fn add_first_delete_marker(
        &self,
        name: &ObjectKey,
        attempt: DeleteAttempt<'_>,
    ) -> Result<Deletion, StoreError> {
        let mut retry =
            Retry::new(&self.environment, "adding the delete marker", CONTENTION_TIMEOUT);
        loop {
            let (nonce, now) = (self.environment.generate_u64(), self.environment.get_timestamp());
            let begin = |record: &mut KeyRecord| {
                record.begin_put(name, nonce, now, self.cluster.node, &WriteConditions::default())
            };
            // Garbage collection aborts an upload that this request leaves behind.
            let (key, upload) = self.change_key(name, begin).await?;
            let (id, epoch) = upload.map_err(|_| StoreError::Contended)?;
            let policy = self.read_policy(&key).await;
            let finish = |record: &mut KeyRecord| {
                let result = policy.clone().map(|policy| {
                    let view = &NoncurrentView::default();
                    attempt.apply_deletion(record, &policy.get_policy(), view, Some((id, epoch)))
                });
                _ = record.abort_upload(id);
                result
            };
            match self.change_key(name, finish).await?.1? {
                Err(KeyError::BucketUnconfirmed) => {
                    retry.wait_for_next_attempt(StoreError::Contended).await?
                }
                result => return Ok(result?),
            }
        }
    }
}

#[derive(Clone, Copy)]
struct DeleteAttempt<'a> {
    request: &'a DeleteRequest,
    invocation: Option<Invocation>,
}

impl DeleteAttempt<'_> {
    fn apply_deletion(
        self,
        record: &mut KeyRecord,
        policy: &WritePolicy,
        view: &NoncurrentView,
        confirmed: Option<(UploadId, CompletionEpoch)>,
    ) -> Result<Deletion, KeyError> {
        let delete = |record: &mut KeyRecord| {
            record.delete_version(self.request, policy, view, confirmed).map(Effect::Deleted)
        };
        let is_unconditional = self.request.conditions.if_match.is_none();
        // Every attempt to delete an absent version gets the same answer, so that takes no space.
        let is_redundant = is_unconditional
            && matches!(self.request.version, Some(VersionId::Unique { .. }))
            && record.find_version(self.request.version, view) == Ok(None)
            && record.find_answer(self.invocation).is_none();
        let invocation = self.invocation.filter(|_| !is_redundant);
        let answer = record.apply_and_record(invocation, is_unconditional, delete);
        let answer = match (answer, self.request.version) {
            // A deleted version never returns, so that answer also fits a call that reuses the id.
            (Err(error @ KeyError::OutcomeForgotten), Some(VersionId::Unique { .. })) => {
                let id_reuse = IdReuse::Never;
                let retry = self.invocation.map(|request| Invocation { id_reuse, ..request });
                record.find_answer(retry).and_then(Result::ok).ok_or(error)
            }
            (answer, _) => answer,
        };
        match answer? {
            Effect::Deleted(deletion) => Ok(deletion),
            _ => Err(KeyError::InvocationReused),
        }
    }
}
