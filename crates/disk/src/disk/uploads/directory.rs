//! The directory of one upload, and the copy of its listing that is kept while it is active.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use barrow_types::{PartInfo, PartNumber, UploadRef};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::commit::PendingCommit;
use crate::files::{create_if_missing, ignore_error, remove_if_present};
use crate::format::{UPLOADS_DIRECTORY, UploadFile, get_prefix_path, get_upload_path};
use crate::{Disk, DiskError, DiskResult, FileSystem, Inventory};

/// How long a listing is kept after the last query about a single part.
const CACHE_LIFETIME: Duration = Duration::from_secs(30);
const CACHE_LIFETIME_AFTER_MANIFEST: Duration = Duration::from_secs(10);

pub struct Directory {
    pub upload: UploadRef,
    /// Held by the job that reads or changes the directory.
    pub lock: Arc<tokio::sync::Mutex<()>>,
    pub state: Mutex<DirectoryState>,
    pub writer_finished: watch::Sender<()>,
    /// Has one receiver for each written shard that waits for the fsync of its group.
    pub unsynced_shards: watch::Sender<()>,
}

#[derive(Default)]
pub struct DirectoryState {
    /// `in_progress` is always valid, and the other lists only if `is_loaded`.
    pub inventory: Inventory,
    pub pending_commits: Vec<PendingCommit>,
    pub expires_at: Option<Instant>,
    is_loaded: bool,
    /// Whether the directory exists, and it and its entries other than `unsynced` are durable.
    is_durable: bool,
    /// Whether the directory is known to hold no shards that another member wrote.
    has_only_own_shards: bool,
    /// Entries whose fsync failed and that could not be removed. They are never reported.
    unsynced: BTreeSet<UploadFile>,
}

impl Directory {
    pub fn new(upload: UploadRef) -> Self {
        Self {
            upload,
            lock: Arc::default(),
            state: Mutex::default(),
            writer_finished: watch::Sender::default(),
            unsynced_shards: watch::Sender::default(),
        }
    }

    pub fn has_only_own_shards(&self) -> bool {
        self.state.lock().has_only_own_shards
    }

    /// Another program may have put any file into the directory.
    pub fn distrust_shards(&self) {
        self.state.lock().has_only_own_shards = false;
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.unsynced.is_empty() && state.expires_at.is_none_or(|time| time <= now)
    }

    /// Returns whether one of `parts`, which are in ascending order, is in progress and uncommitted.
    pub fn has_writer(&self, parts: &[PartInfo]) -> bool {
        let Inventory { in_progress, committed, .. } = &self.state.lock().inventory;
        in_progress.iter().any(|attempt| {
            let index = parts.binary_search_by_key(attempt, |part| (part.number, part.version));
            index.is_ok_and(|index| committed.binary_search(&parts[index]).is_err())
        })
    }

    /// Returns whether a manifest waits for shards of this upload.
    pub fn is_awaited(&self) -> bool {
        self.writer_finished.receiver_count() > 0
    }

    /// No more parts are expected, but a check of the object follows its publication.
    pub fn expire_soon(&self) {
        self.state.lock().expires_at = Some(Instant::now() + CACHE_LIFETIME_AFTER_MANIFEST);
    }

    pub fn get_cached_part(&self, number: PartNumber) -> Option<Inventory> {
        let mut state = self.state.lock();
        state.expires_at = Some(Instant::now() + CACHE_LIFETIME);
        state.is_loaded.then(|| state.inventory.select_part(number))
    }
}

impl Disk {
    /// Returns the files of `upload`, durable or not, or `None` if it has no directory.
    pub(super) fn list_files(
        &self,
        file_system: &dyn FileSystem,
        upload: UploadRef,
    ) -> DiskResult<Option<BTreeSet<UploadFile>>> {
        self.restore_watch(upload)?;
        let listing = file_system.list_directory(&get_upload_path(upload));
        // After an error, the caller may not reach the check that would add the watch.
        let listing = ignore_error(ErrorKind::NotFound, listing);
        let Some(names) = listing.inspect_err(|_| self.watch_upload(upload))? else {
            // A disk that was emptied a moment ago must not say that it never had the upload.
            self.check_token(file_system)?;
            return Ok(None);
        };
        Ok(Some(names.iter().filter_map(|name| UploadFile::parse_name(name)).collect()))
    }
}

/// The blocking operations of a job that holds [`Directory::lock`].
pub struct DirectoryAccess<'a> {
    pub disk: &'a Disk,
    pub directory: &'a Directory,
    pub file_system: &'a dyn FileSystem,
}

