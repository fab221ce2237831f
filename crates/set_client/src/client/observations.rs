//! What a gateway has seen of each disk.
//!
//! There are no heartbeats. Reports arrive with the replies of ordinary requests, and a disk is
//! asked for one only while a request waits for it or avoids it.

use std::future::ready;
use std::time::Duration;

use barrow_disk_types::{
    DiskError, DiskLoad, DiskReport, DiskState, MAX_HARD_DISK_BYTES_PER_SECOND, WriteEstimate,
};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::Rejection;
use barrow_protocol::messages::Ping;
use barrow_rpc::RpcError;
use barrow_types::{MemberIndex, MemberSet, SET_SIZE, WRITE_QUORUM};
use futures::StreamExt;
use parking_lot::MutexGuard;
use tokio::time::{Instant, sleep};

use super::SetClient;
use super::load::MAX_FULL_DISKS;
use crate::error::CallError;
use crate::health::latencies::ReplyLatencies;
use crate::health::selection::SetLoad;
use crate::health::{SetHealth, compute_median};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// A member that has failed for long is asked less often, because every gateway asks it and each part
/// tries it anyway. The interval is this fraction of the failure's age, and stays below [`RETENTION`].
const FAILURE_AGE_DIVISOR: u32 = 16;
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(4);
/// An observation is disregarded after this long, and an unhealthy disk is polled for this long
/// after its set was last used.
const RETENTION: Duration = Duration::from_secs(5);
/// Longer than the pause between two groups of writes on a busy disk.
const WRITE_IDLE_TIME: Duration = Duration::from_secs(2);
/// A disk that readers avoid for its backlog sends no newer report, so they try it again after this.
const READ_BACKLOG_LIFETIME: Duration = Duration::from_secs(2);
/// A busy hard disk reaches this even in small reads. At this rate a large one takes under 0.5 s.
const MIN_HARD_DISK_BYTES_PER_SECOND: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Condition {
    #[default]
    Healthy,
    Slow,
    /// Requests fail at once.
    Refusing,
    /// Requests hang.
    Unresponsive,
}

