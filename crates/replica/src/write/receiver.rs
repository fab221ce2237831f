//! The disk's end of a shard stream.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::{DiskError, DiskResult, Inventory, MeteredShard};
use barrow_protocol::messages::{
    CancelShard, Command, DeferralRequest, Progress, ReadInventory, ReadPartInventory, Record,
    ShardReply, ShardTarget, StoreRecord, WriteShard,
};
use barrow_protocol::versions::{
    PUT_OBJECT_COUNTER, PartState, describe_abandonment, find_highest_other, may_commit,
    needs_refusals,
};
use barrow_rpc::{RpcError, Stream};
use barrow_set_client::CallError;
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{PartVersion, WRITE_QUORUM};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use tokio::time::{sleep, timeout};

use super::hedge::HedgedWriter;
use crate::handler::{DiskHandler, StreamHandler};
use crate::replica::Replica;
use crate::state::IncomingShard;

/// Ends the stream of a gateway that is paused or cut off. It is long because its part can
/// still succeed afterwards.
const FRAME_TIMEOUT: Duration = Duration::from_mins(5);
/// A stream that is silent for this long ends if its shard can be rebuilt instead.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A stream without a frame for this long waits for a slow client, and releases its memory.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

impl DiskHandler<CancelShard> for Replica {
    async fn handle_call(self: &Arc<Self>, call: CancelShard) -> DiskResult<()> {
        if let Some(shard) = self.incoming_shards.lock().get(&call.version) {
            shard.handle.abort();
        }
        Ok(())
    }
}

impl StreamHandler<WriteShard> for Replica {
    async fn serve_stream(self: &Arc<Self>, call: WriteShard, payload: Bytes, stream: Stream) {
        let key = call.target.version;
        let (handle, registration) = AbortHandle::new_pair();
        let ShardTarget { upload, signed_at, .. } = call.target;
        let is_awaited = Arc::<AtomicBool>::default();
        let shard = IncomingShard { upload, signed_at, handle, is_awaited: is_awaited.clone() };
        self.incoming_shards.lock().insert(key, shard);
        self.activity.record_shard_start();
        let is_part = key.counter != PUT_OBJECT_COUNTER
            && matches!(call.command, Command::Open | Command::Commit);
        self.active_uploads.lock().record_shard_start(upload.register, is_part);

        let mut receiver = ShardReceiver {
            replica: self,
            target: call.target,
            is_part,
            stream,
            is_awaited: &is_awaited,
            deferral_request: None,
        };
        let result =
            Abortable::new(receiver.write_shard(call.command, payload), registration).await;
        self.incoming_shards.lock().remove(&key);
        if receiver.deferral_request.is_some() {
            self.hint_offers.lock().record_deferral(call.target.length);
        }
        if is_part {
            let report = self.disk.get_report();
            self.active_uploads.lock().record_part_end(upload.register, &report);
        }
        if let Ok(Err(CallError::Disk(error))) = result {
            // If this fails too, the gateway has ended the stream and needs no cause.
            let _ = receiver.send_reply(Err(error)).await;
        }
    }
}

struct ShardReceiver<'a> {
    replica: &'a Replica,
    target: ShardTarget,
    /// False for a PutObject.
    is_part: bool,
    stream: Stream,
    is_awaited: &'a AtomicBool,
    /// Present until the whole shard has arrived.
    deferral_request: Option<DeferralRequest>,
}

