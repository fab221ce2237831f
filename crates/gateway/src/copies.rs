//! Changes of the replication state of a key's versions.

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    CopyResult, Destination, ExistingSelection, KeyRecord, NoncurrentView, Repair, WritePolicy,
};
use barrow_types::{ObjectKey, VersionId};

use crate::located_key::LocatedKey;
use crate::state::Gateway;
use crate::versions::ChangeKind;

impl Gateway {
    /// Commits [`KeyRecord::record_copy`], and returns the key's record afterwards, and whether
    /// the bucket has a rule for `destination`.
    pub async fn record_copy(
        &self,
        key: &ObjectKey,
        destination: &Destination,
        result: &CopyResult,
    ) -> Result<(KeyRecord, bool), StoreError> {
        let record_copy = |record: &mut KeyRecord, policy: &WritePolicy, view: &NoncurrentView| {
            record.record_copy(destination, result, policy, view)?;
            Ok((record.clone(), policy.delivery.has_destination(destination)))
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
        repair: Option<Repair>,
    ) -> Result<(), StoreError> {
        let requeue = |record: &mut KeyRecord, policy: &WritePolicy, view: &NoncurrentView| {
            record.requeue_version(id, destination, repair, &defer_delivery(policy.clone()), view)
        };
        Ok(self.change_version(key, Some(id), ChangeKind::Attributes, requeue).await??)
    }

    /// Queues the versions of `key` that `selection` needs.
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
                && selection.needs_version(&key.name.key, &version)
                && !record.is_unflagged_expiry(&version, key.set.config.garbage.lifecycle_day)
            {
                self.requeue_version(
                    &key.name,
                    label.get_unique_id(),
                    selection.destination,
                    Some(Repair::default()),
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
