//! Runs the scheduling policy against a model of a disk with one FIFO queue.

mod hard_disk;

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::queue::{JobId, Queue};
use super::{IoClass, Request, Transfer};

const MB: u64 = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);

/// A write that finishes `delay` after its transfer.
#[derive(Clone, Copy, Debug)]
struct Write {
    class: IoClass,
    size: u64,
    delay: Duration,
}

const PLAIN: Write = Write { class: IoClass::Client, size: MB, delay: Duration::ZERO };
const STRAGGLER: Write = Write { delay: Duration::from_secs(4), ..PLAIN };

struct Model {
    queue: Queue<Write>,
    bandwidth: u64,
    now: Instant,
    busy_until: Instant,
    running: BTreeMap<(Instant, JobId), Write>,
}

impl Model {
    /// Returns a disk that is known not to seek.
    fn new() -> Self {
        let mut model = Self::new_unmeasured();
        model.queue.slices.detector.record_group_sync(Duration::ZERO, Duration::ZERO, model.now);
        model
    }

    /// The queue treats this disk as one that may seek.
    fn new_unmeasured() -> Self {
        let now = Instant::now();
        let queue = Queue::new(Default::default(), now);
        Self { queue, bandwidth: 50 * MB, now, busy_until: now, running: BTreeMap::new() }
    }

    fn create_both_kinds() -> [Self; 2] {
        [Self::new(), Self::new_unmeasured()]
    }

    fn submit_writes(&mut self, write: Write, count: usize) {
        let transfer = Transfer::Write(write.size);
        let request = Request { class: write.class, transfer, since: self.now };
        for _ in 0..count {
            self.queue.push_job(request, write, self.now).unwrap();
        }
    }

    /// Returns the writes that finish within `duration`.
    fn advance_time(&mut self, duration: Duration) -> Vec<Write> {
        let (end, mut finished) = (self.now + duration, Vec::new());
        loop {
            while let Some((id, write)) = self.queue.start_job(self.now) {
                self.busy_until = self.busy_until.max(self.now)
                    + SECOND.mul_f64(write.size as f64 / self.bandwidth as f64);
                self.running.insert((self.busy_until + write.delay, id), write);
            }
            let wake_at = self.queue.wake_at.map_or(end, |time| time.min(end));
            let Some(next) = self.running.first_entry().filter(|it| it.key().0 <= wake_at) else {
                self.now = wake_at;
                if wake_at == end {
                    return finished;
                }
                continue;
            };
            let ((time, id), write) = next.remove_entry();
            self.now = time;
            self.queue.finish_job(id, true, time);
            finished.push(write);
        }
    }

    fn get_rate(&self) -> u64 {
        self.queue.get_load(self.now).write_rate.unwrap().bytes_per_second
    }
}

#[test]
fn disk_stays_busy_while_a_tenth_of_the_writes_straggle() {
    for mut model in Model::create_both_kinds() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..4000 {
            model.submit_writes(if random.f64() < 0.1 { STRAGGLER } else { PLAIN }, 1);
        }
        let mut finished_count = 0;
        for _ in 0..60 {
            finished_count += model.advance_time(SECOND).len();
            assert!((30 * MB..80 * MB).contains(&model.get_rate()), "rate {}", model.get_rate());
        }
        assert!(finished_count + model.running.len() >= 60 * 50);
    }
}

#[test]
fn slow_disk_has_little_work_ahead_of_metadata_and_stays_busy() {
    let (mut model, write) = (Model::new(), Write { size: MB / 8, ..PLAIN });
    model.submit_writes(write, 2000);
    model.advance_time(SECOND);
    model.bandwidth = 2 * MB;
    model.advance_time(5 * SECOND);
    let mut finished_count = 0;
    for _ in 0..600 {
        finished_count += model.advance_time(SECOND / 10).len();
        assert!(model.busy_until - model.now < SECOND / 5, "{:?}", model.busy_until - model.now);
    }
    assert!(finished_count >= 60 * 16 - 1, "{finished_count} writes");
}

#[test]
fn slow_disk_stays_busy_while_writes_straggle() {
    let (mut model, mut random) = (Model::new(), fastrand::Rng::with_seed(1));
    model.bandwidth = 2 * MB;
    for _ in 0..4000 {
        let write = if random.f64() < 0.05 { STRAGGLER } else { PLAIN };
        model.submit_writes(Write { size: MB / 8, ..write }, 1);
    }
    let started_count = model.advance_time(200 * SECOND).len() + model.running.len();
    assert!(started_count >= 200 * 16 * 99 / 100, "{started_count} writes");
}

