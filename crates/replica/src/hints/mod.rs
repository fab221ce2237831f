//! Receives hints: the shards that this disk has missed, and that their gateways have kept.

pub(crate) mod offers;

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{DiskError, DiskResult, IoClass, STALL_THRESHOLD, ShardPurpose};
use barrow_erasure::PartLayout;
use barrow_protocol::envelope::DiskOutcome;
use barrow_protocol::messages::{AwaitHints, HintGrant, OfferHints, WriteHint};
use barrow_protocol::versions::is_overtaken;
use barrow_rpc::Stream;
use barrow_types::UploadRef;
use barrow_types::encoding::encode_value;
use bytes::Bytes;
use tokio::time::Instant;

use crate::handler::{DiskHandler, StreamHandler};
use crate::rebuild::receive_shard_chunk;
use crate::replica::Replica;

impl DiskHandler<OfferHints> for Replica {
    async fn handle_call(self: &Arc<Self>, call: OfferHints) -> DiskResult<HintGrant> {
        // Without a recorded offer, Complete can still rebuild these shards into the reserve.
        let report = self.disk.get_report();
        if report.is_full {
            return Err(DiskError::Full);
        }
        Ok(self.hint_offers.lock().record_offer(call, report.into()))
    }
}

impl DiskHandler<AwaitHints> for Replica {
    async fn handle_call(self: &Arc<Self>, call: AwaitHints) -> DiskResult<Option<Duration>> {
        let writes = self.disk.get_report().writes;
        let backlog = self.hint_offers.lock().await_upload(call.upload, call.timeout, writes);
        // Short groups would slow a disk down that has more hints to write.
        if backlog.is_some() && !self.hint_offers.lock().has_waiting_hints(call.upload) {
            self.disk.expedite_commits(call.upload);
        }
        Ok(backlog)
    }
}

impl StreamHandler<WriteHint> for Replica {
    async fn serve_stream(self: &Arc<Self>, call: WriteHint, _: Bytes, mut stream: Stream) {
        let (upload, length) = (call.upload, PartLayout::new(call.part.size).get_shard_length());
        self.hint_offers.lock().start_hint(upload, length, call.is_upload_open);
        let result = self.receive_hint(call, length, &mut stream).await;
        self.hint_offers.lock().finish_hint(upload, length, result.is_ok());
        let outcome: DiskOutcome<()> = (self.disk.get_report(), result);
        // If the reply is lost, the gateway sends the hint again.
        _ = stream.sender.send_frame(encode_value(&outcome), &[]).await;
    }
}

impl Replica {
    /// Returns whether gateways are going to send hints of `upload`. If it `is_urgent`, those may slow
    /// the set down for the next seconds.
    pub fn expect_hints(&self, upload: UploadRef, is_urgent: bool) -> bool {
        let mut offers = self.hint_offers.lock();
        match is_urgent {
            true => offers.prioritize_repair(upload),
            false => offers.expects_hint(upload, None),
        }
    }

    /// Succeeds without a write if the disk has the shard, or that of a later body.
    async fn receive_hint(
        &self,
        WriteHint { upload, part, is_upload_open }: WriteHint,
        length: u64,
        stream: &mut Stream,
    ) -> DiskResult<()> {
        let work = self.hint_rate.start_work();
        let (meter, delay) = self.disk.announce_shard(length);
        // The disk writes its oldest shard first. A head start of one write delay passes the present
        // queue, but cannot starve it.
        let mut created_at = Instant::now();
        if self.hint_offers.lock().is_awaited(upload) {
            meter.expedite_shard();
            created_at = created_at.checked_sub(delay).unwrap_or(created_at);
        }
        let inventory = self.disk.get_part_inventory(upload, part.number).await?;
        if inventory.committed.contains(&part) || is_overtaken(&inventory, &part) {
            return Ok(());
        }
        // As for a rebuilt shard, a crash would otherwise leave damage that nothing records.
        let is_unrecorded = |register| self.repair_listener.has_unrecorded_damage(register);
        if upload.list_registers().into_iter().any(is_unrecorded) {
            return Err(DiskError::Overloaded);
        }
        // The checksums are verified on any transport, because the shard was in memory for long.
        let (class, purpose) = (IoClass::Client, ShardPurpose::NewData);
        let mut writer = (self.disk)
            .create_shard(upload, part.number, part.version, Some(length), class, purpose)?
            .with_block_verification(length)
            .with_creation_time(created_at);
        let mut remaining_length = length;
        while let Some(chunk) =
            receive_shard_chunk(stream, &mut remaining_length, STALL_THRESHOLD).await?
        {
            let size = chunk.len() as u64;
            meter.measure_wait(writer.append(chunk)).await?;
            meter.record_append(size, writer.get_buffered_bytes());
        }
        // A shard without its marker could hide that the attempt was acknowledged, so the marker is
        // durable before the shard is committed.
        let store_marker = async {
            if is_upload_open && !inventory.markers.contains(&part) {
                self.disk.commit_marker(upload, part.clone()).await?;
            }
            Ok(())
        };
        let staging = async { tokio::try_join!(biased; writer.stage(part.clone()), store_marker) };
        let (staged, ()) = meter.measure_wait(staging).await?;
        meter.measure_wait(staged.commit()).await?;
        meter.record_commit();
        work.record_bytes(length);
        self.repair_listener.record_rebuilt_shard(upload, length);
        Ok(())
    }
}
