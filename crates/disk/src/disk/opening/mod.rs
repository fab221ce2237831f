//! Decides whether a volume may be opened, and prepares its directories.
//!
//! A volume without a label is opened as a blank disk with a new incarnation. It gets its label
//! only once it has been formatted or has caught up, so starting a node with a wrong configuration
//! binds no empty disk to it.

mod label;

use std::io::ErrorKind;

use barrow_types::encoding::{DecodeError, Versioned};

pub(crate) use self::label::update_label_at_opening;
use crate::bad_sectors::read_around_bad_sectors;
use crate::disk::temporary::TemporaryFiles;
use crate::disk::uploads::read_findings;
use crate::error::{is_out_of_space, is_read_only};
use crate::files::{
    MAX_RECORD_FILE_SIZE, create_if_missing, create_name_file, ignore_error, remove_if_present,
};
use crate::format::DATABASE_PATH;
use crate::format::{
    ACTIVITY_FILE, LABEL_FILE, Label, SCRUB_FILE, ScrubProgress, TEMPORARY_DIRECTORY, TOKEN_PREFIX,
    UPLOADS_DIRECTORY, decode_sealed,
};
use crate::registers::{LOG_DAMAGE_PATH, LOG_PATH, check_register_formats, has_member_registers};
use crate::{
    ActivityRecord, DiskError, DiskIo, DiskResult, FileSystem, IoClass, OpenMode, RootLock,
};

pub const ORPHAN_SUFFIX: &str = ".orphaned";

/// What is on a volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VolumeContents {
    Labelled(Label),
    /// Nothing, or a disk's files without an intact label.
    Blank {
        is_mount_point: bool,
    },
    /// Files that this program must not touch. The text describes them.
    Unknown(String),
}

impl DiskIo {
    /// Reads the label, and changes nothing.
    pub async fn inspect_volume(&self) -> DiskResult<VolumeContents> {
        self.run_job(IoClass::Metadata, inspect_volume).await
    }
}

fn inspect_volume(file_system: &dyn FileSystem) -> DiskResult<VolumeContents> {
    let names = ignore_error(ErrorKind::NotFound, file_system.list_directory(""))?
        .ok_or_else(|| DiskError::Io("the disk's directory does not exist".into()))?;
    match read_label_and_check_formats(file_system) {
        Ok(Some(label)) => return Ok(VolumeContents::Labelled(label)),
        Ok(None) => {}
        Err(DiskError::UnsupportedFormat(reason)) => return Ok(VolumeContents::Unknown(reason)),
        Err(error) => return Err(error),
    }
    Ok(match names.iter().filter(|name| !crate::format::is_root_name(name)).min() {
        Some(name) => VolumeContents::Unknown(format!("it has no label but contains {name:?}")),
        None => VolumeContents::Blank { is_mount_point: file_system.is_mount_point()? },
    })
}

/// Checks the other files also without a label, because opening a blank disk sets them aside.
fn read_label_and_check_formats(file_system: &dyn FileSystem) -> DiskResult<Option<Label>> {
    let label = read_root_record(file_system, LABEL_FILE)?;
    read_optional_record::<ScrubProgress>(file_system, SCRUB_FILE)?;
    read_optional_record::<ActivityRecord>(file_system, ACTIVITY_FILE)?;
    read_findings(file_system)?;
    check_register_formats(file_system)?;
    Ok(label)
}

/// Returns `None` if the file `name` is missing or corrupt, and fails if its version is unknown.
pub fn read_root_record<R: Versioned>(
    file_system: &dyn FileSystem,
    name: &str,
) -> DiskResult<Option<R>> {
    let contents = read_around_bad_sectors(file_system, name, MAX_RECORD_FILE_SIZE);
    let contents = ignore_error(ErrorKind::NotFound, contents)?;
    match contents.as_deref().map(decode_sealed).transpose() {
        Err(DecodeError::Malformed { .. }) => Ok(None),
        result => Ok(result?),
    }
}

