//! Decides whether the disk is slow, by comparing its [`WriteEstimate`] with those of its peers.
//! It sleeps while the disk is idle.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::WriteEstimate;
use barrow_protocol::messages::Ping;
use barrow_set_client::compute_median;
use barrow_types::MemberSet;
use futures::StreamExt;
use tokio::time::{Instant, sleep};

use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that matches its peers' latest rate asks them again only after this long. At peak every
/// disk has a backlog, and asking at each check would be most of a node's calls.
const PEER_RATE_RETENTION: Duration = Duration::from_secs(5);
/// A disk that gets no shard for this long is no longer known to be slow.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A disk is slow below this share of its peers' median rate. The set waits for a faster one.
const SLOW_RATE_RATIO: f64 = 0.87;
/// A disk whose delay exceeds the median by less holds up no part, whatever its rate.
const MIN_LAG: Duration = Duration::from_millis(500);
/// A disk is slow only once it has lost this much time. A brief dip, as during a checkpoint, would
/// otherwise cost a healthy disk shards. See journal/false-exclusions.md.
const MIN_LOST_TIME: Duration = Duration::from_millis(250);
/// The comparisons in a row that change the state.
const CONFIRMATION_COUNT: usize = 2;

pub(crate) async fn monitor_disk(replica: Arc<Replica>) {
    let worker = replica.workers.register_worker("speed-monitor");
    loop {
        replica.activity.shard_started.notified().await;
        let (mut classifier, mut peers) = (Classifier::default(), None::<(WriteEstimate, Instant)>);
        let mut group_interval = Duration::ZERO;
        while replica.activity.has_recent_shard(IDLE_TIMEOUT)
            || replica.disk.count_announced_bytes(Duration::MAX) > 0
        {
            sleep(CHECK_INTERVAL).await;
            let own = replica.disk.get_report().writes;
            group_interval = group_interval.max(replica.disk.get_group_interval());
            let recent = peers.filter(|(_, time)| time.elapsed() < PEER_RATE_RETENTION);
            let is_plainly_normal =
                own.delay < MIN_LAG || recent.is_some_and(|(median, _)| !is_slower(own, median));
            if is_plainly_normal && !classifier.is_slow {
                classifier = Classifier::default();
                worker.record_success();
            } else if let Some(median) = worker.track_run(read_peer_median(&replica)).await {
                peers = Some((median, Instant::now()));
                let own = replica.disk.get_report().writes;
                classifier.record_comparison(own, median, group_interval);
                publish_state(&replica, classifier.is_slow);
            }
        }
        publish_state(&replica, false);
        // An idle disk needs no comparison, so earlier failures no longer matter.
        worker.record_success();
    }
}

/// Returns the median delay and the median rate of the peers that answer promptly.
async fn read_peer_median(replica: &Replica) -> Result<WriteEstimate, &'static str> {
    let peers = MemberSet::ALL - MemberSet::from_iter([replica.member]);
    let replies = replica.set.call_members(peers, &Ping).take_until(sleep(CHECK_INTERVAL));
    let replies: Vec<_> = replies.collect().await;
    let estimates =
        replies.iter().filter_map(|(_, reply)| Some(reply.as_ref().ok()?.report.writes));
    let delay = compute_median(estimates.clone().map(|it| it.delay));
    let rate = compute_median(estimates.map(|it| it.bytes_per_second));
    let (delay, bytes_per_second) = delay.zip(rate).ok_or("no peer answers promptly")?;
    Ok(WriteEstimate { delay, bytes_per_second })
}

fn publish_state(replica: &Replica, is_slow: bool) {
    let (disk, report) = (replica.get_name(), replica.disk.get_report());
    let (directory, bytes_per_second) = (replica.get_directory(), report.writes.bytes_per_second);
    replica.disk.set_slow(is_slow);
    if is_slow != report.is_slow {
        replica.activity.set_slow(is_slow);
    }
    if is_slow && !report.is_slow {
        metrics::counter!("barrow_disk_exclusions_total").increment(1);
        tracing::warn!(disk, directory, bytes_per_second, "some uploads now skip a slow disk");
    } else if report.is_slow && !is_slow {
        tracing::info!(disk, directory, bytes_per_second, "a disk is no longer slow");
    }
}

