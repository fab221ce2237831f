//! Chooses the members that get an upload's shards, from the write delays that they report.
//!
//! Every gateway derives the same choice from the upload id, so the parts of an upload miss the
//! same disks. A slow disk keeps as many whole uploads as it can write: its lag rises until it
//! exceeds the tolerance of the others.

use std::time::Duration;

use barrow_disk_types::WriteEstimate;
use barrow_types::{MemberIndex, MemberSet, SET_SIZE, UploadId, WRITE_QUORUM};

use super::{SetHealth, compute_median_estimate, is_lagging};

/// An upload skips a slow disk whose delay exceeds the median by its own value in this range. The
/// upper end is below the delay at which admission stops, so optional shards never cause that.
const MIN_LAG_TOLERANCE: Duration = Duration::from_millis(1500);
const MAX_LAG_TOLERANCE: Duration = Duration::from_secs(3);

/// This node's view of how the members of a set keep up with writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct SetLoad {
    pub health: SetHealth,
    /// The slow members whose node answers late. Their shards wait in sockets, where no estimate
    /// counts them, so they get only those that a quorum needs.
    pub late: MemberSet,
    /// By member.
    pub estimates: [WriteEstimate; SET_SIZE],
}

impl SetLoad {
    /// Returns the load in which the members that are lagging now count as slow.
    pub(crate) fn mark_lagging_members(mut self) -> Self {
        let median = self.compute_median();
        let lagging = (0..SET_SIZE).filter(|&member| is_lagging(self.estimates[member], median));
        self.health.slow = self.health.slow | lagging.collect();
        self
    }

    fn compute_median(&self) -> WriteEstimate {
        let working =
            Vec::from_iter((!self.health.failed).iter().map(|member| self.estimates[member]));
        compute_median_estimate(working.into_iter()).unwrap_or_default()
    }

    /// Returns the members of `candidates` that `upload` waits for: the healthy ones, and as many
    /// slow ones as a quorum needs. Each slow one is chosen in proportion to its rate.
    pub(crate) fn select_required(&self, candidates: MemberSet, upload: UploadId) -> MemberSet {
        let working = candidates - self.health.failed;
        if working.len() < WRITE_QUORUM {
            // Any of the failed members may be the first to return.
            return candidates;
        }
        let mut required = working - self.health.slow;
        // This is weighted rendezvous hashing.
        let compute_score = |&member: &MemberIndex| {
            compute_affinity(upload, member).ln() / self.estimates[member].bytes_per_second as f64
        };
        while required.len() < WRITE_QUORUM {
            let slow = (working - required).iter();
            let best = slow.max_by(|a, b| compute_score(a).total_cmp(&compute_score(b)));
            required.insert(best.expect("a quorum of members works"));
        }
        required
    }

    /// Returns the required members, and the other slow ones whose lag `upload` tolerates.
    pub(crate) fn select_members(&self, candidates: MemberSet, upload: UploadId) -> MemberSet {
        let median = self.compute_median();
        let is_tolerated = |&member: &MemberIndex| {
            let range = MAX_LAG_TOLERANCE - MIN_LAG_TOLERANCE;
            let tolerance = MIN_LAG_TOLERANCE + range.mul_f64(compute_affinity(upload, member));
            self.estimates[member].delay.saturating_sub(median.delay) <= tolerance
        };
        let slow = (candidates & self.health.slow) - self.health.failed - self.late;
        let required = self.select_required(candidates, upload);
        // Slow disks that quorums need limit the set, so they get other shards only as hints.
        if !(required & self.health.slow).is_empty() {
            return required;
        }
        required | slow.iter().filter(is_tolerated).collect()
    }

    /// Returns the longest delay of the members that `upload` waits for, after each got
    /// `added_bytes` more. Without a write quorum it is [`Duration::MAX`].
    pub fn predict_delay(&self, upload: UploadId, added_bytes: u64) -> Duration {
        if (!self.health.failed).len() < WRITE_QUORUM {
            return Duration::MAX;
        }
        let add_bytes = |estimate: WriteEstimate| WriteEstimate {
            delay: estimate.predict_delay(added_bytes),
            ..estimate
        };
        let load =
            Self { estimates: self.estimates.map(add_bytes), ..*self }.mark_lagging_members();
        let required = load.select_required(MemberSet::ALL, upload).iter();
        required.map(|member| load.estimates[member].delay).max().unwrap_or_default()
    }
}

