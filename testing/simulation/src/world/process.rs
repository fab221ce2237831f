//! One run of a node's process: its tasks, which pause and die together, and its wall clock.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use barrow_runtime::Host;
use barrow_types::NodeId;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tracing::{Instrument, Span};

use super::Random;

/// What a correct clock shows at the start of a run.
pub const INITIAL_UNIX_TIME_MS: u64 = 1_800_000_000_000;
const MAX_START_DELAY: Duration = Duration::from_secs(6);
const MIN_WORKER_AGE: Duration = Duration::from_secs(1);

/// Tells the kinds of request and worker apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskType {
    future_size: usize,
    /// Whether the task is older than most requests become.
    pub is_worker: bool,
}

#[derive(Default)]
struct ProcessState {
    /// The tasks to wake on resumption; `None` while the process runs.
    paused_tasks: Option<Vec<Waker>>,
    resume_time: Option<Instant>,
    clock_offset_ms: i64,
    slew_start: Option<Instant>,
    /// The size of its future, and its start.
    running_task: Option<(usize, Instant)>,
}

#[derive(Clone)]
pub struct Process {
    pub start: Instant,
    /// The probability that a task which is spawned at `start` begins after the first requests.
    pub late_start_rate: f64,
    span: Span,
    random: Random,
    run_start: Instant,
    death: CancellationToken,
    panic: CancellationToken,
    state: Arc<Mutex<ProcessState>>,
}

impl Process {
    /// A task that panics cancels `panic`, which all processes of the run share.
    pub fn new(node: NodeId, random: Random, run_start: Instant, panic: CancellationToken) -> Self {
        let span = tracing::error_span!(parent: None, "node", id = node.0);
        let (start, death) = (Instant::now(), CancellationToken::new());
        Self {
            start,
            late_start_rate: 0.0,
            span,
            random,
            run_start,
            death,
            panic,
            state: Arc::default(),
        }
    }

    pub fn is_alive(&self) -> bool {
        !self.death.is_cancelled()
    }

    /// Drops every task without polling it again.
    pub fn kill(&self) {
        self.death.cancel();
    }

    pub fn pause(&self) {
        self.state.lock().paused_tasks.get_or_insert_default();
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().paused_tasks.is_some()
    }

    pub fn resume(&self) {
        let paused_tasks = self.state.lock().paused_tasks.take();
        if let Some(paused_tasks) = paused_tasks {
            self.state.lock().resume_time = Some(Instant::now());
            paused_tasks.into_iter().for_each(Waker::wake);
        }
    }

    /// Returns when the latest pause ended, or the start of the run.
    pub fn get_resume_time(&self) -> Instant {
        self.state.lock().resume_time.unwrap_or(self.run_start)
    }

    pub fn set_clock_offset(&self, offset_ms: i64) {
        self.state.lock().clock_offset_ms = offset_ms;
    }

    /// Makes the wall clock and the timers gain 1 part in 12 on the raw clock, as NTP can.
    #[cfg(test)]
    pub fn start_slew(&self) {
        self.state.lock().slew_start = Some(Instant::now());
    }

    /// Describes the running task.
    pub fn get_task_type(&self) -> TaskType {
        let (future_size, start) = self.state.lock().running_task.unwrap_or((0, self.start));
        TaskType { future_size, is_worker: start.elapsed() > MIN_WORKER_AGE }
    }

    /// Runs `task`, but stops scheduling it for `duration` after it has woken `wakeup_count` times.
    pub async fn stall_task<F: Future>(
        self,
        task: F,
        mut wakeup_count: usize,
        duration: Duration,
    ) -> F::Output {
        let mut task = pin!(task);
        let first_polls = poll_fn(|context| match task.as_mut().poll(context) {
            Poll::Pending if wakeup_count == 0 => Poll::Ready(None),
            poll => {
                wakeup_count = wakeup_count.saturating_sub(1);
                poll.map(Some)
            }
        });
        if let Some(output) = first_polls.await {
            return output;
        }
        tokio::time::sleep(duration).await;
        self.state.lock().resume_time = Some(Instant::now());
        task.await
    }

    /// Starts `task` in this process. The result is `None` if the process dies first.
    pub fn run_task<F>(&self, task: F) -> impl Future<Output = Option<F::Output>> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_task(task.map(|output| drop(sender.send(output))).boxed());
        receiver.map(Result::ok)
    }
}

impl Host for Process {
    fn get_unix_time_ms(&self) -> u64 {
        let time_ms = INITIAL_UNIX_TIME_MS + self.run_start.elapsed().as_millis() as u64;
        time_ms.saturating_add_signed(self.state.lock().clock_offset_ms)
    }

    fn get_raw_uptime(&self) -> Duration {
        let slew = self.state.lock().slew_start.map(|start| start.elapsed() / 12);
        self.run_start.elapsed() - slew.unwrap_or_default()
    }

    fn generate_u64(&self) -> u64 {
        self.random.generate_u64()
    }

    fn spawn_task(&self, mut task: BoxFuture<'static, ()>) {
        let (state, future_size, start) = (self.state.clone(), size_of_val(&*task), Instant::now());
        let pausable_task = poll_fn(move |context| {
            let mut state = state.lock();
            if let Some(paused_tasks) = &mut state.paused_tasks {
                paused_tasks.push(context.waker().clone());
                return Poll::Pending;
            }
            state.running_task = Some((future_size, start));
            drop(state);
            task.poll_unpin(context)
        })
        .instrument(self.span.clone());
        let is_late =
            self.start == Instant::now() && self.random.generate_bool(self.late_start_rate);
        let delay = is_late.then(|| self.random.generate_offset(MAX_START_DELAY));
        let pausable_task =
            OptionFuture::from(delay.map(tokio::time::sleep)).then(|_| pausable_task);
        let (death, panic) = (self.death.clone(), self.panic.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = death.cancelled() => {}
                result = AssertUnwindSafe(pausable_task).catch_unwind() => {
                    result.unwrap_or_else(|_| panic.cancel());
                }
            }
        });
    }
}