impl ShardReceiver<'_> {
    async fn write_shard(
        &mut self,
        mut command: Command,
        mut payload: Bytes,
    ) -> Result<(), CallError> {
        let ShardTarget { upload, number, version, length, .. } = self.target;
        if let Command::Commit = command {
            return self.report_commit().await;
        }
        let (meter, delay) = self.replica.disk.announce_shard(length);
        if self.is_part {
            self.replica.activity.attempted_uploads.lock().insert(upload);
        }
        self.replica.check_space(self.is_part.then_some(upload), &meter)?;
        // The shard is registered before the versions are read, so that of two concurrent attempts
        // at least one sees the other.
        let mut writer = HedgedWriter::new(self.replica, self.target, self.is_awaited)?;
        if let Command::Open = command {
            let part_state = match self.is_part {
                true => meter.measure_wait(self.read_part_state()).await?,
                false => PartState::default(),
            };
            let highest_other = find_highest_other(&part_state.inventory, number, version);
            self.report_opening(part_state, delay).await?;
            (command, payload) = self.receive_data(&mut writer).await?;
            // The gateway drops this stream too, but may have sent all of its frames already.
            if !may_commit(version, highest_other) {
                return Ok(());
            }
        }
        while let Command::Append = command {
            if !payload.is_empty() {
                self.append_chunk(&mut writer, &meter, payload).await?;
            }
            (command, payload) = self.receive_data(&mut writer).await?;
        }
        let (Command::Stage(part) | Command::StageAndCommit(part)) = &command else {
            return Err(describe_unexpected(&command));
        };
        self.append_chunk(&mut writer, &meter, payload).await?;
        if let Some(request) = self.deferral_request.take() {
            self.replica.hint_offers.lock().record_refused_deferral(request, length);
        }
        let staging = meter.measure_wait(writer.stage_shard(part));
        let staged = if let Command::Stage(_) = command {
            let staged = staging.await?;
            self.send_reply(Ok(Progress::Staged)).await?;
            match self.receive_command().await?.0 {
                Command::Commit => staged,
                other => return Err(describe_unexpected(&other)),
            }
        } else {
            // A gateway that ends the stream has given up, and writing the shards of abandoned
            // attempts would delay their retries. One that vanishes may have acknowledged the part.
            tokio::select! {
                biased;
                staged = staging => staged?,
                Ok(None) = self.stream.receiver.receive_frame() => return Ok(()),
            }
        };
        meter.measure_wait(staged.commit()).await?;
        meter.record_commit();
        if let Some(Err(error)) = self.stream.receiver.receive_frame().now_or_never() {
            return Err(self.record_lost_gateway(error.into()).await);
        }
        self.report_commit().await
    }

    async fn append_chunk(
        &self,
        writer: &mut HedgedWriter<'_>,
        meter: &MeteredShard,
        chunk: Bytes,
    ) -> DiskResult<()> {
        let size = chunk.len() as u64;
        meter.measure_wait(writer.append_chunk(chunk)).await?;
        meter.record_append(size, writer.get_buffered_bytes());
        self.replica.hint_offers.lock().record_client_bytes(size);
        Ok(())
    }

    async fn read_part_state(&self) -> DiskResult<PartState> {
        let ShardTarget { upload, number, version, .. } = self.target;
        self.replica.copy_deferred_markers(upload).await?;
        let mut inventory = self.replica.disk.get_part_inventory(upload, number).await?;
        if needs_refusals(version) && has_other_stream(&inventory, version) {
            return Err(DiskError::InvalidArgument("the attempt has had a stream before".into()));
        }
        inventory.in_progress.retain(|(_, other)| other.attempt_id != version.attempt_id);
        if inventory.in_progress.is_empty() {
            return Ok(PartState { inventory, signing_times: Vec::new() });
        }
        let find_signing_time = |&(_, other): &(_, PartVersion)| {
            let incoming = self.replica.incoming_shards.lock();
            Some((other, incoming.get(&other)?.signed_at?))
        };
        let signing_times = inventory.in_progress.iter().filter_map(find_signing_time).collect();
        // An attempt that has committed in the meantime has left its time in its file name.
        let in_progress = inventory.in_progress;
        let inventory = Inventory {
            in_progress,
            ..self.replica.disk.get_part_inventory(upload, number).await?
        };
        Ok(PartState { inventory, signing_times })
    }

    async fn report_opening(
        &mut self,
        part_state: PartState,
        delay: Duration,
    ) -> Result<(), CallError> {
        let report = self.replica.disk.get_report();
        self.deferral_request = self.replica.hint_offers.lock().request_deferral(report.writes);
        // A PutObject is published at once, so a hint would be too late to make this disk a holder.
        let payload = self.deferral_request.as_ref().filter(|_| self.is_part).map(encode_value);
        let reply: ShardReply =
            (report, Ok(Progress::Opened { part_state: Box::new(part_state), delay }));
        Ok(self.stream.sender.send_frame(encode_value(&reply), payload.as_slice()).await?)
    }

    async fn report_commit(&mut self) -> Result<(), CallError> {
        let ShardTarget { upload, number, version, .. } = self.target;
        let inventory = self.replica.disk.get_part_inventory(upload, number).await?;
        let part = inventory.committed.iter().find(|part| part.version == version);
        let part = part.ok_or(DiskError::NotFound)?;
        let is_overtaken = barrow_protocol::versions::is_overtaken(&inventory, part);
        let starts = self.replica.extend_catch_up(WRITE_QUORUM).await?;
        self.send_reply(Ok(Progress::Committed { is_overtaken, starts })).await
    }

    /// Receives the command that continues the shard of `writer`.
    async fn receive_data(
        &mut self,
        writer: &mut HedgedWriter<'_>,
    ) -> Result<(Command, Bytes), CallError> {
        let mut receiving = pin!(self.receive_command());
        loop {
            match timeout(IDLE_INTERVAL, &mut receiving).await {
                Ok(result) => return result,
                Err(_) => writer.release_memory().await?,
            }
        }
    }

    async fn receive_command(&mut self) -> Result<(Command, Bytes), CallError> {
        let result = tokio::select! {
            biased;
            result = self.stream.receiver.receive_frame() => result.map_err(CallError::from),
            _ = timeout(FRAME_TIMEOUT, wait_until_rebuildable(self.replica, &self.target)) => {
                Err(CallError::Timeout)
            }
        };
        let frame = match result {
            Ok(frame) => frame.ok_or(RpcError::Disconnected)?,
            Err(error) => return Err(self.record_lost_gateway(error).await),
        };
        Ok((decode_value("shard command", &frame.header)?, frame.payload))
    }

    /// Stores the refusal of a first attempt whose stream has failed with `error`, and returns that.
    /// The caller must still have the shard registered or committed, and must not report a commit.
    async fn record_lost_gateway(&self, error: CallError) -> CallError {
        let (ShardTarget { upload, number, version, .. }, disk) = (self.target, &self.replica.disk);
        if needs_refusals(version) {
            // Without the refusal, status only reports the attempt as a possible loss.
            _ = disk.store_refusal(upload, describe_abandonment(number, version)).await;
        }
        error
    }

    async fn send_reply(&mut self, result: Result<Progress, DiskError>) -> Result<(), CallError> {
        let reply: ShardReply = (self.replica.disk.get_report(), result);
        Ok(self.stream.sender.send_frame(encode_value(&reply), &[]).await?)
    }
}

