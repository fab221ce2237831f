//! The counted time of a set, which protects retention and expiry even if every wall clock jumps.
//!
//! The gateway chooses its first value. Each node advances it by a [`Stopwatch`], and the members
//! store it in a register. The wall clocks never advance it, so it is never ahead of the true time,
//! and a period that it measures is never short.
//!
//! It misses the time in which the whole set was down, until an operator confirms the wall clocks.
//! A small lead of those may be such an outage, unless this node has seen them jump. That decides
//! only whether a refusal is retryable. No node continues the count before the register has that
//! outage, which a confirmation and the expiry of access keys must know of.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::ReadCountedTime;
use barrow_protocol::records::{CLOCK_REGISTER, ClockRecord};
use barrow_runtime::{Environment, Stopwatch};
use barrow_types::version::Feature;
use barrow_types::{TimeBounds, Timestamp, mark_rare_branch};
use tokio::time::{Instant, sleep};

use crate::client::SetClient;

/// The wall clocks are probably right while they are this close to the counted time.
pub(crate) const TOLERANCE: Duration = Duration::from_mins(5);
/// A smaller jump of the wall clocks cannot be told from late replies.
const JUMP_TOLERANCE: Duration = Duration::from_secs(5);
/// After an outage, the set's times may be this far behind a confirmed time, because a reading of the
/// wall clocks is up to this old.
const MAX_CONFIRMED_LAG: Duration = Duration::from_secs(1);
/// A restart of all members loses up to this much of the counted time.
pub const CLOCK_STORE_INTERVAL: Duration = Duration::from_mins(1);
/// While the wall clocks differ from its counted time, a node asks the members for theirs this often.
const MEMBER_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// It reads the register this often meanwhile, because an operator may have confirmed the clocks.
const REGISTER_READ_INTERVAL: Duration = Duration::from_secs(1);
/// Wall clocks that gain less than 1 part in this many have drifted, not jumped.
const DRIFT_DIVISOR: u32 = 1000;

/// A value of the register, and the time since this node received it.
pub(crate) struct CountedTime {
    record: ClockRecord,
    age: Stopwatch,
}

impl CountedTime {
    fn extrapolate_record(&self) -> ClockRecord {
        ClockRecord {
            time: self.record.time.add_duration(self.age.get_elapsed_time()),
            ..self.record
        }
    }
}

/// The time of the wall clocks, without the jumps that they have made since this node first read them.
pub(crate) struct ContinuousTime {
    time: Timestamp,
    age: Stopwatch,
}

impl ContinuousTime {
    /// Approaches `wall_time` at the rate of a drift, and at once as far as `counted_time`.
    fn advance_time(
        &mut self,
        environment: &Environment,
        wall_time: Timestamp,
        counted_time: Timestamp,
    ) -> Timestamp {
        let elapsed = self.age.get_elapsed_time();
        let extrapolated = self.time.add_duration(elapsed);
        let limit = extrapolated.add_duration(elapsed / DRIFT_DIVISOR).max(counted_time);
        let time = wall_time.clamp(extrapolated, limit);
        // More frequent updates would lose the drift to the rounding of `time`.
        if elapsed >= CLOCK_STORE_INTERVAL {
            *self = Self { time, age: Stopwatch::new(environment) };
        }
        time
    }
}

impl SetClient {
    /// Returns the range between the time of the wall clocks and the counted time.
    /// Without a counted time, the earliest bound is the epoch.
    pub async fn read_time_bounds(&self) -> Result<TimeBounds, StoreError> {
        let wall_time = self.read_clock().await?;
        let read_at = self.clock.lock().register_read_at;
        if self.get_counted_time().time.get_distance(wall_time) > JUMP_TOLERANCE
            && read_at.is_none_or(|time| time.elapsed() >= REGISTER_READ_INTERVAL)
        {
            self.read_counted_time().await?;
        }
        let mut record = self.get_counted_time();
        let get_start_lead = |it: ClockRecord| it.optional.outages.map(|it| it.min_start_lead);
        let wall_lead = wall_time.duration_since(record.time);
        if get_start_lead(record).is_some_and(|lead| lead > wall_lead + JUMP_TOLERANCE) {
            mark_rare_branch!("the wall clocks go back after an outage");
            record = self.change_counted_time(|it| it.reduce_start_lead(wall_lead)).await?;
        }
        let (counted, start_lead) = (record.time, get_start_lead(record));
        let continuous_time = self.subtract_jumps(wall_time, counted);
        let min_start = counted.add_duration(start_lead.unwrap_or_default());
        let bounds = TimeBounds {
            latest: wall_time.max(min_start).max(record.get_latest_time()),
            follows_outage: start_lead.is_some(),
            corrections: record.optional.corrections,
            ..TimeBounds::new(wall_time, counted)
        };
        if counted.get_distance(wall_time) <= TOLERANCE {
            return Ok(TimeBounds { earliest_after_outage: continuous_time, ..bounds });
        }
        mark_rare_branch!("the wall clocks contradict the counted time");
        Ok(bounds)
    }

