//! The disk's end of a shard stream.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_disk::{DiskError, DiskResult, Inventory, StagedShard};
use barrow_protocol::messages::{
    CancelShard, Command, Progress, ReadInventory, Record, ShardReply, ShardTarget, StoreRecord,
    WriteShard,
};
use barrow_protocol::versions::{PartSurvey, find_highest_other, may_commit};
use barrow_rpc::{RpcError, Stream};
use barrow_set_client::CallError;
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{PartInfo, PartVersion, UploadRef, WRITE_QUORUM};
use bytes::Bytes;
use futures::future::{AbortHandle, Abortable};
use tokio::time::timeout;

use super::hedge::HedgedWriter;
use crate::handler::{DiskHandler, StreamHandler};
use crate::replica::Replica;
use crate::state::IncomingShard;

/// Ends the stream of a gateway that is paused or cut off. It is long because a frame waits for
/// 2 MiB of a body that may arrive slowly.
const FRAME_TIMEOUT: Duration = Duration::from_mins(5);

impl Replica {
    /// Tells the unfinished shards of `upload` that its publication waits for them.
    pub(crate) fn expedite_shards(&self, upload: UploadRef) {
        for shard in self.incoming_shards.lock().values().filter(|shard| shard.upload == upload) {
            shard.is_awaited.store(true, Relaxed);
        }
    }
}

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
        let is_awaited = AtomicBool::new(false);
        let ShardTarget { upload, signed_at, .. } = call.target;
        let shard = Arc::new(IncomingShard { upload, signed_at, handle, is_awaited });
        self.incoming_shards.lock().insert(key, shard.clone());
        self.activity.record_shard_start(call.target.length);

        let mut receiver = ShardReceiver {
            replica: self,
            target: call.target,
            stream,
            is_awaited: &shard.is_awaited,
        };
        let result =
            Abortable::new(receiver.write_shard(call.command, payload), registration).await;
        self.incoming_shards.lock().remove(&key);
        if let Ok(Err(CallError::Disk(error))) = result {
            // If this fails too, the gateway has ended the stream and needs no cause.
            let _ = receiver.send_reply(Err(error)).await;
        }
    }
}

struct ShardReceiver<'a> {
    replica: &'a Replica,
    target: ShardTarget,
    stream: Stream,

    is_awaited: &'a AtomicBool,
}

impl ShardReceiver<'_> {
    async fn write_shard(
        &mut self,
        mut command: Command,
        mut payload: Bytes,
    ) -> Result<(), CallError> {
        let ShardTarget { number, version, .. } = self.target;
        // The shard is registered before the versions are read, so that of two concurrent attempts
        // at least one sees the other.
        let mut writer = HedgedWriter::new(self.replica, self.target, self.is_awaited)?;
        if let Command::Open = command {
            let survey = self.survey_part().await?;
            let highest_other = find_highest_other(&survey.inventory, number, version);
            self.send_reply(Ok(Progress::Opened(Box::new(survey)))).await?;
            (command, payload) = self.receive_command().await?;
            // The gateway drops this stream too, but may have sent all of its frames already.
            if !may_commit(version, highest_other) {
                return Ok(());
            }
        }
        while let Command::Append = command {
            writer.append_chunk(payload).await?;
            (command, payload) = self.receive_command().await?;
        }
        let (Command::Stage(part) | Command::StageAndCommit(part)) = &command else {
            return Err(describe_unexpected(&command));
        };
        writer.append_chunk(payload).await?;
        let staging = writer.stage_shard(part);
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
        self.commit_shard(staged, part).await
    }

    async fn survey_part(&self) -> DiskResult<PartSurvey> {
        let ShardTarget { upload, number, version, .. } = self.target;
        let mut inventory = self.replica.disk.get_part_inventory(upload, number).await?;
        inventory.in_progress.retain(|(_, other)| other.attempt_id != version.attempt_id);
        if inventory.in_progress.is_empty() {
            return Ok(PartSurvey { inventory, signing_times: Vec::new() });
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
        Ok(PartSurvey { inventory, signing_times })
    }

    async fn commit_shard(
        &mut self,
        staged: StagedShard,
        part: &PartInfo,
    ) -> Result<(), CallError> {
        staged.commit().await?;
        let inventory =
            self.replica.disk.get_part_inventory(self.target.upload, part.number).await?;
        let is_overtaken = barrow_protocol::versions::is_overtaken(&inventory, part);
        let starts = self.replica.extend_catch_up(WRITE_QUORUM).await?;
        self.send_reply(Ok(Progress::Committed { is_overtaken, starts })).await
    }

    async fn receive_command(&mut self) -> Result<(Command, Bytes), CallError> {
        let frame = timeout(FRAME_TIMEOUT, self.stream.receiver.receive_frame()).await;
        let frame = frame.map_err(|_| CallError::Timeout)??.ok_or(RpcError::Disconnected)?;
        Ok((decode_value("shard command", &frame.header)?, frame.payload))
    }

    async fn send_reply(&mut self, result: Result<Progress, DiskError>) -> Result<(), CallError> {
        let reply: ShardReply = (self.replica.disk.get_report(), result);
        Ok(self.stream.sender.send_frame(encode_value(&reply), &[]).await?)
    }
}

fn describe_unexpected(command: &Command) -> CallError {
    DiskError::InvalidArgument(format!("shard command {command:?} is out of order")).into()
}

impl DiskHandler<StoreRecord> for Replica {
    async fn handle_call(self: &Arc<Self>, call: StoreRecord) -> DiskResult<StartVector> {
        match call.record {
            Record::Markers(parts) => self.disk.store_markers(call.upload, parts).await?,
            Record::Refusal(part) => self.disk.store_refusal(call.upload, part).await?,
        }
        self.extend_catch_up(call.quorum_size).await
    }
}

impl DiskHandler<ReadInventory> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadInventory) -> DiskResult<Inventory> {
        self.disk.get_inventory(call.0).await
    }
}
