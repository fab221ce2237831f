//! The threads that run one disk's jobs. They start on demand and exit when idle.
//!
//! Only one thread is being woken at a time. If it leaves jobs in the queue, it wakes the next
//! before it starts its own, so no job waits for one that blocks. When CPUs are busy and jobs are
//! short, the first thread empties the queue before the second runs, and the whole batch has cost
//! two wake-ups. `journal/small-objects.md` compares this with a wake-up per job.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tracing::Span;

use super::{Executor, Job};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Each disk has its own, so that a stalled disk cannot occupy the threads of another. Dropping it
/// joins no thread.
pub struct ThreadPool(Arc<Shared>);

struct Shared {
    idle_timeout: Duration,
    /// Identifies the disk in whatever a job logs.
    span: Span,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// A stack, so that the thread with the warmest cache runs next and surplus threads exit.
    idle_threads: Vec<Thread>,
    /// Whether a thread was woken or started, and has not yet looked at `jobs`.
    has_waking_thread: bool,
}

impl ThreadPool {
    pub fn new(span: Span) -> Self {
        Self::with_idle_timeout(span, IDLE_TIMEOUT)
    }

    fn with_idle_timeout(span: Span, idle_timeout: Duration) -> Self {
        Self(Arc::new(Shared { idle_timeout, span, state: Mutex::default() }))
    }
}

impl Executor for ThreadPool {
    fn spawn_job(&self, job: Job) {
        let mut state = self.0.state.lock();
        state.jobs.push_back(job);
        self.0.wake_thread_if_needed(state);
    }
}

impl Shared {
    fn wake_thread_if_needed(self: &Arc<Self>, mut state: MutexGuard<State>) {
        if state.jobs.is_empty() || state.has_waking_thread {
            return;
        }
        state.has_waking_thread = true;
        let idle_thread = state.idle_threads.pop();
        drop(state);
        match idle_thread {
            Some(thread) => thread.unpark(),
            None => self.start_thread(),
        }
    }

    /// After a failure, the queue waits for a running job to finish or for the next submission.
    fn start_thread(self: &Arc<Self>) {
        let (builder, shared) = (thread::Builder::new().name("barrow-disk".into()), self.clone());
        if let Err(error) = builder.spawn(move || shared.span.in_scope(|| shared.run_jobs())) {
            self.state.lock().has_waking_thread = false;
            tracing::warn!(parent: &self.span, %error, "cannot start a disk thread");
        }
    }

    fn run_jobs(self: &Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            state.has_waking_thread = false;
            while let Some(job) = state.jobs.pop_front() {
                self.wake_thread_if_needed(state);
                job();
                state = self.state.lock();
            }
            if !self.wait_until_woken(&mut state) {
                return;
            }
        }
    }

    /// Returns false after `idle_timeout`.
    fn wait_until_woken(&self, state: &mut MutexGuard<State>) -> bool {
        let (id, idle_since) = (thread::current().id(), Instant::now());
        state.idle_threads.push(thread::current());
        while let Some(index) = state.idle_threads.iter().rposition(|thread| thread.id() == id) {
            let Some(timeout) = self.idle_timeout.checked_sub(idle_since.elapsed()) else {
                state.idle_threads.remove(index);
                return false;
            };
            MutexGuard::unlocked(state, || thread::park_timeout(timeout));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(30);

    /// Runs `job_count` jobs, each of which blocks until all have started.
    fn run_blocking_jobs(pool: &ThreadPool, job_count: usize) {
        let (barrier, (sender, receiver)) = (Arc::new(Barrier::new(job_count)), mpsc::channel());
        for _ in 0..job_count {
            let (barrier, sender) = (barrier.clone(), sender.clone());
            pool.spawn_job(Box::new(move || sender.send(barrier.wait()).unwrap()));
        }
        for _ in 0..job_count {
            receiver.recv_timeout(TEST_TIMEOUT).unwrap();
        }
    }

    #[test]
    fn no_job_waits_for_a_blocked_job_while_threads_start_and_exit() {
        for idle_timeout in [Duration::ZERO, Duration::from_micros(50), IDLE_TIMEOUT] {
            let pool = ThreadPool::with_idle_timeout(Span::none(), idle_timeout);
            (0..200).for_each(|round| run_blocking_jobs(&pool, 1 + round % 8));
        }
    }

    #[test]
    fn idle_threads_exit() {
        let pool = ThreadPool::with_idle_timeout(Span::none(), Duration::from_millis(1));
        run_blocking_jobs(&pool, 4);
        let deadline = Instant::now() + TEST_TIMEOUT;
        while Arc::strong_count(&pool.0) > 1 {
            assert!(Instant::now() < deadline, "a thread is still running");
            thread::sleep(Duration::from_millis(1));
        }
    }
}
