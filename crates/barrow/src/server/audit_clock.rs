//! Dates the lines of the audit log, so that those of all nodes can be merged.

use std::fmt::{self, Display};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use barrow_set_client::Cluster;
use barrow_types::Timestamp;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

/// Shows the median of the peers' clocks, and this node's own until it has read those.
#[derive(Clone, Default)]
pub struct AuditClock(Arc<OnceLock<Arc<Cluster>>>);

impl AuditClock {
    pub fn set_cluster(&self, cluster: Arc<Cluster>) {
        _ = self.0.set(cluster);
    }

    pub fn format_current_time(&self) -> impl Display {
        let time = match self.0.get().map(|cluster| cluster.peer_clocks.compare_clocks()) {
            Some(clocks) if clocks.median != clocks.local => clocks.median.to_system_time(),
            // This has microseconds.
            _ => SystemTime::now()
                .clamp(SystemTime::UNIX_EPOCH, Timestamp(u64::MAX).to_system_time()),
        };
        humantime::format_rfc3339_micros(time)
    }
}

impl FormatTime for AuditClock {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{}", self.format_current_time())
    }
}
