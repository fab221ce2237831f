//! Calls of an SDK: several attempts, of which some arrive late, and one answer.
//!
//! The model has one entry per call, so a call that is applied twice is a violation.

use std::cell::{Cell, OnceCell};
use std::fmt::Debug;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::StoreError;
use barrow_protocol::records::{Attempt, IdReuse, Invocation, InvocationId};
use barrow_types::{NodeId, Timestamp, mark_rare_branch};
use tokio::time::sleep;

use super::{
    Connection, SIGNING_RESOLUTION, is_retryable, retry_request, send_request, send_request_to,
};
use crate::model::Interval;
use crate::workload::Workload;

const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(10);
const CLOCK_STEP_MS: u64 = 60_000;

/// The calls with an invocation id on one key or bucket.
#[derive(Default)]
pub struct Invocations {
    pub count: Cell<usize>,
    /// The id of a call that has succeeded with a single attempt.
    reusable_id: Cell<Option<InvocationId>>,
}

#[derive(Debug)]
pub struct Reply<T> {
    pub interval: Interval,
    pub result: Result<T, StoreError>,
    /// Whether an attempt got 500 or no reply, and no final refusal has ruled out its effect.
    has_unknown_outcome: bool,
}

impl<T> Reply<T> {
    /// Returns when the call may have taken effect. Only a success or a 500 allows that.
    pub fn find_effect_interval(&self) -> Option<Interval> {
        match self.result {
            Ok(_) => Some(self.interval),
            Err(_) => self.has_unknown_outcome.then_some(Interval::from_start(self.interval.start)),
        }
    }
}

/// Returns whether every later attempt of an invocation gets `error` too.
fn is_final(error: &StoreError) -> bool {
    use StoreError::{NoSuchBucket, ObjectLockDisabled, RetentionUncertain, StorageFull};
    // `RetentionUncertain` is a 503, because the retention may end within minutes.
    let can_end = matches!(
        error,
        NoSuchBucket | ObjectLockDisabled | RetentionUncertain | StorageFull { .. }
    );
    !is_retryable(error) && !can_end
}

