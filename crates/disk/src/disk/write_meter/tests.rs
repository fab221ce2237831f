use std::collections::VecDeque;

use super::*;

/// A shard that counts as 1 MB.
const LENGTH: u64 = 1_000_000 - barrow_buffer::ALIGNMENT as u64;

struct Fixture {
    meter: WriteMeter,
    now: Instant,
    waiting: VecDeque<u64>,
}

impl Fixture {
    fn new() -> Self {
        let now = Instant::now();
        Self { meter: WriteMeter::new(now), now, waiting: VecDeque::new() }
    }

    fn queue_shards(&mut self, count: usize) {
        for _ in 0..count {
            let id = self.meter.add_shard(LENGTH, self.now);
            self.meter.set_waiting(id, true, self.now);
            self.waiting.push_back(id);
        }
    }

    /// Commits the `burst_size` oldest shards every `interval_ms`, and replaces them.
    fn commit_bursts(&mut self, burst_count: usize, burst_size: usize, interval_ms: u64) {
        for _ in 0..burst_count {
            self.now += Duration::from_millis(interval_ms);
            for id in self.waiting.drain(..burst_size) {
                self.meter.remove_shard(id, true, self.now);
            }
            self.queue_shards(burst_size);
        }
    }

    #[track_caller]
    fn assert_estimate(&mut self, expected_seconds: f64, expected_mb_per_second: f64) {
        let estimate = self.meter.compute_estimate(self.now);
        let rate = estimate.bytes_per_second as f64 / 1e6;
        assert!((estimate.delay.as_secs_f64() - expected_seconds).abs() < 0.01, "{estimate:?}");
        assert!((rate / expected_mb_per_second - 1.0).abs() < 0.01, "{estimate:?}");
    }
}

#[test]
fn rate_is_steady_between_the_commits_of_large_groups() {
    let mut now = Instant::now();
    let mut meter = WriteMeter::new(now);
    meter.set_group_bytes(192 << 20);
    let mut rates = Vec::new();
    for _ in 0..5 {
        let ids: Vec<_> = (0..16).map(|_| meter.add_shard(8 << 20, now)).collect();
        ids.iter().for_each(|&id| meter.set_waiting(id, true, now));
        now += Duration::from_secs(3);
        rates.push(meter.compute_estimate(now).bytes_per_second);
        ids.iter().for_each(|&id| meter.remove_shard(id, true, now));
        rates.push(meter.compute_estimate(now).bytes_per_second);
    }
    let expected = (128 << 20) / 3;
    assert!(rates[1..].iter().all(|rate| rate.abs_diff(expected) < expected / 100), "{rates:?}");
}

#[test]
fn low_bandwidth_and_high_latency_give_the_same_estimate() {
    for (burst_size, interval_ms) in [(1, 100), (20, 2000)] {
        let mut fixture = Fixture::new();
        fixture.queue_shards(20);
        fixture.commit_bursts(50, burst_size, interval_ms);
        fixture.assert_estimate(2.0, 10.0);
    }
}

#[test]
fn delay_falls_continuously_between_commits() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(5);
    fixture.commit_bursts(10, 1, 1000);
    fixture.now += Duration::from_millis(400);
    fixture.assert_estimate(4.6, 1.0);
}

#[test]
fn delay_falls_continuously_while_a_group_is_written() {
    let mut fixture = Fixture::new();
    fixture.meter.set_group_bytes(30_000_000);
    fixture.queue_shards(40);
    fixture.commit_bursts(5, 20, 2000);
    fixture.now += Duration::from_millis(1500);
    fixture.assert_estimate(2.5, 10.0);
}

#[test]
fn rate_falls_while_nothing_finishes() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(20);
    fixture.commit_bursts(200, 1, 100);
    fixture.now += Duration::from_secs(4);
    let estimate = fixture.meter.compute_estimate(fixture.now);
    assert!(estimate.delay > Duration::from_secs(6), "{estimate:?}");
}

#[test]
fn rate_recovers_with_the_first_quick_shard() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(1);
    fixture.commit_bursts(3, 1, 8000);
    fixture.commit_bursts(1, 1, 100);
    fixture.assert_estimate(0.1, 10.0);
}

#[test]
fn slow_shards_that_commit_shortly_after_each_other_show_no_recovery() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(2);
    for _ in 0..3 {
        fixture.commit_bursts(1, 1, 15_700);
        fixture.commit_bursts(1, 1, 300);
        assert!(fixture.meter.compute_estimate(fixture.now).bytes_per_second < 200_000);
    }
}

#[test]
fn rate_recovers_within_a_second_of_a_long_stall() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(20);
    fixture.commit_bursts(50, 1, 100);
    fixture.commit_bursts(1, 1, 25_000);
    fixture.commit_bursts(10, 1, 100);
    fixture.assert_estimate(2.0, 10.0);
}

