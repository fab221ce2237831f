//! Dates that lead the clock, which objects get below [`SHARED_SECOND_VERSION`].

use barrow_protocol::records::{MAX_DATE_LEAD, SHARED_SECOND_VERSION, compute_visible_date};
use barrow_types::Timestamp;

use crate::state::Gateway;

impl Gateway {
    /// Returns what clients see as the `LastModified` of an object that is dated `modified`.
    pub fn get_visible_date(&self, modified: Timestamp) -> Timestamp {
        self.get_time_during_upgrade().map_or(modified, |now| compute_visible_date(modified, now))
    }

    /// Waits until `modified` has passed, so that no acknowledged object is dated in the future.
    pub async fn wait_for_date(&self, modified: Timestamp) {
        if let Some(now) = self.get_time_during_upgrade().filter(|&now| now < modified) {
            tokio::time::sleep(modified.duration_since(now).min(MAX_DATE_LEAD)).await;
        }
    }

    /// Returns the median clock of the nodes, or `None` from [`SHARED_SECOND_VERSION`] on.
    fn get_time_during_upgrade(&self) -> Option<Timestamp> {
        (self.cluster.versions.get_write_version() < SHARED_SECOND_VERSION)
            .then(|| self.cluster.peer_clocks.compare_clocks().median)
    }
}