impl DirectoryAccess<'_> {
    /// Reads the directory, refreshes the cached listing and returns the durable files.
    pub fn load_files(&self) -> DiskResult<BTreeSet<UploadFile>> {
        let listing = self.disk.list_files(self.file_system, self.directory.upload)?;
        if listing.is_some() && !self.directory.state.lock().is_durable {
            // An earlier process may have stopped between a rename and its fsync.
            self.sync_parents()?;
            self.sync_entries()?;
        }
        let mut state = self.directory.state.lock();
        state.is_loaded = true;
        state.is_durable = listing.is_some();
        let mut files = listing.unwrap_or_default();
        files.retain(|file| !state.unsynced.contains(file));
        let in_progress = std::mem::take(&mut state.inventory.in_progress);
        state.inventory = Inventory { in_progress, ..Inventory::default() };
        files.iter().for_each(|file| file.set_presence(&mut state.inventory, true));
        Ok(files)
    }

    /// Adds `files` with one fsync of the directory. `create_entry` gets the index of each file and
    /// its path, and puts a file with durable contents there.
    pub fn add_files(
        &self,
        files: &[UploadFile],
        create_entry: impl FnMut(usize, &str) -> std::io::Result<()>,
    ) -> DiskResult<()> {
        let result =
            self.create_entries(files, create_entry).and_then(|()| self.sync_new_entries());
        self.finish_entries(files, result)
    }

    /// The first step of [`Self::add_files`]. [`Self::finish_entries`] must follow in the same job.
    pub fn create_entries(
        &self,
        files: &[UploadFile],
        mut create_entry: impl FnMut(usize, &str) -> std::io::Result<()>,
    ) -> DiskResult<()> {
        self.create_directory()?;
        let adds_shard = files.iter().any(|file| matches!(file, UploadFile::Shard(_)));
        if adds_shard && !self.directory.state.lock().has_only_own_shards {
            self.disk.watch_upload(self.directory.upload);
            self.discard_foreign_shards()?;
            self.directory.state.lock().has_only_own_shards = true;
        }
        let paths = files.iter().map(|file| file.get_path(self.directory.upload));
        Ok(paths.enumerate().try_for_each(|(index, path)| create_entry(index, &path))?)
    }

    pub fn sync_new_entries(&self) -> DiskResult<()> {
        if !self.directory.state.lock().is_durable {
            self.sync_parents()?;
        }
        self.sync_entries()?;
        self.directory.state.lock().is_durable = true;
        Ok(())
    }

    /// Reports `files` from now on if `result` is a success, and otherwise revokes them.
    pub fn finish_entries(&self, files: &[UploadFile], result: DiskResult<()>) -> DiskResult<()> {
        if let Err(error) = result {
            // Without a listing, no entry was created, and one that exists may be durable.
            if self.directory.state.lock().is_loaded {
                files.iter().for_each(|file| self.revoke_file(file));
            }
            if error == DiskError::NotFound {
                self.directory.state.lock().is_loaded = false;
            }
            return Err(error);
        }
        let mut state = self.directory.state.lock();
        for file in files {
            state.unsynced.remove(file);
            file.set_presence(&mut state.inventory, true);
        }
        self.record_change();
        Ok(())
    }

    pub fn record_change(&self) {
        self.disk.0.uploads.changes.lock().record_change(self.directory.upload);
    }

    pub fn remove_file(&self, file: &UploadFile) -> DiskResult<()> {
        // A job can outlast its opening, and the next opening may have reported the file.
        self.disk.check_open()?;
        remove_if_present(self.file_system, &file.get_path(self.directory.upload))?;
        let mut state = self.directory.state.lock();
        state.unsynced.remove(file);
        file.set_presence(&mut state.inventory, false);
        Ok(())
    }

    /// Removes the corrupt shards that have an intact replacement. Trimming retries a failure.
    pub fn remove_replaced_shards(&self) {
        let state = self.directory.state.lock();
        let mut replaced = state.inventory.corrupt.clone();
        replaced.retain(|part| state.inventory.committed.binary_search(part).is_ok());
        drop(state);
        for part in replaced {
            let _ = self.remove_file(&UploadFile::Corrupt(part));
        }
    }

    /// Removes the directory, unless a file has been added since it was emptied.
    pub fn remove_directory(&self) -> DiskResult<()> {
        let removal = self.file_system.remove_directory(&get_upload_path(self.directory.upload));
        let mut state = self.directory.state.lock();
        (state.is_loaded, state.is_durable, state.expires_at) = (false, false, None);
        ignore_error(ErrorKind::NotFound, ignore_error(ErrorKind::DirectoryNotEmpty, removal))?;
        Ok(())
    }

    /// Ensures that a later fsync, which may succeed without writing anything, cannot make `file`
    /// look durable. A file that was durable before the failure stays.
    fn revoke_file(&self, file: &UploadFile) {
        let was_durable = file.is_listed_in(&self.directory.state.lock().inventory);
        if !was_durable && self.remove_file(file).is_err() {
            self.directory.state.lock().unsynced.insert(file.clone());
        }
    }

    fn create_directory(&self) -> DiskResult<()> {
        if !self.directory.state.lock().is_loaded {
            self.load_files()?;
        }
        if self.directory.state.lock().is_durable {
            return Ok(());
        }
        let upload = self.directory.upload;
        let create = || create_if_missing(self.file_system, &get_upload_path(upload));
        if ignore_error(ErrorKind::NotFound, create())?.is_none() {
            let prefix = upload.register.0[0];
            self.disk.0.uploads.durable_prefixes[usize::from(prefix)]
                .store(false, Ordering::SeqCst);
            create_if_missing(self.file_system, &get_prefix_path(prefix))?;
            create()?;
        }
        self.disk.watch_upload(upload);
        Ok(())
    }

    fn sync_parents(&self) -> std::io::Result<()> {
        let prefix = self.directory.upload.register.0[0];
        let is_durable = &self.disk.0.uploads.durable_prefixes[usize::from(prefix)];
        if !is_durable.load(Ordering::SeqCst) {
            self.file_system.sync_directory(UPLOADS_DIRECTORY)?;
            is_durable.store(true, Ordering::SeqCst);
        }
        self.file_system.sync_directory(&get_prefix_path(prefix))
    }

    pub fn sync_entries(&self) -> std::io::Result<()> {
        self.file_system.sync_directory(&get_upload_path(self.directory.upload))
    }
}
