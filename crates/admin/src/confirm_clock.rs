//! The call that makes retention and expiry trust the wall clocks again.

use std::time::Duration;

use barrow_s3::{ErrorCode, Result};
use barrow_set_client::{Cluster, SetClient};
use barrow_types::Timestamp;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::calls::AdminCall;

/// A set that does not answer makes the confirmed time older by this much for the others.
const COUNT_READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct ConfirmClock {
    /// The current time, as the operator states it.
    pub time: Timestamp,
}

impl AdminCall for ConfirmClock {
    const NAME: &str = "confirm-clock";
    type Reply = ();
}

impl ConfirmClock {
    /// A set that fails does not stop the others.
    pub(crate) async fn execute(self, cluster: &Cluster) -> Result<()> {
        cluster.refresh_map().await?;
        let sets = cluster.list_active_sets();
        let reads = join_all(sets.iter().map(SetClient::read_counted_time));
        drop(timeout(COUNT_READ_TIMEOUT, reads).await);
        let results = join_all(sets.iter().map(|set| set.confirm_clock(self.time, &sets))).await;
        for (set, result) in sets.iter().zip(results) {
            result?.map_err(|time| {
                ErrorCode::InvalidArgument.with_message(format!(
                    "The clocks of set {} differ from the given time by {:+} s. Correct them or \
                     that time first. After an outage, the clocks must not be behind it.",
                    set.id.0,
                    time.count_seconds_since(self.time)
                ))
            })?;
        }
        Ok(())
    }
}
