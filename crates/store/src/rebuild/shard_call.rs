//! Both sides of writing a rebuilt shard.
//!
//! The part is already committed on other disks, so unlike a new attempt the shard needs no second
//! phase: the disk commits it as soon as it has every byte.

use std::time::Duration;

use barrow_disk::{DiskError, IoClass};
use barrow_erasure::PartLayout;
use barrow_rpc::Stream;
use barrow_types::encoding::encode_value;
use barrow_types::{DiskId, PartInfo, UploadRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::local_disks::LocalDisk;
use crate::routing::{DiskOutcome, StreamCall};
use crate::{CallError, Store};

const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds the time that the sender may spend on a stalled source and on a stalled other target.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(120);

/// Later frames carry the shard's bytes. The reply is one frame with a [`DiskOutcome`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WriteRebuiltShard {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub class: IoClass,
}

impl WriteRebuiltShard {
    async fn receive_shard(self, disk: &LocalDisk, stream: &mut Stream) -> Result<(), DiskError> {
        let Self { upload, part, class } = self;
        let expected_length = PartLayout::new(part.size).get_shard_length();
        let mut writer =
            disk.create_received_shard(upload, part.number, part.version, expected_length, class)?;
        let mut length = 0;
        while length < expected_length
            && let Ok(Ok(Some(frame))) =
                timeout(RECEIVE_TIMEOUT, stream.receiver.receive_frame()).await
        {
            length += frame.payload.len() as u64;
            writer.append(frame.payload).await?;
        }
        if length != expected_length {
            let argument = format!("shard length {length}, expected {expected_length}");
            return Err(DiskError::InvalidArgument(argument));
        }
        writer.stage(part.clone()).await?.commit().await?;
        disk.ledger.record_rebuilt_shard(upload, part.number, length);
        Ok(())
    }
}

impl StreamCall for WriteRebuiltShard {
    const METHOD: &str = "rebuild.shard";

    async fn serve_stream(self, _: &Store, disk: &LocalDisk, _: Bytes, mut stream: Stream) {
        let result = self.receive_shard(disk, &mut stream).await;
        let outcome: DiskOutcome<()> = (disk.get_report(), result);
        // If the reply is lost, the next inventory shows the shard.
        let _ = stream.sender.send_frame(encode_value(&outcome), &[]).await;
    }
}

/// The sending side. After a failure it ignores further blocks.
pub(super) struct RebuiltShardWriter<'a> {
    store: &'a Store,
    disk: DiskId,
    stream: Result<Stream, CallError>,
}

impl<'a> RebuiltShardWriter<'a> {
    pub async fn open_stream(store: &'a Store, disk: DiskId, call: WriteRebuiltShard) -> Self {
        Self { store, disk, stream: store.open_disk_stream(disk, call, &[]).await }
    }

    pub fn has_failed(&self) -> bool {
        self.stream.is_err()
    }

    pub async fn send_blocks(&mut self, blocks: &[Bytes]) {
        let Ok(stream) = &mut self.stream else { return };
        match timeout(SEND_TIMEOUT, stream.sender.send_frame(Bytes::new(), blocks)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => self.stream = Err(error.into()),
            Err(_) => self.stream = Err(CallError::Timeout),
        }
    }

    /// Returns whether the disk confirmed that it committed the shard.
    pub async fn wait_for_commit(self) -> bool {
        let Self { store, disk, stream } = self;
        let outcome = async { store.receive_disk_outcome(disk, stream?).await }.await;
        if let Err(error) = &outcome {
            let disk = store.map.get_disk_name(disk);
            tracing::debug!(disk, %error, "a rebuilt shard was not committed");
        }
        outcome.is_ok()
    }
}
