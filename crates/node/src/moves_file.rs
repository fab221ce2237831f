//! Keeps the moves on the node's system disk, once one of its disks has lost its member.
//!
//! That disk's label gets the move too, but a full, read-only or failing disk may refuse it. Without
//! this file, such a disk would vote again after a start at which no peer tells of the move.

use std::sync::Arc;

use barrow_disk::{DiskResult, StateFile, Volume};
use barrow_set_client::Cluster;
use barrow_types::encoding::Versioned;
use barrow_types::{Membership, SetGeneration};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::state_file::{RETRY_INTERVAL, create_state_file};

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredMoves {
    membership: Membership,
    /// The highest generation of any set. A later reset may have lost some of the moves.
    generation: SetGeneration,
}

impl Versioned for StoredMoves {
    const FORMAT_NAME: &str = "moves of a node";
    const FORMAT_VERSION: u8 = 1;
}

pub(crate) struct MovesFile {
    cluster: Arc<Cluster>,
    file: StateFile,
}

impl MovesFile {
    pub fn new(cluster: Arc<Cluster>, volume: Volume) -> Self {
        Self { file: create_state_file(&cluster, volume, "moves"), cluster }
    }

    fn get_generation(&self) -> SetGeneration {
        self.cluster.get_retirements().get_highest_generation()
    }

    /// Makes the node adopt the moves in the file. It must have learned the retirements first.
    pub async fn load_moves(&self) {
        match self.file.read_record::<StoredMoves>().await {
            Ok(Some(stored)) if stored.generation == self.get_generation() => {
                self.cluster.adopt_membership(&stored.membership);
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(%error, "ignoring the moves in the state directory"),
        }
    }

    /// Updates the file after each move and each reset. It never returns.
    pub async fn run_updates(&self) {
        let worker = self.cluster.workers.register_worker("moves-file");
        let mut moves = self.cluster.subscribe_to_membership();
        let mut retirements = self.cluster.subscribe_to_retirements();
        loop {
            if worker.track_run(self.store_moves()).await.is_none() {
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            tokio::select! {
                biased;
                _ = moves.changed() => {}
                _ = retirements.changed() => {}
            }
        }
    }

    async fn store_moves(&self) -> DiskResult<()> {
        let generation = self.get_generation();
        let membership = Membership::clone(&self.cluster.get_membership());
        if membership.list_departures().all(|entry| entry.source.node != self.cluster.node) {
            return Ok(());
        }
        self.file.write_record(&StoredMoves { membership, generation }).await
    }
}
