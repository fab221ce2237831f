//! The calls with which a gateway reads and reserves a disk's share of the running uploads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{
    ProbeWriteSpeed, ReadUploadLoad, ReserveUpload, UploadCounts, UploadLoad,
};
use barrow_types::RegisterId;
use tokio::time::{Instant, timeout};

use crate::handler::DiskHandler;
use crate::replica::Replica;

/// For this long a probe or a shard says enough about a disk's speed.
const SPEED_LIFETIME: Duration = Duration::from_secs(5);

/// The latest result in bytes per second, and its time. The lock is held during a probe.
pub(crate) type SpeedProbe = tokio::sync::Mutex<Option<(u64, Instant)>>;

impl Replica {
    fn list_receiving_keys(&self) -> BTreeSet<RegisterId> {
        self.incoming_shards.lock().values().map(|shard| shard.upload.register).collect()
    }
}

impl DiskHandler<ReadUploadLoad> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ReadUploadLoad) -> DiskResult<UploadLoad> {
        let receiving = self.list_receiving_keys();
        let mut active = self.active_uploads.lock();
        let write_rate = active.get_write_rate();
        let is_rate_recent = active.is_rate_recent();
        Ok(UploadLoad { uploads: active.count_uploads(receiving), write_rate, is_rate_recent })
    }
}

impl DiskHandler<ReserveUpload> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReserveUpload) -> DiskResult<UploadCounts> {
        let receiving = self.list_receiving_keys();
        let mut active = self.active_uploads.lock();
        let counts = active.count_uploads(receiving);
        if counts.active_count <= call.max_active_count {
            active.record_activity(call.register, false);
        }
        Ok(counts)
    }
}

impl DiskHandler<ProbeWriteSpeed> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ProbeWriteSpeed) -> DiskResult<Option<u64>> {
        let latest = timeout(ProbeWriteSpeed::TIMEOUT, self.speed_probe.lock()).await;
        let mut latest = latest.map_err(|_| DiskError::Stalled)?;
        latest.take_if(|(_, measured_at)| measured_at.elapsed() >= SPEED_LIFETIME);
        let is_idle = || {
            !self.activity.has_recent_shard(SPEED_LIFETIME)
                && self.incoming_shards.lock().is_empty()
        };
        if latest.is_none() && is_idle() && self.disk.get_report().has_ample_space() {
            let bytes_per_second = self.disk.probe_write_speed().await?;
            // A shard that has begun meanwhile has slowed the probe.
            *latest = is_idle().then(|| (bytes_per_second, Instant::now()));
        }
        Ok(latest.map(|(bytes_per_second, _)| bytes_per_second))
    }
}
