//! Grants and receives rebuilt shards.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskError, DiskResult, IoClass, ShardPurpose};
use barrow_erasure::PartLayout;
use barrow_protocol::envelope::DiskOutcome;
use barrow_protocol::messages::{
    Claim, ClaimShard, LinkRetiredShard, RebuildShards, RebuiltShards, WriteRebuiltShard,
};
use barrow_rpc::Stream;
use barrow_types::UploadRef;
use barrow_types::encoding::encode_value;
use bytes::Bytes;
use tokio::time::timeout;

use crate::busy_rate::BusyGuard;
use crate::handler::{DiskHandler, StreamHandler};
use crate::replica::Replica;

impl DiskHandler<ClaimShard> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ClaimShard) -> DiskResult<Claim> {
        let ClaimShard { upload, part } = call;
        let inventory = self.disk.get_part_inventory(upload, part.number).await?;
        if inventory.committed.contains(&part) {
            return Ok(Claim::Committed);
        }
        let is_unrecorded = |register| self.repair_listener.has_unrecorded_damage(register);
        if inventory.in_progress.contains(&(part.number, part.version))
            || upload.list_registers().into_iter().any(is_unrecorded)
            || self.hint_offers.lock().expects_hint(upload, Some(part.number))
        {
            return Ok(Claim::Busy);
        }
        if self.disk.get_report().is_full && !inventory.corrupt.contains(&part) {
            return Err(DiskError::Full);
        }
        if !self.claims.acquire_claim(upload, part.number) {
            return Ok(Claim::Busy);
        }
        // A shard that has failed a check here may be a copy of a wrong one.
        if self.epoch == 0 || inventory.corrupt.contains(&part) {
            return Ok(Claim::Granted);
        }
        Ok(self.copy_claimed_shard(upload, part).await)
    }
}

impl DiskHandler<RebuildShards> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        call: RebuildShards,
    ) -> DiskResult<Option<RebuiltShards>> {
        Ok(self.set.run_delegated_rebuild(call).await)
    }
}

impl DiskHandler<LinkRetiredShard> for Replica {
    async fn handle_call(self: &Arc<Self>, call: LinkRetiredShard) -> DiskResult<()> {
        self.disk.link_shard(&call.directory, call.upload, call.part).await?.commit().await
    }
}

/// Ends the stream of a paused sender, which would keep others from rebuilding the shard.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the next payload of a shard that lacks `remaining_length` bytes, or `None` once it is whole.
pub(crate) async fn receive_shard_chunk(
    stream: &mut Stream,
    remaining_length: &mut u64,
    frame_timeout: Duration,
) -> DiskResult<Option<Bytes>> {
    if *remaining_length == 0 {
        return Ok(None);
    }
    match timeout(frame_timeout, stream.receiver.receive_frame()).await {
        Ok(Ok(Some(frame))) if frame.payload.len() as u64 <= *remaining_length => {
            *remaining_length -= frame.payload.len() as u64;
            Ok(Some(frame.payload))
        }
        _ => Err(DiskError::InvalidArgument(format!(
            "the stream does not have the last {remaining_length} bytes of the shard"
        ))),
    }
}

impl Replica {
    async fn receive_rebuilt_shard(
        &self,
        call: WriteRebuiltShard,
        stream: &mut Stream,
    ) -> DiskResult<()> {
        let WriteRebuiltShard { upload, part, class } = call;
        let work = self.rebuild_rate.start_work();
        let expected_length = PartLayout::new(part.size).get_shard_length();
        let purpose = match self.disk.get_part_inventory(upload, part.number).await {
            Ok(inventory) if inventory.corrupt.contains(&part) => ShardPurpose::Replacement,
            _ if class == IoClass::Client => ShardPurpose::Completion,
            _ => ShardPurpose::NewData,
        };
        let mut writer = self.create_received_shard(
            upload,
            part.number,
            part.version,
            expected_length,
            class,
            purpose,
        )?;
        self.claims.release_claim(upload, part.number);
        let mut remaining_length = expected_length;
        while let Some(chunk) =
            receive_shard_chunk(stream, &mut remaining_length, RECEIVE_TIMEOUT).await?
        {
            writer.append(chunk).await?;
        }
        writer.stage(part.clone()).await?.commit().await?;
        self.record_restored_shard(upload, expected_length, &work);
        Ok(())
    }

    /// Records the commit of a rebuilt or copied shard of `length` bytes.
    pub(crate) fn record_restored_shard(&self, upload: UploadRef, length: u64, work: &BusyGuard) {
        work.record_bytes(length);
        self.disk.record_rebuilt_shard(length);
        self.repair_listener.record_rebuilt_shard(upload, length);
    }
}

impl StreamHandler<WriteRebuiltShard> for Replica {
    async fn serve_stream(self: &Arc<Self>, call: WriteRebuiltShard, _: Bytes, mut stream: Stream) {
        let result = self.receive_rebuilt_shard(call, &mut stream).await;
        let outcome: DiskOutcome<()> = (self.disk.get_report(), result);
        // If the reply is lost, the next inventory shows the shard.
        let _ = stream.sender.send_frame(encode_value(&outcome), &[]).await;
    }
}
