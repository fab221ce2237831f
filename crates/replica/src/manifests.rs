//! Stores manifests, which makes the disk a holder.

use std::sync::Arc;

use barrow_consensus::StartVector;
use barrow_disk::DiskResult;
use barrow_protocol::messages::StoreManifest;
use barrow_types::WRITE_QUORUM;

use crate::handler::DiskHandler;
use crate::replica::Replica;

impl DiskHandler<StoreManifest> for Replica {
    async fn handle_call(self: &Arc<Self>, call: StoreManifest) -> DiskResult<StartVector> {
        self.expedite_shards(call.upload);
        self.disk.store_manifest(call.upload, call.encoded_manifest).await?;
        self.extend_catch_up(WRITE_QUORUM).await
    }
}
