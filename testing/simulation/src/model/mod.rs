//! The record of all requests and replies, and its check against the promises.

mod buckets;
pub mod contents;
mod timeline;
pub mod versions;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use barrow_linearizability::{Effect, History};
use barrow_types::ObjectKey;

use self::buckets::BucketLog;
pub use self::buckets::Calendar;
pub use self::timeline::{Interval, Timeline, to_ticks};
use self::versions::{Coverage, Observation, SeenVersion, VersionLog};
use crate::client::Invocations;

/// The search for a linearization is exponential. The check of the versions covers every key anyway.
const MAX_SEARCH_STEP_COUNT: i64 = 2_000_000;

static UNDECIDED_SEARCH_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns for how many keys of this process the search for a linearization has exceeded its step limit.
pub fn get_undecided_search_count() -> u64 {
    UNDECIDED_SEARCH_COUNT.load(Ordering::Relaxed)
}

#[derive(Default)]
pub struct Bucket {
    pub name: String,
    /// Whether clients change its versioning, object lock and lifecycle rules.
    pub is_configurable: bool,
    /// Whether clients delete it and create it again.
    pub is_deletable: bool,
    /// Whether it has had a notification rule since before its first write.
    pub has_all_events: Cell<bool>,
    /// Whether a client has ever tried to change its notification or replication rules.
    pub has_had_delivery_rules: Cell<bool>,
    /// Whether a rule may have copied an older version of a key after a newer one.
    pub may_reorder_copies: Cell<bool>,
    pub invocations: Invocations,
    pub log: RefCell<BucketLog>,
}

#[derive(Default)]
pub struct Key {
    pub name: ObjectKey,
    pub bucket: Rc<Bucket>,
    /// Its share of the operations.
    pub weight: usize,
    pub invocations: Invocations,
    pub versions: RefCell<VersionLog>,
    pub history: RefCell<History>,
    /// Whether a search of `history` has exceeded its step limit.
    pub is_undecided: Cell<bool>,
}

impl Key {
    /// The search for a linearization knows neither versions nor rules, so it omits their keys.
    pub fn record_effect(&self, effect: Effect, interval: Interval) {
        if !self.bucket.is_configurable {
            self.history.borrow_mut().record_effect(
                &self.name,
                effect,
                interval.start,
                interval.end,
            );
        }
    }

    pub fn record_observation(
        &self,
        interval: Interval,
        coverage: Coverage,
        versions: impl IntoIterator<Item = SeenVersion>,
    ) {
        let versions = Vec::from_iter(versions);
        tracing::debug!(key = %self.name, ?interval, ?coverage, ?versions, "observation");
        self.record_effect(Effect::Read(versions.first().and_then(|it| it.content)), interval);
        self.versions.borrow_mut().observations.push(Observation { interval, coverage, versions });
    }

    /// No request may be running.
    pub fn check_replies(&self, calendar: Calendar) -> Result<()> {
        let bucket = self.bucket.log.borrow();
        bucket.check_log(calendar).with_context(|| format!("bucket {}", self.bucket.name))?;
        let undecided_count = self.history.borrow().search_for_violation(MAX_SEARCH_STEP_COUNT)?;
        if undecided_count > 0 && !self.is_undecided.replace(true) {
            UNDECIDED_SEARCH_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        let result = self.versions.borrow_mut().check_log(&bucket, calendar);
        result.with_context(|| format!("the versions of {}", self.name))
    }
}
