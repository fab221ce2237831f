//! Decides whether the disk is slow, which means that it keeps lagging behind its peers. Writes do
//! not wait for that decision. The monitor sleeps while the disk is idle.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::WriteEstimate;
use barrow_protocol::messages::Ping;
use barrow_set_client::{
    MIN_LAG, MIN_RATE_RATIO, compute_median_estimate, compute_rate_ratio, is_lagging,
};
use barrow_types::MemberSet;
use futures::StreamExt;
use tokio::time::{Instant, sleep};

use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that matches its peers' latest rate asks them again only after this long. At peak every
/// disk has a backlog, and asking at each check would be most of a node's calls.
const PEER_RATE_RETENTION: Duration = Duration::from_secs(20);
/// A disk that gets no shard for this long is no longer known to be slow.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A disk is slow once it has lost this much time, compared with one at [`MIN_RATE_RATIO`]. The rate
/// of a healthy disk dips for shorter, as during a checkpoint. See journal/false-exclusions.md.
const SLOW_LOST_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn monitor_disk(replica: Arc<Replica>) {
    let worker = replica.workers.register_worker("speed-monitor");
    loop {
        replica.activity.shard_started.notified().await;
        let (mut classifier, mut peers) = (Classifier::default(), None::<(WriteEstimate, Instant)>);
        while replica.activity.has_recent_shard(IDLE_TIMEOUT)
            || replica.disk.count_announced_bytes(Duration::MAX) > 0
            // A slow disk may get only hints. If it seemed healthy, those would displace useful ones.
            || classifier.is_slow() && replica.hint_offers.lock().count_hints() > 0
        {
            sleep(CHECK_INTERVAL).await;
            let own = estimate_client_writes(&replica);
            let recent = peers.filter(|(_, time)| time.elapsed() < PEER_RATE_RETENTION);
            let has_peer_rate =
                recent.is_some_and(|(median, _)| compute_rate_ratio(own, median) >= MIN_RATE_RATIO);
            if (own.delay < MIN_LAG || has_peer_rate) && !classifier.is_slow() {
                classifier = Classifier::default();
                worker.record_success();
            } else if let Some(median) = worker.track_run(read_peer_median(&replica)).await {
                peers = Some((median, Instant::now()));
                let own = estimate_client_writes(&replica);
                classifier.record_comparison(own, median);
                publish_state(&replica, classifier.is_slow());
            }
        }
        publish_state(&replica, false);
        // An idle disk needs no comparison, so earlier failures no longer matter.
        worker.record_success();
    }
}

/// Omits the hints from the delay. A disk that takes them on purpose is not behind its peers.
fn estimate_client_writes(replica: &Replica) -> WriteEstimate {
    let writes = replica.disk.get_report().writes;
    let hint_bytes = replica.hint_offers.lock().get_receiving_bytes();
    let hint_delay = writes.predict_delay(hint_bytes) - writes.delay;
    WriteEstimate { delay: writes.delay.saturating_sub(hint_delay), ..writes }
}

/// Returns the median delay and the median rate of the peers that answer in time.
async fn read_peer_median(replica: &Replica) -> Result<WriteEstimate, &'static str> {
    let peers = MemberSet::ALL - MemberSet::from_iter([replica.member]);
    let replies = replica.set.call_members(peers, &Ping).take_until(sleep(CHECK_INTERVAL));
    let replies: Vec<_> = replies.collect().await;
    let estimates =
        replies.iter().filter_map(|(_, reply)| Some(reply.as_ref().ok()?.report.writes));
    compute_median_estimate(estimates).ok_or("no peer answers promptly")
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

#[derive(Default)]
struct Classifier {
    /// How much less than a disk at [`MIN_RATE_RATIO`] it has written since it began to lag, in the
    /// time that its peers need for that.
    lost_time: Duration,
}

impl Classifier {
    fn is_slow(&self) -> bool {
        self.lost_time >= SLOW_LOST_TIME
    }

    fn record_comparison(&mut self, own: WriteEstimate, median: WriteEstimate) {
        let deficit = MIN_RATE_RATIO - compute_rate_ratio(own, median);
        // Uploads skip a slow disk until its lag is small, so only its rate shows a recovery.
        self.lost_time = if is_lagging(own, median) || self.is_slow() && deficit > 0.0 {
            self.lost_time + CHECK_INTERVAL.mul_f64(deficit)
        } else {
            Duration::ZERO
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `loads` is a rate in percent of the peers', a lag behind them in seconds, and the
    /// number of checks for which those last.
    fn classify_loads(loads: &[(u64, u64, usize)]) -> bool {
        let median = WriteEstimate { delay: Duration::from_secs(30), bytes_per_second: 100 };
        let mut classifier = Classifier::default();
        for &(bytes_per_second, lag_seconds, check_count) in loads {
            let delay = median.delay + Duration::from_secs(lag_seconds);
            let own = WriteEstimate { delay, bytes_per_second };
            (0..check_count).for_each(|_| classifier.record_comparison(own, median));
        }
        classifier.is_slow()
    }

    #[test]
    fn disk_is_slow_only_if_it_stays_both_slower_and_behind() {
        assert!(classify_loads(&[(10, 1, 11)]));
        assert!(classify_loads(&[(60, 1, 32)]));
        assert!(!classify_loads(&[(60, 1, 16)]));
        assert!(!classify_loads(&[(90, 100, 100)]));
        assert!(!classify_loads(&[(10, 0, 100)]));
        assert!(!classify_loads(&[(10, 5, 8), (100, 5, 1), (10, 5, 8)]));
    }

    #[test]
    fn slow_disk_recovers_by_its_rate_and_not_by_its_lag() {
        assert!(classify_loads(&[(10, 1, 11), (50, 0, 10)]));
        assert!(!classify_loads(&[(10, 1, 11), (95, 9, 1)]));
    }
}