/// Returns a number between 0 and 1 that is uniform over uploads, and independent between members.
pub(crate) fn compute_affinity(upload: UploadId, member: MemberIndex) -> f64 {
    let mut generator = fastrand::Rng::with_seed(upload.nonce).fork();
    std::iter::repeat_with(|| generator.f64()).nth(member).expect("the iterator is infinite")
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPLOAD_COUNT: u64 = 2000;

    /// Each of `slow` is a member, its rate and its delay in seconds. The others have 4 s.
    fn create_load(slow: &[(MemberIndex, u64, f64)], failed: &[MemberIndex]) -> SetLoad {
        let healthy = WriteEstimate { delay: Duration::from_secs(4), bytes_per_second: 100 };
        let mut load = SetLoad { estimates: [healthy; SET_SIZE], ..SetLoad::default() };
        load.health.failed = failed.iter().copied().collect();
        for &(member, bytes_per_second, seconds) in slow {
            load.health.slow.insert(member);
            load.estimates[member] =
                WriteEstimate { delay: Duration::from_secs_f64(seconds), bytes_per_second };
        }
        load
    }

    fn list_selections(load: SetLoad) -> impl Iterator<Item = MemberSet> {
        let uploads = (0..UPLOAD_COUNT).map(|nonce| UploadId { number: 1, nonce });
        uploads.map(move |upload| load.select_members(MemberSet::ALL, upload))
    }

    #[track_caller]
    fn assert_share(load: SetLoad, member: MemberIndex, expected: f64) {
        let count = list_selections(load).filter(|members| members.contains(member)).count();
        let share = count as f64 / UPLOAD_COUNT as f64;
        assert!((share - expected).abs() < 0.04, "the share is {share}, not {expected}");
    }

    #[test]
    fn slow_disk_loses_whole_uploads_as_its_lag_grows() {
        let create = |seconds| create_load(&[(0, 50, seconds)], &[]);
        for (seconds, expected) in [(5.0, 1.0), (6.25, 0.5), (7.1, 0.0)] {
            assert_share(create(seconds), 0, expected);
        }
        let mut pairs = list_selections(create(5.8)).zip(list_selections(create(6.2)));
        assert!(pairs.all(|(before, after)| (after - before).is_empty()));
    }

    #[test]
    fn slow_disks_that_a_quorum_needs_share_the_uploads_by_their_rates() {
        let load = create_load(&[(0, 10, 9.0), (1, 30, 9.0)], &[2, 3]);
        assert!(list_selections(load).all(|members| members.len() == WRITE_QUORUM));
        assert_share(load, 0, 0.25);
    }

    #[test]
    fn slow_disks_that_a_quorum_needs_get_no_other_shards() {
        let load = create_load(&[(0, 5, 4.0), (1, 50, 4.0)], &[2, 3]);
        assert!(list_selections(load).all(|members| members.len() == WRITE_QUORUM));
    }

    #[test]
    fn disk_stops_delaying_the_set_as_soon_as_it_is_slower_and_behind() {
        let upload = UploadId { number: 1, nonce: 1 };
        for (rate, seconds, expected_seconds) in [(90, 6.0, 6.0), (80, 6.0, 4.0), (80, 4.25, 4.25)]
        {
            let mut load = create_load(&[(0, rate, seconds)], &[]);
            load.health.slow = MemberSet::EMPTY;
            assert_eq!(load.predict_delay(upload, 0).as_secs_f64(), expected_seconds);
        }
    }

    #[test]
    fn delay_is_that_of_the_members_that_the_upload_waits_for() {
        let upload = UploadId { number: 1, nonce: 1 };
        let predict = |load: SetLoad| load.predict_delay(upload, 100);
        assert_eq!(predict(create_load(&[(0, 10, 60.0)], &[1, 2])), Duration::from_secs(5));
        assert_eq!(predict(create_load(&[(0, 10, 60.0)], &[1, 2, 3])), Duration::from_secs(70));
        assert_eq!(predict(create_load(&[], &[0, 1, 2, 3])), Duration::MAX);
    }
}
