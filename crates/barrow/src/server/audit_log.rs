//! Writes the audit log through a thread of its own, so that its destination never blocks a request.
//!
//! Each batch of lines is fsynced. Lines wait in memory while the destination is slow or fails.
//! Past a limit they are counted, and a line with that count takes their position.

use std::fmt::Write as _;
use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use barrow_runtime::Worker;
use metrics::counter;
use rustix::fs::{Access, access, fdatasync};
use rustix::io::Errno;
use tokio::signal::unix::{SignalKind, signal};

use super::audit_clock::AuditClock;
use super::log_text::append_escaped_text;

/// About 200,000 lines.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Lets lines accumulate, so that a busy node fsyncs at most 10 times a second.
const BATCH_DELAY: Duration = Duration::from_millis(100);
/// A batch that is not durable after this long raises the alert, whether its write fails or blocks.
const STALL_THRESHOLD: Duration = Duration::from_secs(5);
const POISON_MESSAGE: &str = "no thread panics with the queue's lock";

#[derive(Clone)]
pub struct AuditLog(Arc<SharedState>);

struct SharedState {
    queue: Mutex<LineQueue>,
    changed: Condvar,
    needs_reopen: AtomicBool,
    worker: Worker,
    clock: AuditClock,
}

#[derive(Default)]
struct LineQueue {
    text: String,
    /// Lines that did not fit after `text`.
    lost_line_count: u64,
    /// When the writer took the batch that is not yet durable.
    writing_since: Option<Instant>,
}

impl LineQueue {
    fn add_line(&mut self, line: &str) {
        if self.text.len() >= MAX_QUEUED_BYTES {
            self.lost_line_count += 1;
            return counter!("barrow_audit_lost_lines_total").increment(1);
        }
        append_escaped_text(&mut self.text, line.trim_end());
        self.text.push('\n');
    }

    fn take_text(&mut self, clock: &AuditClock) -> String {
        let mut text = std::mem::take(&mut self.text);
        if self.lost_line_count > 0 {
            let lost_line_count = std::mem::take(&mut self.lost_line_count);
            _ = writeln!(text, "{}", format_gap(Some(lost_line_count), clock));
        }
        text
    }
}

fn format_gap(lost_line_count: Option<u64>, clock: &AuditClock) -> String {
    let gap = serde_json::json!({
        "timestamp": clock.format_current_time().to_string(),
        "operation": "AuditGap",
        "lost_lines": lost_line_count,
        "target": "audit",
    });
    gap.to_string()
}

impl AuditLog {
    /// Appends to `path` and reopens it after each SIGHUP, or else writes to standard error.
    pub fn open(path: Option<PathBuf>) -> Result<Self> {
        let open_destination = |path: PathBuf| {
            let file = open_file(&path).with_context(|| format!("s3.audit_file {path:?}"));
            file.map(|file| Destination::File(path, Some(file)))
        };
        let destination = path.map_or(Ok(Destination::StandardError), open_destination)?;
        let ((queue, changed, needs_reopen, clock), worker) =
            (Default::default(), Worker::new("audit-log"));
        let log = Self(Arc::new(SharedState { queue, changed, needs_reopen, worker, clock }));
        let mut hangups = signal(SignalKind::hangup())?;
        let (writer, state) = (log.clone(), log.0.clone());
        std::thread::Builder::new()
            .name("audit".into())
            .spawn(|| writer.run_writer(destination))?;
        tokio::spawn(async move {
            while hangups.recv().await.is_some() {
                state.needs_reopen.store(true, Relaxed);
            }
        });
        Ok(log)
    }

    pub fn get_worker(&self) -> Worker {
        self.0.worker.clone()
    }

    pub fn get_clock(&self) -> AuditClock {
        self.0.clock.clone()
    }

    pub fn is_stalled(&self) -> bool {
        self.lock_queue().writing_since.is_some_and(|time| time.elapsed() > STALL_THRESHOLD)
    }

    /// Records that an unknown number of lines may be missing.
    pub fn record_unknown_gap(&self) {
        self.add_line(&format_gap(None, &self.0.clock));
    }

    fn add_line(&self, line: &str) {
        let mut queue = self.lock_queue();
        queue.add_line(line);
        if queue.writing_since.is_none() {
            self.0.changed.notify_all();
        }
    }

    /// Returns whether all lines have become durable within `timeout`.
    pub fn flush_lines(&self, timeout: Duration) -> bool {
        let is_pending =
            |queue: &mut LineQueue| queue.writing_since.is_some() || !queue.text.is_empty();
        let result = self.0.changed.wait_timeout_while(self.lock_queue(), timeout, is_pending);
        result.is_ok_and(|(_, wait)| !wait.timed_out())
    }

