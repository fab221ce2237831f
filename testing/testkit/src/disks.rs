//! Direct access to the files of a disk, bypassing the node that owns it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::{Cluster, Disk};

/// A copy of a disk's files.
pub struct DiskSnapshot {
    disk: Disk,
    directory: TempDir,
}

impl DiskSnapshot {
    /// Replaces the disk's files with the copy. Its node must be down.
    pub fn roll_back_disk(&self) -> Result<()> {
        self.disk.wipe_files()?;
        copy_files(self.directory.path(), &self.disk.path)
    }
}

impl Disk {
    /// Deletes everything in the disk's directory, as a replacement of the device does.
    pub fn wipe_files(&self) -> Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) }
                .with_context(|| format!("cannot remove {path:?}"))?;
        }
        Ok(())
    }

    /// Returns the path and size of every file, sorted. A file that vanishes meanwhile is skipped.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let entries = WalkDir::new(&self.path).sort_by_file_name().into_iter().flatten();
        entries
            .filter(|entry| entry.file_type().is_file())
            .filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len())))
            .collect()
    }

    pub fn find_files(&self, extension: &str) -> Vec<PathBuf> {
        let paths = self.list_files().into_iter().map(|(path, _)| path);
        paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
    }
}

impl Cluster {
    pub fn list_disks(&self) -> Vec<&Disk> {
        self.nodes.iter().flat_map(|node| &node.disks).collect()
    }

    pub fn find_disk(&self, id: &str) -> Result<&Disk> {
        let spares = self.nodes.iter().flat_map(|node| &node.spares);
        let disk = self.list_disks().into_iter().chain(spares).find(|disk| disk.id == id);
        disk.with_context(|| format!("the cluster has no disk {id:?}"))
    }

    /// Copies a disk's files. For a crash-consistent copy, its node must be paused or down.
    pub fn snapshot_disk(&self, disk: &Disk) -> Result<DiskSnapshot> {
        let directory = tempfile::tempdir_in(self.get_directory())?;
        copy_files(&disk.path, directory.path())?;
        Ok(DiskSnapshot { disk: disk.clone(), directory })
    }
}

fn copy_files(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let target = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir(&target)
        } else {
            fs::copy(entry.path(), &target).map(drop)
        }
        .with_context(|| format!("cannot copy {:?} to {target:?}", entry.path()))?;
    }
    Ok(())
}
