//! Changes of the replication state of a key's versions.

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    CopyReason, CopyResult, Destination, ExistingSelection, KeyRecord, NoncurrentView, WritePolicy,
};
use barrow_types::{ObjectKey, VersionId};

use crate::located_key::LocatedKey;
use crate::state::Gateway;
use crate::versions::ChangeKind;

impl Gateway {
    /// Commits [`KeyRecord::record_copy`], and returns the key's record afterwards.
    pub async fn record_copy(
        &self,
        key: &ObjectKey,
        destination: &Destination,
        result: &CopyResult,
    ) -> Result<KeyRecord, StoreError> {
        let record_copy = |record: &mut KeyRecord, policy: &WritePolicy, view: &NoncurrentView| {
            record.record_copy(destination, result, policy, view).map(|()| record.clone())
        };
        let id = Some(result.version);
        Ok(self.change_version(key, id, ChangeKind::Attributes, record_copy).await??)
    }

    /// Commits [`KeyRecord::requeue_version`].
    pub async fn requeue_version(
        &self,
        key: &ObjectKey,
        id: VersionId,
        destination: &Destination,
        reason: CopyReason,
    ) -> Result<(), StoreError> {
        let requeue = |record: &mut KeyRecord, policy: &WritePolicy, view: &NoncurrentView| {
            record.requeue_version(id, destination, reason, &defer_delivery(policy.clone()), view)
        };
        Ok(self.change_version(key, Some(id), ChangeKind::Attributes, requeue).await??)
    }

    /// Queues the versions of `key` that `selection` applies to and that have never been queued.
    pub async fn queue_existing_versions(
        &self,
        key: &LocatedKey,
        selection: &ExistingSelection<'_>,
    ) -> Result<(), StoreError> {
        let policy = self.read_unconfirmed_policy(key).await?;
        let begin = |record: &mut KeyRecord| {
            let number =
                record.begin_existing_scan(selection, &defer_delivery(policy.get_policy()));
            number.map(|number| (number, record.clone()))
        };
        let Some((number, record)) = key.change_record(begin).await? else { return Ok(()) };
        for label in self.list_version_labels(key, &record, 0).await? {
            let upload = key.get_upload_ref(label.upload);
            // An earlier read of the key's record would miss a version that has become current.
            if let Some(version) = key.set.read_version(upload).await?
                && !version.copies.contains_key(selection.destination)
                && selection.selects_version(&key.name.key, &version)
            {
                self.requeue_version(
                    &key.name,
                    label.get_unique_id(),
                    selection.destination,
                    CopyReason::Comparison,
                )
                .await?;
            }
        }
        key.change_record(|record| record.finish_existing_scan(selection.destination, number)).await
    }
}

/// Leaves a new queue to the coordinator of its set, which limits the rate of such bulk work.
fn defer_delivery(mut policy: WritePolicy) -> WritePolicy {
    policy.delivery.node = None;
    policy
}
