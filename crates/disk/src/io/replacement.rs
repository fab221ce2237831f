//! Follows the replacement of a disk, even if the old one hangs or the new one is its copy.

use std::future::pending;
use std::time::Duration;

use barrow_runtime::Environment;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::DiskIo;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl DiskIo {
    /// Identifies the directory that has the volume's path now. It does not wait behind other jobs.
    pub async fn read_root_id(&self) -> Option<(u64, u64)> {
        let directory = self.0.volume.directory.clone()?;
        let (sender, receiver) = oneshot::channel();
        let job = move || _ = sender.send(directory.read_root_id());
        self.0.volume.executor.spawn_job(Box::new(job));
        receiver.await.ok()?.ok()
    }

    /// Returns whether a directory other than `root_id` has the volume's path.
    pub async fn is_replaced(&self, root_id: Option<(u64, u64)>) -> bool {
        self.read_root_id().await.is_some_and(|id| Some(id) != root_id)
    }

    pub async fn wait_for_replacement(
        &self,
        root_id: Option<(u64, u64)>,
        environment: &Environment,
    ) {
        if self.0.volume.directory.is_none() {
            return pending().await;
        }
        while !self.is_replaced(root_id).await {
            environment.sleep_until_tick(POLL_INTERVAL).await;
        }
    }

    /// Returns once no job is running.
    pub async fn wait_until_idle(&self) {
        while self.0.queue.lock().count_running_jobs() > 0 {
            sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    /// Returns a scheduler for the same path, without the jobs and injected faults of this one.
    /// Those jobs cannot change the new disk.
    pub fn abandon_jobs(&self) -> Self {
        self.0.volume.create_successor().map_or_else(|| self.clone(), Self::new)
    }
}
