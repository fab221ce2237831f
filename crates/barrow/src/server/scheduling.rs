//! The kernel's scheduling policy for the server's threads.

/// Selects `SCHED_BATCH` for the calling thread and for the threads that it starts afterwards.
///
/// By default a woken thread pre-empts the running one, so busy CPUs switch threads for every
/// message and disk job. Under this policy it takes an idle CPU or waits, and then finds a batch of
/// work. The share of CPU time is unchanged. journal/small-objects.md gives the gain.
#[allow(unsafe_code)]
pub fn select_batch_scheduling() {
    // A sandbox may refuse the call, which costs only speed.
    // SAFETY: `sched_param` consists of integers, and the kernel only reads it during the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}
