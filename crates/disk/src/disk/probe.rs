//! Finds out whether the device can still read and store shards.
//!
//! The kernel answers listings and buffered reads from memory long after a device has died. So one
//! probe reads a block from the device, and another takes a block along the path of a shard. The
//! second is skipped while real shards are written without errors, which leaves a busy disk one
//! small read per interval. Both run less often on a hard disk whose transfers succeed.

use std::io::{self, ErrorKind};
use std::time::Duration;

use barrow_buffer::{ALIGNMENT, AlignedBuffer};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::files::{create_if_missing, ignore_error, remove_if_present};
use crate::format::{LABEL_FILE, UPLOADS_DIRECTORY};
use crate::io::{MIN_LARGE_READ_BYTES, Transfer};
use crate::{Disk, DiskError, DiskResult, FileSystem, IoClass, OpenMode};

const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// A probe takes a hard disk 25 to 60 ms, so a busy one runs it only this often.
const BUSY_PROBE_INTERVAL: Duration = Duration::from_secs(20);
/// A disk that has finished no large read for this long is idle, or hangs.
const READ_GAP: Duration = Duration::from_secs(1);
/// The device hangs if no probe of one kind has finished this long after one was started.
const PROBE_TIMEOUT: Duration = Duration::from_secs(7);
/// Probes overlap, so that one straggler is not a hang. This bounds the threads that a hang takes.
const MAX_RUNNING_PROBES: usize = 2;
/// A disk that fails only some of its operations still serves.
const ATTEMPT_COUNT: usize = 5;
/// How many of the directories in `uploads/` a probe checks while nothing has failed.
const DIRECTORIES_PER_PROBE: usize = 4;
/// The name of what a probe briefly creates in `uploads/` and in its directories.
const PROBE_NAME: &str = "probe";

/// The results of one kind of probe.
#[derive(Default)]
struct Probe {
    started_at: Option<Instant>,
    /// The first start since the last result.
    pending_since: Option<Instant>,
    running_count: usize,
    error: Option<DiskError>,
}

impl Probe {
    /// A probe that has failed is due at once, so that a recovery is noticed early.
    fn is_due(&self) -> bool {
        self.started_at.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
            || (self.error.is_some() && self.running_count == 0)
    }

    fn has_recent_success(&self) -> bool {
        self.started_at.is_some_and(|time| time.elapsed() < BUSY_PROBE_INTERVAL)
            && self.running_count == 0
            && self.error.is_none()
    }

    /// Returns false if too many probes are running. The timeout then applies to those.
    fn try_start(&mut self) -> bool {
        self.started_at = Some(Instant::now());
        self.pending_since = self.pending_since.or(self.started_at);
        let can_start = self.running_count < MAX_RUNNING_PROBES;
        self.running_count += usize::from(can_start);
        can_start
    }

    fn record_result(&mut self, result: DiskResult<()>) {
        self.running_count -= 1;
        self.pending_since = None;
        // A full queue says nothing about the device.
        if result != Err(DiskError::Overloaded) {
            self.error = result.err();
        }
    }

    fn check_result(&self) -> DiskResult<()> {
        match &self.error {
            Some(error) => Err(error.clone()),
            None if self.pending_since.is_some_and(|time| time.elapsed() > PROBE_TIMEOUT) => {
                Err(DiskError::Stalled)
            }
            None => Ok(()),
        }
    }
}

#[derive(Default)]
struct State {
    read: Probe,
    write: Probe,
    /// Whether a shard was written since the last write probe was due.
    has_written_shard: bool,
    /// When a large read of a shard last succeeded.
    large_read_at: Option<Instant>,
    /// Whether any job failed since the last write probe was due.
    has_failed_job: bool,
    next_directory_index: usize,
}

#[derive(Default)]
pub struct Probes(Mutex<State>);

impl Probes {
    pub fn record_job<T>(&self, transfer: Transfer, result: &DiskResult<T>) {
        match (transfer, result) {
            (Transfer::Write(_) | Transfer::GroupedWrite(_), Ok(_)) => {
                self.0.lock().has_written_shard = true
            }
            (Transfer::Read(MIN_LARGE_READ_BYTES..), Ok(_)) => {
                self.0.lock().large_read_at = Some(Instant::now())
            }
            (_, Err(DiskError::Io(_) | DiskError::Full)) => self.0.lock().has_failed_job = true,
            _ => {}
        }
    }

    pub fn check_reads(&self) -> DiskResult<()> {
        self.0.lock().read.check_result()
    }

    pub fn check_writes(&self) -> DiskResult<()> {
        self.0.lock().write.check_result()
    }
}

/// Which of the directories in `uploads/` a probe checks.
#[derive(Clone, Copy)]
struct DirectoryRange {
    first_index: usize,
    count: usize,
}

