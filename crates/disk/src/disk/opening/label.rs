//! Replaces the label of a disk that has one.
//!
//! The label decides which programs open the disk. It is therefore durable in a new version before
//! any other file is written in that version.

use barrow_types::Retirements;
use barrow_types::version::ClusterVersion;

use crate::files::read_record_file;
use crate::format::{LABEL_FILE, Label, TEMPORARY_DIRECTORY, encode_sealed};
use crate::registers::LOG_PATH;
use crate::{Disk, DiskError, DiskResult, FileSystem, IoClass, OpenMode};

impl Label {
    /// Returns whether `other` labels the same disk, possibly with another map or cluster version.
    pub(crate) fn has_same_identity(&self, other: &Self) -> bool {
        let get_identity = |it: &Self| (it.disk, it.member, it.incarnation, it.generation);
        get_identity(self) == get_identity(other)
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
        self.is_labelled().then(|| self.0.stored_label.lock().cluster_version)
    }

    /// Durably stores both values in the label, if the disk has one. Calls must not overlap.
    pub async fn update_label(
        &self,
        cluster_version: ClusterVersion,
        retirements: Retirements,
    ) -> DiskResult<()> {
        let label = Label { cluster_version, retirements, ..self.0.label.clone() };
        if !self.is_labelled() || *self.0.stored_label.lock() == label {
            return Ok(());
        }
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            disk.check_token(file_system)?;
            update_label(file_system, &label)?;
            *disk.0.stored_label.lock() = label;
            Ok(())
        })
        .await
    }
}
