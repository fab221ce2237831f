//! The parts that this node sends for the queues of any node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{CopyPart, PartProgress};
use barrow_protocol::records::Destination;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::multipart::describe_part;
use crate::dispatcher::Delivery;
use crate::error::{DeliveryError, DeliveryResult, TargetError};

/// How long one call waits for its part. It is below the timeout of the call.
const POLL_DURATION: Duration = Duration::from_secs(4);

/// The running parts, and those whose result no caller has fetched yet.
#[derive(Default)]
pub(crate) struct PartTasks(Mutex<BTreeMap<CopyPart, Arc<watch::Sender<PartProgress>>>>);

impl Delivery {
    /// Handles [`CopyPart`].
    pub async fn copy_part(self: &Arc<Self>, call: CopyPart) -> PartProgress {
        let start_task = || self.start_part(call.clone());
        let mut progress =
            self.part_tasks.0.lock().entry(call.clone()).or_insert_with(start_task).subscribe();
        _ = timeout(POLL_DURATION, progress.wait_for(|it| *it != PartProgress::Running)).await;
        let progress = progress.borrow().clone();
        if progress != PartProgress::Running {
            self.part_tasks.0.lock().remove(&call);
        }
        progress
    }

    fn start_part(self: &Arc<Self>, call: CopyPart) -> Arc<watch::Sender<PartProgress>> {
        let progress = Arc::new(watch::Sender::new(PartProgress::Running));
        let (delivery, sender) = (self.clone(), progress.clone());
        self.gateway.environment.spawn_task(async move {
            sender.send_replace(match delivery.send_part(&call).await {
                Ok(()) => PartProgress::Stored,
                Err(DeliveryError::Target(TargetError::Throttled(_))) => PartProgress::Throttled,
                Err(error) => PartProgress::Failed { reason: error.to_string() },
            });
            // The caller may be between two calls, or may have stopped.
            sleep(POLL_DURATION).await;
            let mut tasks = delivery.part_tasks.0.lock();
            if tasks.get(&call).is_some_and(|other| Arc::ptr_eq(other, &sender)) {
                tasks.remove(&call);
            }
        });
        progress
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
        let (body, _permit) =
            finder.remote.transfers.open_body(&opened.key, &opened.info, range, node_count).await?;
        finder.get_client().upload_part(&finder.key, &call.remote_upload_id, &part, body).await?;
        count_sent_bytes(&call.destination, part.size);
        Ok(())
    }
}

pub(super) fn count_sent_bytes(destination: &Destination, size: u64) {
    let labels = [("target", destination.remote.clone())];
    metrics::counter!("barrow_replication_sent_bytes_total", &labels).increment(size);
}
