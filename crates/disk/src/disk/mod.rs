//! One opening of a disk.

pub(crate) mod activity;
pub(crate) mod opening;
mod probe;
mod speed_probe;
pub(crate) mod temporary;
pub(crate) mod uploads;
pub(crate) mod write_meter;

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use barrow_runtime::Environment;
use barrow_types::Incarnation;
use barrow_types::encoding::Versioned;
use barrow_types::version::ClusterVersion;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::probe::{Probes, probe_reads};
use crate::disk::opening::{lock_volume, prepare_volume, read_optional_record};
use crate::disk::temporary::TemporaryFiles;
use crate::disk::uploads::{Findings, Uploads};
use crate::disk::write_meter::WriteMeter;
use crate::files::{ignore_error, remove_if_present};
use crate::format::DATABASE_PATH;
use crate::format::{
    LABEL_FILE, Label, SCRUB_FILE, ScrubProgress, TEMPORARY_DIRECTORY, TOKEN_PREFIX,
    UPLOADS_DIRECTORY, encode_sealed,
};
use crate::io::{Request, Transfer};
use crate::registers::{EntryClassifier, Registers};
use crate::space::SpaceAccount;
use crate::{
    DiskError, DiskIo, DiskReport, DiskResult, DiskState, FileSystem, IoClass, RootLock,
    VolumeContents,
};

/// After this long without progress, new work is refused instead of queued. Peers stop counting on
/// the disk earlier, at [`crate::STALL_THRESHOLD`].
const MAX_STALL_AGE_FOR_NEW_WORK: Duration = Duration::from_secs(10);

/// A cheap handle to one opening of a disk. Its incarnation never changes.
#[derive(Clone)]
pub struct Disk(pub(crate) Arc<OpenDisk>);

pub(crate) struct OpenDisk {
    pub io: DiskIo,
    pub environment: Environment,
    /// As it was at the opening. `stored_label` has the later changes.
    pub label: Label,
    pub stored_label: Mutex<Label>,
    /// Held while the label file may be replaced.
    label_lock: Arc<tokio::sync::Mutex<()>>,
    /// The size of the label file at the last [`Disk::check_volume`].
    label_size: AtomicU64,
    probes: Probes,
    pub space: Arc<SpaceAccount>,
    pub uploads: Uploads,
    pub temporary_files: Arc<TemporaryFiles>,
    registers: Registers,
    /// The name of a file that only this opening has created. `None` if the file system was
    /// read-only, so that the opening changes nothing.
    token: Option<String>,
    is_labelled: AtomicBool,
    is_slow: AtomicBool,
    pub write_meter: Mutex<WriteMeter>,
    closed: CancellationToken,
    /// Outlives [`Disk::close`], because jobs that have started may still write.
    _root_lock: RootLock,
}

