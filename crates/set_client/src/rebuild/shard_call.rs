//! Sends a rebuilt shard to its disk.
//!
//! The part is already committed on other disks, so unlike a new attempt the shard needs no second
//! phase: the disk commits it as soon as it has every byte.

use std::time::Duration;

use barrow_protocol::messages::WriteRebuiltShard;
use barrow_rpc::Stream;
use barrow_types::{MemberIndex, MemberSet};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;

use crate::client::SetClient;
use crate::error::CallError;

const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// The sending side. After a failure it ignores further blocks.
pub struct RebuiltShardWriter<'a> {
    set: &'a SetClient,
    member: MemberIndex,
    stream: Result<Stream, CallError>,
}

impl<'a> RebuiltShardWriter<'a> {
    pub async fn open_stream(
        set: &'a SetClient,
        member: MemberIndex,
        call: WriteRebuiltShard,
    ) -> Self {
        Self { set, member, stream: set.open_stream(member, call, &[]).await }
    }

    pub fn has_failed(&self) -> bool {
        self.stream.is_err()
    }

    pub(crate) async fn send_blocks(&mut self, blocks: &[Bytes]) {
        let Ok(stream) = &mut self.stream else { return };
        match timeout(SEND_TIMEOUT, stream.sender.send_frame(Bytes::new(), blocks)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => self.stream = Err(error.into()),
            Err(_) => self.stream = Err(CallError::Timeout),
        }
    }

    /// Returns the members that confirmed that they committed their shard.
    pub(crate) async fn wait_for_commits(writers: Vec<Self>) -> MemberSet {
        join_all(writers.into_iter().map(Self::wait_for_commit))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    async fn wait_for_commit(self) -> Option<MemberIndex> {
        let Self { set, member, stream } = self;
        let outcome = async { set.receive_disk_outcome(member, stream?).await }.await;
        if let Err(error) = &outcome {
            let disk = set.get_member_name(member);
            tracing::debug!(disk, %error, "a rebuilt shard was not committed");
        }
        outcome.is_ok().then_some(member)
    }
}
