//! The check that ends a queue: the newest replicated version must be current at the destination.

use barrow_protocol::records::{CopyQueue, KeyRecord, Version};

use super::QueueRun;
use super::decisions::Step;
use crate::error::{DeliveryError, DeliveryResult};

impl QueueRun<'_> {
    /// Removes the empty `queue`, or queues the head if a worker must repeat that. Returns whether the
    /// queue still exists.
    pub(super) async fn finish_queue(&mut self, queue: &CopyQueue) -> DeliveryResult<bool> {
        if let Some(head) = self.find_hidden_head().await? {
            let id = head.label.get_unique_id();
            if self.requeued_head.replace(id) == Some(id) {
                let reason =
                    format!("the copy of version {id} does not stay current at the remote");
                return Err(DeliveryError::Mismatch(reason));
            }
            self.delivery
                .gateway
                .requeue_version(&self.key.name, id, self.destination, None)
                .await?;
            return Ok(true);
        }
        let finish = |record: &mut KeyRecord| {
            record.finish_copy_queue(self.destination, queue);
            record.find_copy_queue(self.destination).is_some()
        };
        Ok(self.key.change_record(finish).await?)
    }

    pub(super) async fn is_head(&self, version: &Version) -> DeliveryResult<bool> {
        Ok(version.replaced.is_none()
            || self.find_head().await?.is_some_and(|head| head.label == version.label))
    }

    async fn find_hidden_head(&self) -> DeliveryResult<Option<Version>> {
        let head = if self.finder.is_some() { self.find_head().await? } else { None };
        let Some(head) = head else { return Ok(None) };
        let (mut finder, entry) = (
            self.delivery.create_finder(&self.key.name, self.destination)?,
            self.describe_entry(&head),
        );
        let (remote, copy) = self.observe_remote(&mut finder, entry, false).await?;
        let step = entry.plan_step(&remote, copy.as_ref());
        Ok(matches!(step, Step::SendMarker | Step::RepeatCopy).then_some(head))
    }

    async fn find_head(&self) -> DeliveryResult<Option<Version>> {
        let (key, record) = (self.key, self.key.read_record().await?);
        let is_replicated = |version: &Version| version.has_active_copy(self.destination);
        if let current @ Some(_) = record.copy_current().filter(is_replicated) {
            return Ok(current);
        }
        for label in self.delivery.gateway.list_version_labels(key, &record, 0).await?.iter().rev()
        {
            let version =
                key.set.read_upload_version(&record, key.get_upload_ref(label.upload)).await?;
            if let head @ Some(_) = version.filter(is_replicated) {
                return Ok(head);
            }
        }
        Ok(None)
    }
}
