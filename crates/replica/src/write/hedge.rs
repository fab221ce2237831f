//! Writes a shard to a second file when its first write straggles.
//!
//! A straggler costs nothing until something waits for it, and a hedge costs one more write. So a
//! write is hedged only if the disk has spare capacity, or if Complete is waiting for the shard.
//! Only shards that are still in memory are hedged, so a hedge reads nothing.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use barrow_disk::{DiskResult, IoClass, ShardPurpose, ShardWriter, StagedShard};
use barrow_erasure::STORED_BLOCK_SIZE;
use barrow_protocol::messages::ShardTarget;
use barrow_types::{PartInfo, UploadRef};
use bytes::Bytes;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep};

use crate::replica::Replica;
use crate::state::{MAX_HEDGES_PER_DISK, WriteTimes};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A hard disk can take this long to commit even a small group.
const MIN_GROUP_IDLE_TIME: Duration = Duration::from_millis(200);
/// A write that is this quick shows that its disk has capacity to spare.
const UNQUEUED_LATENCY: Duration = Duration::from_millis(20);
/// A disk is idle when it has finished no transfer in the time that this many shards take.
const IDLE_SHARD_COUNT: f64 = 3.0;

impl Replica {
    /// Tells the unfinished shards of `upload` that its publication waits for them.
    pub(crate) fn expedite_shards(&self, upload: UploadRef) {
        for shard in self.incoming_shards.lock().values().filter(|shard| shard.upload == upload) {
            shard.is_awaited.store(true, Relaxed);
        }
    }
}

/// A [`ShardWriter`] that hedges its writes.
pub struct HedgedWriter<'a> {
    writer: ShardWriter,
    hedge: Hedge<'a>,
}

struct Hedge<'a> {
    replica: &'a Replica,
    target: ShardTarget,
    is_awaited: &'a AtomicBool,
    created_at: Instant,
    /// Every byte of the shard so far, or `None` if the writer does not keep them in memory.
    chunks: Option<Vec<Bytes>>,
}

impl<'a> HedgedWriter<'a> {
    /// `is_awaited` is set when Complete starts to wait for the shard.
    pub fn new(
        replica: &'a Replica,
        target: ShardTarget,
        is_awaited: &'a AtomicBool,
    ) -> DiskResult<Self> {
        let chunks = (target.length <= ShardWriter::MAX_SINGLE_WRITE_SIZE).then(Vec::new);
        let hedge = Hedge { replica, target, is_awaited, created_at: Instant::now(), chunks };
        Ok(Self { writer: hedge.create_writer()?, hedge })
    }

    pub(crate) async fn append_chunk(&mut self, chunk: Bytes) -> DiskResult<()> {
        if let Some(chunks) = &mut self.hedge.chunks {
            chunks.push(chunk.clone());
        }
        self.writer.append(chunk).await?;
        self.drop_written_chunks();
        Ok(())
    }

    /// See [`ShardWriter::release_memory`].
    pub(crate) async fn release_memory(&mut self) -> DiskResult<()> {
        self.writer.release_memory().await?;
        self.drop_written_chunks();
        Ok(())
    }

    /// The chunks share the memory of the writer's buffer, and must not keep it from being freed.
    fn drop_written_chunks(&mut self) {
        self.hedge.chunks.take_if(|_| !self.writer.is_fully_buffered());
    }

    pub(crate) fn get_buffered_bytes(&self) -> u64 {
        self.writer.get_buffered_bytes()
    }

    pub(crate) async fn stage_shard(self, part: &PartInfo) -> DiskResult<StagedShard> {
        let (created_at, started_at) = (self.hedge.created_at, Instant::now());
        tokio::select! {
            biased;
            result = self.writer.stage(part.clone()) => {
                let times = WriteTimes { created_at, started_at, latency: started_at.elapsed() };
                *self.hedge.replica.hedging.last_staged.lock() = Some(times);
                result
            }
            Some(staged) = self.hedge.run_hedges(part) => Ok(staged),
        }
    }
}

impl Hedge<'_> {
    fn create_writer(&self) -> DiskResult<ShardWriter> {
        let ShardTarget { upload, number, version, length, .. } = self.target;
        let writer = self.replica.create_received_shard(
            upload,
            number,
            version,
            length,
            IoClass::Client,
            ShardPurpose::NewData,
        )?;
        Ok(writer.with_creation_time(self.created_at))
    }

    /// Once a hedge is due, stages the shard in a second file, and in a third if that straggles
    /// too.
    async fn run_hedges(&self, part: &PartInfo) -> Option<StagedShard> {
        let chunks = self.chunks.as_ref()?;
        let _permit = self.wait_until_due().await;
        let second_hedge = async {
            let _permit = self.wait_until_due().await;
            self.stage_copy(chunks, part).await
        };
        tokio::select! {
            biased;
            staged = self.stage_copy(chunks, part) => staged,
            Some(staged) = second_hedge => Some(staged),
        }
    }

    async fn stage_copy(&self, chunks: &[Bytes], part: &PartInfo) -> Option<StagedShard> {
        metrics::counter!("barrow_write_hedged_shards_total").increment(1);
        let mut writer = self.create_writer().ok()?;
        for chunk in chunks {
            writer.append(chunk.clone()).await.ok()?;
        }
        writer.stage(part.clone()).await.ok()
    }

    async fn wait_until_due(&self) -> SemaphorePermit<'_> {
        let (started_at, mut later_write) = (Instant::now(), None::<WriteTimes>);
        loop {
            // The check interval grows, because on a saturated disk every writer makes them.
            sleep((started_at.elapsed() / 4).clamp(CHECK_INTERVAL, 4 * CHECK_INTERVAL)).await;
            let is_due = self.is_disk_idle(started_at.elapsed())
                || later_write.is_some_and(|other| {
                    other.latency < UNQUEUED_LATENCY || self.is_awaited.load(Relaxed)
                });
            if is_due && let Ok(permit) = self.replica.hedging.permits.try_acquire() {
                return permit;
            }
            // The disk writes its oldest shard first, so an overtaken write is not just queued.
            let last_staged = *self.replica.hedging.last_staged.lock();
            let is_later = |other: &WriteTimes| {
                other.created_at > self.created_at && other.started_at > started_at
            };
            later_write = last_staged.filter(is_later).or(later_write);
        }
    }

    /// Returns whether the disk has had nothing but stragglers to do, within the last `wait`.
    fn is_disk_idle(&self, wait: Duration) -> bool {
        let load = self.replica.disk.get_report().load;
        let Some(write_rate) = load.write_rate else { return false };
        let read_age = load.read_rate.map_or(Duration::MAX, |rate| rate.age);
        let idle_time = wait.min(write_rate.age).min(read_age);
        let idle_bytes = idle_time.as_secs_f64() * write_rate.bytes_per_second as f64;
        // When many writes wait, the whole device has paused, and hedges would wait too.
        let waiting_count = load.backlog_bytes / self.target.length.max(STORED_BLOCK_SIZE as u64);
        // A disk that commits in groups reports no write until it has done all that wait.
        let (expected_bytes, min_idle_time) = match self.replica.disk.commits_in_groups() {
            true => (load.backlog_bytes.max(self.target.length), MIN_GROUP_IDLE_TIME),
            false => (self.target.length, CHECK_INTERVAL),
        };
        idle_time >= min_idle_time
            && idle_bytes >= IDLE_SHARD_COUNT * expected_bytes as f64
            && waiting_count <= 2 * MAX_HEDGES_PER_DISK as u64
    }
}
