//! The parts that this node sends for the queues of any node.

use std::sync::Arc;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{CopyPart, PartProgress};
use barrow_protocol::records::Destination;
use futures::TryFutureExt;

use super::multipart::describe_part;
use crate::dispatcher::Delivery;
use crate::error::{DeliveryError, DeliveryResult, TargetError};
use crate::polled_tasks::{Callers, PolledTasks};

pub(crate) type PartTasks = PolledTasks<CopyPart, PartProgress>;

impl Delivery {
    /// Handles [`CopyPart`].
    pub async fn copy_part(self: &Arc<Self>, call: CopyPart) -> PartProgress {
        let (delivery, id) = (self.clone(), call.clone());
        let start = |callers: Callers<_>| async move {
            let result = tokio::select! {
                biased;
                result = delivery.send_part(&call) => result,
                // The next attempt sends the part from another node. A late call starts it again here.
                () = callers.wait_until_gone() => return PartProgress::Running,
            };
            match result {
                Ok(()) => PartProgress::Stored,
                Err(DeliveryError::Target(TargetError::Throttled(_))) => PartProgress::Throttled,
                Err(error) => PartProgress::Failed { reason: error.format_excerpt() },
            }
        };
        let progress = self.part_tasks.poll_task(&self.gateway.environment, id, start).await;
        progress.unwrap_or(PartProgress::Running)
    }

    async fn send_part(&self, call: &CopyPart) -> DeliveryResult<()> {
        let finder = self.create_finder(&call.key, &call.destination)?;
        let opened = self.gateway.open_version(&call.key, Some(call.version)).await?;
        let manifest = opened.load_manifest().await?.filter(|it| call.part_index < it.parts.len());
        let parts = &manifest.ok_or(StoreError::NoSuchVersion)?.parts;
        let part = describe_part(&opened.info, parts, call.part_index);
        let start = parts[..call.part_index].iter().map(|part| part.size).sum();
        let (range, node_count) =
            (start..start + part.size, self.gateway.cluster.list_present_nodes().len());
        // The remote compares the body with the part's MD5.
        let send = |body| {
            finder
                .get_client()
                .upload_part(&finder.key, &call.remote_upload_id, &part, body)
                .err_into()
        };
        finder
            .remote
            .transfers
            .send_body(&opened.key, &opened.info, range, node_count, send)
            .await?;
        count_sent_bytes(&call.destination, part.size);
        Ok(())
    }
}

pub(super) fn count_sent_bytes(destination: &Destination, size: u64) {
    let labels = [("target", destination.remote.clone())];
    metrics::counter!("barrow_replication_sent_bytes_total", &labels).increment(size);
}
