//! The files under `tmp/`. Each is either renamed to its final path or abandoned.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::files::remove_if_present;
use crate::format::TEMPORARY_DIRECTORY;
use crate::{Disk, DiskResult, File, FileSystem, OpenMode};

struct AbandonedFile {
    path: String,
    /// Closing it may block.
    handle: Option<Box<dyn File>>,
}

pub struct TemporaryFiles {
    first_id: u64,
    next_id: AtomicU64,
    /// Whether files of earlier openings may remain. All openings of a volume share it, because a job
    /// of a closed one can still leave a file.
    has_stale_files: Arc<AtomicBool>,
    abandoned: Mutex<Vec<AbandonedFile>>,
}

impl TemporaryFiles {
    /// `first_id` is random, so that the jobs of an earlier opening use other names.
    pub fn new(first_id: u64, has_stale_files: Arc<AtomicBool>) -> Self {
        Self { first_id, next_id: first_id.into(), has_stale_files, abandoned: Mutex::default() }
    }

    /// Removes the files of earlier openings. `check_opening` must fail if a later one has begun.
    /// An entry that cannot be removed does not stop the others.
    pub fn remove_stale_files(
        &self,
        file_system: &dyn FileSystem,
        check_opening: impl FnOnce() -> DiskResult<()>,
    ) -> DiskResult<()> {
        self.has_stale_files.store(false, Ordering::Relaxed);
        self.remove_files_of_other_openings(file_system, check_opening)
            .inspect_err(|_| self.has_stale_files.store(true, Ordering::Relaxed))
    }

    fn remove_files_of_other_openings(
        &self,
        file_system: &dyn FileSystem,
        check_opening: impl FnOnce() -> DiskResult<()>,
    ) -> DiskResult<()> {
        let names = file_system.list_directory(TEMPORARY_DIRECTORY)?;
        check_opening()?;
        let own_count = self.next_id.load(Ordering::Relaxed).wrapping_sub(self.first_id);
        let is_own = |id: u64| id.wrapping_sub(self.first_id) < own_count;
        let mut result = Ok(());
        for name in names.iter().filter(|name| !u64::from_str_radix(name, 16).is_ok_and(is_own)) {
            let path = format!("{TEMPORARY_DIRECTORY}/{name}");
            result = result.and(remove_if_present(file_system, &path));
        }
        Ok(result?)
    }

    pub fn generate_path(&self) -> String {
        format!("{TEMPORARY_DIRECTORY}/{:016x}", self.next_id.fetch_add(1, Ordering::Relaxed))
    }
}

impl Disk {
    /// Replaces `path` atomically. Its contents are then durable, but not its directory entry.
    pub(crate) fn replace_file(
        &self,
        file_system: &dyn FileSystem,
        path: &str,
        contents: &[u8],
    ) -> io::Result<()> {
        let charge = self.0.space.charge_record_file(contents.len() as u64);
        charge.map_err(|_| io::ErrorKind::StorageFull)?;
        let temporary_path = self.0.temporary_files.generate_path();
        file_system
            .open_file(&temporary_path, OpenMode::Create)
            .and_then(|file| file.write_all_at(contents, 0).and_then(|()| file.sync_data()))
            .and_then(|()| file_system.rename_file(&temporary_path, path))
            .inspect_err(|_| self.abandon_file(temporary_path, None))
    }

    /// Closes and removes a temporary file in the background.
    pub(crate) fn abandon_file(&self, path: String, handle: Option<Box<dyn File>>) {
        self.0.temporary_files.abandoned.lock().push(AbandonedFile { path, handle });
        self.remove_abandoned_files();
    }

    /// A file whose removal fails stays on the list for the next call, and is stale for later openings.
    pub(crate) fn remove_abandoned_files(&self) {
        let has_stale_files = self.0.temporary_files.has_stale_files.load(Ordering::Relaxed);
        if !has_stale_files && self.0.temporary_files.abandoned.lock().is_empty() {
            return;
        }
        let disk = self.clone();
        self.0.io.spawn_cleanup(move |file_system| {
            if has_stale_files {
                let check_opening =
                    || disk.check_open().and_then(|()| disk.check_token(file_system));
                _ = disk.0.temporary_files.remove_stale_files(file_system, check_opening);
            }
            let TemporaryFiles { abandoned, has_stale_files, .. } = &*disk.0.temporary_files;
            let files = std::mem::take(&mut *abandoned.lock());
            for AbandonedFile { path, handle } in files {
                drop(handle);
                if remove_if_present(file_system, &path).is_err() {
                    abandoned.lock().push(AbandonedFile { path, handle: None });
                    has_stale_files.store(true, Ordering::Relaxed);
                }
            }
        });
    }
}
