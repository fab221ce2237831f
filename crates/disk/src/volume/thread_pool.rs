//! The threads that run the jobs of all disks. They start on demand and exit when idle. The pool has no
//! limit of its own, so no disk waits for a thread that another holds. The [budget](crate::budget) bounds it.
//!
//! Only one thread is being woken at a time. If it leaves jobs in the queue, it wakes the next
//! before it starts its own, so no job waits for one that blocks. When CPUs are busy and jobs are
//! short, the first thread empties the queue before the second runs, and the whole batch has cost
//! two wake-ups. `journal/small-objects.md` compares this with a wake-up per job.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tracing::Span;

use super::{Executor, Job};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

static POOL: LazyLock<Arc<ThreadPool>> = LazyLock::new(|| ThreadPool::new(IDLE_TIMEOUT));

/// Runs one disk's jobs in the pool of the process. Its span identifies the disk in whatever they log.
pub struct DiskExecutor(pub Span);

struct ThreadPool {
    idle_timeout: Duration,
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

impl Executor for DiskExecutor {
    fn spawn_job(&self, job: Job) {
        let span = self.0.clone();
        POOL.spawn_job(Box::new(move || span.in_scope(job)));
    }
}

impl ThreadPool {
    fn new(idle_timeout: Duration) -> Arc<Self> {
        Arc::new(Self { idle_timeout, state: Mutex::default() })
    }

    fn spawn_job(self: &Arc<Self>, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        self.wake_thread_if_needed(state);
    }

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
        let pool = self.clone();
        let builder = thread::Builder::new().name("barrow-disk".into());
        if let Err(error) = builder.spawn(move || pool.run_jobs()) {
            self.state.lock().has_waking_thread = false;
            tracing::warn!(%error, "cannot start a disk thread");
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
    fn run_blocking_jobs(pool: &Arc<ThreadPool>, job_count: usize) {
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
            let pool = ThreadPool::new(idle_timeout);
            (0..200).for_each(|round| run_blocking_jobs(&pool, 1 + round % 8));
        }
    }

    #[test]
    fn idle_threads_exit() {
        let pool = ThreadPool::new(Duration::from_millis(1));
        run_blocking_jobs(&pool, 4);
        let deadline = Instant::now() + TEST_TIMEOUT;
        while Arc::strong_count(&pool) > 1 {
            assert!(Instant::now() < deadline, "a thread is still running");
            thread::sleep(Duration::from_millis(1));
        }
    }
}
