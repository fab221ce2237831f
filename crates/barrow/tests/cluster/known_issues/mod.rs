//! One test for each case in `docs/known-issues.md`. Each asserts the promised behavior and is expected to
//! fail.
//!
//! A test has `#[should_panic(expected = "known issue")]`, and only its last assertion has that text.
//! It therefore fails once the bug is fixed, and also if anything else goes wrong.

mod clocks;
mod disks;
mod keys;
mod old_disks;
mod parts;
mod reports;

/// Returns whether the promise holds in each of several trials. On a busy machine, one trial can miss
/// the bug, for example because a retry or a repair comes first.
pub async fn check_all_trials(run_trial: impl AsyncFn() -> anyhow::Result<bool>) -> bool {
    const TRIAL_COUNT: usize = 4;
    for _ in 0..TRIAL_COUNT {
        if !run_trial().await.unwrap() {
            return false;
        }
    }
    true
}
