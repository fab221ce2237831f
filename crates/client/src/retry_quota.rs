//! The retry quota of the AWS SDKs, with the numbers of botocore's `standard` mode.
//!
//! Each retry takes tokens, and a call that succeeds returns only those of its last retry. So calls
//! that need a third attempt use up the quota, after which no call is retried.

use parking_lot::Mutex;

use crate::Error;

const CAPACITY: u32 = 500;
const THROTTLING_RETRY_COST: u32 = 5;
const OTHER_RETRY_COST: u32 = 14;
/// What a call earns that needs no retry.
const SUCCESS_REWARD: u32 = 1;

pub(crate) struct RetryQuota(Mutex<u32>);

impl Default for RetryQuota {
    fn default() -> Self {
        Self(Mutex::new(CAPACITY))
    }
}

impl RetryQuota {
    /// Returns the tokens that a retry after `error` has taken, or `None` if too few are left.
    pub fn acquire_tokens(&self, error: &Error) -> Option<u32> {
        let is_throttling = error.get_code() == "SlowDown";
        let cost = if is_throttling { THROTTLING_RETRY_COST } else { OTHER_RETRY_COST };
        let mut token_count = self.0.lock();
        *token_count = token_count.checked_sub(cost)?;
        Some(cost)
    }

    pub fn record_success(&self, last_retry_cost: Option<u32>) {
        let mut token_count = self.0.lock();
        *token_count = CAPACITY.min(*token_count + last_retry_cost.unwrap_or(SUCCESS_REWARD));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_calls_with_a_third_attempt_use_up_the_quota() {
        let (quota, error) = (RetryQuota::default(), Error::Timeout(Duration::ZERO));
        let count_calls = |retry_count| {
            let send_call = |_: &u32| {
                let cost = (0..retry_count).try_fold(0, |_, _| quota.acquire_tokens(&error));
                cost.inspect(|&cost| quota.record_success(Some(cost))).is_some()
            };
            (0..100).take_while(send_call).count()
        };
        assert_eq!([1, 2].map(count_calls), [100, 34]);
    }
}
