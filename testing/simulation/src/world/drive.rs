//! A simulated drive: a file tree with faults, power loss, state loss and damage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Random;
use super::file_tree::{DamageKind, FileState, Inode};

pub const CAPACITY_BYTES: u64 = 1 << 40;
/// A disk refuses more kinds of write at each of these, within its reserve of 1 GiB.
pub const FULL_DRIVE_FREE_BYTES: [u64; 4] = [900 << 20, 500 << 20, 100 << 20, 0];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RegisterFile {
    Database,
    Log,
}

/// The default value is a healthy drive.
#[derive(Clone, Debug, Default)]
pub struct DriveFaults {
    /// Added to the upper limit of each job's latency.
    pub latency: Duration,
    pub stalled_until: Option<Instant>,
    /// Probability that any operation fails without effect.
    pub error_rate: f64,
    /// Whether every operation fails. No fault of a round ends that.
    pub is_dead: bool,
    /// Probability that a sync fails. The unsynced data of a file is then lost or saved.
    pub sync_error_rate: f64,
    /// Whether a failed sync also loses the unsynced data of all other shards.
    pub drops_cache: bool,
    /// Probability that the process dies at an operation, in the middle of its job.
    pub crash_rate: f64,
    /// The process dies after this many further write accesses to directories. A rename makes two.
    pub crash_countdown: Option<usize>,
    /// Probability that an operation blocks its job until the time, while other jobs continue.
    pub hang: Option<(f64, Instant)>,
    /// What another program has taken of the capacity.
    pub used_bytes: u64,
    /// The register file that has no spare page, so that each change of it needs a new block.
    pub exhausted_file: Option<RegisterFile>,
    /// Whether every change fails with `EROFS`.
    pub is_read_only: bool,
    /// Every operation on this directory or below it fails.
    pub unreadable_directory: Option<String>,
}

pub(super) struct DriveState {
    pub root: Inode,
    /// What the drive's path leads to while the drive is unmounted.
    pub other_root: Option<Inode>,
    /// Increases when the tree is replaced, which invalidates open files.
    pub generation: u64,
    /// The successful fsyncs of files.
    pub flush_count: u64,
    pub faults: DriveFaults,
    /// The time of the last change of `faults` before or after which `used_bytes` was not 0.
    last_full_time: Option<Instant>,
    /// Since the latest state loss.
    synced_paths: BTreeSet<String>,
    /// What `synced_paths` was at each state loss, and the time of that.
    lost_states: Vec<(Instant, BTreeSet<String>)>,
    /// The drives that had its member before it, each with the time of the move off it. One may store
    /// files after that time, until its node learns of the move.
    predecessors: Vec<(Instant, Weak<Mutex<DriveState>>)>,
    /// When a process deleted each intact shard.
    pub deletion_times: BTreeMap<String, Instant>,
}

#[derive(Clone)]
pub struct Drive {
    pub(super) random: Random,
    pub(super) sync_time: Duration,
    /// As on XFS, a flush and a rename make a shard durable without an fsync of its own.
    pub(super) has_ordered_journal: bool,
    pub(super) state: Arc<Mutex<DriveState>>,
}

/// The files of a drive at one moment.
pub struct Snapshot(Inode);

impl Clone for Snapshot {
    fn clone(&self) -> Self {
        Self(self.0.copy_tree(&|| true))
    }
}

impl Snapshot {
    pub fn new_empty() -> Self {
        Self(Inode::new_directory())
    }

    pub fn list_files(&self) -> BTreeMap<String, FileState> {
        let mut files = BTreeMap::new();
        self.0.collect_files(String::new(), true, &mut files);
        files
    }

    /// Returns whether `bytes` occur in the register database or its log.
    pub fn has_in_registers(&self, bytes: &[u8]) -> bool {
        ["registers.redb.log", "registers.redb"].into_iter().any(|path| {
            let file = self.0.resolve_path(path).and_then(Inode::into_file);
            file.is_ok_and(|file| file.lock().current.contains_bytes(bytes))
        })
    }

    pub fn read_file(&self, path: &str) -> Option<Vec<u8>> {
        let file = self.0.resolve_path(path).ok()?.into_file().ok()?;
        let content = &file.lock().current;
        let mut bytes = vec![0; content.size];
        content.read_bytes(&mut bytes, 0).ok().map(|()| bytes)
    }
}

impl Drive {
    pub fn new(random: Random, sync_time: Duration) -> Self {
        let state = DriveState {
            root: Inode::new_directory(),
            other_root: None,
            generation: 0,
            flush_count: 0,
            faults: DriveFaults::default(),
            last_full_time: None,
            synced_paths: BTreeSet::new(),
            lost_states: Vec::new(),
            predecessors: Vec::new(),
            deletion_times: BTreeMap::new(),
        };
        let has_ordered_journal =
            sync_time > Duration::from_millis(10) && random.generate_bool(0.5);
        Self { random, sync_time, has_ordered_journal, state: Arc::new(Mutex::new(state)) }
    }

    pub fn change_faults(&self, change: impl FnOnce(&mut DriveFaults)) {
        let mut state = self.state.lock();
        let was_full = state.faults.used_bytes > 0;
        change(&mut state.faults);
        if was_full || state.faults.used_bytes > 0 {
            state.last_full_time = Some(Instant::now());
        }
    }

    pub fn is_dead(&self) -> bool {
        self.state.lock().faults.is_dead
    }

    pub fn has_been_full(&self) -> bool {
        self.state.lock().last_full_time.is_some()
    }

    pub fn has_been_full_since(&self, time: Instant) -> bool {
        let state = self.state.lock();
        state.faults.used_bytes > 0 || state.last_full_time >= Some(time)
    }

