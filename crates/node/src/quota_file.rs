//! Keeps the last quota report of each set on the node's system disk.
//!
//! After a power failure, one set may stay down. No node would then know its share of the quotas.

use std::sync::Arc;

use barrow_disk::{StateFile, Volume};
use barrow_gateway::Gateway;
use barrow_protocol::messages::ReportQuotaUsage;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::state_file::{RETRY_INTERVAL, create_state_file};

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredQuotaReports(Vec<ReportQuotaUsage>);

impl Versioned for StoredQuotaReports {
    const FORMAT_NAME: &str = "quota reports of a node";
    const FORMAT_VERSION: u8 = 1;
}

pub(crate) struct QuotaFile {
    gateway: Arc<Gateway>,
    file: StateFile,
}

impl QuotaFile {
    pub fn new(gateway: Arc<Gateway>, volume: Volume) -> Self {
        Self { file: create_state_file(&gateway.cluster, volume, "quotas"), gateway }
    }

    /// Loads the file, and then updates it whenever a usage has changed. It never returns.
    pub async fn run_updates(&self) {
        let quotas = &self.gateway.quotas;
        let worker = self.gateway.cluster.workers.register_worker("quota-file");
        match self.file.read_record::<StoredQuotaReports>().await {
            Ok(stored) => {
                stored.into_iter().flat_map(|it| it.0).for_each(|it| quotas.restore_report(it));
            }
            Err(error) => {
                tracing::warn!(%error, "ignoring the quota reports in the state directory")
            }
        }
        loop {
            quotas.wait_for_change().await;
            let mut is_stored = false;
            while !is_stored {
                let reports = quotas.list_reports().into_iter().map(|(report, _)| report);
                let record = StoredQuotaReports(reports.collect());
                is_stored = worker.track_run(self.file.write_record(&record)).await.is_some();
                // It also limits the writes while the reports of many sets arrive.
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
