//! Calls of an SDK: several attempts with one invocation id, of which some arrive late.
//!
//! The history has one entry per call, so a second application breaks its linearizability.

use std::cell::OnceCell;
use std::fmt::Debug;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_linearizability::{Effect, Tick};
use barrow_protocol::StoreError;
use barrow_protocol::records::Invocation;
use barrow_types::ObjectKey;
use tokio::time::sleep;

use super::Workload;
use super::client::is_retryable;

const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(20);
const MAX_INVOCATION_COUNT: u64 = 16;
const INVOCATION_EVENT: &str = "invocations with a duplicate";

impl Workload<'_> {
    /// Gives an id to most calls, but to no more than a key remembers. `NoSuchBucket` is not
    /// remembered, so the key whose bucket is deleted gets none.
    pub(super) fn choose_invocation(&self, key: &ObjectKey, call: Tick) -> Option<Invocation> {
        let count = self.statistics.borrow().get(INVOCATION_EVENT).copied().unwrap_or_default();
        let is_eligible = count < MAX_INVOCATION_COUNT && *key != self.keys[2];
        (is_eligible && self.world.random.generate_bool(0.7)).then(|| {
            self.count_event(INVOCATION_EVENT, 1);
            Invocation::from_identity(&call)
        })
    }

    /// Sends an attempt and, if there is an `invocation`, a duplicate that races with it or arrives
    /// much later. Records the first final answer, and requires the other to be equal.
    pub(super) async fn run_invocation<T: Clone + Debug + PartialEq>(
        &self,
        key: &ObjectKey,
        effect: Effect,
        call: Tick,
        invocation: Option<Invocation>,
        send_attempt: impl AsyncFn() -> Result<T, StoreError>,
    ) -> Result<Result<T, StoreError>> {
        let answer = OnceCell::new();
        let run_attempt = async |delay| {
            sleep(delay).await;
            let result = send_attempt().await;
            if !result.as_ref().is_err_and(is_retryable) {
                let first = answer.get_or_init(|| {
                    self.record_reply(key, effect, call, result.as_ref().err());
                    result.clone()
                });
                ensure!(*first == result, "one invocation got {first:?} and {result:?}");
            }
            Ok(())
        };
        let run_duplicate = async {
            match invocation {
                Some(_) => run_attempt(self.world.random.generate_delay(MAX_DUPLICATE_DELAY)).await,
                None => Ok(()),
            }
        };
        futures::try_join!(run_attempt(Duration::ZERO), run_duplicate)?;
        Ok(answer.into_inner().unwrap_or_else(|| {
            self.record_reply(key, effect, call, Some(&StoreError::OutcomeUnknown));
            Err(StoreError::OutcomeUnknown)
        }))
    }
}