fn is_slower(own: WriteEstimate, median: WriteEstimate) -> bool {
    (own.bytes_per_second as f64) < SLOW_RATE_RATIO * median.bytes_per_second as f64
}

#[derive(Default)]
struct Classifier {
    is_slow: bool,
    /// The latest comparisons that all contradict `is_slow`.
    contradiction_count: usize,
    /// How much less than a disk at [`SLOW_RATE_RATIO`] it wrote during those, in its peers' time.
    lost_time: Duration,
}

impl Classifier {
    /// The estimates of a disk that commits in groups swing within each `group_interval`, and every
    /// disk that is wrongly skipped costs rebuilds. So it is slow only once it has lost half of one.
    fn record_comparison(
        &mut self,
        own: WriteEstimate,
        median: WriteEstimate,
        group_interval: Duration,
    ) {
        // Uploads skip a slow disk until its lag is small, so only its rate shows a recovery.
        let is_lagging = self.is_slow || own.delay.saturating_sub(median.delay) >= MIN_LAG;
        let is_slow = is_lagging && is_slower(own, median);
        if is_slow != self.is_slow {
            let ratio = own.bytes_per_second as f64 / median.bytes_per_second.max(1) as f64;
            self.contradiction_count += 1;
            self.lost_time += CHECK_INTERVAL.mul_f64((SLOW_RATE_RATIO - ratio).max(0.0));
            let is_brief = is_slow && self.lost_time < MIN_LOST_TIME.max(group_interval / 2);
            if self.contradiction_count < CONFIRMATION_COUNT || is_brief {
                return;
            }
        }
        *self = Self { is_slow, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `loads` is a rate in percent of the peers', and a lag behind them in seconds.
    fn classify_loads(loads: &[(u64, u64)]) -> bool {
        classify_grouped_loads(loads, Duration::ZERO)
    }

    fn classify_grouped_loads(loads: &[(u64, u64)], group_interval: Duration) -> bool {
        let median = WriteEstimate { delay: Duration::from_secs(30), bytes_per_second: 100 };
        let mut classifier = Classifier::default();
        for &(bytes_per_second, lag_seconds) in loads {
            let delay = median.delay + Duration::from_secs(lag_seconds);
            classifier.record_comparison(
                WriteEstimate { delay, bytes_per_second },
                median,
                group_interval,
            );
        }
        classifier.is_slow
    }

    #[test]
    fn disk_is_slow_only_if_it_stays_both_slower_and_behind() {
        assert!(classify_loads(&[(10, 1); 2]));
        assert!(classify_loads(&[(80, 1); 15]));
        assert!(!classify_loads(&[(80, 1); 10]));
        assert!(!classify_loads(&[(90, 100); 10]));
        assert!(!classify_loads(&[(10, 0); 10]));
        assert!(!classify_loads(&[(10, 5), (100, 5), (10, 5)]));
    }

    #[test]
    fn disk_that_commits_in_groups_is_slow_sooner_the_slower_it_is() {
        let interval = Duration::from_secs(2);
        assert!(!classify_grouped_loads(&[(60, 2); 8], interval));
        assert!(classify_grouped_loads(&[(60, 2); 16], interval));
        assert!(classify_grouped_loads(&[(1, 2); 5], interval));
    }

    #[test]
    fn slow_disk_recovers_by_its_rate_and_not_by_its_lag() {
        assert!(classify_loads(&[(10, 1), (10, 1), (10, 1), (50, 0), (50, 0)]));
        assert!(!classify_loads(&[(10, 1), (10, 1), (10, 1), (95, 9), (95, 9)]));
    }
}