impl Disk {
    /// Opens a volume that either has a label with the identity of `label`, which replaces it, or
    /// is blank and gets it from [`Self::write_label`]. Any earlier opening must have been closed.
    /// Fails unless the locked volume still has the `expected_contents` that the caller inspected.
    pub async fn open(
        io: DiskIo,
        environment: Environment,
        label: Label,
        expected_contents: &VolumeContents,
        classifier: EntryClassifier,
    ) -> DiskResult<Self> {
        let root_lock = io.run_job(IoClass::Metadata, lock_volume).await?;
        let is_labelled = match io.inspect_volume().await? {
            contents if contents != *expected_contents => {
                return Err(DiskError::Io("the disk changed while it was being opened".into()));
            }
            VolumeContents::Labelled(stored) if stored.has_same_identity(&label) => true,
            VolumeContents::Blank { .. } => false,
            _ => return Err(DiskError::NotServing(DiskState::Foreign)),
        };
        if !is_labelled {
            // They may be those of the device that this one has replaced.
            io.get_device_errors().forget_errors();
        }
        io.enable_timers(&environment);
        let opening_id = environment.generate_u64();
        let token = format!("{TOKEN_PREFIX}{opening_id:016x}");
        let (current_label, watcher) = (label.clone(), io.get_watcher().cloned());
        let temporary_files = Arc::new(TemporaryFiles::new(opening_id, io.get_stale_file_flag()));
        let job_files = temporary_files.clone();
        let preparation = io.run_job(IoClass::Metadata, move |file_system| {
            match probe_reads(file_system) {
                // A label with a bad sector would fail every probe.
                Err(DiskError::Io(_)) if !is_labelled => {
                    remove_if_present(file_system, LABEL_FILE)?
                }
                result => result?,
            }
            let label = is_labelled.then_some(&current_label);
            match prepare_volume(file_system, &token, label, &job_files) {
                Err(error) if is_labelled && error.is_read_only() => {
                    // Registers without the part versions beside them must not vote.
                    file_system.list_directory(UPLOADS_DIRECTORY).map_err(|_| error)?;
                    return Ok((
                        None,
                        Findings::load_read_only(file_system)?,
                        file_system.get_space()?,
                    ));
                }
                result => result?,
            }
            watcher.inspect(|watcher| watcher.restart_watching());
            Ok((Some(token), Findings::load(file_system)?, file_system.get_space()?))
        });
        let (token, findings, space) = preparation.await?;
        let space = Arc::new(SpaceAccount::new(space));
        let is_read_only = token.is_none();
        let label = match expected_contents {
            VolumeContents::Labelled(stored) if is_read_only => stored.clone(),
            _ => label,
        };
        let registers = Registers::open(
            io.clone(),
            environment.clone(),
            space.clone(),
            classifier,
            is_read_only,
        );
        Ok(Self(Arc::new(OpenDisk {
            registers: registers.await?,
            io,
            environment,
            stored_label: Mutex::new(label.clone()),
            label,
            label_lock: Arc::default(),
            label_size: AtomicU64::new(1),
            probes: Probes::default(),
            space,
            uploads: Uploads::new(findings),
            temporary_files,
            token,
            is_labelled: AtomicBool::new(is_labelled),
            is_slow: AtomicBool::new(false),
            write_meter: Mutex::new(WriteMeter::new(Instant::now())),
            closed: CancellationToken::new(),
            _root_lock: root_lock,
        })))
    }

    /// Makes this handle and its clones refuse further work.
    pub async fn close(&self) {
        self.0.closed.cancel();
        self.0.registers.close().await;
        drop(self.0.label_lock.lock().await);
    }

    pub async fn wait_until_closed(&self) {
        self.0.closed.cancelled().await;
    }

    /// Sets the version that [`Self::write_label`] stores. It can have risen since the opening.
    pub fn set_initial_version(&self, cluster_version: ClusterVersion) {
        if !self.is_labelled() {
            self.0.stored_label.lock().cluster_version = cluster_version;
        }
    }