impl Workload<'_> {
    /// Sends one attempt.
    pub async fn send_once<T: Send, F>(&self, request: impl FnOnce(Connection) -> F) -> Reply<T>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        self.time_reply(send_request(self.world, request)).await
    }

    /// Sends one attempt to `node`.
    pub async fn send_once_to<T: Send, F>(
        &self,
        node: NodeId,
        request: impl FnOnce(Connection) -> F,
    ) -> Reply<T>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        self.time_reply(send_request_to(self.world, node, request)).await
    }

    async fn time_reply<T>(
        &self,
        attempt: impl Future<Output = Result<T, StoreError>>,
    ) -> Reply<T> {
        let (start, result) = (self.advance_tick(), attempt.await);
        let has_unknown_outcome = matches!(result, Err(StoreError::OutcomeUnknown));
        Reply {
            interval: Interval { start, end: self.advance_tick() },
            result,
            has_unknown_outcome,
        }
    }

    /// Retries a request that is idempotent without an invocation id.
    pub async fn send_with_retries<T: Send, F>(
        &self,
        request: impl FnOnce(Connection) -> F + Clone,
    ) -> Reply<T>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let (start, is_unknown) = (self.advance_tick(), Cell::new(false));
        let result = retry_request(async |_| {
            let reply = self.send_once(request.clone()).await;
            is_unknown.update(|it| it || reply.has_unknown_outcome);
            reply.result
        })
        .await;
        let interval = Interval { start, end: self.advance_tick() };
        Reply { interval, result, has_unknown_outcome: is_unknown.get() }
    }

    /// Sends a single attempt without an invocation id, or with that of an earlier call as a forked
    /// SDK does. Otherwise the call gets a new id and retries.
    pub async fn run_call<T: Clone + Debug + PartialEq + Send, F>(
        &self,
        invocations: &Invocations,
        request: impl FnOnce(Connection, Option<Invocation>) -> F + Clone,
    ) -> Result<Reply<T>>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let random = &self.world.random;
        if random.generate_bool(0.3) {
            let id = invocations.reusable_id.take().filter(|_| random.generate_bool(0.5));
            // In the second of the earlier call, this one could not be told from a resent request.
            sleep(SIGNING_RESOLUTION * u32::from(id.is_some())).await;
            let invocation = id.map(|id| self.sign_attempt(id, 1, IdReuse::AfterFork));
            return Ok(self.send_once(|connection| request(connection, invocation)).await);
        }
        invocations.count.update(|count| count + 1);
        let id = InvocationId::from_identity(&self.advance_tick());
        let attempt_count = &Cell::new(0);
        let send_counted = move |connection, invocation| {
            attempt_count.update(|count| count + 1);
            request(connection, invocation)
        };
        let reply = self.run_invocation(id, send_counted).await?;
        invocations
            .reusable_id
            .set((reply.result.is_ok() && attempt_count.get() == 1).then_some(id));
        Ok(reply)
    }

    fn sign_attempt(&self, id: InvocationId, number: u32, id_reuse: IdReuse) -> Invocation {
        self.create_request(id, number, self.world.get_timestamp(), id_reuse)
    }

    /// Each request has its own nonce, even if it repeats the signature of another.
    fn create_request(
        &self,
        id: InvocationId,
        number: u32,
        signed_at: Timestamp,
        id_reuse: IdReuse,
    ) -> Invocation {
        let nonce = self.world.random.generate_u64() as u32;
        Invocation::new(id, Attempt::new(Some(number), signed_at, nonce), id_reuse)
    }

    /// A proxy may delay the first attempt past its retries, or deliver it twice. All requests must
    /// get the same final answer.
    async fn run_invocation<T: Clone + Debug + PartialEq + Send, F>(
        &self,
        id: InvocationId,
        request: impl FnOnce(Connection, Option<Invocation>) -> F + Clone,
    ) -> Result<Reply<T>>
    where
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let random = &self.world.random;
        let (start, answer, is_unknown) = (self.advance_tick(), OnceCell::new(), Cell::new(false));
        let send_attempt = async |invocation: Invocation| {
            let reply = self.send_once(|connection| request.clone()(connection, Some(invocation)));
            let Reply { interval, result, has_unknown_outcome } = reply.await;
            is_unknown.update(|it| it || has_unknown_outcome);
            if result.as_ref().err().is_none_or(is_final) {
                answer.get_or_init(|| (interval.end, result.clone()));
            }
            result
        };
        let id_reuse = match random.generate_u64() % 4 {
            0 => IdReuse::AfterFork,
            1 => IdReuse::Unknown,
            _ => IdReuse::Never,
        };
        // Like the CRT client, which may be unknown behind a proxy.
        let repeats_first_number = id_reuse != IdReuse::AfterFork && random.generate_bool(0.3);
        let is_delayed = self.world.has_unreliable_clients.get() && random.generate_bool(0.3);
        let is_resent = is_delayed && random.generate_bool(0.5);
        let first_signed_at = self.world.get_timestamp();
        let sign_first_attempt = || self.create_request(id, 1, first_signed_at, id_reuse);
        let send_delayed = async {
            let invocation = is_delayed.then(sign_first_attempt)?;
            sleep(SIGNING_RESOLUTION + random.generate_delay(MAX_DUPLICATE_DELAY)).await;
            Some(send_attempt(invocation).await)
        };
        let retries = retry_request(async |index| {
            let number = index + u32::from(is_delayed && !is_resent);
            if number == 1 {
                return send_attempt(sign_first_attempt()).await;
            }
            sleep(SIGNING_RESOLUTION).await;
            let number = if repeats_first_number { 1 } else { number };
            send_attempt(self.sign_attempt(id, number, id_reuse)).await
        });
        let (result, duplicate) = futures::join!(retries, send_delayed);
        let Some((end, first)) = answer.get().cloned() else {
            let interval = Interval { start, end: self.advance_tick() };
            return Ok(Reply { interval, result, has_unknown_outcome: is_unknown.get() });
        };
        if is_unknown.get() {
            mark_rare_branch!("a call gets its answer after an attempt of unknown outcome");
        }
        let is_success = first.is_ok();
        // The answer is lost, and the client's clock steps back before its retry.
        let mut late_retry = None;
        if random.generate_bool(0.1) {
            let signed_at = Timestamp(self.world.get_timestamp().0 - CLOCK_STEP_MS);
            let retry = self.create_request(id, u32::MAX, signed_at, id_reuse);
            late_retry = Some(send_attempt(retry).await);
        }
        for other in duplicate.iter().chain([&result]).chain(&late_retry) {
            let is_equal = other.as_ref().is_err_and(|it| !is_final(it)) || *other == first;
            ensure!(is_equal, "one invocation got {first:?} and {other:?}");
        }
        Ok(Reply {
            interval: Interval { start, end },
            result: first,
            has_unknown_outcome: is_unknown.get() && is_success,
        })
    }
}