#[test]
fn window_covers_a_latency_that_begins_at_saturation() {
    for latency_ms in [20, 70, 100, 300, 500] {
        let (mut model, delay) = (Model::new(), Duration::from_millis(latency_ms));
        model.bandwidth = 2 * MB;
        model.submit_writes(Write { size: MB / 8, ..PLAIN }, 50);
        model.submit_writes(Write { size: MB / 8, delay, ..PLAIN }, 3000);
        model.advance_time(40 * SECOND);
        let count = model.advance_time(100 * SECOND).len();
        assert!(count >= 100 * 16 * 9 / 10, "{count} writes with {latency_ms} ms");
    }
}

#[test]
fn straggler_on_an_idle_disk_is_neither_slowness_nor_a_stall() {
    for mut model in Model::create_both_kinds() {
        for write in [PLAIN, PLAIN, STRAGGLER] {
            model.submit_writes(write, 1);
            model.advance_time(3 * SECOND);
        }
        assert_eq!(model.queue.get_load(model.now).stall_age, Duration::ZERO);
        assert_eq!(model.advance_time(3 * SECOND).len(), 1);
        assert_eq!(model.get_rate(), 50 * MB);
    }
}

#[test]
fn rate_follows_a_slowdown_in_two_writes_and_a_recovery_in_three() {
    for mut model in Model::create_both_kinds() {
        for (bandwidth, write_count) in [(50 * MB, 100), (MB, 2), (50 * MB, 3)] {
            model.bandwidth = bandwidth;
            model.submit_writes(PLAIN, write_count);
            model.advance_time(3 * SECOND);
            assert_eq!(model.get_rate(), bandwidth);
        }
    }
}

#[test]
fn repair_gets_its_share_of_a_saturated_disk_and_all_of_an_idle_one() {
    for mut model in Model::create_both_kinds() {
        model.submit_writes(Write { class: IoClass::Repair, ..PLAIN }, 2000);
        assert_eq!(model.advance_time(10 * SECOND).len(), 500);

        model.submit_writes(PLAIN, 2000);
        let finished = model.advance_time(20 * SECOND);
        let repair_count = finished.iter().filter(|write| write.class == IoClass::Repair).count();
        assert!((135..=165).contains(&repair_count), "{repair_count} of {} writes", finished.len());
    }
}

#[test]
fn backlog_of_replication_does_not_delay_repair() {
    let mut model = Model::new();
    for class in [IoClass::Replication, IoClass::Repair] {
        model.submit_writes(Write { class, ..PLAIN }, 2000);
    }
    let finished = model.advance_time(20 * SECOND);
    let repair_count = finished.iter().filter(|write| write.class == IoClass::Repair).count();
    assert!((550..=650).contains(&repair_count), "{repair_count} of {} jobs", finished.len());
}

#[test]
fn stalled_shard_writes_are_bounded_and_do_not_delay_metadata() {
    for mut model in Model::create_both_kinds() {
        model.submit_writes(Write { delay: 1000 * SECOND, ..PLAIN }, 500);
        model.advance_time(7 * SECOND);
        let load = model.queue.get_load(model.now);
        assert_eq!((load.stall_age, load.backlog_bytes), (7 * SECOND, 500 * MB));
        assert!(model.running.len() <= 8);

        let id =
            model.queue.push_job(Request::new(IoClass::Metadata, Transfer::None), PLAIN, model.now);
        assert_eq!(model.queue.start_job(model.now).unwrap().0, id.unwrap());
    }
}

#[test]
fn oldest_shard_is_written_first_unless_cancelled() {
    let now = Instant::now();
    let mut queue = Queue::new(Default::default(), now);
    let ids = [3, 1, 2].map(|seconds| {
        let request = Request {
            class: IoClass::Client,
            transfer: Transfer::Write(MB),
            since: now + seconds * SECOND,
        };
        queue.push_job(request, seconds, now).unwrap()
    });
    assert_eq!(queue.cancel_job(ids[1]), Some(1));
    let order: Vec<_> = std::iter::from_fn(|| queue.start_job(now)).map(|(_, job)| job).collect();
    assert_eq!(order, [2, 3]);
}