    /// Unmounts the drive lazily and shows `files` at its path, or mounts it again for `None`.
    /// Empty `files` are the bare mount point.
    pub fn replace_mount(&self, files: Option<Snapshot>) {
        self.state.lock().other_root = files.map(|files| files.0);
    }

    /// Returns what a power loss would leave if each unsynced change had `survival_probability`.
    pub fn take_snapshot(&self, survival_probability: f64) -> Snapshot {
        let keep_change = || self.random.generate_bool(survival_probability);
        Snapshot(self.state.lock().root.copy_tree(&keep_change))
    }

    /// Returns, for each period between state losses that ended at `time` or later, the files that
    /// were durable as a whole in it. The last period is the current one.
    pub fn list_synced_paths(&self, time: Instant) -> Vec<BTreeSet<String>> {
        let inherited = self.list_inherited_paths().into_iter().map(|(_, paths)| paths);
        let state = self.state.lock();
        let lost = state.lost_states.iter().filter(|(loss_time, _)| *loss_time >= time);
        inherited
            .chain(lost.map(|(_, paths)| paths).chain([&state.synced_paths]).cloned())
            .collect()
    }

    /// Records that the member of `source` has moved to this drive.
    pub(super) fn succeed_drive(&self, source: &Self) {
        let mut predecessors = source.state.lock().predecessors.clone();
        predecessors.push((Instant::now(), Arc::downgrade(&source.state)));
        self.state.lock().predecessors = predecessors;
    }

    fn list_inherited_paths(&self) -> Vec<(Instant, BTreeSet<String>)> {
        let predecessors = self.state.lock().predecessors.clone();
        let read_paths = |(time, state): (_, Weak<Mutex<DriveState>>)| {
            Some((time, state.upgrade()?.lock().synced_paths.clone()))
        };
        predecessors.into_iter().filter_map(read_paths).collect()
    }

    /// Returns whether all of `paths` were durable when the drive lost state at `time`.
    pub fn had_synced_before_loss(&self, time: Instant, paths: &[String]) -> bool {
        let mut inherited = self.list_inherited_paths();
        // A member can move before repair has made up for the loss of its earlier drive.
        let predecessors = self.state.lock().predecessors.clone();
        for (_, predecessor) in predecessors {
            inherited
                .extend(predecessor.upgrade().iter().flat_map(|it| it.lock().lost_states.clone()));
        }
        self.state.lock().lost_states.iter().chain(&inherited).any(|(loss_time, synced)| {
            *loss_time == time && paths.iter().all(|path| synced.contains(path))
        })
    }

    /// Returns whether the file at `path` has been durable since the drive last lost state.
    pub fn has_synced_since_state_loss(&self, path: &str) -> bool {
        self.state.lock().synced_paths.contains(path)
    }

    /// Returns whether the shard at `path` was durable until a process deleted it at `time` or later.
    pub fn has_deleted_since(&self, path: &str, time: Instant) -> bool {
        self.has_synced_since_state_loss(path)
            && self.state.lock().deletion_times.get(path) >= Some(&time)
    }

    /// Shares the files as a running process sees them, without faults or random numbers.
    pub fn view_files(&self) -> Snapshot {
        Snapshot(self.state.lock().root.clone())
    }

    pub fn copy_files(&self) -> Snapshot {
        self.view_files().clone()
    }

    pub fn list_files(&self) -> BTreeMap<String, FileState> {
        self.view_files().list_files()
    }

    pub fn read_file(&self, path: &str) -> Option<Vec<u8>> {
        self.view_files().read_file(path)
    }

    pub fn has_file(&self, path: &str) -> bool {
        self.state.lock().root.resolve_path(path).is_ok()
    }

    pub fn has_intact_file(&self, path: &str) -> bool {
        let file = self.state.lock().root.resolve_path(path).and_then(Inode::into_file);
        file.is_ok_and(|file| file.lock().current.damage.is_none())
    }

    /// Damages a random byte of the file at `path`, if that has synced data and is intact.
    pub fn damage_file(&self, path: &str, kind: DamageKind, max_offset: usize) {
        self.damage_byte(path, kind, |size| self.random.generate_in(..=max_offset.min(size - 1)));
    }

    /// Like [`Self::damage_file`]. `choose_offset` gets the size of the file.
    pub fn damage_byte(
        &self,
        path: &str,
        kind: DamageKind,
        choose_offset: impl Fn(usize) -> usize,
    ) {
        let file = self.state.lock().root.resolve_path(path).and_then(Inode::into_file);
        let file = file.expect("path is a file");
        let mut file = file.lock();
        let size = file.current.size.min(file.durable.size);
        if size > 0 && file.current.damage.is_none() {
            let offset = choose_offset(size);
            file.current.add_damage(kind, offset);
            file.durable.add_damage(kind, offset);
        }
    }

    /// Removes the file or directory at `path`, also while a process has it open.
    pub fn remove_path(&self, path: &str) {
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        let parent = self.state.lock().root.resolve_path(parent).and_then(Inode::into_directory);
        let parent = parent.expect("the parent of path is a directory");
        parent.lock().current.remove(name);
        parent.lock().durable.remove(name);
    }

    /// Replaces the files, as a wipe or a rollback does.
    pub fn lose_state(&self, snapshot: Snapshot) {
        let mut state = self.state.lock();
        let synced_paths = std::mem::take(&mut state.synced_paths);
        state.lost_states.push((Instant::now(), synced_paths));
        drop(state);
        self.restore_snapshot(snapshot);
    }

    pub(super) fn record_synced_paths(&self) {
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
