//! Fault injection under all I/O of a volume. Delays block the job's thread, as a real disk does.

mod capacity;
mod file_system;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

pub use barrow_disk_types::{FaultChange, Faults};
use parking_lot::{Condvar, Mutex, MutexGuard};

pub use file_system::FaultyFileSystem;

use self::capacity::Usage;
use crate::{DeviceErrno, DiskResult};

/// A transfer up to this size uses bandwidth, but is interleaved with larger ones.
const SMALL_TRANSFER_SIZE: u64 = 16 << 10;

#[derive(Clone, Copy)]
enum Operation {
    /// Reads or changes a directory or an inode.
    Lookup,
    Transfer {
        size: u64,
        starts_shard: bool,
    },
    Sync {
        has_changes: bool,
    },
}

#[derive(Default)]
struct State {
    faults: Faults,
    errno: DeviceErrno,
    /// When the operations that have reserved time on the disk end.
    busy_until: Option<Instant>,
    small_transfers_end: Option<Instant>,
    /// Maintained while `faults.capacity` is set.
    usage: Usage,
}

#[derive(Default)]
pub struct FaultInjector {
    /// Lets a disk without faults skip the lock.
    is_active: AtomicBool,
    state: Mutex<State>,
    changed: Condvar,
}

fn draw_event(probability: Option<f64>) -> bool {
    probability.is_some_and(|probability| fastrand::f64() < probability)
}

impl FaultInjector {
    pub fn get_faults(&self) -> Faults {
        self.lock_if_active().map(|state| state.faults).unwrap_or_default()
    }

    pub fn change_faults(&self, change: &FaultChange) -> DiskResult<()> {
        let mut state = self.state.lock();
        let (faults, errno) = match change {
            FaultChange::Set(faults) => (faults.fill_from(state.faults), state.errno),
            FaultChange::Clear => Default::default(),
        };
        faults.validate_values()?;
        state.errno = errno;
        if faults.capacity.is_none() {
            state.usage = Usage::default();
        }
        if faults != state.faults {
            (state.faults, state.busy_until, state.small_transfers_end) = (faults, None, None);
            self.is_active.store(faults != Faults::default(), Ordering::Relaxed);
            self.changed.notify_all();
        }
        Ok(())
    }

    pub fn set_errno(&self, errno: DeviceErrno) {
        self.state.lock().errno = errno;
    }

    fn lock_if_active(&self) -> Option<MutexGuard<'_, State>> {
        self.is_active.load(Ordering::Relaxed).then(|| self.state.lock())
    }

    /// Delays or fails `operation`. A change of the faults restarts it under the new ones.
    fn inject_faults(&self, operation: Operation) -> io::Result<()> {
        let Some(mut state) = self.lock_if_active() else { return Ok(()) };
        loop {
            self.changed.wait_while(&mut state, |state| state.faults.stall == Some(true));
            if draw_event(state.faults.error_rate) {
                return Err(state.errno.into());
            }
            let delay = state.reserve_time(operation);
            if delay.is_zero() || self.changed.wait_for(&mut state, delay).timed_out() {
                return Ok(());
            }
        }
    }
}

impl State {
    /// Queues `operation` on the modelled disk, and returns the time until it finishes.
    fn reserve_time(&mut self, operation: Operation) -> Duration {
        let faults = self.faults;
        let mut latency = faults.latency.unwrap_or_default();
        let (service_time, is_queued) = match operation {
            Operation::Lookup => return Duration::ZERO,
            Operation::Sync { has_changes } => {
                let sync_time = faults.sync_time.filter(|time| has_changes && !time.is_zero());
                (sync_time.unwrap_or_default(), sync_time.is_some())
            }
            Operation::Transfer { size, starts_shard } => {
                if starts_shard && draw_event(faults.straggle_rate) {
                    latency += faults.straggle_delay.unwrap_or_default();
                }
                let bandwidth = faults.bandwidth.filter(|&bandwidth| bandwidth > 0);
                let seconds = bandwidth.map_or(0.0, |bandwidth| size as f64 / bandwidth as f64);
                (Duration::from_secs_f64(seconds), size > SMALL_TRANSFER_SIZE)
            }
        };
        let now = Instant::now();
        let end = self.busy_until.map_or(now, |time| time.max(now)) + service_time;
        self.busy_until = Some(end);
        if is_queued {
            return latency + (end - now);
        }
        if service_time.is_zero() {
            return latency;
        }
        // Small transfers pass large ones but not each other, or many at once would exceed the cap.
        let end = self.small_transfers_end.map_or(now, |time| time.max(now)) + service_time;
        self.small_transfers_end = Some(end);
        latency + (end - now)
    }
}
