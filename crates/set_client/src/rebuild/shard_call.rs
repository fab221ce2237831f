//! Sends a rebuilt shard to its disk.
//!
//! The part is already committed on other disks, so unlike a new attempt the shard needs no second
//! phase: the disk commits it as soon as it has every byte.

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use barrow_erasure::PartLayout;
use barrow_protocol::messages::{KEEP_ALIVE_INTERVAL, WriteRebuiltShard};
use barrow_rpc::Stream;
use barrow_types::{MemberIndex, MemberSet};
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::client::SetClient;
use crate::error::CallError;

const SEND_TIMEOUT: Duration = Duration::from_secs(30);

struct ShardStream {
    stream: Result<Stream, CallError>,
    /// The bytes of the shard that have not been sent.
    remaining_length: u64,
}

impl ShardStream {
    async fn send_blocks(&mut self, blocks: &[Bytes]) {
        let Ok(stream) = &mut self.stream else { return };
        match timeout(SEND_TIMEOUT, stream.sender.send_frame(Bytes::new(), blocks)).await {
            Ok(Ok(())) => {
                self.remaining_length -= blocks.iter().map(|it| it.len() as u64).sum::<u64>()
            }
            Ok(Err(error)) => self.stream = Err(error.into()),
            Err(_) => self.stream = Err(CallError::Timeout),
        }
    }
}

/// The sending side. After a failure it ignores further blocks.
pub struct RebuiltShardWriter<'a> {
    set: &'a SetClient,
    member: MemberIndex,
    stream: Arc<Mutex<ShardStream>>,
    /// Shows the disk that this node is not paused while it waits for sources or other targets.
    _keep_alive: BoxFuture<'static, ()>,
}

impl<'a> RebuiltShardWriter<'a> {
    pub async fn open_stream(
        set: &'a SetClient,
        member: MemberIndex,
        call: WriteRebuiltShard,
    ) -> Self {
        let remaining_length = PartLayout::new(call.part.size).get_shard_length();
        let stream = set.open_stream(member, call, &[]).await;
        let stream = Arc::new(Mutex::new(ShardStream { stream, remaining_length }));
        let keep_alive = set.environment.spawn_scoped(send_empty_frames(stream.clone()));
        Self { set, member, stream, _keep_alive: Box::pin(keep_alive) }
    }

    pub fn has_failed(&self) -> bool {
        self.stream.try_lock().is_ok_and(|it| it.stream.is_err())
    }

    pub(crate) async fn send_blocks(&mut self, blocks: &[Bytes]) {
        self.stream.lock().await.send_blocks(blocks).await;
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
        let Self { set, member, .. } = self;
        let stream = replace(&mut self.stream.lock().await.stream, Err(CallError::Timeout));
        let outcome = async { set.receive_disk_outcome(member, stream?).await }.await;
        if let Err(error) = &outcome {
            let disk = set.get_member_name(member);
            tracing::debug!(disk, %error, "a rebuilt shard was not committed");
        }
        outcome.is_ok().then_some(member)
    }
}

async fn send_empty_frames(stream: Arc<Mutex<ShardStream>>) {
    loop {
        sleep(KEEP_ALIVE_INTERVAL).await;
        let mut stream = stream.lock().await;
        if stream.remaining_length == 0 {
            return;
        }
        stream.send_blocks(&[]).await;
    }
}
