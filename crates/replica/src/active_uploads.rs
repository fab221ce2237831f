//! The uploads that a disk is receiving, and the rate at which it writes their parts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_disk::DiskReport;
use barrow_protocol::messages::UploadCounts;
use barrow_types::RegisterId;
use tokio::time::Instant;

/// An upload without a reservation or a shard for this long is idle. On an overloaded set, its parts
/// wait for almost the default queue timeout.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
/// A gateway compares fresh counts with a queue that it has measured earlier, so an upload stays
/// reserved for this long after its first shard.
const START_DURATION: Duration = Duration::from_secs(2);
/// A set that was avoided as slow gets one upload again after this long, which measures it anew.
const RATE_LIFETIME: Duration = Duration::from_mins(2);
/// The average of the time per byte covers about this much writing. Each part has the weight of the time
/// since the previous one, because the estimates of parts that end in a burst are far too fast.
const AVERAGE_TIME: Duration = Duration::from_secs(8);
/// A longer pause between two parts may be idle time.
const MAX_PART_WEIGHT: Duration = Duration::from_secs(1);
/// A shorter average would send too many or too few of the clients that start together to the set.
const MIN_MEASURED_TIME: Duration = Duration::from_secs(4);
/// A disk's estimates for its first parts can be several times too fast, and are ignored.
const IGNORED_PART_COUNT: u32 = 8;

struct ActiveUpload {
    last_activity: Instant,
    first_shard: Option<Instant>,
}

/// Only multipart uploads are recorded. A PutObject counts while its shard arrives, and its rate
/// is ignored: small shards would make an idle disk look slow, so that it stayed idle.
#[derive(Default)]
pub struct ActiveUploads {
    uploads: BTreeMap<RegisterId, ActiveUpload>,
    /// Seconds per byte, and when they were last measured.
    write_cost: Option<(f64, Instant)>,
    /// The sum of the weights in `write_cost`, up to [`AVERAGE_TIME`].
    measured_time: Duration,
    ignored_count: u32,
}

impl ActiveUploads {
    /// The shard of a PutObject, which is not `is_part`, ends its reservation, but not a multipart
    /// upload of the same key.
    pub fn record_shard_start(&mut self, register: RegisterId, is_part: bool) {
        if is_part {
            self.record_activity(register, true)
        } else if self.uploads.get(&register).is_some_and(|upload| upload.first_shard.is_none()) {
            self.record_upload_end(register)
        }
    }

    /// `report` is the disk's state after it has written the part's shard.
    pub fn record_part_end(&mut self, register: RegisterId, report: &DiskReport) {
        let now = Instant::now();
        if let Some(upload) = self.uploads.get_mut(&register) {
            upload.last_activity = now;
        }
        if let Some(rate) = report.load.write_rate {
            self.record_write_cost(1.0 / rate.bytes_per_second.max(1) as f64);
        }
    }

    fn record_write_cost(&mut self, cost: f64) {
        if self.ignored_count < IGNORED_PART_COUNT {
            self.ignored_count += 1;
            return;
        }
        let now = Instant::now();
        let (previous, measured_at) = *self.write_cost.get_or_insert((cost, now));
        let weight = (now - measured_at).min(MAX_PART_WEIGHT);
        if !weight.is_zero() {
            self.measured_time = (self.measured_time + weight).min(AVERAGE_TIME);
            let share = weight.div_duration_f64(self.measured_time);
            self.write_cost = Some((previous + (cost - previous) * share, now));
        }
    }

    /// Returns the bytes per second, once the disk has written parts for long enough.
    pub fn get_write_rate(&self) -> Option<u64> {
        let (cost, _) = self.write_cost.filter(|_| self.measured_time >= MIN_MEASURED_TIME)?;
        Some(cost.recip() as u64)
    }

    pub fn record_upload_end(&mut self, register: RegisterId) {
        self.uploads.remove(&register);
    }

    pub fn record_activity(&mut self, register: RegisterId, is_shard: bool) {
        let now = Instant::now();
        let first_shard = self.uploads.get(&register).and_then(|upload| upload.first_shard);
        let first_shard = first_shard.or(is_shard.then_some(now));
        let upload = ActiveUpload { last_activity: now, first_shard };
        if self.uploads.insert(register, upload).is_none() {
            self.remove_idle_uploads();
        }
    }

    /// `receiving` are the keys whose shards are arriving.
    pub fn count_uploads(&mut self, mut receiving: BTreeSet<RegisterId>) -> UploadCounts {
        self.remove_idle_uploads();
        receiving.retain(|register| !self.uploads.contains_key(register));
        let is_reserved = |upload: &&ActiveUpload| {
            upload.first_shard.is_none_or(|time| time.elapsed() < START_DURATION)
        };
        UploadCounts {
            active_count: (self.uploads.len() + receiving.len()) as u32,
            reserved_count: self.uploads.values().filter(is_reserved).count() as u32,
        }
    }

    fn remove_idle_uploads(&mut self) {
        let now = Instant::now();
        self.uploads.retain(|_, upload| now < upload.last_activity + IDLE_TIMEOUT);
    }

    pub fn is_rate_recent(&self) -> bool {
        self.write_cost.is_some_and(|(_, time)| time.elapsed() < RATE_LIFETIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rate_needs_seconds_of_writing_and_ignores_bursts_and_idle_time() {
        let mut active = ActiveUploads::default();
        (0..2 * IGNORED_PART_COUNT).for_each(|_| active.record_write_cost(1.0 / 4096.0));
        for _ in 0..MIN_MEASURED_TIME.as_secs() {
            assert_eq!(active.get_write_rate(), None);
            tokio::time::advance(MAX_PART_WEIGHT).await;
            active.record_write_cost(1.0 / 1024.0);
        }
        (0..100).for_each(|_| active.record_write_cost(1.0 / 4096.0));
        assert_eq!(active.get_write_rate(), Some(1024));

        tokio::time::advance(RATE_LIFETIME).await;
        assert!(!active.is_rate_recent());
        active.record_write_cost(0.0);
        assert_eq!(active.get_write_rate(), Some(1280));
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_count_from_their_reservation_until_they_end_or_idle() {
        let [reserved, running, ended, receiving] = [0, 1, 2, 3].map(|it| RegisterId([it; 32]));
        let mut active = ActiveUploads::default();
        active.record_activity(reserved, false);
        active.record_shard_start(running, true);
        active.record_shard_start(running, false);
        active.record_shard_start(ended, true);
        active.record_upload_end(ended);
        let counts = active.count_uploads(BTreeSet::new());
        assert_eq!(counts, UploadCounts { active_count: 2, reserved_count: 2 });

        tokio::time::advance(START_DURATION).await;
        active.record_shard_start(running, true);
        let counts = active.count_uploads([running, receiving].into());
        assert_eq!(counts, UploadCounts { active_count: 3, reserved_count: 1 });
        assert_eq!(active.count_uploads([receiving].into()), counts);

        tokio::time::advance(IDLE_TIMEOUT - 2 * START_DURATION).await;
        assert_eq!(active.count_uploads(BTreeSet::new()).active_count, 2);
        tokio::time::advance(START_DURATION).await;
        assert_eq!(active.count_uploads(BTreeSet::new()).active_count, 1);
        tokio::time::advance(START_DURATION).await;
        let counts = active.count_uploads([receiving].into());
        assert_eq!(counts, UploadCounts { active_count: 1, reserved_count: 0 });
    }
}
