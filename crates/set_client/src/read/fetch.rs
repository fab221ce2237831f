//! Fetches the shards of one window, with hedging and retries.

use std::time::Duration;

use barrow_disk_types::{DiskError, IoClass};
use barrow_erasure::compute_block_crcs;
use barrow_protocol::StoreError;
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, SET_SIZE};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::plan::FetchPlan;
use super::window::{BlockCrcs, Window, WindowShards};
use crate::client::SetClient;
use crate::error::CallError;
use crate::rebuild::locator::list_present;
use crate::retry::Retry;

/// Below this delay, scheduling noise and one seek explain a late reply.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// Limits the influence that one slow set has on the hedging of reads from other sets.
const MAX_TYPICAL_LATENCY: Duration = Duration::from_millis(500);
/// A large window decodes a shard instead if its disk has this many more reads queued than another.
const TOLERATED_READ_COUNT: u64 = 2;
/// How often unavailable members are asked again while a read is overdue.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct FetchRequest {
    pub window: Window,
    /// The members that may be asked.
    pub sources: MemberSet,
    /// The sources that are expected to have their shard. The others are a last resort.
    pub holders: MemberSet,
    pub class: IoClass,
    /// How long to retry while too few members are available.
    pub retry_timeout: Duration,
}

impl SetClient {
    /// Returns verified shards of `request.window` that include those of its data members.
    pub(crate) async fn fetch_window(
        &self,
        request: &FetchRequest,
    ) -> Result<WindowShards, StoreError> {
        let mut shards = self.fetch_shards(request, WindowShards::default(), false).await?;
        request.window.reconstruct_missing(&mut shards);
        Ok(shards)
    }

    /// Returns verified shards from which the window can be decoded. If there are more than 8, all
    /// of them were read and not computed. With `needs_spare` it tries to get 9. It does not read
    /// those in `received` again.
    pub(crate) async fn fetch_shards(
        &self,
        request: &FetchRequest,
        received: WindowShards,
        needs_spare: bool,
    ) -> Result<WindowShards, StoreError> {
        let plan = self.create_plan(request, request.window.get_data_members(), needs_spare);
        match self.execute_plan(request, plan, received, None).await? {
            Some(shards) => Ok(shards),
            None => self.fetch_stripe_by_stripe(request).await,
        }
    }

    /// Returns the verified shards of `window` that any of `reachable` has, and removes from
    /// `reachable` the members that do not answer.
    pub(crate) async fn fetch_all_shards(
        &self,
        window: &Window,
        reachable: &mut MemberSet,
        class: IoClass,
    ) -> WindowShards {
        let reads = reachable.iter().map(|member| {
            self.read_verified_shard(member, window, class).map(move |it| (member, it))
        });
        let mut shards = WindowShards::default();
        for (member, result) in join_all(reads).await {
            match result {
                Ok(shard) => shards[member] = Some(shard),
                Err(error) if is_bad_shard(&error) => {}
                Err(_) => reachable.remove(member),
            }
        }
        shards
    }

    /// Succeeds if each stripe has 8 intact blocks, even if fewer than 8 shards are wholly intact.
    async fn fetch_stripe_by_stripe(
        &self,
        request: &FetchRequest,
    ) -> Result<WindowShards, StoreError> {
        let mut blocks: [Vec<Bytes>; SET_SIZE] = Default::default();
        let required = request.window.get_data_members();
        for window in request.window.split_stripes() {
            let request = FetchRequest { window, ..request.clone() };
            let shards = self.fetch_from_members(&request, required, None).await?;
            let mut shards = shards.expect("one stripe is not split further");
            request.window.reconstruct_missing(&mut shards);
            required.iter().for_each(|member| blocks[member].extend(shards[member].take()));
        }
        Ok(blocks.map(|blocks| (!blocks.is_empty()).then(|| blocks.concat().into())))
    }

    /// Reads the shards of `required`, or any 8. Returns `None` as [`Self::execute_plan`] does.
    ///
    /// It fills `crcs` as each shard arrives, which is when the shard is in the CPU cache.
    pub(crate) async fn fetch_from_members(
        &self,
        request: &FetchRequest,
        required: MemberSet,
        crcs: Option<&mut BlockCrcs>,
    ) -> Result<Option<WindowShards>, StoreError> {
        let plan = self.create_plan(request, required, false);
        self.execute_plan(request, plan, WindowShards::default(), crcs).await
    }

