//! Serves shards and manifests to readers.

use std::sync::Arc;

use barrow_buffer::FileBytes;
use barrow_disk::{DiskError, DiskResult, Inventory, IoClass};
use barrow_protocol::envelope::DiskOutcome;
use barrow_protocol::messages::{
    ListFiles, ListReadableFiles, ReadManifest, ReadShard, ReadShardForCopy, RenewLease,
};
use barrow_rpc::{MAX_PAYLOAD_SIZE, Stream};
use barrow_types::encoding::encode_value;
use bytes::Bytes;

use crate::handler::{DiskHandler, StreamHandler};
use crate::replica::Replica;

impl DiskHandler<RenewLease> for Replica {
    async fn handle_call(self: &Arc<Self>, call: RenewLease) -> DiskResult<()> {
        self.disk.renew_lease(call.upload, call.duration);
        Ok(())
    }
}

impl DiskHandler<ListFiles> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ListFiles) -> DiskResult<Inventory> {
        self.disk.get_inventory(call.0).await
    }
}

impl DiskHandler<ListReadableFiles> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ListReadableFiles) -> DiskResult<Inventory> {
        if !self.disk.serves_reads() {
            return Err(DiskError::NotServing(self.disk.get_state()));
        }
        if self.is_serving() {
            // The disk may have been blank at its catch-up.
            self.copy_deferred_markers(call.0).await?;
        }
        self.disk.get_unsynced_inventory(call.0).await
    }
}

impl DiskHandler<ReadManifest> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadManifest) -> DiskResult<Bytes> {
        match self.disk.read_manifest(call.upload, call.hash).await {
            Err(DiskError::NotFound) => self.read_former_manifest(call.upload, call.hash).await,
            result => result,
        }
    }
}

impl Replica {
    async fn read_range(&self, call: ReadShard) -> DiskResult<FileBytes> {
        let ReadShard { upload, part, range, class } = call;
        if range.is_empty() || range.end - range.start > MAX_PAYLOAD_SIZE as u64 {
            return Err(DiskError::InvalidArgument(format!("shard range {range:?}")));
        }
        let load = self.disk.get_report().load;
        let guard = self.read_limits.acquire_lock(class, range.end - range.start, load).await;
        let mut result = self.disk.read_shard(upload, &part, range.clone(), class).await;
        drop(guard);
        if let Err(DiskError::NotFound) = result {
            // Boxed, so that the future of every other read stays small.
            let blocks = Box::pin(self.read_former_shard(upload, &part, range)).await;
            result = blocks.map(FileBytes::Copied);
        }
        // Shards are immutable, but only a disk that has caught up may say what it lacks.
        result.or_else(|error| self.disk.check_serving().and(Err(error)))
    }
}

impl StreamHandler<ReadShard> for Replica {
    async fn serve_stream(self: &Arc<Self>, call: ReadShard, _: Bytes, mut stream: Stream) {
        let result = tokio::select! {
            biased;
            result = self.read_range(call) => result,
            _ = stream.receiver.receive_frame() => return,
        };
        let status = result.as_ref().map(drop).map_err(DiskError::clone);
        let outcome: DiskOutcome<()> = (self.disk.get_report(), status);
        let payload = result.unwrap_or(FileBytes::Copied(Bytes::new()));
        // A failure means that the reader no longer needs the reply.
        let _ = stream.sender.send_file_frame(encode_value(&outcome), payload).await;
    }
}

impl StreamHandler<ReadShardForCopy> for Replica {
    async fn serve_stream(
        self: &Arc<Self>,
        call: ReadShardForCopy,
        payload: Bytes,
        stream: Stream,
    ) {
        let ReadShardForCopy { upload, part, range } = call;
        let call = ReadShard { upload, part, range, class: IoClass::Replication };
        self.serve_stream(call, payload, stream).await;
    }
}