/// Like [`read_root_record`], for a record that the disk can do without. An unreadable one is absent.
pub fn read_optional_record<R: Versioned>(
    file_system: &dyn FileSystem,
    name: &str,
) -> DiskResult<Option<R>> {
    match read_root_record(file_system, name) {
        Err(DiskError::Io(_) | DiskError::Corrupt(_)) => Ok(None),
        result => result,
    }
}

/// Must precede any write: a second opener would delete the temporary files of the first and
/// corrupt its register database.
pub fn lock_volume(file_system: &dyn FileSystem) -> DiskResult<RootLock> {
    ignore_error(ErrorKind::WouldBlock, file_system.lock_root())?.ok_or(DiskError::Locked)
}

/// Removes what earlier openings left, stores `label` and creates the file `token`. A blank disk
/// gets no `label`.
pub fn prepare_volume(
    file_system: &dyn FileSystem,
    token: &str,
    label: Option<&Label>,
    temporary_files: &TemporaryFiles,
) -> DiskResult<()> {
    let names = file_system.list_directory("")?;
    if label.is_none() || !names.iter().any(|name| name == UPLOADS_DIRECTORY) {
        // Registers of unknown origin, or without the part versions beside them, must not vote.
        set_registers_aside(file_system, &names)?;
        file_system.sync_directory("")?;
    } else {
        supersede_orphans(file_system)?;
    }
    for name in names.iter().filter(|name| name.starts_with(TOKEN_PREFIX)) {
        remove_if_present(file_system, name)?;
    }
    create_if_missing(file_system, UPLOADS_DIRECTORY)?;
    create_if_missing(file_system, TEMPORARY_DIRECTORY)?;
    // A bad sector in this directory must not make the shards unreadable.
    if let Err(error) = temporary_files.remove_stale_files(file_system, || Ok(())) {
        let disk_index = label.map(|label| label.disk.index);
        tracing::warn!(disk_index, %error, "cannot remove every stale file in {TEMPORARY_DIRECTORY}/");
    }
    // Without a free inode, the new label needs that of the previous token.
    if let Some(label) = label {
        update_label_at_opening(file_system, label)?;
    }
    create_name_file(file_system, token)?;
    Ok(file_system.sync_directory("")?)
}

/// Tries to create a token, which the next opening removes.
pub fn is_volume_read_only(file_system: &dyn FileSystem) -> bool {
    file_system.open_file(TOKEN_PREFIX, OpenMode::Create).is_err_and(|error| is_read_only(&error))
}

/// Removes the register files among `names`. Those from before the loss of the label are renamed
/// instead: if the other disks have lost their labels too, nothing else names the objects.
fn set_registers_aside(file_system: &dyn FileSystem, names: &[String]) -> DiskResult<()> {
    let uploads = ignore_error(ErrorKind::NotFound, file_system.list_directory(UPLOADS_DIRECTORY))?;
    // Inline objects have no shards.
    let has_data = uploads.is_some_and(|it| !it.is_empty() || has_member_registers(file_system));
    let is_current =
        |name: &&String| name.starts_with(DATABASE_PATH) && !name.ends_with(ORPHAN_SUFFIX);
    for name in names.iter().filter(is_current) {
        let orphan_name = format!("{name}{ORPHAN_SUFFIX}");
        if has_data && !names.contains(&orphan_name) {
            file_system.rename_file(name, &orphan_name)?;
        } else {
            remove_if_present(file_system, name)?;
        }
    }
    Ok(())
}

/// Frees the names of the orphans on a disk with a label, whose own registers are later.
pub fn supersede_orphans(file_system: &dyn FileSystem) -> DiskResult<()> {
    let names = file_system.list_directory("")?;
    for path in [DATABASE_PATH, LOG_PATH, LOG_DAMAGE_PATH] {
        let orphan_name = format!("{path}{ORPHAN_SUFFIX}");
        if names.contains(&orphan_name) {
            match file_system.rename_file(&orphan_name, &format!("{path}.previous{ORPHAN_SUFFIX}"))
            {
                Err(error) if is_out_of_space(&error) => {
                    remove_if_present(file_system, &orphan_name)?
                }
                result => result?,
            }
            file_system.sync_directory("")?;
        }
    }
    Ok(())
}
