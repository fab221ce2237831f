//! Orders measured sets by what they offer to one more upload. It does no I/O.

use std::time::Duration;

use barrow_protocol::load::{HEADROOM_FRACTION, SetLoad, compute_surplus_fraction};
use barrow_types::SET_SIZE;

/// Below this fraction of free space, a set's share of the uploads falls with its square, unless no
/// other set has more free bytes.
pub(super) const LOW_FREE_FRACTION: f64 = 0.15;
/// A set with less than this fraction of that free space is not preferred for its spare bandwidth.
const MIN_SPARE_SPACE_FACTOR: f64 = 0.75;
/// Disks that would drain their queues in this time have bandwidth to spare.
const MAX_SPARE_BACKLOG: Duration = Duration::from_millis(250);
/// Uploads that are only starting are missing from the queues, so only this many may be.
const MAX_SPARE_RESERVATIONS: u32 = 2;
/// A set that is this many times slower than another has no bandwidth to spare, even if it is idle.
const MAX_SPARE_SLOWDOWN: f64 = 4.0;
/// A rate above this fraction of the highest counts as equal to it. The estimates of equal sets
/// differ that much in the first seconds of a burst.
const MIN_EQUAL_RATE_FRACTION: f64 = 0.7;
/// A reservation is refused if this many others have come first, even without a better set.
const MAX_ADDED_UPLOADS: u32 = 64;
/// A set with this many active uploads spares only the last half of another set's headroom. The
/// first half absorbs a peak, whose parts would time out if one set took them all.
const MAX_SURPLUS_UPLOADS: u32 = 32;

/// A later variant outranks every value of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Rank {
    Unusable,
    /// The bytes per second that the upload would get, lowered if the set is nearly full.
    Rate(f64),
    /// The set has 12 live disks and bandwidth to spare, and this many free bytes per upload.
    Space(f64),
}

pub struct Ranking<'a> {
    loads: &'a [SetLoad],
    /// A set without a measured rate is assumed to have this one, so that it gets measured.
    highest_rate: f64,
    most_free_bytes: f64,
}

impl<'a> Ranking<'a> {
    pub fn new(loads: &'a [SetLoad]) -> Self {
        let highest_rate = loads.iter().filter_map(|load| load.bytes_per_second).max();
        let most_free_bytes = loads.iter().map(|load| load.free_bytes).max().unwrap_or(0) as f64;
        Self { loads, highest_rate: highest_rate.unwrap_or(1) as f64, most_free_bytes }
    }

    /// Returns the index of the last of the best sets, or `None` if no set accepts uploads.
    pub fn find_best(&self) -> Option<usize> {
        let ranks = self.loads.iter().map(|load| self.compute_rank(load)).enumerate();
        let (index, rank) =
            ranks.reduce(|best, next| if next.1 >= best.1 { next } else { best })?;
        (rank != Rank::Unusable).then_some(index)
    }

    /// Returns the most uploads that the set `best` can have and still be the best.
    pub fn compute_max_upload_count(&self, best: usize) -> u32 {
        let load = &self.loads[best];
        let is_still_best = |&added_count: &u32| {
            let rank = self.compute_rank(&load.with_reservations(added_count));
            let mut others = self.loads.iter().enumerate().filter(|&(index, _)| index != best);
            others.all(|(_, other)| rank >= self.compute_rank(other))
        };
        load.uploads.active_count + (1..=MAX_ADDED_UPLOADS).take_while(is_still_best).count() as u32
    }

    /// Returns whether the best set is missing, nearly full, or degraded while it is not busy.
    pub fn needs_more_samples(&self) -> bool {
        self.find_best().map(|best| &self.loads[best]).is_none_or(|load| {
            load.get_free_fraction() < LOW_FREE_FRACTION
                || load.live_disk_count < SET_SIZE && is_underused(load)
        })
    }

    /// Returns whether the set of `load` has only its headroom left, and another set has space.
    fn keeps_headroom(&self, load: &SetLoad) -> bool {
        let free_fraction = load.get_free_fraction();
        let has_surplus = |other: &SetLoad| {
            other.has_write_quorum()
                && other.get_free_fraction() >= compute_surplus_fraction(free_fraction)
                && other.free_bytes > load.free_bytes
                && (other.uploads.active_count < MAX_SURPLUS_UPLOADS
                    || free_fraction < HEADROOM_FRACTION / 2.0)
        };
        free_fraction < HEADROOM_FRACTION && self.loads.iter().any(has_surplus)
    }

    fn compute_rank(&self, load: &SetLoad) -> Rank {
        if !load.has_write_quorum() || load.is_full() || self.keeps_headroom(load) {
            return Rank::Unusable;
        }
        let upload_count = f64::from(load.uploads.active_count + 1);
        // One upload tests whether a set is still as slow as it was.
        let rate = load.bytes_per_second.filter(|_| load.is_rate_recent || upload_count > 1.0);
        let is_slower = |&rate: &f64| rate < self.highest_rate * MIN_EQUAL_RATE_FRACTION;
        let rate = rate.map(|rate| rate as f64).filter(is_slower).unwrap_or(self.highest_rate);
        let rate = rate.min(self.highest_rate / load.probed_slowdown.unwrap_or(1) as f64);
        let low_free_bytes =
            self.most_free_bytes.min(load.capacity_bytes as f64 * LOW_FREE_FRACTION);
        let space_factor = (load.free_bytes as f64 / low_free_bytes).min(1.0);
        let has_spare_bandwidth =
            is_underused(load) && rate * MAX_SPARE_SLOWDOWN > self.highest_rate;
        if has_spare_bandwidth
            && load.live_disk_count == SET_SIZE
            && space_factor >= MIN_SPARE_SPACE_FACTOR
        {
            Rank::Space(load.free_bytes as f64 / upload_count)
        } else {
            Rank::Rate(rate / upload_count * space_factor * space_factor)
        }
    }
}

