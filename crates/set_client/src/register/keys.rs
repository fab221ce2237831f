//! Changes of a key's record, which can make files garbage.

use barrow_consensus::StartVector;
use barrow_protocol::StoreError;
use barrow_protocol::messages::ReleaseFiles;
use barrow_protocol::records::{FileOwners, KeyError, KeyRecord, ManifestReceipts, VersionRecord};
use barrow_types::{MemberSet, ObjectKey, RegisterId, UploadRef};

use crate::client::SetClient;
use crate::resources::new_queues::NewQueue;

impl SetClient {
    /// Commits `change`, and then tells the members which files it has made garbage. It does not
    /// wait for them, because the sweep makes up for lost messages. It also flushes the
    /// versions that it has changed, and starts the delivery of the outbox queues that it has created.
    pub async fn change_key_record<T: Send>(
        &self,
        register: RegisterId,
        change: impl Fn(&mut KeyRecord) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        self.change_key_record_with_fence(register, None, |record, _| change(record)).await
    }

    /// Like [`Self::change_key_record`], for a change that records holders.
    /// [`Self::change_register_with_fence`] describes `fence`.
    pub async fn change_key_record_with_fence<T: Send>(
        &self,
        register: RegisterId,
        fence: Option<&StartVector>,
        change: impl Fn(&mut KeyRecord, &StartVector) -> T + Send + Sync,
    ) -> Result<T, StoreError> {
        let change_and_list_releases = |record: &mut KeyRecord, starts: &StartVector| {
            if !self.is_pending() {
                record.mark_changed(self.generation);
            }
            let owners = FileOwners::from_record(record);
            let was_empty = record.is_empty();
            let old_targets = Vec::from_iter(record.list_queues().map(|queue| queue.get_target()));
            let result = change(record, starts);
            let new_queues =
                record.list_queues().filter(|it| !old_targets.contains(&it.get_target()));
            let new_queues = new_queues.filter(|queue| queue.find_node().is_some());
            let new_queues = Vec::from_iter(new_queues.map(|queue| NewQueue {
                set: self.id,
                key: record.get_key().clone(),
                queue,
            }));
            let emptied_key = find_returnable_key(record).filter(|_| !was_empty);
            let updates = owners.list_updates(record);
            let flush = (!updates.is_empty()).then(|| (record.get_key().clone(), updates.to_vec()));
            let release = ReleaseFiles {
                register,
                releases: owners.list_releases(record),
                has_multipart_upload: record
                    .get_uploads()
                    .iter()
                    .any(|it| it.get_settings().is_some()),
            };
            Ok((result, release, flush, emptied_key, new_queues))
        };
        let (result, release, flush, emptied_key, new_queues) = self
            .change_register_with_fence(register, fence.cloned(), change_and_list_releases)
            .await?;
        new_queues.into_iter().for_each(|queue| self.resources.new_queues.push_queue(queue));
        if let Some(key) = emptied_key {
            self.resources.emptied_keys.push_key(key);
        }
        if !release.releases.is_empty() {
            drop(self.call_members(MemberSet::ALL, &release));
        }
        if let Some((key, updates)) = flush {
            self.flush_updates(register, key, updates).await;
        }
        Ok(result)
    }

    /// Returns whether this node knows the set only as a successor that does not serve yet.
    pub(crate) fn is_pending(&self) -> bool {
        self.resources.pending_sets.lock().contains(&self.id)
    }

    /// Like [`Self::record_holders`], for a noncurrent version.
    pub async fn record_version_holders(
        &self,
        upload: UploadRef,
        receipts: &ManifestReceipts,
    ) -> Result<Result<(), KeyError>, StoreError> {
        let (register, fence) = (upload.get_version_register(), receipts.get_fence().clone());
        let add_holders = |record: &mut VersionRecord, starts: &StartVector| {
            Ok(receipts.add_version_holders(record, starts))
        };
        self.change_register_with_fence(register, Some(fence), add_holders).await
    }

    /// Commits [`ManifestReceipts::add_holders`] on the register of `upload`.
    pub async fn record_holders(
        &self,
        upload: UploadRef,
        receipts: &ManifestReceipts,
    ) -> Result<Result<(), KeyError>, StoreError> {
        let add_holders = |record: &mut KeyRecord, starts: &StartVector| {
            receipts.add_holders(record, upload.id, starts)
        };
        self.change_key_record_with_fence(upload.register, Some(receipts.get_fence()), add_holders)
            .await
    }
}

/// Returns the key of `record` if that is empty, and its home is another set.
pub(crate) fn find_returnable_key(record: &KeyRecord) -> Option<ObjectKey> {
    (record.is_empty() && record.get_claimed_home().is_some()).then(|| record.get_key().clone())
}