    fn create_plan(
        &self,
        request: &FetchRequest,
        required: MemberSet,
        needs_spare: bool,
    ) -> FetchPlan {
        let health = self.get_health();
        let random_bits = self.environment.generate_u64();
        let holders = match request.class {
            IoClass::Client => request.holders - self.get_rebuild_targets(),
            _ => request.holders,
        };
        let plan = FetchPlan::new(required, request.sources, holders, health, random_bits);
        if needs_spare {
            plan.with_spare(request.sources - health.failed - health.slow)
        } else if request.window.is_large()
            && let Some(backlogs) = self.get_read_backlogs(holders & request.sources)
        {
            let tolerance = TOLERATED_READ_COUNT * request.window.get_shard_length() as u64;
            plan.with_backlogs(backlogs, tolerance)
        } else {
            plan
        }
    }

    /// Returns `None` if damaged shards leave too few, but the window has several stripes.
    async fn execute_plan(
        &self,
        request: &FetchRequest,
        mut plan: FetchPlan,
        mut shards: WindowShards,
        mut crcs: Option<&mut BlockCrcs>,
    ) -> Result<Option<WindowShards>, StoreError> {
        list_present(&shards).iter().for_each(|member| plan.record_success(member));
        let mut retry = Retry::new(&self.environment, "reading shards", request.retry_timeout);
        let is_divisible = request.window.get_stripes().count() > 1;
        let (mut has_damage, mut hedge_delay) = (false, MIN_HEDGE_DELAY);
        let mut reads = FuturesUnordered::new();
        let mut max_latency = Duration::ZERO;

        while !plan.is_complete() {
            let started_at = Instant::now();
            reads.extend(plan.start_reads().iter().map(|member| {
                self.read_from_member(member, request)
                    .map(move |result| (member, result, started_at))
            }));
            if plan.is_blocked() {
                if has_damage && is_divisible {
                    return Ok(None);
                }
                let (available_count, required_count) = (plan.count_available(), READ_QUORUM);
                let cause = StoreError::NoQuorum { set: self.id, available_count, required_count };
                if !plan.allow_retry() {
                    return Err(cause);
                }
                retry.wait_for_next_attempt(cause).await?;
                continue;
            }
            // The wait for a mere spare does not grow with each member that is late.
            if !plan.is_decodable() {
                hedge_delay = self.get_hedge_delay(max_latency);
            }
            tokio::select! {
                biased;
                Some((member, result, started_at)) = reads.next() => match result {
                    Ok(shard) => {
                        let shard_index = request.window.part.version.get_shard_index(member);
                        if let Some(crcs) = crcs.as_mut().and_then(|crcs| crcs.get_mut(shard_index)) {
                            *crcs = compute_block_crcs(&shard);
                        }
                        shards[member] = Some(shard);
                        plan.record_success(member);
                        max_latency = max_latency.max(started_at.elapsed());
                    }
                    Err(CallError::Disk(DiskError::NotFound)) => plan.record_unusable(member),
                    // The error may be transient, and no smaller read is left to try.
                    Err(CallError::Disk(DiskError::Io(_))) if !is_divisible => plan.record_unavailable(member),
                    Err(error) if is_bad_shard(&error) => {
                        has_damage = true;
                        plan.record_unusable(member);
                    }
                    Err(_) => plan.record_unavailable(member),
                },
                () = sleep(hedge_delay), if plan.can_hedge() => {
                    metrics::counter!("barrow_read_hedges_total").increment(1);
                    plan.mark_overdue();
                }
                () = sleep(RETRY_INTERVAL), if plan.needs_retry() => { plan.allow_retry(); }
            }
        }
        Ok(Some(shards))
    }

    /// Returns how long to wait for the next reply, given that the slowest one so far took `elapsed`.
    ///
    /// The delay is relative to the other replies. Under saturation all of them are late, so
    /// hedges do not add to the overload.
    fn get_hedge_delay(&self, elapsed: Duration) -> Duration {
        MIN_HEDGE_DELAY + 3 * elapsed.max(*self.resources.typical_latency.lock())
    }

    async fn read_from_member(
        &self,
        member: MemberIndex,
        request: &FetchRequest,
    ) -> Result<Bytes, CallError> {
        let window = &request.window;
        let started_at = Instant::now();
        let result = self.read_verified_shard(member, window, request.class).await;
        match &result {
            Ok(_) if request.class == IoClass::Client && !window.is_large() => {
                let mut typical = self.resources.typical_latency.lock();
                *typical = (*typical * 31 + started_at.elapsed().min(MAX_TYPICAL_LATENCY)) / 32;
            }
            Err(error) if is_bad_shard(error) && request.holders.contains(member) => {
                metrics::counter!("barrow_read_bad_shards_total").increment(1);
            }
            _ => {}
        }
        result
    }
}

/// Returns whether `error` concerns one file, so that its disk may still serve others.
fn is_bad_shard(error: &CallError) -> bool {
    matches!(error, CallError::Disk(DiskError::NotFound | DiskError::Corrupt(_) | DiskError::Io(_)))
}
