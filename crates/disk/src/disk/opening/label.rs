//! Replaces the label of a disk that has one.
//!
//! The label decides which programs open the disk. It is therefore durable in a new version before
//! any other file is written in that version.

use barrow_types::version::ClusterVersion;

use crate::files::read_record_file;
use crate::format::{LABEL_FILE, Label, TEMPORARY_DIRECTORY, encode_sealed};
use crate::registers::LOG_PATH;
use crate::{Disk, DiskError, DiskResult, FileSystem, IoClass, OpenMode};

impl Label {
    /// Returns whether `other` labels the same disk, possibly with another map or cluster version.
    pub(crate) fn has_same_identity(&self, other: &Self) -> bool {
        (self.disk, self.member, self.incarnation) == (other.disk, other.member, other.incarnation)
    }
}

/// Makes the label file durably equal to `label`, in the current format. A crash leaves either the
/// previous file or the new one.
fn update_label(file_system: &dyn FileSystem, label: &Label) -> DiskResult<()> {
    let contents = encode_sealed(label);
    if read_record_file(file_system, LABEL_FILE)? != contents {
        let temporary_path = format!("{TEMPORARY_DIRECTORY}/{LABEL_FILE}");
        let file = file_system.open_file(&temporary_path, OpenMode::Create)?;
        file.write_all_at(&contents, 0)?;
        file.sync_data()?;
        file_system.rename_file(&temporary_path, LABEL_FILE)?;
    }
    // An equal file may come from an attempt that failed here.
    Ok(file_system.sync_directory("")?)
}

/// Like [`update_label`], but also works without a free block: the label then takes some of the
/// blocks that the register log has preallocated. The registers must be closed.
pub(super) fn update_label_at_opening(
    file_system: &dyn FileSystem,
    label: &Label,
) -> DiskResult<()> {
    match update_label(file_system, label) {
        Err(DiskError::Full) => {
            file_system.open_file(LOG_PATH, OpenMode::ReadWrite)?.release_preallocation()?;
            update_label(file_system, label)
        }
        result => result,
    }
}

impl Disk {
    /// Returns the version in the stored label, or `None` if the disk has no label yet.
    pub fn get_cluster_version(&self) -> Option<ClusterVersion> {
        self.is_labelled().then(|| *self.0.cluster_version.lock())
    }

    /// Durably stores `version` in the label, if the disk has one. Calls must not overlap.
    pub async fn store_cluster_version(&self, version: ClusterVersion) -> DiskResult<()> {
        if self.get_cluster_version().is_none_or(|stored| stored == version) {
            return Ok(());
        }
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            disk.check_token(file_system)?;
            update_label(file_system, &Label { cluster_version: version, ..disk.0.label.clone() })?;
            *disk.0.cluster_version.lock() = version;
            Ok(())
        })
        .await
    }
}