impl Disk {
    /// Starts the probes that are due. Call it about once a second.
    pub fn start_probes(&self) {
        let mut state = self.0.probes.0.lock();
        let is_reading = state.large_read_at.is_some_and(|time| time.elapsed() < READ_GAP)
            && !state.has_failed_job
            && self.0.io.is_known_to_seek();
        let defers_read = is_reading && state.read.has_recent_success();
        if state.read.is_due() && !defers_read && state.read.try_start() {
            self.spawn_probe(|state| &mut state.read, |_, file_system| probe_reads(file_system));
        }
        if !state.write.is_due() {
            return;
        }
        let is_suspect = std::mem::take(&mut state.has_failed_job) || state.write.error.is_some();
        if std::mem::take(&mut state.has_written_shard) && !is_suspect {
            (state.write.started_at, state.write.pending_since) = (Some(Instant::now()), None);
            return;
        }
        if !is_suspect && state.write.has_recent_success() && self.0.io.has_seeking_transfers() {
            return;
        }
        let count = if is_suspect { usize::MAX } else { DIRECTORIES_PER_PROBE };
        let range = DirectoryRange { first_index: state.next_directory_index, count };
        state.next_directory_index += DIRECTORIES_PER_PROBE;
        let probe = move |disk: &Self, file_system: &dyn FileSystem| {
            retry_operation(|| disk.store_block(file_system))?;
            Ok(check_directories(file_system, range)?)
        };
        if state.write.try_start() {
            self.spawn_probe(|state| &mut state.write, probe);
        }
    }

    /// Returns the error of the latest write probe, unless that only lacked space.
    pub fn check_writes(&self) -> DiskResult<()> {
        match self.0.probes.check_writes() {
            Err(DiskError::Full) => Ok(()),
            result => result,
        }
    }

    /// Says why the device cannot read or store shards, according to the latest probes.
    pub fn describe_fault(&self) -> Option<String> {
        let probes = &self.0.probes;
        let read = probes.check_reads().map_err(|error| format!("cannot read shards: {error}"));
        let write = probes.check_writes().map_err(|error| format!("cannot store shards: {error}"));
        read.and(write).err()
    }

    /// Reads from the device now, to tell a damaged file from a dead device.
    pub async fn check_device(&self) -> DiskResult<()> {
        self.check_volume().await?;
        self.run_job(IoClass::Metadata, |_, file_system| probe_reads(file_system)).await
    }

    fn spawn_probe(
        &self,
        select_probe: fn(&mut State) -> &mut Probe,
        probe: impl FnOnce(&Self, &dyn FileSystem) -> DiskResult<()> + Send + 'static,
    ) {
        let disk = self.clone();
        self.0.environment.spawn_task(async move {
            // Unlike `Disk::run_job`, this also runs on a stalled disk.
            let job_disk = disk.clone();
            let job = move |file_system: &dyn FileSystem| {
                job_disk.check_open().and_then(|()| probe(&job_disk, file_system))
            };
            let result = disk.0.io.run_job(IoClass::Metadata, job).await;
            select_probe(&mut disk.0.probes.0.lock()).record_result(result);
        });
    }

    /// Writes and commits one block as if it were a shard, reads it back, and removes it.
    fn store_block(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        let temporary_path = self.0.temporary_files.generate_path();
        let final_path = format!("{UPLOADS_DIRECTORY}/{PROBE_NAME}");
        let mut block = AlignedBuffer::allocate(ALIGNMENT);
        block.iter_mut().zip(temporary_path.bytes().cycle()).for_each(|(slot, byte)| *slot = byte);
        let stage_and_rename = || {
            let file = file_system.open_file(&temporary_path, OpenMode::Create)?;
            file.write_extent_at(&[&block], 0)?;
            file.sync_data()?;
            let file = file_system.open_file(&temporary_path, OpenMode::Read)?;
            if file.read_from_device(0, ALIGNMENT)? != block[..] {
                return Err(io::Error::other("a block that was read back differs"));
            }
            file_system.rename_file(&temporary_path, &final_path)
        };
        stage_and_rename().inspect_err(|_| self.abandon_file(temporary_path.clone(), None))?;
        // What a crash or an error leaves here is replaced by the next probe.
        remove_if_present(file_system, &final_path)?;
        file_system.sync_directory(UPLOADS_DIRECTORY)
    }
}

/// Reads the first block of the label from the device.
pub fn probe_reads(file_system: &dyn FileSystem) -> DiskResult<()> {
    let read = || {
        // A blank disk has no label yet, and `check_volume` notices one that was removed.
        let label = file_system.open_file(LABEL_FILE, OpenMode::Read);
        let Some(label) = ignore_error(ErrorKind::NotFound, label)? else { return Ok(()) };
        ignore_error(ErrorKind::UnexpectedEof, label.read_from_device(0, 1)).map(drop)
    };
    Ok(retry_operation(read)?)
}

/// Checks that the directory of a new upload can be created in each directory of `range`.
fn check_directories(file_system: &dyn FileSystem, range: DirectoryRange) -> io::Result<()> {
    let mut names = retry_operation(|| file_system.list_directory(UPLOADS_DIRECTORY))?;
    names.retain(|name| u8::from_str_radix(name, 16).is_ok());
    names.sort_unstable();
    for offset in 0..range.count.min(names.len()) {
        let name = &names[(range.first_index + offset) % names.len()];
        let path = format!("{UPLOADS_DIRECTORY}/{name}/{PROBE_NAME}");
        retry_operation(|| {
            let created = create_if_missing(file_system, &path);
            ignore_error(
                ErrorKind::NotFound,
                created.and_then(|()| file_system.remove_directory(&path)),
            )
        })?;
    }
    Ok(())
}

fn retry_operation<T>(operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    (1..ATTEMPT_COUNT).fold(operation(), |result, _| result.or_else(|_| operation()))
}
