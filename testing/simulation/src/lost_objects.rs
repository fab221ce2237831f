//! Compares the answer that an object is lost with the files on the drives.

use anyhow::{Result, ensure};
use barrow_types::{
    MemberSet, ObjectData, ObjectInfo, ObjectKey, READ_QUORUM, UploadRef, WRITE_QUORUM,
};
use tokio::time::Instant;

use crate::files::read_object_paths;
use crate::world::DriveSet;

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

    /// Requires a file of which too few copies lasted through the read, and enough state losses
    /// since `upload_start` to explain that.
    pub fn check_object_is_lost(&self, upload_start: Instant) -> Result<()> {
        let losses_during_read = self.set.find_state_losses(self.time);
        let loss_count = self.set.find_state_losses(upload_start).len();
        let is_lost = self.files.iter().enumerate().any(|(index, (path, copies))| {
            let copy_count = ((*copies & self.set.find_copies(path)) - losses_during_read).len();
            let required_count = if index == 0 { 1 } else { READ_QUORUM };
            copy_count < required_count && copy_count + loss_count >= WRITE_QUORUM
        });
        ensure!(
            is_lost,
            "GET got ObjectLost after {loss_count} members lost state, with the files {:#?}",
            self.files
        );
        Ok(())
    }
}
