//! Decides whether a volume may be opened, and prepares its directories.
//!
//! A volume without a label is opened as a blank disk with a new incarnation. It gets its label
//! only once it has been formatted or has caught up, so starting a node with a wrong configuration
//! binds no empty disk to it.

use std::io::ErrorKind;

use barrow_types::encoding::DecodeError;

use crate::files::{create_if_missing, ignore_error, read_record_file, remove_if_present};
use crate::format::{
    LABEL_FILE, Label, TEMPORARY_DIRECTORY, TOKEN_PREFIX, UPLOADS_DIRECTORY, decode_sealed,
};
use crate::registers::DATABASE_PATH;
use crate::{DiskError, DiskIo, DiskResult, FileSystem, IoClass, OpenMode, RootLock};

const ORPHAN_SUFFIX: &str = ".orphaned";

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
    let label = ignore_error(ErrorKind::NotFound, read_record_file(file_system, LABEL_FILE))?;
    match label.as_deref().map(decode_sealed) {
        Some(Ok(label)) => return Ok(VolumeContents::Labelled(label)),
        Some(Err(error @ DecodeError::UnsupportedVersion { .. })) => {
            return Ok(VolumeContents::Unknown(error.to_string()));
        }
        Some(Err(DecodeError::Malformed { .. })) | None => {}
    }
    Ok(match names.iter().filter(|name| !crate::format::is_root_name(name)).min() {
        Some(name) => VolumeContents::Unknown(format!("it has no label but contains {name:?}")),
        None => VolumeContents::Blank { is_mount_point: file_system.is_mount_point()? },
    })
}

/// Must precede any write: a second opener would delete the temporary files of the first and
/// corrupt its register database.
pub fn lock_volume(file_system: &dyn FileSystem) -> DiskResult<RootLock> {
    ignore_error(ErrorKind::WouldBlock, file_system.lock_root())?.ok_or(DiskError::Locked)
}

/// Removes what earlier openings left, and creates the file `token`.
pub fn prepare_volume(
    file_system: &dyn FileSystem,
    token: &str,
    is_labelled: bool,
) -> DiskResult<()> {
    let names = file_system.list_directory("")?;
    if !is_labelled || !names.iter().any(|name| name == UPLOADS_DIRECTORY) {
        // Registers of unknown origin, or without the part versions beside them, must not vote.
        set_registers_aside(file_system, &names)?;
        file_system.sync_directory("")?;
    }
    for name in names.iter().filter(|name| name.starts_with(TOKEN_PREFIX)) {
        remove_if_present(file_system, name)?;
    }
    file_system.open_file(token, OpenMode::Create)?;
    create_if_missing(file_system, UPLOADS_DIRECTORY)?;
    create_if_missing(file_system, TEMPORARY_DIRECTORY)?;
    for name in file_system.list_directory(TEMPORARY_DIRECTORY)? {
        remove_if_present(file_system, &format!("{TEMPORARY_DIRECTORY}/{name}"))?;
    }
    Ok(file_system.sync_directory("")?)
}

/// Removes the register files among `names`. On a disk with shards the first such files are renamed
/// instead: if the other disks have lost their labels too, nothing else names the objects.
fn set_registers_aside(file_system: &dyn FileSystem, names: &[String]) -> DiskResult<()> {
    let uploads = ignore_error(ErrorKind::NotFound, file_system.list_directory(UPLOADS_DIRECTORY))?;
    let has_uploads = uploads.is_some_and(|prefixes| !prefixes.is_empty());
    let is_current =
        |name: &&String| name.starts_with(DATABASE_PATH) && !name.ends_with(ORPHAN_SUFFIX);
    for name in names.iter().filter(is_current) {
        let orphan_name = format!("{name}{ORPHAN_SUFFIX}");
        if has_uploads && !names.contains(&orphan_name) {
            file_system.rename_file(name, &orphan_name)?;
        } else {
            remove_if_present(file_system, name)?;
        }
    }
    Ok(())
}