/// Returns once 8 members have committed the attempt `target`, but not before [`SILENCE_TIMEOUT`].
/// Its gateway then has every frame, and an open stream would only keep others from rebuilding.
async fn wait_until_rebuildable(replica: &Replica, target: &ShardTarget) {
    loop {
        sleep(SILENCE_TIMEOUT).await;
        if Box::pin(replica.set.is_committed(target)).await {
            return;
        }
    }
}

/// Returns whether the attempt `version` has or had a second stream on this disk. One of them could
/// store a refusal although the other's commit counts.
fn has_other_stream(inventory: &Inventory, version: PartVersion) -> bool {
    let stored = inventory.committed.iter().chain(&inventory.refusals).map(|part| part.version);
    let versions = stored.chain(inventory.in_progress.iter().map(|&(_, other)| other));
    versions.filter(|&other| other == version).count() > 1
}

fn describe_unexpected(command: &Command) -> CallError {
    DiskError::InvalidArgument(format!("shard command {command:?} is out of order")).into()
}

impl DiskHandler<StoreRecord> for Replica {
    async fn handle_call(self: &Arc<Self>, call: StoreRecord) -> DiskResult<Option<StartVector>> {
        if let Some(commits) = call.commits
            && !commits.has_quorum(&self.disk.get_registers().get_starts()?)
        {
            return Ok(None);
        }
        match call.record {
            Record::Markers(mut parts) if parts.len() == 1 => {
                self.disk.commit_marker(call.upload, parts.remove(0)).await?
            }
            Record::Markers(parts) => self.disk.store_markers(call.upload, parts).await?,
            Record::Refusal(part) => self.disk.store_refusal(call.upload, part).await?,
        }
        self.extend_catch_up(call.quorum_size).await.map(Some)
    }
}

impl DiskHandler<ReadInventory> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadInventory) -> DiskResult<Inventory> {
        self.copy_deferred_markers(call.0).await?;
        self.disk.get_inventory(call.0).await
    }
}

impl DiskHandler<ReadPartInventory> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadPartInventory) -> DiskResult<Inventory> {
        self.copy_deferred_markers(call.upload).await?;
        self.disk.get_part_inventory(call.upload, call.number).await
    }
}
