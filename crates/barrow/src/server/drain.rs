//! Decides how long a stopping node waits for its requests.
//!
//! An interrupted upload fails visibly, and its client retries. An interrupted download has had its
//! status 200, and some clients take the truncated body for the whole object. Downloads therefore
//! have no timeout by default. One that makes no progress still ends after `s3.idle_timeout`.

use std::time::Duration;

use barrow_config::ClusterConfig;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;
use tracing::{info, warn};

const PROGRESS_LOG_INTERVAL: Duration = Duration::from_mins(1);

/// Returns once `remaining_work`, which includes `downloads`, has finished or timed out.
pub async fn drain_node(
    config: &ClusterConfig,
    remaining_work: impl Future<Output = ()>,
    downloads: &TaskTracker,
) {
    let ClusterConfig { drain_timeout, download_drain_timeout, .. } = *config;
    info!(?drain_timeout, download_count = downloads.len(), "draining");
    downloads.close();
    let request_timeout = async {
        sleep(drain_timeout).await;
        wait_for_downloads(downloads).await;
    };
    let download_timeout = download_drain_timeout.unwrap_or(Duration::MAX).max(drain_timeout);
    tokio::select! {
        biased;
        () = remaining_work => info!("stopped after draining"),
        () = request_timeout => warn!("stopped after cluster.drain_timeout and the last download"),
        () = sleep(download_timeout) => {
            warn!(download_count = downloads.len(), "stopped at cluster.download_drain_timeout");
        }
    }
}

async fn wait_for_downloads(downloads: &TaskTracker) {
    while !downloads.is_empty() {
        let download_count = downloads.len();
        info!(download_count, "waiting for downloads; a second SIGTERM interrupts them");
        _ = timeout(PROGRESS_LOG_INTERVAL, downloads.wait()).await;
    }
}