    fn lock_queue(&self) -> MutexGuard<'_, LineQueue> {
        self.0.queue.lock().expect(POISON_MESSAGE)
    }

    fn run_writer(self, mut destination: Destination) {
        loop {
            self.write_batch(&mut destination, self.wait_for_text().as_bytes());
            std::thread::sleep(BATCH_DELAY);
        }
    }

    fn wait_for_text(&self) -> String {
        let mut queue = self.lock_queue();
        queue.writing_since = None;
        self.0.changed.notify_all();
        let result = self.0.changed.wait_while(queue, |queue| queue.text.is_empty());
        let mut queue = result.expect(POISON_MESSAGE);
        queue.writing_since = Some(Instant::now());
        queue.take_text(&self.0.clock)
    }

    /// Retries until all of `batch` is durable.
    fn write_batch(&self, destination: &mut Destination, batch: &[u8]) {
        let (mut offset, mut has_failed) = (0, false);
        let mut write = || self.write_remainder(destination, batch, &mut offset);
        while let Err(error) = self.0.worker.track_blocking_step(&mut write) {
            self.0.worker.record_run::<()>(Err(&error));
            if !std::mem::replace(&mut has_failed, true) {
                tracing::error!(%error, "cannot write the audit log; its lines wait in memory");
            }
            std::thread::sleep(RETRY_DELAY);
        }
        self.0.worker.record_success();
        if has_failed {
            tracing::info!("the audit log is written again");
        }
    }

    fn write_remainder(
        &self,
        destination: &mut Destination,
        batch: &[u8],
        offset: &mut usize,
    ) -> io::Result<()> {
        let Destination::File(path, file) = destination else {
            return write_durably(&mut io::stderr(), batch, offset);
        };
        if self.0.needs_reopen.swap(false, Relaxed) {
            // The descriptor of a removed file keeps the blocks that the next one may need.
            *file = None;
            // What the previous file has of this batch is not durable.
            *offset = 0;
        }
        let file = match file {
            Some(file) => file,
            None => file.insert(open_file(path)?),
        };
        if *offset == 0 && ends_within_line(file) {
            file.write_all(b"\n")?;
        }
        write_durably(file, batch, offset)
    }
}

/// Each call takes one whole line.
impl Write for AuditLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.add_line(&String::from_utf8_lossy(line));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

enum Destination {
    StandardError,
    File(PathBuf, Option<File>),
}

/// Fails if [`open_file`] would. It creates no file, which would belong to the wrong user.
pub fn check_audit_file(path: &Path) -> Result<()> {
    let result = match access(path, Access::WRITE_OK) {
        Ok(()) if path.is_dir() => Err(Errno::ISDIR),
        Ok(()) => access(get_directory(path), Access::READ_OK),
        Err(Errno::NOENT) if !path.as_os_str().as_encoded_bytes().ends_with(b"/") => {
            access(get_directory(path), Access::READ_OK | Access::WRITE_OK)
        }
        error => error,
    };
    result.with_context(|| format!("s3.audit_file {path:?}"))
}

fn get_directory(path: &Path) -> PathBuf {
    path.with_file_name(".")
}

/// Also makes the file's directory entry durable.
fn open_file(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
    sync_descriptor(File::open(get_directory(path))?)?;
    Ok(file)
}

/// Returns whether a failed write has left a part of a line in `file`, which is open only for writing.
fn ends_within_line(file: &File) -> bool {
    let read_last_byte = || {
        let (offset, mut byte) = (file.metadata().ok()?.len().checked_sub(1)?, [0]);
        let reader = File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
        reader.read_exact_at(&mut byte, offset).ok().map(|()| byte)
    };
    read_last_byte().is_some_and(|byte| byte != *b"\n")
}

/// Writes and fsyncs `batch` from `offset`, which after an error is where a retry must continue.
fn write_durably(
    writer: &mut (impl Write + AsFd),
    batch: &[u8],
    offset: &mut usize,
) -> io::Result<()> {
    // With one line per call, the node's log cannot interrupt a line in a shared pipe.
    while let Some(line) = batch[*offset..].split_inclusive(|&byte| byte == b'\n').next() {
        *offset += writer.write(line)?;
    }
    // After a failed fsync, the kernel may have discarded the pages.
    sync_descriptor(writer).inspect_err(|_| *offset = 0)
}

fn sync_descriptor(descriptor: impl AsFd) -> io::Result<()> {
    match fdatasync(descriptor) {
        Ok(()) => counter!("barrow_audit_syncs_total").increment(1),
        // A pipe, socket or terminal leaves durability to its reader.
        Err(Errno::INVAL) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_past_the_limit_are_replaced_by_their_count() {
        let (mut queue, line) = (LineQueue::default(), "x".repeat((1 << 20) - 1));
        (0..70).for_each(|_| queue.add_line(&line));
        let text = queue.take_text(&AuditClock::default());
        let gap: serde_json::Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
        assert_eq!((text.lines().count(), gap["lost_lines"].as_u64()), (64 + 1, Some(6)));
        queue.add_line("next\n");
        assert_eq!(queue.take_text(&AuditClock::default()), "next\n");
    }
}
