//! Both sides of reading a byte range of one shard.

use std::ops::Range;
use std::time::Duration;

use barrow_buffer::FileBytes;
use barrow_disk::{DiskError, IoClass};
use barrow_rpc::{MAX_PAYLOAD_SIZE, Stream};
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{DiskId, PartInfo, UploadRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::window::Window;
use crate::local_disks::LocalDisk;
use crate::routing::{DiskOutcome, StreamCall};
use crate::{CallError, Store};

/// Long, because hedging handles a slow disk whenever another one can replace it.
const REPLY_TIMEOUT: Duration = Duration::from_secs(50);

/// The reply is one frame: a [`DiskOutcome`] and the bytes. Ending the stream cancels the read.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadShard {
    upload: UploadRef,
    part: PartInfo,
    range: Range<u64>,
    class: IoClass,
}

impl ReadShard {
    async fn read_range(self, disk: &LocalDisk) -> Result<FileBytes, DiskError> {
        let Self { upload, part, range, class } = self;
        if range.is_empty() || range.end - range.start > MAX_PAYLOAD_SIZE as u64 {
            return Err(DiskError::InvalidArgument(format!("shard range {range:?}")));
        }
        disk.read_shard(upload, &part, range, class).await
    }
}

impl StreamCall for ReadShard {
    const METHOD: &str = "read.shard";

    async fn serve_stream(self, _: &Store, disk: &LocalDisk, _: Bytes, mut stream: Stream) {
        let result = tokio::select! {
            biased;
            result = self.read_range(disk) => result,
            _ = stream.receiver.receive_frame() => return,
        };
        let status = result.as_ref().map(drop).map_err(DiskError::clone);
        let outcome: DiskOutcome<()> = (disk.get_report(), status);
        let payload = result.unwrap_or(FileBytes::Copied(Bytes::new()));
        // A failure means that the reader no longer needs the reply.
        let _ = stream.sender.send_file_frame(encode_value(&outcome), payload).await;
    }
}

impl Store {
    /// Reads the blocks of `window` from `disk`, and verifies their length and checksums.
    pub(super) async fn read_verified_shard(
        &self,
        disk: DiskId,
        window: &Window,
        class: IoClass,
    ) -> Result<Bytes, CallError> {
        let Window { upload, part, .. } = window.clone();
        let shard_index = part.version.get_shard_index(self.map.locate_disk(disk).1);
        let call = ReadShard { upload, part, range: window.get_shard_range(), class };
        let stream = self.open_disk_stream(disk, call, &[]).await?;
        let blocks = self.receive_disk_outcome(disk, stream).await?;

        if blocks.len() != window.get_shard_length() {
            return Err(DiskError::Corrupt(format!("the length of shard {shard_index}")).into());
        }
        match window.get_identity().verify_blocks(shard_index, window.get_stripes().start, &blocks)
        {
            Ok(()) => Ok(blocks),
            Err(block) => {
                let name = format!("block {} of shard {shard_index}", block.stripe_index);
                Err(DiskError::Corrupt(name).into())
            }
        }
    }

    /// Receives a frame whose header is a [`DiskOutcome`], informs disk health, and returns the
    /// frame's payload.
    pub(crate) async fn receive_disk_outcome(
        &self,
        disk: DiskId,
        mut stream: Stream,
    ) -> Result<Bytes, CallError> {
        let receiving = async {
            let frame = timeout(REPLY_TIMEOUT, stream.receiver.receive_frame()).await;
            let frame =
                frame.map_err(|_| CallError::Timeout)??.ok_or(CallError::DiskUnavailable)?;
            let (report, result): DiskOutcome<()> = decode_value("shard reply", &frame.header)?;
            self.record_disk_report(disk, &report);
            result?;
            Ok(frame.payload)
        };
        receiving.await.inspect_err(|error| self.record_disk_error(disk, error))
    }
}
