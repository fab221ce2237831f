//! Writes a shard to a second file when its first write straggles on an otherwise idle disk.
//!
//! A busy disk hides a straggler behind other work. An idle disk does not: then the straggler is
//! what a part or a Complete waits for, and a second write costs nothing. Only shards that are
//! still in memory are hedged, so a hedge reads nothing.

use std::time::Duration;

use barrow_disk::{DiskResult, IoClass, ShardWriter, StagedShard};
use barrow_erasure::STORED_BLOCK_SIZE;
use barrow_types::PartInfo;
use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::messages::ShardTarget;
use crate::local_disks::LocalDisk;

/// A stalled disk looks idle too, so its hedges need a bound.
pub(super) const MAX_HEDGES_PER_DISK: usize = 8;
/// A writer retains this many bytes, which is about what it buffers for one extent anyway.
const MAX_RETAINED_BYTES: usize = 2 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A disk is idle when it has finished no transfer in the time that this many shards take.
const IDLE_SHARD_COUNT: f64 = 3.0;

/// A [`ShardWriter`] that hedges its writes.
pub(super) struct HedgedWriter<'a> {
    writer: ShardWriter,
    hedge: Hedge<'a>,
}

struct Hedge<'a> {
    disk: &'a LocalDisk,
    target: ShardTarget,
    permits: &'a Semaphore,
    /// Every byte of the shard so far, or `None` if it is too long to hedge.
    chunks: Option<Vec<Bytes>>,
}

impl<'a> HedgedWriter<'a> {
    /// Each running hedge holds one of `permits`.
    pub fn new(
        disk: &'a LocalDisk,
        target: ShardTarget,
        permits: &'a Semaphore,
    ) -> DiskResult<Self> {
        let chunks = (target.length <= MAX_RETAINED_BYTES as u64).then(Vec::new);
        let hedge = Hedge { disk, target, permits, chunks };
        Ok(Self { writer: hedge.create_writer()?, hedge })
    }

    pub async fn append_chunk(&mut self, chunk: Bytes) -> DiskResult<()> {
        if let Some(chunks) = &mut self.hedge.chunks {
            chunks.push(chunk.clone());
        }
        self.writer = tokio::select! {
            biased;
            result = self.writer.append(chunk) => return result,
            Some((writer, _)) = self.hedge.rewrite_chunks() => writer,
        };
        Ok(())
    }

    pub async fn stage_shard(self, part: &PartInfo) -> DiskResult<StagedShard> {
        let second_file = async {
            let (writer, _permit) = self.hedge.rewrite_chunks().await?;
            writer.stage(part.clone()).await.ok()
        };
        tokio::select! {
            biased;
            result = self.writer.stage(part.clone()) => result,
            Some(staged) = second_file => Ok(staged),
        }
    }
}

impl Hedge<'_> {
    fn create_writer(&self) -> DiskResult<ShardWriter> {
        let ShardTarget { upload, number, version, length } = self.target;
        self.disk.create_shard(upload, number, version, Some(length), IoClass::Client)
    }

    /// Once the disk is idle, returns a second writer with the same content as the first.
    async fn rewrite_chunks(&self) -> Option<(ShardWriter, SemaphorePermit<'_>)> {
        let chunks = self.chunks.as_ref()?;
        let permit = self.wait_until_idle().await;
        metrics::counter!("barrow_write_hedged_shards_total").increment(1);
        let mut writer = self.create_writer().ok()?;
        for chunk in chunks {
            writer.append(chunk.clone()).await.ok()?;
        }
        Some((writer, permit))
    }

    async fn wait_until_idle(&self) -> SemaphorePermit<'_> {
        let (started_at, mut interval) = (Instant::now(), CHECK_INTERVAL);
        loop {
            sleep(interval).await;
            let load = self.disk.get_report().load;
            // The checks thin out, because on a saturated disk every writer makes them.
            interval = (started_at.elapsed() / 4).clamp(CHECK_INTERVAL, 4 * CHECK_INTERVAL);
            let Some(write_rate) = load.write_rate else { continue };
            let read_age = load.read_rate.map_or(Duration::MAX, |rate| rate.age);
            let idle_time = started_at.elapsed().min(write_rate.age).min(read_age);
            let idle_bytes = idle_time.as_secs_f64() * write_rate.bytes_per_second as f64;
            // When many writes wait, the whole device has paused, and hedges would wait too.
            let max_backlog_bytes =
                MAX_HEDGES_PER_DISK as u64 * 2 * self.target.length.max(STORED_BLOCK_SIZE as u64);
            if idle_time >= CHECK_INTERVAL
                && load.backlog_bytes <= max_backlog_bytes
                && idle_bytes >= IDLE_SHARD_COUNT * self.target.length as f64
                && let Ok(permit) = self.permits.try_acquire()
            {
                return permit;
            }
        }
    }
}
