//! A simulated drive: a file tree with latency, errors, power loss and state loss.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{Executor, File, FileSystem, Job, OpenMode, RootLock, Space, Volume};
use barrow_runtime::Host;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::file_tree::{DirectoryInode, FileInode, Inode};
use super::{Process, Random};

const CAPACITY_BYTES: u64 = 1 << 40;
const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(6);

/// The default value is a healthy drive.
#[derive(Clone, Copy, Debug, Default)]
pub struct DriveFaults {
    /// Added to the upper limit of each job's latency.
    pub latency: Duration,
    pub stalled_until: Option<Instant>,
    /// Probability that any operation fails without effect.
    pub error_rate: f64,
    /// Probability that a sync fails. The unsynced data of a file is then lost or saved.
    pub sync_error_rate: f64,
    /// Probability that the process dies at an operation, in the middle of its job.
    pub crash_rate: f64,
}

struct DriveState {
    root: Inode,
    /// Increases when the tree is replaced, which invalidates open files.
    generation: u64,
    faults: DriveFaults,
    /// Since the latest state loss.
    synced_paths: BTreeSet<String>,
    /// What `synced_paths` was at each state loss, and the time of that.
    lost_states: Vec<(Instant, BTreeSet<String>)>,
}

#[derive(Clone)]
pub struct Drive {
    random: Random,
    state: Arc<Mutex<DriveState>>,
}

/// The files of a drive at one moment.
pub struct Snapshot(Inode);

impl Snapshot {
    pub fn new_empty() -> Self {
        Self(Inode::new_directory())
    }

    pub fn list_files(&self) -> Vec<String> {
        self.0.list_files("")
    }

    pub fn read_file(&self, path: &str) -> Option<Vec<u8>> {
        read_file(&self.0, path)
    }
}

fn read_file(root: &Inode, path: &str) -> Option<Vec<u8>> {
    let file = root.resolve_path(path).ok()?.into_file().ok()?;
    let content = &file.lock().current;
    let mut bytes = vec![0; content.size];
    content.read_bytes(&mut bytes, 0).ok().map(|()| bytes)
}

impl Drive {
    pub fn new(random: Random) -> Self {
        let root = Inode::new_directory();
        let state = DriveState {
            root,
            generation: 0,
            faults: DriveFaults::default(),
            synced_paths: BTreeSet::new(),
            lost_states: Vec::new(),
        };
        Self { random, state: Arc::new(Mutex::new(state)) }
    }

    /// Returns the drive as `process` sees it. All access fails once the process is dead.
    pub fn mount_volume(&self, process: Process) -> Volume {
        let mount = Arc::new(Mount { drive: self.clone(), process });
        Volume::new(mount.clone(), mount)
    }

    pub fn set_faults(&self, faults: DriveFaults) {
        self.state.lock().faults = faults;
    }

    /// Returns what a power loss would leave if each unsynced change had `survival_probability`.
    pub fn take_snapshot(&self, survival_probability: f64) -> Snapshot {
        let keep_change = || self.random.generate_bool(survival_probability);
        Snapshot(self.state.lock().root.copy_tree(&keep_change))
    }

    /// Returns, for each period between state losses that ended at `time` or later, the files that
    /// were durable as a whole in it. The last period is the current one.
    pub fn list_synced_paths(&self, time: Instant) -> Vec<BTreeSet<String>> {
        let state = self.state.lock();
        let lost = state.lost_states.iter().filter(|(loss_time, _)| *loss_time >= time);
        lost.map(|(_, paths)| paths).chain([&state.synced_paths]).cloned().collect()
    }

    /// Returns whether all of `paths` were durable when the drive lost state at `time`.
    pub fn had_synced_before_loss(&self, time: Instant, paths: &[String]) -> bool {
        self.state.lock().lost_states.iter().any(|(loss_time, synced)| {
            *loss_time == time && paths.iter().all(|path| synced.contains(&format!("/{path}")))
        })
    }

    /// Returns whether the file at `path` has been durable since the drive last lost state.
    pub fn has_synced_since_state_loss(&self, path: &str) -> bool {
        self.state.lock().synced_paths.contains(&format!("/{path}"))
    }

    /// Reads a file without faults, latency or random numbers.
    pub fn read_file(&self, path: &str) -> Option<Vec<u8>> {
        read_file(&self.state.lock().root, path)
    }

    pub fn has_file(&self, path: &str) -> bool {
        self.state.lock().root.resolve_path(path).is_ok()
    }

    /// Removes the file `name` from the root directory, also while a process has it open.
    #[cfg(test)]
    pub fn remove_root_file(&self, name: &str) {
        let root = self.state.lock().root.clone().into_directory();
        root.expect("the root is a directory").lock().current.remove(name);
    }

    /// Returns the files as a running process sees them, and uses no random numbers.
    pub fn copy_files(&self) -> Snapshot {
        Snapshot(self.state.lock().root.copy_tree(&|| true))
    }

    /// Replaces the files, as a wipe or a rollback does.
    pub fn lose_state(&self, snapshot: Snapshot) {
        let mut state = self.state.lock();
        let synced_paths = std::mem::take(&mut state.synced_paths);
        state.lost_states.push((Instant::now(), synced_paths));
        drop(state);
        self.restore_snapshot(snapshot);
    }