    /// Returns `wall_time` without the forward jumps that this node has seen, unless `counted_time`
    /// confirms them.
    fn subtract_jumps(&self, wall_time: Timestamp, counted_time: Timestamp) -> Timestamp {
        let initial = ContinuousTime { time: wall_time, age: Stopwatch::new(&self.environment) };
        let mut clock = self.clock.lock();
        let time = clock.continuous.get_or_insert(initial).advance_time(
            &self.environment,
            wall_time,
            counted_time,
        );
        if wall_time.duration_since(time) <= JUMP_TOLERANCE { wall_time } else { time }
    }

    /// Returns whether this node has read a counted time of the set.
    pub fn has_counted_time(&self) -> bool {
        self.clock.lock().counted.is_some()
    }

    pub async fn read_counted_time(&self) -> Result<Option<Timestamp>, StoreError> {
        self.read_clock_register().await?;
        Ok(self.get_counted_time().get_time())
    }

    /// Updates this node's count, and returns the register's value.
    async fn read_clock_register(&self) -> Result<ClockRecord, StoreError> {
        let requested_at = Instant::now();
        let read_register = || self.read_register::<ClockRecord>(CLOCK_REGISTER);
        let (stored, mut member_count) = if self.has_counted_time() {
            let polled_at = self.clock.lock().members_polled_at;
            let is_due = polled_at.is_none_or(|time| time.elapsed() >= MEMBER_POLL_INTERVAL);
            let poll = async { if is_due { self.poll_member_counts().await } else { None } };
            tokio::join!(biased; read_register(), poll)
        } else if read_register().await?.generation == 0 {
            return Ok(ClockRecord::default());
        } else {
            // A member counts only once the register has the last outage, so that is read again.
            match self.poll_member_counts().await {
                None if !self.has_counted_time() => {
                    mark_rare_branch!("a set continues its count after an outage");
                    let wall_time = self.read_clock().await?;
                    (self.change_counted_time(|it| it.record_outage(wall_time)).await, None)
                }
                count => (read_register().await, count),
            }
        };
        let stored = stored?;
        // The register lacks the time that has passed since a confirmation.
        if member_count.is_none() && stored.generation > self.get_counted_time().generation {
            member_count = self.poll_member_counts().await;
        }
        self.merge_counted_time(stored);
        if let Some(count) = member_count.map(|count| count.extrapolate_record())
            && count.generation == stored.generation
        {
            self.merge_counted_time(ClockRecord { time: count.time, ..stored });
        }
        self.clock.lock().register_read_at = stored.get_time().map(|_| requested_at);
        Ok(stored)
    }

    /// Returns the latest count of any member. It is later than the register.
    async fn poll_member_counts(&self) -> Option<CountedTime> {
        let replies = self.poll_members(&ReadCountedTime, |_| false).await;
        self.clock.lock().members_polled_at = Some(Instant::now());
        let counts = replies.into_iter().map(|(_, reply)| reply.value);
        let record = counts.max_by_key(ClockRecord::get_count).filter(|it| it.generation > 0)?;
        Some(CountedTime { record, age: Stopwatch::new(&self.environment) })
    }

    /// Returns the reply to [`ReadCountedTime`].
    pub async fn report_counted_time(&self) -> ClockRecord {
        if !self.has_counted_time() {
            let start_lock = self.clock.lock().start_lock.clone();
            drop(start_lock.lock().await);
        }
        self.get_counted_time()
    }

    /// Continues the count of `source`, unless the set has a counted time already.
    pub async fn start_counted_time(&self, source: ClockRecord) -> Result<(), StoreError> {
        let start = |record: &mut ClockRecord| {
            if record.generation == 0 {
                *record = ClockRecord { generation: 1, ..source };
            }
        };
        let start_lock = self.clock.lock().start_lock.clone();
        let _guard = start_lock.lock().await;
        self.change_counted_time(start).await.map(drop)
    }

