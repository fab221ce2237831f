//! Replaces the label of a disk that has one.
//!
//! The label decides which programs open the disk. It is therefore durable in a new version before
//! any other file is written in that version.

use barrow_types::version::ClusterVersion;
use barrow_types::{Membership, Retirements};

use crate::files::{MAX_RECORD_FILE_SIZE, read_record_file, remove_if_present};
use crate::format::{
    LABEL_FILE, Label, LabelFields, TEMPORARY_DIRECTORY, decode_sealed, encode_sealed,
};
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
        file_system
            .open_file(&temporary_path, OpenMode::Create)
            .and_then(|file| file.write_all_at(&contents, 0).and_then(|()| file.sync_data()))
            .and_then(|()| file_system.rename_file(&temporary_path, LABEL_FILE))
            .inspect_err(|_| _ = remove_if_present(file_system, &temporary_path))?;
    }
    // An equal file may come from an attempt that failed here.
    Ok(file_system.sync_directory("")?)
}

/// Ignores the fields that a failed update may have changed on the device.
fn verify_label(file_system: &dyn FileSystem, expected: Label) -> DiskResult<()> {
    let file = file_system.open_file(LABEL_FILE, OpenMode::Read)?;
    let length = file.get_size()?.min(MAX_RECORD_FILE_SIZE) as usize;
    let label: Label = decode_sealed(&file.read_from_device(0, length)?)?;
    let Label { cluster_version, retirements, optional, .. } = label.clone();
    let optional = LabelFields { membership: optional.membership, ..expected.optional };
    match label == (Label { cluster_version, retirements, optional, ..expected }) {
        true => Ok(()),
        false => Err(DiskError::Corrupt("the identity in the label".into())),
    }
}

/// Like [`update_label`], but also works without a free block: the label then takes some of the
/// blocks that the register log has preallocated. The registers must be closed.
pub(crate) fn update_label_at_opening(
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

    /// Closes the disk. Its next opening is blank, and sets the registers aside.
    pub async fn remove_label(&self) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, |disk, file_system| {
            disk.check_token(file_system)?;
            Ok(remove_if_present(file_system, LABEL_FILE)?)
        })
        .await?;
        self.close().await;
        Ok(())
    }

    /// Durably stores both values in the label, if the disk has one.
    pub async fn update_label(
        &self,
        cluster_version: ClusterVersion,
        retirements: Retirements,
    ) -> DiskResult<()> {
        self.change_label(move |label| {
            label.cluster_version = cluster_version;
            label.retirements.clone_from(&retirements);
        })
        .await
    }

    /// Durably adds the moves of `membership` to the label. A blank disk keeps them for its first.
    pub async fn store_membership(&self, membership: &Membership) -> DiskResult<()> {
        if !self.is_labelled() {
            self.0.stored_label.lock().optional.membership.merge_membership(membership);
        }
        let membership = membership.clone();
        self.change_label(move |label| _ = label.optional.membership.merge_membership(&membership))
            .await
    }

    async fn change_label(&self, change: impl Fn(&mut Label) + Send + 'static) -> DiskResult<()> {
        let get_changed_label = move |disk: &Self| {
            let stored = disk.0.stored_label.lock();
            let mut label = stored.clone();
            change(&mut label);
            (label != *stored).then_some(label)
        };
        if !self.is_labelled() || get_changed_label(self).is_none() {
            return Ok(());
        }
        self.run_label_job(move |disk, file_system| {
            // Another change may have come first.
            let Some(label) = get_changed_label(disk) else { return Ok(()) };
            update_label(file_system, &label)?;
            *disk.0.stored_label.lock() = label;
            Ok(())
        })
        .await
    }

    /// Writes the label again if the device has wrong bytes or a bad sector in it.
    pub(crate) async fn repair_label(&self) -> DiskResult<()> {
        if !self.is_labelled() {
            return Ok(());
        }
        self.run_label_job(|disk, file_system| {
            let label = disk.0.stored_label.lock().clone();
            match verify_label(file_system, label.clone()) {
                Err(error @ (DiskError::Corrupt(_) | DiskError::Io(_))) => {
                    tracing::error!(%error, "rewriting a damaged label");
                    disk.write_root_record(file_system, LABEL_FILE, &label)
                }
                result => result,
            }
        })
        .await
    }

    async fn run_label_job(
        &self,
        job: impl FnOnce(&Self, &dyn FileSystem) -> DiskResult<()> + Send + 'static,
    ) -> DiskResult<()> {
        let guard = self.0.label_lock.clone().lock_owned().await;
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            // The job owns the lock, because it continues if its caller is cancelled.
            let _guard = guard;
            disk.check_token(file_system)?;
            job(disk, file_system)
        })
        .await
    }
}