impl Condition {
    fn from_report(report: &DiskReport) -> Self {
        if report.state != DiskState::Serving {
            Self::Refusing
        } else if report.load.is_stalled() {
            Self::Unresponsive
        } else if report.is_slow {
            Self::Slow
        } else {
            Self::Healthy
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Observation {
    condition: Condition,
    writes: WriteEstimate,
    load: DiskLoad,
    /// From the last report, however old.
    free_fraction: Option<f64>,
    /// The last report, if the disk then lacked ample space.
    scarce_report: Option<DiskReport>,
    observed_at: Option<Instant>,
    polled_at: Option<Instant>,
    is_polled: bool,
}

impl Observation {
    fn is_writing(&self) -> bool {
        self.load.write_rate.is_some_and(|rate| rate.age < WRITE_IDLE_TIME)
    }

    fn is_newer_than(&self, age: Duration, now: Instant) -> bool {
        self.observed_at.is_some_and(|observed_at| now < observed_at + age)
    }
}

#[derive(Default)]
pub struct SetObservations {
    members: [Observation; SET_SIZE],
    latencies: ReplyLatencies,
    used_at: Option<Instant>,
}

impl SetObservations {
    fn compute_load(&mut self, now: Instant) -> SetLoad {
        self.used_at = Some(now);
        let (slow, failed) =
            (self.find_members(Condition::Slow, now), self.find_failed_members(now));
        let late = self.latencies.find_slow_members();
        let estimates = std::array::from_fn(|member| {
            let observation = &self.members[member];
            let delay = if observation.is_newer_than(RETENTION, now) {
                observation.writes.delay
            } else {
                Duration::ZERO
            };
            WriteEstimate { delay, ..observation.writes }
        });
        SetLoad { health: SetHealth { slow: slow | late, failed }, late, estimates }
    }

    /// Returns the members that are writing shards while a write quorum of the others is not.
    fn find_rebuild_targets(&self, now: Instant) -> MemberSet {
        let observed = self.find_members(Condition::Healthy, now);
        let is_writing = |&member: &MemberIndex| self.members[member].is_writing();
        let writing: MemberSet = observed.iter().filter(is_writing).collect();
        if (observed - writing).len() >= WRITE_QUORUM { writing } else { MemberSet::EMPTY }
    }

    /// Returns how often to ask `member`, which has been unhealthy for `age`.
    fn compute_poll_interval(&self, member: MemberIndex, age: Duration, now: Instant) -> Duration {
        let failed = self.find_failed_members(now);
        // Without a spare member, requests may soon wait for this one.
        if failed.contains(member) && (!failed).len() > WRITE_QUORUM {
            (age / FAILURE_AGE_DIVISOR).clamp(REFRESH_INTERVAL, MAX_REFRESH_INTERVAL)
        } else {
            REFRESH_INTERVAL
        }
    }

    fn find_failed_members(&self, now: Instant) -> MemberSet {
        self.find_members(Condition::Refusing, now)
            | self.find_members(Condition::Unresponsive, now)
    }

    fn find_members(&self, condition: Condition, now: Instant) -> MemberSet {
        let is_match =
            |it: &Observation| it.condition == condition && it.is_newer_than(RETENTION, now);
        (0..SET_SIZE).filter(|&member| is_match(&self.members[member])).collect()
    }
}

impl SetClient {
    /// Returns the current health of the set, and keeps watching its unhealthy members for recovery.
    pub fn get_health(&self) -> SetHealth {
        self.get_load().health
    }

    /// Like [`Self::get_health`], with the members' write delays.
    pub(crate) fn get_load(&self) -> SetLoad {
        let load = self.lock_observations().compute_load(Instant::now());
        self.start_polling(load.health.slow | load.health.failed, Duration::ZERO);
        load
    }

    /// Returns the members that are slow, or are falling behind and may soon be.
    pub fn find_lagging_members(&self) -> MemberSet {
        self.get_load().mark_lagging_members().health.slow
    }

    /// Returns the longest write delay of those of `members` that are neither slow nor failed.
    pub fn predict_healthy_delay(&self, members: MemberSet) -> Duration {
        let SetLoad { health, estimates, .. } = self.get_load();
        let healthy = (members - health.slow - health.failed).iter();
        healthy.map(|member| estimates[member].delay).max().unwrap_or_default()
    }

    /// Like [`Self::get_load`], but `None` unless a write quorum has answered since `start`. A healthy
    /// member that has not gets the median estimate of those.
    pub(crate) fn find_load_since(&self, start: Instant) -> Option<SetLoad> {
        let mut load = self.get_load();
        let observed_times = self.lock_observations().members.map(|member| member.observed_at);
        let has_answered = |&member: &MemberIndex| observed_times[member] >= Some(start);
        let answered: MemberSet = (!load.health.failed).iter().filter(has_answered).collect();
        let estimates = answered.iter().map(|member| load.estimates[member]);
        let median = WriteEstimate {
            delay: compute_median(estimates.clone().map(|estimate| estimate.delay))?,
            bytes_per_second: compute_median(estimates.map(|estimate| estimate.bytes_per_second))?,
        };
        (!answered - load.health.slow).iter().for_each(|member| load.estimates[member] = median);
        (answered.len() >= WRITE_QUORUM).then_some(load)
    }

    /// Fails if too many members have recently failed for a write. It does no I/O.
    pub fn check_known_quorum(&self) -> Result<(), StoreError> {
        match (!self.get_health().failed).len() {
            WRITE_QUORUM.. => Ok(()),
            usable_count => Err(StoreError::from_write_quorum(self.id, usable_count)),
        }
    }

    /// Returns whether a recent request has found no write quorum. Unlike
    /// [`Self::check_known_quorum`], it does not count as a use of the set.
    pub(crate) fn has_failed_recently(&self) -> bool {
        let (observations, now) = (self.lock_observations(), Instant::now());
        (!observations.find_failed_members(now)).len() < WRITE_QUORUM
            && observations.used_at.is_some_and(|time| now < time + RETENTION)
    }

    /// Returns the members that were slow or failed when they were last seen, however long ago.
    pub fn count_impaired_members(&self) -> usize {
        let observations = self.lock_observations();
        observations.members.iter().filter(|member| member.condition != Condition::Healthy).count()
    }

    /// Returns the members that writes keep skipping because their nodes answer late.
    pub(crate) fn find_late_members(&self) -> MemberSet {
        self.lock_observations().latencies.find_lasting_slow_members(Instant::now())
    }

    /// Returns the free share of the set by the members' last reports, or 1 if none has answered.
    pub fn get_known_free_fraction(&self) -> f64 {
        let observations = self.lock_observations();
        let mut fractions = observations.members.map(|member| member.free_fraction.unwrap_or(1.0));
        fractions.sort_by(f64::total_cmp);
        fractions[MAX_FULL_DISKS]
    }

    /// Asks all members, and fails unless a write quorum of them serves.
    pub async fn check_write_quorum(&self) -> Result<(), StoreError> {
        let serving = self.call_members(MemberSet::ALL, &Ping).filter(|(_, reply)| {
            let condition = reply.as_ref().map(|reply| Condition::from_report(&reply.report));
            ready(matches!(condition, Ok(Condition::Healthy | Condition::Slow)))
        });
        match serving.take(WRITE_QUORUM).count().await {
            WRITE_QUORUM => Ok(()),
            serving_count => Err(StoreError::from_write_quorum(self.id, serving_count)),
        }
    }

    /// Returns whether the members last reported that under `fraction` of the set is free. It does
    /// no I/O, and a set that has never answered counts as empty.
    pub fn is_free_fraction_below(&self, fraction: f64) -> bool {
        self.get_known_free_fraction() < fraction
    }

    /// Returns the last reports of those of `members` that lacked ample space.
    pub(crate) fn list_scarce_reports(&self, members: MemberSet) -> Vec<(MemberIndex, DiskReport)> {
        let observations = self.lock_observations();
        members
            .iter()
            .filter_map(|it| Some((it, observations.members[it].scarce_report?)))
            .collect()
    }

    /// Returns the members on which a read would wait behind rebuilt shards, and watches them.
    pub(crate) fn get_rebuild_targets(&self) -> MemberSet {
        let targets = self.lock_observations().find_rebuild_targets(Instant::now());
        self.refresh_reports(targets);
        targets
    }

    /// Returns the bytes that each member last had queued, unless one of `members` is writing. Its
    /// backlog then changes too quickly.
    pub(crate) fn get_read_backlogs(&self, members: MemberSet) -> Option<[u64; SET_SIZE]> {
        let (observations, now) = (self.lock_observations(), Instant::now());
        let is_writing = |member: MemberIndex| observations.members[member].is_writing();
        let get_backlog = |it: Observation| {
            if it.is_newer_than(READ_BACKLOG_LIFETIME, now) { it.load.backlog_bytes } else { 0 }
        };
        (!members.iter().any(is_writing)).then(|| observations.members.map(get_backlog))
    }

    /// Returns whether most members read as slowly as hard disks do, so that large reads pay.
    pub(crate) fn has_seeking_disks(&self) -> bool {
        self.compute_read_rate().is_none_or(|rate| rate <= MAX_HARD_DISK_BYTES_PER_SECOND)
    }

    /// Returns whether most members read fast enough that a client can wait for one large read.
    pub(crate) fn has_brief_large_reads(&self) -> bool {
        self.compute_read_rate().is_some_and(|rate| rate >= MIN_HARD_DISK_BYTES_PER_SECOND)
    }

    /// Returns the median of the members' read rates, in bytes per second. For a disk that has not read
    /// yet, the rate of its current writes stands in.
    fn compute_read_rate(&self) -> Option<u64> {
        let observations = self.lock_observations();
        let get_rate =
            |it: &Observation| it.load.read_rate.or(it.load.write_rate.filter(|_| it.is_writing()));
        let rates = observations.members.iter().filter_map(get_rate);
        compute_median(rates.map(|rate| rate.bytes_per_second))
    }

    /// Returns how long the median member needs for the transfers that wait for its device. Unlike the
    /// write delay, it omits the shards that wait for a CPU or the network.
    pub(crate) fn compute_median_backlog(&self) -> Duration {
        let observations = self.lock_observations();
        let backlogs = observations.members.iter().filter_map(|member| {
            let bytes_per_second = member.load.write_rate?.bytes_per_second;
            let idle = WriteEstimate { delay: Duration::ZERO, bytes_per_second };
            Some(idle.predict_delay(member.load.backlog_bytes))
        });
        compute_median(backlogs).unwrap_or_default()
    }

    /// Returns how long `member` needs for its queue and `added_bytes`. Unlike its write delay, that
    /// includes reads and stragglers.
    pub(crate) fn predict_queue_time(&self, member: MemberIndex, added_bytes: u64) -> Duration {
        let Observation { writes, load, .. } = self.lock_observations().members[member];
        let idle = WriteEstimate { delay: Duration::ZERO, ..writes };
        writes.delay.max(idle.predict_delay(load.backlog_bytes)) + idle.predict_delay(added_bytes)
    }

    /// Returns whether any member has recently reported that it serves clients.
    pub(crate) fn has_active_clients(&self) -> bool {
        let (observations, now) = (self.lock_observations(), Instant::now());
        let mut members = observations.members.iter();
        members.any(|it| {
            it.is_newer_than(RETENTION, now)
                && it.load.client_idle_time.is_some_and(|time| time < RETENTION)
        })
    }

    /// Returns the failed members whose requests fail at once instead of hanging.
    pub fn get_refusing_members(&self) -> MemberSet {
        self.lock_observations().find_members(Condition::Refusing, Instant::now())
    }

    /// Asks, in the background, those of `members` that have not been asked recently. Other replies
    /// are no substitute, because they do not show how late a member is.
    pub(crate) fn refresh_reports(&self, members: MemberSet) {
        self.start_polling(members, REFRESH_INTERVAL);
    }

    /// Ends the failure of the members that may have refused only because this node had missed a move.
    pub(super) fn forget_refusals(&self) {
        let mut observations = self.lock_observations();
        let members = observations.members.iter_mut();
        for observation in members.filter(|member| member.condition == Condition::Refusing) {
            observation.observed_at = None;
        }
    }

    pub(crate) fn record_disk_report(&self, member: MemberIndex, report: &DiskReport) {
        self.record_condition(member, Condition::from_report(report), Some(report));
    }

    /// Records that a call which was sent at `sent_at` has just ended.
    pub(crate) fn record_reply_time(&self, member: MemberIndex, sent_at: Instant) {
        self.lock_observations().latencies.record_reply(member, sent_at, Instant::now());
    }

    pub(crate) fn record_disk_error(&self, member: MemberIndex, error: &CallError) {
        if let CallError::Rejected(Rejection::WrongNode(_)) = error {
            self.resources.address_refusals.send_replace(self.get_disk(member).node);
        }
        let condition = match error {
            CallError::Rpc(RpcError::Unreachable { .. } | RpcError::Disconnected)
            | CallError::Disk(DiskError::NotServing(_))
            | CallError::Rejected(Rejection::DiskUnavailable | Rejection::WrongNode(_)) => {
                Condition::Refusing
            }
            CallError::Timeout | CallError::Rpc(RpcError::Congested) => {
                // A call can time out on a busy disk, so only a request for a report decides.
                return self.refresh_reports(MemberSet::from_iter([member]));
            }
            _ => return,
        };
        self.record_condition(member, condition, None);
    }

    fn record_condition(
        &self,
        member: MemberIndex,
        condition: Condition,
        report: Option<&DiskReport>,
    ) {
        let observation = &mut self.lock_observations().members[member];
        let (writes, load) = report.map(|report| (report.writes, report.load)).unwrap_or_default();
        let observed_at = Some(Instant::now());
        let space = report.map(DiskReport::get_usable_space).filter(|space| space.total_bytes > 0);
        let free_fraction = space.map(|it| it.available_bytes as f64 / it.total_bytes as f64);
        let free_fraction = free_fraction.or(observation.free_fraction);
        let scarce_report =
            report.copied().or(observation.scarce_report).filter(|it| !it.has_ample_space());
        *observation = Observation {
            condition,
            writes,
            load,
            free_fraction,
            scarce_report,
            observed_at,
            ..*observation
        };
    }

    fn start_polling(&self, members: MemberSet, minimum_age: Duration) {
        for member in members.iter() {
            let mut observations = self.lock_observations();
            let observation = &mut observations.members[member];
            if !observation.is_polled
                && observation.polled_at.is_none_or(|time| time.elapsed() >= minimum_age)
            {
                observation.polled_at = Some(Instant::now());
                observation.is_polled = true;
                drop(observations);
                self.environment.spawn_task(self.clone().poll_disk(member));
            }
        }
    }

    /// Asks `member` for reports until it is healthy or its set is no longer used.
    async fn poll_disk(self, member: MemberIndex) {
        let started_at = Instant::now();
        loop {
            let sent_at = Instant::now();
            let result = self.call_member(member, &Ping).await;
            if let Err(CallError::Timeout | CallError::Rpc(RpcError::Congested)) = result {
                self.record_reply_time(member, sent_at);
                self.record_condition(member, Condition::Unresponsive, None);
            }
            {
                let mut observations = self.lock_observations();
                let is_used = observations.used_at.is_some_and(|time| time.elapsed() < RETENTION);
                let observation = &mut observations.members[member];
                observation.is_polled = is_used && observation.condition != Condition::Healthy;
                if !observation.is_polled {
                    return;
                }
            }
            let get_interval = || {
                let now = Instant::now();
                self.lock_observations().compute_poll_interval(member, now - started_at, now)
            };
            // The interval shrinks if the set loses another member meanwhile.
            while sent_at.elapsed() < get_interval() {
                sleep(REFRESH_INTERVAL.min(get_interval().saturating_sub(sent_at.elapsed()))).await;
            }
        }
    }

    fn lock_observations(&self) -> MutexGuard<'_, SetObservations> {
        self.observations.lock()
    }
}

#[cfg(test)]
mod tests {
    use barrow_disk_types::ServiceRate;

    use super::*;

    #[test]
    fn only_a_long_failure_in_a_set_with_a_spare_member_is_polled_less_often() {
        let (mut observations, now) = (SetObservations::default(), Instant::now());
        let mut get_interval = |member: MemberIndex, condition, age_seconds| {
            observations.members[member] =
                Observation { condition, observed_at: Some(now), ..Observation::default() };
            observations.compute_poll_interval(member, Duration::from_secs(age_seconds), now)
        };
        assert_eq!(get_interval(0, Condition::Slow, 600), REFRESH_INTERVAL);
        assert_eq!(get_interval(1, Condition::Refusing, 8), REFRESH_INTERVAL);
        assert_eq!(get_interval(2, Condition::Unresponsive, 600), MAX_REFRESH_INTERVAL);
        assert_eq!(get_interval(3, Condition::Refusing, 600), REFRESH_INTERVAL);
    }

    #[test]
    fn members_are_rebuild_targets_only_while_a_quorum_is_not_writing() {
        let (mut observations, now) = (SetObservations::default(), Instant::now());
        for (writer_count, expected_count) in [(0, 0), (1, 1), (3, 3), (4, 0), (12, 0)] {
            for (member, observation) in observations.members.iter_mut().enumerate() {
                let age = if member < writer_count { Duration::ZERO } else { WRITE_IDLE_TIME };
                observation.load.write_rate = Some(ServiceRate { bytes_per_second: 1, age });
                observation.observed_at = Some(now);
            }
            assert_eq!(observations.find_rebuild_targets(now), (0..expected_count).collect());
        }
    }
}