#[test]
fn stragglers_and_idle_time_do_not_count() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(15);
    fixture.waiting.drain(..5);
    fixture.commit_bursts(50, 1, 100);
    fixture.assert_estimate(1.0, 10.0);
    for id in fixture.waiting.drain(..) {
        fixture.meter.remove_shard(id, false, fixture.now);
    }
    fixture.now += Duration::from_mins(10);
    fixture.assert_estimate(0.0, 10.0);
}

#[test]
fn shard_whose_bytes_arrive_after_those_of_later_ones_is_no_straggler() {
    let Fixture { mut meter, mut now, .. } = Fixture::new();
    let ids = [(); 3].map(|()| meter.add_shard(LENGTH, now));
    for id in ids.into_iter().rev() {
        now += Duration::from_millis(1);
        meter.set_waiting(id, true, now);
    }
    for id in [ids[2], ids[1]] {
        now += Duration::from_secs(1);
        meter.set_waiting(id, false, now);
        meter.remove_shard(id, true, now);
    }
    assert!(meter.compute_estimate(now).delay > Duration::from_millis(900));
}

#[test]
fn shard_of_a_slow_client_counts_only_at_first() {
    let mut fixture = Fixture::new();
    fixture.meter.add_shard(LENGTH, fixture.now);
    fixture.assert_estimate(1.0, 1.0);
    fixture.now += ANNOUNCEMENT_LIFETIME;
    fixture.assert_estimate(0.0, 1.0);
}

#[test]
fn huge_shard_is_measured_while_it_is_written() {
    let mut fixture = Fixture::new();
    let id = fixture.meter.add_shard(1 << 40, fixture.now);
    fixture.meter.record_append(id, MAX_COUNTED_BYTES, MAX_COUNTED_BYTES, fixture.now);
    fixture.meter.set_waiting(id, true, fixture.now);
    fixture.now += Duration::from_millis(100);
    fixture.meter.record_append(id, 5_000_000, MAX_COUNTED_BYTES, fixture.now);
    fixture.assert_estimate(MAX_COUNTED_BYTES as f64 / 50e6, 50.0);
}

#[test]
fn rate_of_interleaved_shards_is_known_before_their_commits() {
    let mut fixture = Fixture::new();
    let ids = Vec::from_iter((0..50).map(|_| fixture.meter.add_shard(8_000_000, fixture.now)));
    ids.iter().for_each(|&id| fixture.meter.set_waiting(id, true, fixture.now));
    for &id in ids.iter().cycle().take(4 * ids.len()) {
        fixture.now += Duration::from_millis(10);
        fixture.meter.record_append(id, 1_000_000, 0, fixture.now);
    }
    fixture.assert_estimate(2.0, 100.0);
}

#[test]
fn disk_without_a_sample_is_assumed_to_write_one_large_shard_per_second() {
    let mut fixture = Fixture::new();
    for _ in 0..4 {
        fixture.meter.add_shard(8_000_000, fixture.now);
    }
    fixture.assert_estimate(4.0, 8.0);
}

#[test]
fn expedited_shards_count_for_the_delay_and_make_no_stragglers_of_those_that_they_pass() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(20);
    fixture.commit_bursts(50, 1, 100);
    fixture.queue_shards(60);
    fixture.meter.shards[20..].iter_mut().for_each(|shard| shard.is_expedited = true);
    fixture.assert_estimate(8.0, 10.0);
    for id in fixture.waiting.split_off(20) {
        fixture.now += Duration::from_millis(100);
        fixture.meter.remove_shard(id, true, fixture.now);
    }
    fixture.assert_estimate(2.0, 10.0);
}

#[test]
fn rebuilt_shards_do_not_lower_the_rate() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(20);
    for _ in 0..50 {
        fixture.now += Duration::from_millis(100);
        fixture.meter.record_rebuilt_shard(LENGTH, fixture.now);
        fixture.commit_bursts(1, 1, 100);
    }
    fixture.assert_estimate(2.0, 10.0);
}

#[test]
fn stalled_disk_stays_slow_after_its_shards_are_cancelled_and_until_it_commits() {
    let mut fixture = Fixture::new();
    fixture.queue_shards(20);
    fixture.commit_bursts(20, 1, 250);
    fixture.now += Duration::from_secs(5);
    fixture.waiting.drain(..).for_each(|id| fixture.meter.remove_shard(id, false, fixture.now));
    fixture.assert_estimate(0.0, 0.2);
    fixture.queue_shards(20);
    fixture.commit_bursts(8, 1, 250);
    fixture.assert_estimate(5.0, 4.0);
}
