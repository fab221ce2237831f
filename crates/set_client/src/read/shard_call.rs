//! Reads a byte range of one shard.

use std::time::Duration;

use barrow_disk_types::{DiskError, IoClass};
use barrow_protocol::envelope::{DiskOutcome, Rejection};
use barrow_protocol::messages::{ReadShard, ReadShardForCopy};
use barrow_rpc::Stream;
use barrow_types::MemberIndex;
use barrow_types::encoding::decode_value;
use bytes::Bytes;
use tokio::time::timeout;

use super::window::Window;
use crate::client::SetClient;
use crate::error::CallError;

/// Long, because hedging handles a slow disk whenever another one can replace it.
const REPLY_TIMEOUT: Duration = Duration::from_secs(50);

impl SetClient {
    /// Reads the blocks of `window` from `member`, and verifies their length and checksums.
    pub(crate) async fn read_verified_shard(
        &self,
        member: MemberIndex,
        window: &Window,
        class: IoClass,
    ) -> Result<Bytes, CallError> {
        let Window { upload, part, .. } = window.clone();
        let shard_index = part.version.get_shard_index(member);
        let range = window.get_shard_range();
        let stream = if class == IoClass::Replication {
            self.open_stream(member, ReadShardForCopy { upload, part, range }, &[]).await?
        } else {
            self.open_stream(member, ReadShard { upload, part, range, class }, &[]).await?
        };
        let blocks = self.receive_disk_outcome(member, stream).await?;

        let name = if blocks.len() != window.get_shard_length() {
            format!("the length of shard {shard_index}")
        } else if let Err(block) =
            window.get_identity().verify_blocks(shard_index, window.get_stripes().start, &blocks)
        {
            format!("block {} of shard {shard_index}", block.stripe_index)
        } else {
            return Ok(blocks);
        };
        self.report_corrupt_shard(member, window.upload, &window.part);
        Err(DiskError::Corrupt(name).into())
    }

    /// Receives a frame whose header is a [`DiskOutcome`], informs disk health, and returns the
    /// frame's payload.
    pub(crate) async fn receive_disk_outcome(
        &self,
        member: MemberIndex,
        mut stream: Stream,
    ) -> Result<Bytes, CallError> {
        let receiving = async {
            let frame = timeout(REPLY_TIMEOUT, stream.receiver.receive_frame()).await;
            let frame =
                frame.map_err(|_| CallError::Timeout)??.ok_or(Rejection::DiskUnavailable)?;
            let (report, result): DiskOutcome<()> = decode_value("shard reply", &frame.header)?;
            self.record_disk_report(member, &report);
            result?;
            Ok(frame.payload)
        };
        receiving.await.inspect_err(|error| self.record_disk_error(member, error))
    }
}
