//! The calls with which a gateway reads and reserves a disk's share of the running uploads.

use std::collections::BTreeSet;
use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{ReadUploadLoad, ReserveUpload, UploadCounts, UploadLoad};
use barrow_types::RegisterId;

use crate::handler::DiskHandler;
use crate::replica::Replica;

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
