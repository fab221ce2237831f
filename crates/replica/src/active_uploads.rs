//! The uploads that a disk is receiving, and the rate at which it writes their parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskReport, DiskResult};
use barrow_protocol::messages::{ReadUploadLoad, ReserveUpload, UploadCounts, UploadLoad};
use barrow_types::RegisterId;
use tokio::time::Instant;

use crate::handler::DiskHandler;
use crate::replica::Replica;

/// An upload without a shard for this long is idle. At peak a part waits 11 s for its permit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A set that was avoided as slow gets one upload again after this long, which measures it anew.
const RATE_LIFETIME: Duration = Duration::from_mins(2);
/// The weight of the newest part in the moving average of the time per byte.
const RATE_WEIGHT: f64 = 1.0 / 16.0;

struct ActiveUpload {
    last_activity: Instant,
    has_parts: bool,
}

/// Only multipart uploads are recorded. A PutObject counts while its shard arrives, and its rate
/// is ignored: small shards would make an idle disk look slow, so that it stayed idle.
#[derive(Default)]
pub struct ActiveUploads {
    uploads: BTreeMap<RegisterId, ActiveUpload>,
    /// Seconds per byte, and when they were last measured.
    write_cost: Option<(f64, Instant)>,
}

impl ActiveUploads {
    /// The shard of a PutObject, which is not `is_part`, ends its reservation.
    pub fn record_shard_start(&mut self, register: RegisterId, is_part: bool) {
        if is_part {
            self.record_activity(register, true)
        } else {
            self.record_upload_end(register)
        }
    }

    /// `report` is the disk's state after it has written the part's shard.
    pub fn record_part_end(&mut self, register: RegisterId, report: &DiskReport) {
        let now = Instant::now();
        if let Some(upload) = self.uploads.get_mut(&register) {
            upload.last_activity = now;
        }
        if let Some(rate) = report.load.write_rate {
            let cost = 1.0 / rate.bytes_per_second.max(1) as f64;
            let previous = self.get_recent_write_cost().unwrap_or(cost);
            self.write_cost = Some((previous + (cost - previous) * RATE_WEIGHT, now));
        }
    }

    pub fn record_upload_end(&mut self, register: RegisterId) {
        self.uploads.remove(&register);
    }

    fn record_activity(&mut self, register: RegisterId, has_parts: bool) {
        let upload = ActiveUpload { last_activity: Instant::now(), has_parts };
        if self.uploads.insert(register, upload).is_none() {
            self.remove_idle_uploads();
        }
    }

    /// `receiving` are the keys whose shards are arriving.
    fn count_uploads(&mut self, mut receiving: BTreeSet<RegisterId>) -> UploadCounts {
        self.remove_idle_uploads();
        receiving.retain(|register| !self.uploads.contains_key(register));
        UploadCounts {
            active_count: (self.uploads.len() + receiving.len()) as u32,
            reserved_count: self.uploads.values().filter(|it| !it.has_parts).count() as u32,
        }
    }

    fn remove_idle_uploads(&mut self) {
        let now = Instant::now();
        self.uploads.retain(|_, upload| now < upload.last_activity + IDLE_TIMEOUT);
    }

    fn get_recent_write_cost(&self) -> Option<f64> {
        self.write_cost.filter(|(_, time)| time.elapsed() < RATE_LIFETIME).map(|(cost, _)| cost)
    }
}

impl Replica {
    fn list_receiving_keys(&self) -> BTreeSet<RegisterId> {
        self.incoming_shards.lock().values().map(|shard| shard.upload.register).collect()
    }
}

impl DiskHandler<ReadUploadLoad> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ReadUploadLoad) -> DiskResult<UploadLoad> {
        let receiving = self.list_receiving_keys();
        let mut active = self.active_uploads.lock();
        let write_rate = active.write_cost.map(|(cost, _)| cost.recip() as u64);
        let is_rate_recent = active.get_recent_write_cost().is_some();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn uploads_count_from_their_reservation_until_they_end_or_idle() {
        let [reserved, running, ended, receiving] = [0, 1, 2, 3].map(|it| RegisterId([it; 32]));
        let mut active = ActiveUploads::default();
        active.record_activity(reserved, false);
        active.record_shard_start(running, true);
        active.record_shard_start(ended, true);
        active.record_upload_end(ended);
        let counts = active.count_uploads([running, receiving].into());
        assert_eq!(counts, UploadCounts { active_count: 3, reserved_count: 1 });

        tokio::time::advance(IDLE_TIMEOUT).await;
        let counts = active.count_uploads([receiving].into());
        assert_eq!(counts, UploadCounts { active_count: 1, reserved_count: 0 });
    }
}
