//! Compares the answer that an object is lost with the files on the drives.

use anyhow::{Result, ensure};
use barrow_types::{
    MemberSet, ObjectData, ObjectInfo, ObjectKey, READ_QUORUM, UploadRef, WRITE_QUORUM,
};
use tokio::time::Instant;

use super::files::read_object_paths;
use crate::world::DriveSet;

fn get_required_copy_count(file_index: usize) -> usize {
    if file_index == 0 { 1 } else { READ_QUORUM }
}

/// The members that had each file of an object when a read began.
pub struct FileCopies<'a> {
    set: &'a DriveSet,
    time: Instant,
    /// The manifest, and then the shards. An inline object has no files.
    files: Vec<(String, MemberSet)>,
}

impl<'a> FileCopies<'a> {
    pub fn from_drives(set: &'a DriveSet, key: &ObjectKey, object: &ObjectInfo) -> Result<Self> {
        let paths = match object.data {
            ObjectData::Sharded { manifest, .. } => {
                read_object_paths(set, UploadRef::new(key, object.upload_id), manifest)?
            }
            _ => Vec::new(),
        };
        let files = paths.into_iter().map(|path| (set.find_copies(&path), path));
        Ok(Self { set, time: Instant::now(), files: files.map(|(it, path)| (path, it)).collect() })
    }

    /// Returns whether a drive had the manifest, and 8 drives had each shard.
    pub fn is_repairable(&self) -> bool {
        let mut files = self.files.iter().enumerate();
        files.all(|(index, (_, copies))| copies.len() >= get_required_copy_count(index))
    }

    pub fn into_paths(self) -> impl Iterator<Item = String> {
        self.files.into_iter().map(|(path, _)| path)
    }

    /// Requires a file of which too few copies lasted through the read, and enough state losses
    /// since `upload_start` to explain that.
    pub fn check_object_is_lost(&self, upload_start: Instant) -> Result<()> {
        let losses_during_read = self.set.find_losses(self.time);
        let loss_count = self.set.find_losses(upload_start).len();
        let is_lost = self.files.iter().enumerate().any(|(index, (path, copies))| {
            let copy_count = ((*copies & self.set.find_copies(path)) - losses_during_read).len();
            copy_count < get_required_copy_count(index) && copy_count + loss_count >= WRITE_QUORUM
        });
        ensure!(
            is_lost,
            "the object is lost or reported lost after {loss_count} members lost state, with the files {:#?}",
            self.files
        );
        Ok(())
    }
}
