//! Keeps the node's [`Retirements`] on its system disk.
//!
//! Every disk label has the retirements too, but the label of an old disk lacks its own retirement.
//! Without this file, nodes whose data disks are all old or empty could serve a retired generation,
//! choose a successor below one that they have forgotten, or format their cluster a second time.
//!
//! The file can only make a node refuse disks and commands, so a node starts without it.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskError, DiskResult, StateFile, Volume};
use barrow_set_client::Cluster;
use barrow_types::Retirements;
use tokio::sync::Mutex;
use tokio::time::sleep;

pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The file's name has the cluster id and the node's index. Nodes can therefore share a directory,
/// and a start with another cluster id leaves this cluster's file unchanged.
pub(crate) fn create_state_file(cluster: &Cluster, volume: Volume, extension: &str) -> StateFile {
    let cluster_id = u128::from_be_bytes(cluster.map.cluster_id.0);
    StateFile::new(volume, format!("{cluster_id:032x}-{}.{extension}", cluster.node.0))
}

pub(crate) struct RetirementsFile {
    cluster: Arc<Cluster>,
    file: StateFile,
    /// The contents of `file`, or `None` until it has been read.
    stored: Mutex<Option<Retirements>>,
}

impl RetirementsFile {
    pub fn new(cluster: Arc<Cluster>, volume: Volume) -> Arc<Self> {
        let file = create_state_file(&cluster, volume, "state");
        Arc::new(Self { cluster, file, stored: Mutex::default() })
    }

    /// Makes the node adopt the retirements in the file, unless it has done so already.
    pub async fn load_retirements(&self) -> DiskResult<()> {
        let mut stored = self.stored.lock().await;
        if stored.is_some() {
            return Ok(());
        }
        let retirements = match self.file.read_record().await {
            Err(error @ DiskError::Corrupt(_)) => {
                tracing::warn!(%error, "ignoring the node's state file");
                Retirements::default()
            }
            result => result?.unwrap_or_default(),
        };
        self.cluster.adopt_retirements(&retirements);
        *stored = Some(retirements);
        Ok(())
    }

    /// Returns once the file has all retirements that the node knew at the call.
    pub async fn store_retirements(self: &Arc<Self>) -> DiskResult<()> {
        let file = self.clone();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        // A write that was cancelled with its caller could overtake the next one.
        self.cluster.environment.spawn_task(async move {
            _ = sender.send(file.update_file().await);
        });
        let result = receiver.await.unwrap_or(Err(DiskError::Stalled));
        result.map_err(|error| {
            DiskError::Io(format!("the node cannot update its --state-directory: {error}"))
        })
    }

    async fn update_file(&self) -> DiskResult<()> {
        // A file that cannot be read may have retirements that the node lacks, so it is kept.
        self.load_retirements().await?;
        let mut stored = self.stored.lock().await;
        let retirements = self.cluster.get_retirements();
        if stored.as_ref() != Some(&retirements) {
            self.file.write_record(&retirements).await?;
            *stored = Some(retirements);
        }
        Ok(())
    }

    /// Updates the file after each change of the node's retirements. It never returns.
    pub async fn run_updates(self: Arc<Self>) {
        let worker = self.cluster.workers.register_worker("state-file");
        let mut changes = self.cluster.subscribe_to_retirements();
        loop {
            match worker.track_run(self.store_retirements()).await {
                Some(()) => _ = changes.changed().await,
                None => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