    fn record_synced_paths(&self) {
        let DriveState { root, synced_paths, .. } = &mut *self.state.lock();
        root.collect_synced_paths("", synced_paths);
    }

    pub fn restore_snapshot(&self, snapshot: Snapshot) {
        let mut state = self.state.lock();
        state.root = snapshot.0;
        state.generation += 1;
        drop(state);
        self.record_synced_paths();
    }
}

#[derive(Clone)]
struct Mount {
    drive: Drive,
    process: Process,
}

impl Mount {
    /// Applies the faults of one operation, and returns the root.
    fn begin_operation(&self) -> io::Result<Inode> {
        let Drive { random, state } = &self.drive;
        let state = state.lock();
        if random.generate_bool(state.faults.crash_rate) {
            self.process.kill();
        }
        if !self.process.is_alive() || random.generate_bool(state.faults.error_rate) {
            return Err(io::Error::other("simulated I/O error"));
        }
        Ok(state.root.clone())
    }

    fn resolve_path(&self, path: &str) -> io::Result<Inode> {
        self.begin_operation()?.resolve_path(path)
    }

    fn resolve_parent<'a>(&self, path: &'a str) -> io::Result<(DirectoryInode, &'a str)> {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.resolve_path(parent)?.into_directory()?, name))
    }

    fn inject_sync_error(&self) -> io::Result<()> {
        if self.drive.random.generate_bool(self.drive.state.lock().faults.sync_error_rate) {
            return Err(io::Error::other("simulated sync error"));
        }
        Ok(())
    }
}

impl Executor for Mount {
    fn spawn_job(&self, job: Job) {
        let faults = self.drive.state.lock().faults;
        let latency = self.drive.random.generate_delay(MAX_HEALTHY_LATENCY + faults.latency);
        let start = faults.stalled_until.unwrap_or_else(Instant::now).max(Instant::now());
        self.process.spawn_task(tokio::time::sleep_until(start + latency).map(|()| job()).boxed());
    }
}

impl FileSystem for Mount {
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let inode = if matches!(mode, OpenMode::Create | OpenMode::ReadWrite) {
            let (parent, name) = self.resolve_parent(path)?;
            let entries = &mut parent.lock().current;
            entries.entry(name.to_owned()).or_insert_with(|| Inode::File(Arc::default())).clone()
        } else {
            self.resolve_path(path)?
        };
        let inode = inode.into_file()?;
        if mode == OpenMode::Create {
            inode.lock().current.set_size(0);
        }
        let generation = self.drive.state.lock().generation;
        Ok(Box::new(OpenFile { mount: self.clone(), generation, inode }))
    }

    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        Ok(self.resolve_path(path)?.into_file()?.lock().current.size as u64)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        let (source_parent, source_name) = self.resolve_parent(source)?;
        let (parent, name) = self.resolve_parent(destination)?;
        let inode = source_parent.lock().current.remove(source_name).ok_or(ErrorKind::NotFound)?;
        parent.lock().current.insert(name.to_owned(), inode);
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let (parent, name) = self.resolve_parent(path)?;
        parent.lock().current.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        let (parent, name) = self.resolve_parent(path)?;
        let entries = &mut parent.lock().current;
        if entries.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        entries.insert(name.to_owned(), Inode::new_directory());
        Ok(())
    }

    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        Ok(self.resolve_path(path)?.into_directory()?.lock().current.keys().cloned().collect())
    }

    fn sync_directory(&self, path: &str) -> io::Result<()> {
        let directory = self.resolve_path(path)?.into_directory()?;
        self.inject_sync_error()?;
        directory.lock().sync_changes();
        self.drive.record_synced_paths();
        Ok(())
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        if !self.list_directory(path)?.is_empty() {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        self.remove_file(path)
    }

    fn get_space(&self) -> io::Result<Space> {
        self.begin_operation()?;
        Ok(Space { total_bytes: CAPACITY_BYTES, available_bytes: CAPACITY_BYTES })
    }

    fn is_mount_point(&self) -> io::Result<bool> {
        self.begin_operation().map(|_| true)
    }

    /// A drive has one live mount at a time, so there is no other volume to exclude.
    fn lock_root(&self) -> io::Result<RootLock> {
        Ok(Arc::new(()))
    }
}

struct OpenFile {
    mount: Mount,
    generation: u64,
    inode: FileInode,
}

impl OpenFile {
    fn begin_operation(&self) -> io::Result<&FileInode> {
        self.mount.begin_operation()?;
        if self.generation != self.mount.drive.state.lock().generation {
            return Err(io::Error::other("the simulated drive was replaced"));
        }
        Ok(&self.inode)
    }
}

impl File for OpenFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.begin_operation()?.lock().current.read_bytes(buffer, offset as usize)
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.begin_operation().map(|inode| inode.lock().current.write_bytes(data, offset as usize))
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.begin_operation()?.lock().current.size as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.begin_operation().map(|inode| inode.lock().current.set_size(size as usize))
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut file = self.begin_operation()?.lock();
        let result = self.mount.inject_sync_error();
        // As on Linux, a later sync succeeds although the data is gone.
        if result.is_err() && self.mount.drive.random.generate_bool(0.7) {
            file.discard_changes();
        }
        file.sync_changes();
        result
    }
}