    /// Stores the counted time, unless there is none or another node has just done so.
    pub async fn store_counted_time(&self) -> Result<(), StoreError> {
        let stored = self.read_clock_register().await?;
        let wall_time = self.read_clock().await?;
        let mut counted = self.get_counted_time();
        if counted.generation == 0 {
            return Ok(());
        }
        if counted.time.duration_since(stored.time) >= CLOCK_STORE_INTERVAL / 2 {
            counted = self.change_counted_time(|_| {}).await?;
        }
        self.clock.lock().uncounted_seconds = Some(wall_time.count_seconds_since(counted.time));
        // An idle node must also see the clocks before they jump.
        self.read_time_bounds().await.map(drop)
    }

    /// Returns how far the wall clocks were ahead at the last [`Self::store_counted_time`].
    pub fn get_uncounted_seconds(&self) -> Option<i64> {
        self.clock.lock().uncounted_seconds
    }

    /// Moves the counted time to the nearer of `confirmed_time` and the wall clocks' time, and starts
    /// periods from the later of them, so that an error in one of the two shortens no period.
    ///
    /// Returns the wall clocks' time instead if the two differ by over [`TOLERANCE`], or if the clocks
    /// are behind after an outage. `confirmed_time` may be too early as well, and both would be wrong.
    ///
    /// The creation of an access key has the latest count of all sets, so the setback also covers this
    /// node's counts of `other_sets`.
    pub async fn confirm_clock(
        &self,
        confirmed_time: Timestamp,
        other_sets: &[SetClient],
    ) -> Result<Result<(), Timestamp>, StoreError> {
        self.read_clock_register().await?;
        let time = self.read_clock().await?;
        let (counted, age) = (self.get_counted_time(), Stopwatch::new(&self.environment));
        let remaining_lag = confirmed_time.duration_since(time.max(counted.time));
        let omits_outage = counted.optional.outages.is_some() && remaining_lag > MAX_CONFIRMED_LAG;
        if omits_outage || time.get_distance(confirmed_time) > TOLERANCE {
            return Ok(Err(time));
        }
        let (earlier, later) = (time.min(confirmed_time), time.max(confirmed_time));
        let confirm_time = |record: &mut ClockRecord| {
            let elapsed = age.get_elapsed_time();
            let [earlier, later] = [earlier, later].map(|time| time.add_duration(elapsed));
            if self.has_feature(Feature::CLOCK_SETBACKS) {
                let counts = other_sets.iter().map(Self::get_counted_time).chain([*record]);
                let setbacks = counts.map(|it| it.optional.setback + it.time.duration_since(later));
                record.optional.setback = setbacks.max().unwrap_or_default();
            }
            record.confirm_time(earlier, later);
        };
        self.change_counted_time(confirm_time).await?;
        // After this, no node relies on an earlier read of the register.
        sleep(REGISTER_READ_INTERVAL).await;
        Ok(Ok(()))
    }

    /// Advances the register to this node's count, and applies `change` to it.
    async fn change_counted_time(
        &self,
        change: impl Fn(&mut ClockRecord) + Send + Sync,
    ) -> Result<ClockRecord, StoreError> {
        let store = |stored: &mut ClockRecord| {
            let counted = self.get_counted_time();
            if counted.generation > stored.generation {
                *stored = counted;
            } else if counted.generation == stored.generation {
                stored.time = stored.time.max(counted.time);
            }
            change(stored);
            Ok(*stored)
        };
        self.merge_counted_time(self.change_register(CLOCK_REGISTER, store).await?);
        Ok(self.get_counted_time())
    }

    /// Returns generation 0 until this node has read a stored time.
    pub fn get_counted_time(&self) -> ClockRecord {
        self.clock.lock().counted.as_ref().map(CountedTime::extrapolate_record).unwrap_or_default()
    }

    /// Continues from `record`, which has the register's optional fields, unless this node's count is later.
    fn merge_counted_time(&self, record: ClockRecord) {
        let counted = &mut self.clock.lock().counted;
        let current = counted.as_ref().map(CountedTime::extrapolate_record).unwrap_or_default();
        if record.get_count() > current.get_count() {
            *counted = Some(CountedTime { record, age: Stopwatch::new(&self.environment) });
        } else if let Some(counted) = counted.as_mut()
            && record.generation == current.generation
        {
            counted.record.optional = record.optional;
        }
    }
}