fn is_underused(load: &SetLoad) -> bool {
    load.backlog <= MAX_SPARE_BACKLOG && load.uploads.reserved_count <= MAX_SPARE_RESERVATIONS
}

#[cfg(test)]
mod tests {
    use barrow_protocol::messages::UploadCounts;

    use super::*;

    const IDLE: SetLoad = SetLoad {
        live_disk_count: SET_SIZE,
        writable_disk_count: SET_SIZE,
        uploads: UploadCounts { active_count: 0, reserved_count: 0 },
        counting_member: 0,
        bytes_per_second: Some(1000),
        probed_slowdown: None,
        is_rate_recent: true,
        backlog: Duration::ZERO,
        free_bytes: 500,
        capacity_bytes: 1000,
    };

    fn create_busy_set(active_count: u32, bytes_per_second: u64) -> SetLoad {
        SetLoad {
            uploads: UploadCounts { active_count, reserved_count: 0 },
            bytes_per_second: Some(bytes_per_second),
            backlog: Duration::from_secs(3),
            ..IDLE
        }
    }

    #[track_caller]
    fn assert_preferred(better: SetLoad, worse: SetLoad) {
        assert_eq!(Ranking::new(&[better, worse]).find_best(), Some(0));
    }

    #[test]
    fn busy_sets_are_ranked_by_the_rate_of_one_more_upload() {
        assert_preferred(create_busy_set(7, 1000), create_busy_set(8, 1000));
        assert_preferred(create_busy_set(7, 1000), create_busy_set(8, 1400));
        assert_preferred(create_busy_set(14, 2000), create_busy_set(7, 1000));
        assert_preferred(create_busy_set(8, 1000), SetLoad { bytes_per_second: Some(100), ..IDLE });
        let unmeasured = SetLoad { bytes_per_second: None, ..create_busy_set(7, 0) };
        assert_preferred(unmeasured, create_busy_set(8, 1000));
    }

    #[test]
    fn set_that_was_slow_long_ago_gets_one_upload() {
        let slow = SetLoad { bytes_per_second: Some(100), is_rate_recent: false, ..IDLE };
        assert_preferred(slow, create_busy_set(8, 1000));
        assert_preferred(create_busy_set(8, 1000), slow.with_reservations(1));
    }

    #[test]
    fn idle_set_gets_uploads_in_proportion_to_its_probed_speed() {
        let slow = SetLoad { probed_slowdown: Some(10), bytes_per_second: None, ..IDLE };
        assert_preferred(create_busy_set(8, 1000), slow);
        assert_preferred(slow, create_busy_set(10, 1000));
    }

    #[test]
    fn spare_bandwidth_prefers_twelve_live_disks_and_then_free_space() {
        let degraded = SetLoad { live_disk_count: 11, free_bytes: 1000, ..IDLE };
        assert_preferred(IDLE.with_reservations(MAX_SPARE_RESERVATIONS), degraded);
        assert_preferred(SetLoad { free_bytes: 600, bytes_per_second: Some(500), ..IDLE }, IDLE);
        assert_preferred(degraded, create_busy_set(1, 1000));
        assert_preferred(degraded, IDLE.with_reservations(MAX_SPARE_RESERVATIONS + 1));
        assert!(Ranking::new(&[degraded]).needs_more_samples());
        assert!(!Ranking::new(&[degraded, IDLE]).needs_more_samples());
    }

    #[test]
    fn nearly_full_sets_come_last_and_unusable_ones_never() {
        let nearly_full = SetLoad { free_bytes: 20, ..IDLE };
        assert_preferred(create_busy_set(16, 1000), nearly_full);
        let degraded = SetLoad { live_disk_count: 11, free_bytes: 21, ..IDLE };
        assert_preferred(nearly_full, degraded);
        let unusable =
            [SetLoad { free_bytes: 0, ..IDLE }, SetLoad { writable_disk_count: 8, ..IDLE }];
        assert_eq!(Ranking::new(&unusable).find_best(), None);
        assert_preferred(nearly_full, unusable[1]);
    }

    #[test]
    fn headroom_is_kept_until_the_set_with_space_is_overloaded() {
        let in_headroom = SetLoad { free_bytes: 49, ..IDLE };
        assert_preferred(create_busy_set(MAX_SURPLUS_UPLOADS - 1, 100), in_headroom);
        assert_preferred(in_headroom, create_busy_set(MAX_SURPLUS_UPLOADS, 1000));
        assert_preferred(SetLoad { free_bytes: 50, ..IDLE }, create_busy_set(16, 1000));
    }

    #[test]
    fn half_of_the_headroom_is_kept_while_any_set_has_more_than_its_own() {
        let create_set = |free_bytes| SetLoad { free_bytes, ..IDLE };
        for free_bytes in [50, 99, 1000] {
            assert_preferred(SetLoad { free_bytes, ..create_busy_set(400, 100) }, create_set(24));
        }
        let busy = create_busy_set(16, 100);
        assert_preferred(SetLoad { free_bytes: 80, ..busy }, create_set(39));
        assert_preferred(create_set(49), SetLoad { free_bytes: 51, ..busy });
        assert_preferred(create_set(24), SetLoad { free_bytes: 49, ..busy });
    }

    #[test]
    fn reservation_limit_is_where_the_next_set_becomes_better() {
        let loads = [create_busy_set(2, 2000), create_busy_set(4, 1000)];
        assert_eq!(Ranking::new(&loads).compute_max_upload_count(0), 9);
    }
}
