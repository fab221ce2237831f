//! Runs a blocking disk job as a coroutine, so that simulated time passes inside a file operation.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;
use std::time::Duration;

use barrow_disk::Job;
use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

thread_local! {
    /// Is set only while the job that owns it runs.
    static YIELDER: Cell<Option<NonNull<Yielder<(), Duration>>>> = const { Cell::new(None) };
    static FREE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

struct RunningJob(Coroutine<(), Duration, ()>);

// SAFETY: The runtime of a seed polls and drops all its tasks on the thread that created it.
unsafe impl Send for RunningJob {}

/// Clears [`YIELDER`], also if the job panics.
struct YielderGuard;

impl Drop for YielderGuard {
    fn drop(&mut self) {
        YIELDER.set(None);
    }
}

/// Runs `job`, which may call [`suspend_job`]. Dropping the future unwinds the job.
pub async fn run_job(job: Job) {
    let stack = || FREE_STACKS.with_borrow_mut(Vec::pop).unwrap_or_default();
    let mut running = RunningJob(Coroutine::with_stack(stack(), |yielder, ()| {
        let _guard = YielderGuard;
        YIELDER.set(Some(yielder.into()));
        job();
    }));
    while let CoroutineResult::Yield(duration) = running.0.resume(()) {
        tokio::time::sleep(duration).await;
    }
    FREE_STACKS.with_borrow_mut(|stacks| stacks.push(running.0.into_stack()));
}

/// Lets all other tasks run for `duration`. Does nothing outside [`run_job`].
pub fn suspend_job(duration: Duration) {
    if let Some(yielder) = YIELDER.take() {
        // SAFETY: `YIELDER` was set, so this runs inside the coroutine that lends the yielder.
        unsafe { yielder.as_ref() }.suspend(duration);
        YIELDER.set(Some(yielder));
    }
}