    /// Ends the blank phase of a disk whose registers have caught up.
    pub async fn write_label(&self) -> DiskResult<()> {
        if !self.is_labelled() {
            let label = self.0.stored_label.lock().clone();
            self.run_job(IoClass::Metadata, move |disk, file_system| {
                disk.write_first_label(file_system, &label)
            })
            .await?;
            self.0.is_labelled.store(true, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Closes the disk and, if it is blank, declares that it has lost nothing. When it is opened
    /// again it counts as a peer with data.
    pub async fn format_blank_disk(&self) -> DiskResult<()> {
        self.close().await;
        if !self.is_blank() {
            return Ok(());
        }
        let disk = self.clone();
        let job = move |file_system: &dyn FileSystem| {
            disk.check_token(file_system)?;
            disk.0.registers.format(file_system)?;
            disk.write_first_label(file_system, &disk.0.label)
        };
        self.0.io.run_job(IoClass::Metadata, job).await
    }

    /// Checks that the volume works and that its device passed the latest read probe, measures its
    /// space and releases idle resources. If the volume was emptied, unmounted or replaced, the disk
    /// refuses further work. Call it periodically.
    pub async fn check_volume(&self) -> DiskResult<()> {
        self.0.uploads.evict_expired_entries();
        let check = self.run_job(IoClass::Metadata, |disk, file_system| {
            let label = disk.is_labelled().then_some(LABEL_FILE);
            let database = disk.0.registers.is_voting().then_some(DATABASE_PATH);
            let names = ignore_error(ErrorKind::NotFound, file_system.list_directory(""))?;
            let is_present = |expected| names.iter().flatten().any(|name| name == expected);
            let files = [disk.0.token.as_deref(), label, database].into_iter().flatten();
            if !files.chain([UPLOADS_DIRECTORY, TEMPORARY_DIRECTORY]).all(is_present) {
                return Err(disk.mark_replaced());
            }
            if disk.0.token.is_none() && !opening::is_volume_read_only(file_system) {
                disk.0.closed.cancel();
            }
            disk.0.space.set_space(file_system.get_space()?);
            if disk.0.space.has_space_for_metadata() && disk.0.probes.check_writes().is_ok() {
                disk.0.registers.end_frozen_opening();
            }
            disk.remove_abandoned_files();
            disk.0.registers.check_file_sizes();
            disk.0.probes.check_reads()?;
            Ok(label.and_then(|path| file_system.get_file_size(path).ok()))
        });
        match check.await? {
            Some(size) if size < self.0.label_size.load(Ordering::Relaxed) => {
                self.repair_label().await?;
                // An intact label may have become shorter.
                self.0.label_size.store(size.max(1), Ordering::Relaxed);
            }
            Some(size) => self.0.label_size.store(size, Ordering::Relaxed),
            None => {}
        }
        Ok(())
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.0.label.incarnation
    }

    pub fn get_registers(&self) -> &Registers {
        &self.0.registers
    }

    /// Returns whether the disk is new or has lost its state, and has not caught up since.
    pub fn is_blank(&self) -> bool {
        !self.is_labelled() || self.0.registers.is_blank()
    }

    pub fn get_state(&self) -> DiskState {
        if self.0.closed.is_cancelled() {
            DiskState::Failed
        } else if self.is_blank() {
            DiskState::Blank
        } else if self.0.registers.is_voting() {
            DiskState::Serving
        } else {
            DiskState::CatchingUp
        }
    }

    /// Never blocks.
    pub fn get_report(&self) -> DiskReport {
        let (space, is_full) = self.0.space.get_usage();
        let mut load = self.0.io.get_load();
        load.backlog_bytes += self.0.uploads.group_commit.get_unsynced_bytes();
        DiskReport {
            incarnation: self.get_incarnation(),
            state: self.get_state(),
            load,
            writes: self.0.write_meter.lock().compute_estimate(Instant::now()),
            space,
            // A quota, for example, does not show in `space`.
            is_full: is_full || self.0.probes.check_writes() == Err(DiskError::Full),
            is_slow: self.0.is_slow.load(Ordering::Relaxed),
        }
    }

    /// Sets [`DiskReport::is_slow`].
    pub fn set_slow(&self, is_slow: bool) {
        self.0.is_slow.store(is_slow, Ordering::Relaxed);
    }

    /// Fails unless the disk has caught up.
    pub fn check_serving(&self) -> DiskResult<()> {
        match self.get_state() {
            DiskState::Serving => Ok(()),
            state => Err(DiskError::NotServing(state)),
        }
    }

    /// Returns whether the disk has caught up, or counts in reads because it cannot.
    pub fn serves_reads(&self) -> bool {
        matches!(self.get_state(), DiskState::Serving | DiskState::CatchingUp)
            && self.0.registers.is_voting_in_reads()
    }

    /// Verifies the files that the next opening needs on the device. It repairs the label and the
    /// log. Damage to the register database ends its opening, and the next one repairs it.
    pub async fn scrub_root_files(&self) -> DiskResult<()> {
        let label_result = self.repair_label().await;
        self.0.registers.verify_file().await.and(label_result)
    }

    /// Returns `None` if no intact record is stored.
    pub async fn read_scrub_progress(&self) -> DiskResult<Option<ScrubProgress>> {
        self.run_job(IoClass::Metadata, |_, file_system| {
            read_optional_record(file_system, SCRUB_FILE)
        })
        .await
    }

    pub async fn store_scrub_progress(&self, progress: ScrubProgress) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            disk.write_root_record(file_system, SCRUB_FILE, &progress)
        })
        .await
    }

