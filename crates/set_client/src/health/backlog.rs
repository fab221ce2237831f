//! How far one disk may fall behind its peers before parts wait for it.

use std::time::Duration;

use barrow_disk::DiskLoad;
use barrow_types::MemberSet;

use super::compute_median;

/// A disk's backlog may exceed the median of its set by this much work, within the two sizes below.
/// This bounds the wait of a Complete for its last holders.
const MAX_EXCESS_TIME: Duration = Duration::from_millis(500);
const MIN_EXCESS_BYTES: u64 = 8 << 20;
const MAX_EXCESS_BYTES: u64 = 128 << 20;
/// The excess of a disk that has almost stopped. Further stragglers are dropped, because waiting
/// would stop the whole set for the few seconds that it takes to judge the disk slow or failed.
const STOPPED_EXCESS_BYTES: u64 = 512 << 20;
/// A disk has almost stopped if its peers are faster by this factor, or have each written
/// `STOPPED_GAP_BYTES` since its last write.
const STOPPED_SLOWDOWN: u64 = 8;
const STOPPED_GAP_BYTES: u64 = 16 << 20;

/// The members of a set that are too far behind their peers to take more stragglers.
pub struct BackloggedMembers {
    /// Members that are about as fast as their peers.
    pub saturated: MemberSet,
    /// Members that have almost stopped.
    pub stopped: MemberSet,
}

pub struct BacklogLimit {
    median_backlog_bytes: u64,
    median_bytes_per_second: u64,
}

impl BacklogLimit {
    pub fn new(loads: impl Iterator<Item = DiskLoad> + Clone) -> Self {
        let rates = loads.clone().filter_map(|load| Some(load.write_rate?.bytes_per_second));
        Self {
            median_backlog_bytes: compute_median(loads.map(|load| load.backlog_bytes)).unwrap_or(0),
            median_bytes_per_second: compute_median(rates).unwrap_or(0),
        }
    }

    pub(crate) fn has_stopped(&self, load: &DiskLoad) -> bool {
        load.write_rate.is_none_or(|rate| {
            rate.bytes_per_second < self.median_bytes_per_second / STOPPED_SLOWDOWN
                || self.convert_to_bytes(rate.age) > STOPPED_GAP_BYTES
        })
    }

    pub(crate) fn is_exceeded(&self, load: &DiskLoad) -> bool {
        let allowed_excess = if self.has_stopped(load) {
            STOPPED_EXCESS_BYTES
        } else {
            self.convert_to_bytes(MAX_EXCESS_TIME).clamp(MIN_EXCESS_BYTES, MAX_EXCESS_BYTES)
        };
        load.backlog_bytes > self.median_backlog_bytes + allowed_excess
    }

    fn convert_to_bytes(&self, duration: Duration) -> u64 {
        (self.median_bytes_per_second as f64 * duration.as_secs_f64()) as u64
    }
}

#[cfg(test)]
mod tests {
    use barrow_disk::ServiceRate;

    use super::*;

    fn create_load(backlog_mib: u64, mb_per_second: u64, age_ms: u64) -> DiskLoad {
        let (bytes_per_second, age) = (mb_per_second * 1_000_000, Duration::from_millis(age_ms));
        let write_rate = Some(ServiceRate { bytes_per_second, age });
        DiskLoad { write_rate, backlog_bytes: backlog_mib << 20, ..DiskLoad::default() }
    }

    #[test]
    fn parts_wait_for_a_saturated_disk_sooner_than_for_one_that_has_stopped() {
        let limit = BacklogLimit::new([create_load(200, 50, 10); 12].into_iter());
        assert!(!limit.is_exceeded(&create_load(220, 45, 10)));
        assert!(limit.is_exceeded(&create_load(230, 45, 10)));
        assert!(!limit.is_exceeded(&create_load(700, 1, 10)));
        assert!(!limit.is_exceeded(&create_load(700, 50, 1000)));
        assert!(limit.is_exceeded(&create_load(720, 50, 1000)));
    }
}
