//! The disk's end of a shard stream.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use barrow_disk::{DiskError, Inventory, StagedShard};
use barrow_rpc::{RpcError, Stream};
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{DiskId, PartInfo, PartVersion, Timestamp, UploadRef, WRITE_QUORUM};
use bytes::Bytes;
use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::hedge::{DiskHedging, HedgedWriter};
use super::messages::{CancelShard, Command, Progress, ShardReply, ShardTarget, WriteShard};
use super::versions::{self, PartSurvey};
use crate::local_disks::LocalDisk;
use crate::routing::{DiskCall, StreamCall};
use crate::{CallError, Store};

/// Ends the stream of a gateway that is paused or cut off. It is long because a frame waits for
/// 2 MiB of a body that may arrive slowly.
const FRAME_TIMEOUT: Duration = Duration::from_mins(5);

/// The streams that this node is receiving.
#[derive(Default)]
pub(super) struct IncomingShards(Mutex<BTreeMap<(DiskId, PartVersion), Arc<IncomingShard>>>);

struct IncomingShard {
    upload: UploadRef,
    signed_at: Option<Timestamp>,
    handle: AbortHandle,
    is_awaited: AtomicBool,
}

impl Store {
    /// Tells the unfinished shards of `upload` on a local disk that its publication waits for them.
    pub(crate) fn expedite_shards(&self, disk: DiskId, upload: UploadRef) {
        let [first, last] = [(0, 0), (u32::MAX, u64::MAX)]
            .map(|(counter, attempt_id)| (disk, PartVersion { counter, attempt_id }));
        for (_, shard) in self.write.incoming.0.lock().range(first..=last) {
            if shard.upload == upload {
                shard.is_awaited.store(true, Relaxed);
            }
        }
    }
}

impl DiskCall for CancelShard {
    const METHOD: &str = "write.cancel";
    type Reply = ();

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<(), DiskError> {
        if let Some(shard) = store.write.incoming.0.lock().get(&(disk.id, self.version)) {
            shard.handle.abort();
        }
        Ok(())
    }
}

impl StreamCall for WriteShard {
    const METHOD: &str = "write.shard";

    async fn serve_stream(self, store: &Store, disk: &LocalDisk, payload: Bytes, stream: Stream) {
        let key = (disk.id, self.target.version);
        let (handle, registration) = AbortHandle::new_pair();
        let is_awaited = AtomicBool::new(false);
        let ShardTarget { upload, signed_at, .. } = self.target;
        let shard = Arc::new(IncomingShard { upload, signed_at, handle, is_awaited });
        store.write.incoming.0.lock().insert(key, shard.clone());
        store.record_shard_start(disk.id, self.target.length);
        let hedging = &store.write.hedging[usize::from(disk.id.index)];
        let mut receiver = ShardReceiver {
            store,
            disk,
            target: self.target,
            stream,
            hedging,
            is_awaited: &shard.is_awaited,
        };
        let result =
            Abortable::new(receiver.write_shard(self.command, payload), registration).await;
        store.write.incoming.0.lock().remove(&key);
        if let Ok(Err(CallError::Disk(error))) = result {
            // If this fails too, the gateway has ended the stream and needs no cause.
            let _ = receiver.send_reply(Err(error)).await;
        }
    }
}

struct ShardReceiver<'a> {
    store: &'a Store,
    disk: &'a LocalDisk,
    target: ShardTarget,
    stream: Stream,
    hedging: &'a DiskHedging,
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
        let mut writer = HedgedWriter::new(self.disk, self.target, self.hedging, self.is_awaited)?;
        if let Command::Open = command {
            let survey = self.survey_part().await?;
            let highest_other = versions::find_highest_other(&survey.inventory, number, version);
            self.send_reply(Ok(Progress::Opened(Box::new(survey)))).await?;
            (command, payload) = self.receive_command().await?;
            // The gateway drops this stream too, but may have sent all of its frames already.
            if !versions::may_commit(version, highest_other) {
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

    async fn survey_part(&self) -> Result<PartSurvey, DiskError> {
        let ShardTarget { upload, number, version, .. } = self.target;
        let mut inventory = self.disk.get_part_inventory(upload, number).await?;
        inventory.in_progress.retain(|(_, other)| other.attempt_id != version.attempt_id);
        if inventory.in_progress.is_empty() {
            return Ok(PartSurvey { inventory, signing_times: Vec::new() });
        }
        let find_signing_time = |&(_, other): &(_, PartVersion)| {
            let incoming = self.store.write.incoming.0.lock();
            Some((other, incoming.get(&(self.disk.id, other))?.signed_at?))
        };
        let signing_times = inventory.in_progress.iter().filter_map(find_signing_time).collect();
        // An attempt that has committed in the meantime has left its time in its file name.
        let in_progress = inventory.in_progress;
        let inventory =
            Inventory { in_progress, ..self.disk.get_part_inventory(upload, number).await? };
        Ok(PartSurvey { inventory, signing_times })
    }

    async fn commit_shard(
        &mut self,
        staged: StagedShard,
        part: &PartInfo,
    ) -> Result<(), CallError> {
        staged.commit().await?;
        let inventory = self.disk.get_part_inventory(self.target.upload, part.number).await?;
        let is_overtaken = versions::is_overtaken(&inventory, part);
        self.store.extend_catch_up(self.disk, WRITE_QUORUM).await?;
        let starts = self.disk.get_registers().get_starts()?;
        self.send_reply(Ok(Progress::Committed { is_overtaken, starts })).await
    }

    async fn receive_command(&mut self) -> Result<(Command, Bytes), CallError> {
        let frame = timeout(FRAME_TIMEOUT, self.stream.receiver.receive_frame()).await;
        let frame = frame.map_err(|_| CallError::Timeout)??.ok_or(RpcError::Disconnected)?;
        Ok((decode_value("shard command", &frame.header)?, frame.payload))
    }

    async fn send_reply(&mut self, result: Result<Progress, DiskError>) -> Result<(), CallError> {
        let reply: ShardReply = (self.disk.get_report(), result);
        Ok(self.stream.sender.send_frame(encode_value(&reply), &[]).await?)
    }
}

fn describe_unexpected(command: &Command) -> CallError {
    DiskError::InvalidArgument(format!("shard command {command:?} is out of order")).into()
}