    pub fn check_open(&self) -> DiskResult<()> {
        let is_closed = self.0.closed.is_cancelled();
        if is_closed { Err(DiskError::NotServing(DiskState::Failed)) } else { Ok(()) }
    }

    pub(crate) fn is_labelled(&self) -> bool {
        self.0.is_labelled.load(Ordering::SeqCst)
    }

    pub(crate) fn check_available(&self) -> DiskResult<()> {
        self.check_open()?;
        let is_stalled = self.0.io.get_load().stall_age > MAX_STALL_AGE_FOR_NEW_WORK;
        if is_stalled { Err(DiskError::Stalled) } else { Ok(()) }
    }

    /// Fails if the disk is closed, or was opened on a read-only file system.
    pub fn check_open_for_writing(&self) -> DiskResult<()> {
        self.check_open().and(self.get_token()).map(drop)
    }

    fn get_token(&self) -> DiskResult<&str> {
        self.0.token.as_deref().ok_or_else(DiskError::from_read_only_opening)
    }

    /// Fails if the volume is no longer the one that was opened, or was opened read-only.
    pub(crate) fn check_token(&self, file_system: &dyn FileSystem) -> DiskResult<()> {
        let size = ignore_error(ErrorKind::NotFound, file_system.get_file_size(self.get_token()?))?;
        size.map(drop).ok_or_else(|| self.mark_replaced())
    }

    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        class: IoClass,
        job: impl FnOnce(&Self, &dyn FileSystem) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        self.run_request(Request::new(class, Transfer::None), job).await
    }

    pub(crate) async fn run_request<T: Send + 'static>(
        &self,
        request: Request,
        job: impl FnOnce(&Self, &dyn FileSystem) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        self.check_available()?;
        let disk = self.clone();
        let job = move |file_system: &dyn FileSystem| {
            disk.check_open()?;
            let result = job(&disk, file_system);
            disk.0.probes.record_job(request.transfer, &result);
            // The account charges no inodes, and the gateway asks at once whether the disk is full.
            if matches!(result, Err(DiskError::Full))
                && let Ok(space) = file_system.get_space()
            {
                disk.0.space.set_space(space);
            }
            result
        };
        self.0.io.run_request(request, job).await
    }

    /// Tells the device probes about an outcome that its job does not return.
    pub(crate) fn record_job_result(&self, result: &DiskResult<()>) {
        self.0.probes.record_job(Transfer::None, result);
    }

    fn mark_replaced(&self) -> DiskError {
        self.0.closed.cancel();
        DiskError::Io("the disk was emptied, unmounted or replaced".into())
    }

    fn write_first_label(&self, file_system: &dyn FileSystem, label: &Label) -> DiskResult<()> {
        self.check_token(file_system)?;
        crate::spare::remove_spare_markers(file_system)?;
        self.write_root_record(file_system, LABEL_FILE, label)?;
        opening::supersede_orphans(file_system)
    }

    fn write_root_record(
        &self,
        file_system: &dyn FileSystem,
        name: &str,
        record: &impl Versioned,
    ) -> DiskResult<()> {
        self.check_token(file_system)?;
        self.replace_file(file_system, name, &encode_sealed(record))?;
        Ok(file_system.sync_directory("")?)
    }
}
