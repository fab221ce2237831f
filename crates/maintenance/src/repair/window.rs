//! Limits the rebuilds that a disk runs at once by the time that they take.
//!
//! Saturated disks give repair a fixed share, so further rebuilds only lengthen its queues, until their
//! calls time out and their reads are wasted. That share is unknown here: it depends on the clients, the
//! disks and the other members' repair. But a rebuild's duration is proportional to the bytes ahead of it.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A rebuild waits for two cycles of a saturated hard disk, and its calls time out after 50 s.
const TARGET_DURATION: Duration = Duration::from_secs(20);
/// What a shard counts at least, as an allowance for its seeks and streams.
const MIN_SHARD_BYTES: u64 = 128 << 10;
/// What a shard counts at most. A larger one is streamed in extents of this size.
const MAX_SHARD_BYTES: u64 = 8 << 20;
/// One group of a hard disk. A quarter of its shards read, within the node's memory for rebuilds.
const MAX_BYTES: u64 = 256 << 20;
/// This many rebuilds may always run, so that the reads of one overlap the write of another.
const MIN_RUNNING_COUNT: usize = 4;

/// The rank of a waiting rebuild, and the number of its request.
type WaiterKey = (usize, u64);

#[derive(Default)]
pub struct RebuildWindow(Mutex<State>);

#[derive(Default)]
struct State {
    limit_bytes: u64,
    running_bytes: u64,
    running_count: usize,
    request_count: u64,
    /// Each with its bytes. It is sent `running_bytes` when it may start.
    waiters: BTreeMap<WaiterKey, (u64, oneshot::Sender<u64>)>,
}

impl State {
    fn start_waiters(&mut self) {
        while let Some(waiter) = self.waiters.first_entry()
            && (self.running_count < MIN_RUNNING_COUNT
                || self.running_bytes + waiter.get().0 <= self.limit_bytes)
        {
            let (bytes, sender) = waiter.remove();
            self.running_bytes += bytes;
            self.running_count += 1;
            // A cancelled waiter returns its bytes when its permit is dropped.
            _ = sender.send(self.running_bytes);
        }
    }
}

pub struct RebuildPermit<'a> {
    window: &'a RebuildWindow,
    key: WaiterKey,
    bytes: u64,
    started_at: Instant,
    /// The bytes of the rebuilds that ran at `started_at`, including this one.
    concurrent_bytes: u64,
}

impl RebuildWindow {
    /// Waits until a shard of `shard_length` bytes may be rebuilt. The lowest `rank` starts first.
    pub async fn acquire_permit(&self, rank: usize, shard_length: u64) -> RebuildPermit<'_> {
        let bytes = shard_length.clamp(MIN_SHARD_BYTES, MAX_SHARD_BYTES);
        let (sender, receiver) = oneshot::channel();
        let key = {
            let mut state = self.0.lock();
            state.request_count += 1;
            let key = (rank, state.request_count);
            state.waiters.insert(key, (bytes, sender));
            state.start_waiters();
            key
        };
        let mut permit = RebuildPermit {
            window: self,
            key,
            bytes,
            started_at: Instant::now(),
            concurrent_bytes: 0,
        };
        permit.concurrent_bytes = receiver.await.expect("only its permit cancels a waiter");
        permit.started_at = Instant::now();
        permit
    }
}

impl RebuildPermit<'_> {
    /// Moves the limit toward the bytes with which this rebuild would have taken [`TARGET_DURATION`]. The
    /// limit at most doubles while each running rebuild ends once.
    pub fn record_duration(self) {
        let duration = self.started_at.elapsed().max(Duration::from_millis(1));
        let ideal_bytes =
            (self.concurrent_bytes as f64 * TARGET_DURATION.div_duration_f64(duration)) as u64;
        let mut state = self.window.0.lock();
        let limit_bytes = state.limit_bytes;
        state.limit_bytes = if duration > TARGET_DURATION {
            limit_bytes.min(ideal_bytes)
        } else {
            // Rebuilds that do not fill the window show nothing about a larger one.
            limit_bytes.max(ideal_bytes.min(state.running_bytes + self.bytes)).min(MAX_BYTES)
        };
    }
}

impl Drop for RebuildPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        if state.waiters.remove(&self.key).is_none() {
            state.running_bytes -= self.bytes;
            state.running_count -= 1;
        }
        state.start_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::{FutureExt, StreamExt, stream};
    use tokio::time::sleep;

    use super::*;

    /// Rebuilds `count` shards on disks that take `service_time` for each, one after another, and then
    /// `latency`. Returns the share of the time in which the disks worked, and the longest rebuild.
    async fn run_rebuilds(
        window: &RebuildWindow,
        count: u32,
        service_time: Duration,
        latency: Duration,
    ) -> (f64, Duration) {
        let (disks, started_at) = (&tokio::sync::Mutex::new(()), Instant::now());
        let rebuild_shard = |_| async move {
            let permit = window.acquire_permit(0, MAX_SHARD_BYTES / 8).await;
            let guard = disks.lock().await;
            sleep(service_time).await;
            drop(guard);
            sleep(latency).await;
            let duration = permit.started_at.elapsed();
            permit.record_duration();
            duration
        };
        let durations = stream::iter(0..count).map(rebuild_shard).buffer_unordered(1000);
        let longest = durations.collect::<Vec<_>>().await.into_iter().max().unwrap();
        ((service_time * count).div_duration_f64(started_at.elapsed()), longest)
    }

    #[tokio::test(start_paused = true)]
    async fn rebuilds_keep_disks_of_any_speed_busy_without_a_long_queue() {
        for (service_ms, latency_ms) in [(10, 0), (10, 1000), (300, 6000), (1200, 0), (3000, 2000)]
        {
            let [service_time, latency] = [service_ms, latency_ms].map(Duration::from_millis);
            let (busy_share, longest) =
                run_rebuilds(&RebuildWindow::default(), 10_000, service_time, latency).await;
            assert!(busy_share > 0.95, "{busy_share} with service_time={service_time:?}");
            assert!(longest < TARGET_DURATION * 3 / 2, "{longest:?} with {service_time:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn window_shrinks_when_the_disks_slow_down() {
        let window = &RebuildWindow::default();
        let [fast, slow] = [10, 1000].map(Duration::from_millis);
        run_rebuilds(window, 1000, fast, Duration::ZERO).await;
        assert_eq!(window.0.lock().limit_bytes, MAX_BYTES);
        run_rebuilds(window, 1000, slow, Duration::ZERO).await;
        let (_, longest) = run_rebuilds(window, 1000, slow, Duration::ZERO).await;
        assert!(longest < TARGET_DURATION * 3 / 2, "{longest:?}");
    }

    #[tokio::test]
    async fn lowest_rank_starts_first_and_a_cancelled_waiter_holds_nothing() {
        let window = RebuildWindow::default();
        let mut permits =
            join_all((0..MIN_RUNNING_COUNT).map(|_| window.acquire_permit(0, 0))).await;
        let [mut last, mut granted, mut first] =
            [3, 2, 1].map(|rank| Box::pin(window.acquire_permit(rank, 0)));
        for waiter in [&mut last, &mut granted, &mut first] {
            assert!(waiter.now_or_never().is_none());
        }
        drop(first);
        permits.pop();
        assert!(last.as_mut().now_or_never().is_none());
        drop(granted);
        assert!(last.now_or_never().is_some());
    }
}
