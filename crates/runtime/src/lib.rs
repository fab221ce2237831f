//! Clock, random numbers and task spawning behind one seam.
//!
//! The crates of a node reach all three through an [`Environment`], so that the same code
//! runs in production and in a seeded simulation. Monotonic time and timers come from
//! `tokio::time`, which the simulation pauses and advances. Background loops report to [`Workers`].

mod audit;
mod stopwatch;
mod ticks;
mod workers;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use barrow_types::Timestamp;
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use rustix::time::{ClockId, clock_gettime};

pub use audit::audit_layout_change;
pub use stopwatch::Stopwatch;
use ticks::Ticks;
pub use workers::{Worker, WorkerStatus, Workers};

/// The sources of nondeterminism of one node.
pub trait Host: Send + Sync + 'static {
    /// Returns wall-clock time in milliseconds since the Unix epoch. It may jump either way.
    fn get_unix_time_ms(&self) -> u64;

    /// Returns the time of a monotonic clock that NTP does not slew.
    fn get_raw_uptime(&self) -> Duration;

    /// Returns a uniform random number. It is not suitable for secrets.
    fn generate_u64(&self) -> u64;

    /// Runs `task` until it finishes or the node stops.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);

    /// Returns whether a seed decides everything, so that tasks must not wait for other threads.
    fn is_deterministic(&self) -> bool {
        true
    }
}

/// A shared handle to a [`Host`].
#[derive(Clone)]
pub struct Environment(Arc<dyn Host>, Ticks);

impl Environment {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self(host, Ticks::new(tokio::time::Instant::now()))
    }

    /// Uses the system clock and the current Tokio runtime. Panics outside a runtime.
    pub fn from_system() -> Self {
        Self::new(Arc::new(SystemHost(tokio::runtime::Handle::current())))
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        self.0.get_unix_time_ms()
    }

    pub fn get_timestamp(&self) -> Timestamp {
        Timestamp(self.get_unix_time_ms())
    }

    pub fn generate_u64(&self) -> u64 {
        self.0.generate_u64()
    }

    pub fn is_deterministic(&self) -> bool {
        self.0.is_deterministic()
    }

    /// Returns a uniform random number in `0.0..1.0`.
    pub fn generate_fraction(&self) -> f64 {
        (self.generate_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns a uniform random duration below `maximum`.
    pub fn generate_jitter(&self, maximum: Duration) -> Duration {
        maximum.mul_f64(self.generate_fraction())
    }

    /// Sleeps for `duration`, give or take 250 ms, between two polls of a periodic worker.
    /// The workers of a node then wake together.
    pub fn sleep_until_tick(&self, duration: Duration) -> tokio::time::Sleep {
        self.1.sleep(duration)
    }

    /// Runs `task` in the background, detached from the caller.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn_task(task.boxed());
    }

    /// Like [`Self::spawn_scoped`], but yields the output of `task`. It stays pending if the shutdown
    /// of the runtime cancels `task`.
    pub fn spawn_with_output<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (sender, receiver) = futures::channel::oneshot::channel();
        let handle = self.spawn_scoped(task.map(|output| _ = sender.send(output)));
        Box::pin(async move {
            let _handle = handle;
            match receiver.await {
                Ok(output) => output,
                Err(_) => std::future::pending().await,
            }
        })
    }

    /// Runs `task` in the background, until the handle is dropped. Never await the handle, which
    /// panics if the shutdown of the runtime cancels `task`.
    pub fn spawn_scoped(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> RemoteHandle<()> {
        let (task, handle) = task.remote_handle();
        self.spawn_task(task);
        handle
    }
}

struct SystemHost(tokio::runtime::Handle);

impl Host for SystemHost {
    fn get_unix_time_ms(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn get_raw_uptime(&self) -> Duration {
        clock_gettime(ClockId::MonotonicRaw).try_into().expect("the uptime is not negative")
    }

    fn generate_u64(&self) -> u64 {
        // Ballots and attempt ids must differ between machines, so the seed comes from the kernel.
        rand::random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }

    fn is_deterministic(&self) -> bool {
        false
    }
}
