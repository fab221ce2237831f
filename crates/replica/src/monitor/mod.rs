//! Decides whether the disk is slow. It sleeps while the disk is idle.

pub(crate) mod outlier;

use std::sync::Arc;
use std::time::Duration;

use barrow_buffer::AlignedBuffer;
use barrow_disk::{DiskLoad, DiskResult, IoClass, STALL_THRESHOLD};
use barrow_erasure::{DATA_SHARD_COUNT, PartLayout};
use barrow_protocol::messages::Ping;
use barrow_types::{MemberSet, PartInfo, PartVersion, RegisterId, Timestamp, UploadId, UploadRef};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use self::outlier::{Comparison, HealthState, MIN_DRAIN_TIME, compute_drain_time};
use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that matches its peers' latest rate asks them again only after this long. At peak every
/// disk has a backlog, and asking at each check would be most of a node's calls.
const PEER_RATE_RETENTION: Duration = Duration::from_secs(5);
const MATCHING_RATE_RATIO: f64 = 0.75;
/// The monitor keeps checking for this long after it last saw a backlog.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// An excluded disk is probed after this long without a write.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Enough writes for the disk's rate estimate to follow a recovery.
const PROBE_COUNT: usize = 3;
/// At least the busy time that the disk's rate estimate covers.
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);
const MAX_PROBE_LENGTH: u64 = 1 << 20;
/// A few stragglers on an otherwise idle disk look like a stall. A probe tells them apart.
const STALL_PROBE_AGE: Duration = STALL_THRESHOLD.checked_div(3).unwrap();

pub(crate) async fn monitor_disk(replica: Arc<Replica>) {
    let check = Check { replica: &replica };
    loop {
        replica.activity.shard_started.notified().await;
        let (mut health_state, mut busy_at) = (HealthState::Normal, Instant::now());
        let mut peer_rate = None;
        while health_state.is_slow() || busy_at.elapsed() < IDLE_TIMEOUT {
            sleep(if health_state.is_slow() { PROBE_INTERVAL } else { CHECK_INTERVAL }).await;
            if !replica.is_serving() {
                continue;
            }
            if replica.disk.get_report().load.backlog_bytes > 0 {
                busy_at = Instant::now();
            }
            health_state = check.update_health_state(health_state, &mut peer_rate).await;
            replica.disk.set_slow(health_state.is_slow());
        }
    }
}

/// The median write rate of a disk's peers at the latest comparison.
struct PeerRate {
    bytes_per_second: f64,
    measured_at: Instant,
}

impl PeerRate {
    fn is_matched_by(&self, load: &DiskLoad) -> bool {
        let minimum = MATCHING_RATE_RATIO * self.bytes_per_second;
        self.measured_at.elapsed() < PEER_RATE_RETENTION
            && load.write_rate.is_some_and(|rate| rate.bytes_per_second as f64 >= minimum)
    }
}

struct Check<'a> {
    replica: &'a Replica,
}

impl Check<'_> {
    async fn update_health_state(
        &self,
        previous: HealthState,
        peer_rate: &mut Option<PeerRate>,
    ) -> HealthState {
        let load = self.replica.disk.get_report().load;
        if load.stall_age >= STALL_PROBE_AGE {
            self.probe_write_latency().await;
        }
        if previous.is_slow() {
            if load.write_rate.is_none_or(|rate| rate.age >= PROBE_INTERVAL) {
                self.measure_rate().await;
            }
        } else if !self.replica.config.write.exclude_slow_disks
            || compute_drain_time(&load) <= MIN_DRAIN_TIME
            || peer_rate.as_ref().is_some_and(|rate| rate.is_matched_by(&load))
        {
            return HealthState::Normal;
        }
        // Stragglers distort the rate of a lightly loaded disk, but they delay no other write. If
        // the probes do wait, the disk was busy long enough for its rate to be measured anew.
        if matches!(previous, HealthState::Suspect { .. }) && self.probe_write_latency().await {
            return HealthState::Normal;
        }
        let peer_loads = self.read_peer_loads().await;
        let Some(comparison) = Comparison::new(&self.replica.disk.get_report().load, &peer_loads)
        else {
            return previous;
        };
        let Comparison { bytes_per_second, rate_ratio, .. } = comparison;
        *peer_rate = Some(PeerRate {
            bytes_per_second: bytes_per_second / rate_ratio,
            measured_at: Instant::now(),
        });
        let health_state = previous.apply_comparison(comparison, Instant::now());
        if health_state.is_slow() == previous.is_slow() {
            return health_state;
        }
        let disk = self.replica.get_name();
        if health_state.is_slow() {
            metrics::counter!("barrow_disk_exclusions_total").increment(1);
            tracing::warn!(disk, bytes_per_second, rate_ratio, "writes now skip a slow disk");
        } else {
            tracing::info!(disk, bytes_per_second, rate_ratio, "a slow disk has recovered");
        }
        health_state
    }

    async fn read_peer_loads(&self) -> Vec<DiskLoad> {
        let peers = MemberSet::ALL - MemberSet::from_iter([self.replica.member]);
        let replies = self.replica.set.call_members(peers, &Ping);
        let replies: Vec<_> = replies.take_until(sleep(CHECK_INTERVAL)).collect().await;
        replies.into_iter().filter_map(|(_, reply)| Some(reply.ok()?.report.load)).collect()
    }

    /// Returns whether any of a few new writes finishes without waiting behind a backlog.
    async fn probe_write_latency(&self) -> bool {
        let mut probes: FuturesUnordered<_> =
            (0..PROBE_COUNT).map(|_| self.write_probe()).collect();
        matches!(timeout(PROBE_TIMEOUT, probes.next()).await, Ok(Some(Ok(()))))
    }

    /// Gives the disk's rate estimator new samples.
    async fn measure_rate(&self) {
        for _ in 0..PROBE_COUNT {
            if let Err(error) = self.write_probe().await {
                return tracing::debug!(disk = self.replica.get_name(), %error, "a probe write failed");
            }
        }
    }

    /// Stages a shard of no upload, and drops it uncommitted.
    async fn write_probe(&self) -> DiskResult<()> {
        // A disk's rate depends on the size of its writes, so a probe resembles a client's shard.
        let last_shard = *self.replica.activity.last_shard.lock();
        let shard_length = last_shard.map_or(0, |(_, length)| length).clamp(1, MAX_PROBE_LENGTH);
        let size = shard_length * DATA_SHARD_COUNT as u64;
        let length = PartLayout::new(size).get_shard_length();
        let upload =
            UploadRef { register: RegisterId([0; 32]), id: UploadId { number: 0, nonce: 0 } };
        let version =
            PartVersion { counter: 0, attempt_id: self.replica.environment.generate_u64() };
        let mut writer =
            self.replica.disk.create_shard(upload, 1, version, Some(length), IoClass::Client)?;
        // A pooled buffer still contains the bytes of an earlier shard.
        let mut content = AlignedBuffer::allocate(length as usize);
        content.fill(0);
        writer.append(content.freeze()).await?;
        let (md5, modified) = ([0; 16], Timestamp(0));
        let part = PartInfo { number: 1, version, size, md5, checksum: None, modified };
        writer.stage(part).await.map(drop)
    }
}
