//! What a gateway has seen of each disk.
//!
//! There are no heartbeats. Reports arrive with the replies of ordinary requests, and a disk is
//! asked for one only while a request waits for it or avoids it.

use std::time::Duration;

use barrow_disk::{DiskError, DiskLoad, DiskReport, DiskState};
use barrow_protocol::envelope::Rejection;
use barrow_protocol::messages::Ping;
use barrow_rpc::RpcError;
use barrow_types::{MemberIndex, MemberSet, SET_SIZE};
use parking_lot::MutexGuard;
use tokio::time::{Instant, sleep};

use super::SetClient;
use crate::error::CallError;
use crate::health::SetHealth;
use crate::health::backlog::{BacklogLimit, BackloggedMembers};
use crate::health::latencies::ReplyLatencies;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// An observation is disregarded after this long, and an unhealthy disk is polled for this long
/// after its set was last used.
const RETENTION: Duration = Duration::from_secs(5);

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

#[derive(Clone, Copy, Default)]
struct Observation {
    condition: Condition,
    load: DiskLoad,
    observed_at: Option<Instant>,
    polled_at: Option<Instant>,
    is_polled: bool,
}

impl Observation {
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
    fn find_members(&self, condition: Condition, now: Instant) -> MemberSet {
        let is_match =
            |it: &Observation| it.condition == condition && it.is_newer_than(RETENTION, now);
        (0..SET_SIZE).filter(|&member| is_match(&self.members[member])).collect()
    }
}

impl SetClient {
    /// Returns the current health of the set, and keeps watching its unhealthy members for recovery.
    pub fn get_health(&self) -> SetHealth {
        let now = Instant::now();
        let health = {
            let mut observations = self.lock_observations();
            observations.used_at = Some(now);
            let [mut slow, refusing, unresponsive] =
                [Condition::Slow, Condition::Refusing, Condition::Unresponsive]
                    .map(|condition| observations.find_members(condition, now));
            if self.config.write.exclude_slow_disks {
                slow = slow | observations.latencies.find_slow_members();
            }
            SetHealth { slow, failed: refusing | unresponsive }
        };
        self.start_polling(health.slow | health.failed, Duration::ZERO);
        health
    }

    /// Returns the members whose nodes answer late.
    pub(crate) fn get_late_members(&self) -> MemberSet {
        self.lock_observations().latencies.find_slow_members()
    }

    /// Returns the failed members whose requests fail at once instead of hanging.
    pub(crate) fn get_refusing_members(&self) -> MemberSet {
        self.lock_observations().find_members(Condition::Refusing, Instant::now())
    }

    /// Returns the healthy members that are too far behind their peers to take more stragglers.
    /// A report covers the shards of all gateways, so this bounds each disk's total backlog.
    pub(crate) fn get_backlogged_members(&self) -> BackloggedMembers {
        let observations = self.lock_observations();
        let healthy = observations.find_members(Condition::Healthy, Instant::now());
        let get_load = |member: usize| observations.members[member].load;
        let limit = BacklogLimit::new(healthy.iter().map(get_load));
        let behind = healthy.iter().filter(|&member| limit.is_exceeded(&get_load(member)));
        let stopped =
            behind.clone().filter(|&member| limit.has_stopped(&get_load(member))).collect();
        BackloggedMembers { saturated: behind.collect::<MemberSet>() - stopped, stopped }
    }

    /// Asks, in the background, those of `members` that have not been asked lately. Other replies
    /// are no substitute, because they do not show how late a member is.
    pub(crate) fn refresh_reports(&self, members: MemberSet) {
        self.start_polling(members, REFRESH_INTERVAL);
    }

    pub(crate) fn record_disk_report(&self, member: MemberIndex, report: &DiskReport) {
        let condition = if report.state != DiskState::Serving {
            Condition::Refusing
        } else if report.load.is_stalled() {
            Condition::Unresponsive
        } else if report.is_slow {
            Condition::Slow
        } else {
            Condition::Healthy
        };
        self.record_condition(member, condition, report.load);
    }

    /// Records that a call which was sent at `sent_at` has just ended.
    pub(crate) fn record_reply_time(&self, member: MemberIndex, sent_at: Instant) {
        let latencies = &mut self.lock_observations().latencies;
        if self.config.write.offload_late_nodes {
            latencies.record_reply_with_hysteresis(member, sent_at, Instant::now());
        } else {
            latencies.record_reply(member, sent_at, Instant::now());
        }
    }

    pub(crate) fn record_disk_error(&self, member: MemberIndex, error: &CallError) {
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
        self.record_condition(member, condition, DiskLoad::default());
    }

    fn record_condition(&self, member: MemberIndex, condition: Condition, load: DiskLoad) {
        let observation = &mut self.lock_observations().members[member];
        let observed_at = Some(Instant::now());
        *observation = Observation { condition, load, observed_at, ..*observation };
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
        loop {
            let next_poll = sleep(REFRESH_INTERVAL);
            let sent_at = Instant::now();
            let result = self.call_member(member, &Ping).await;
            if let Err(CallError::Timeout | CallError::Rpc(RpcError::Congested)) = result {
                self.record_reply_time(member, sent_at);
                self.record_condition(member, Condition::Unresponsive, DiskLoad::default());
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
            next_poll.await;
        }
    }

    fn lock_observations(&self) -> MutexGuard<'_, SetObservations> {
        self.observations.lock()
    }
}
