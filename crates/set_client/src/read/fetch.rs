//! Fetches the shards of one window, with hedging and retries.

use std::time::Duration;

use barrow_disk::{DiskError, IoClass};
use barrow_protocol::StoreError;
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, SET_SIZE};
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::plan::FetchPlan;
use super::window::{Window, WindowShards};
use crate::client::SetClient;
use crate::error::CallError;

/// Below this delay, scheduling noise and one seek explain a late reply.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// Limits the influence that one slow set has on the hedging of reads from other sets.
const MAX_TYPICAL_LATENCY: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct FetchRequest {
    pub window: Window,
    /// The members whose shards to return, read or reconstructed.
    pub required: MemberSet,
    /// The members that may be asked.
    pub sources: MemberSet,
    /// The sources that are expected to have their shard. The others are a last resort.
    pub holders: MemberSet,
    pub class: IoClass,
    /// How long to retry while too few members are available.
    pub retry_timeout: Duration,
}

impl SetClient {
    /// Returns verified shards of `request.window` that include those of `request.required`.
    pub(crate) async fn fetch_window(
        &self,
        request: &FetchRequest,
    ) -> Result<WindowShards, StoreError> {
        let mut plan = self.create_plan(request);
        match self.execute_plan(&mut plan, request).await {
            Err(_) if plan.has_unusable_members() && request.window.get_stripes().count() > 1 => {
                self.fetch_stripe_by_stripe(request).await
            }
            result => result,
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
        for window in request.window.split_stripes() {
            let request = FetchRequest { window, ..request.clone() };
            let shards = self.execute_plan(&mut self.create_plan(&request), &request).await?;
            request
                .required
                .iter()
                .for_each(|member| blocks[member].extend(shards[member].clone()));
        }
        Ok(blocks.map(|blocks| (!blocks.is_empty()).then(|| blocks.concat().into())))
    }

    fn create_plan(&self, request: &FetchRequest) -> FetchPlan {
        let health = self.get_health();
        let random_bits = self.environment.generate_u64();
        let holders = match request.class {
            IoClass::Client => request.holders - self.get_rebuild_targets(),
            _ => request.holders,
        };
        FetchPlan::new(request.required, request.sources, holders, health, random_bits)
    }

    async fn execute_plan(
        &self,
        plan: &mut FetchPlan,
        request: &FetchRequest,
    ) -> Result<WindowShards, StoreError> {
        let mut shards = WindowShards::default();
        let mut reads = FuturesUnordered::new();
        let started_at = Instant::now();

        while !plan.is_complete() {
            reads.extend(plan.start_reads().iter().map(|member| {
                self.read_from_member(member, request).map(move |result| (member, result))
            }));
            if plan.is_blocked() {
                if !plan.allow_retry() || started_at.elapsed() >= request.retry_timeout {
                    let (available_count, required_count) = (plan.count_available(), READ_QUORUM);
                    return Err(StoreError::NoQuorum {
                        set: self.id,
                        available_count,
                        required_count,
                    });
                }
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            tokio::select! {
                biased;
                Some((member, result)) = reads.next() => match result {
                    Ok(shard) => {
                        shards[member] = Some(shard);
                        plan.record_success(member);
                    }
                    Err(error) if is_bad_shard(&error) => plan.record_unusable(member),
                    Err(_) => plan.record_unavailable(member),
                },
                () = sleep(self.get_hedge_delay(started_at.elapsed())), if plan.can_hedge() => {
                    metrics::counter!("barrow_read_hedges_total").increment(1);
                    plan.mark_overdue();
                }
            }
        }
        // Cancels the reads that lost a race, before they use disk bandwidth.
        drop(reads);
        request.window.reconstruct_missing(&mut shards, request.required);
        Ok(shards)
    }

    /// Returns how long to wait for the next reply, given that the previous one took `elapsed`.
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
                self.report_bad_shard(member, window.upload, &window.part);
            }
            _ => {}
        }
        result
    }
}

pub(crate) fn is_bad_shard(error: &CallError) -> bool {
    matches!(error, CallError::Disk(DiskError::NotFound | DiskError::Corrupt(_)))
}
