//! The record that lets a disk remember, across a restart, which of its objects are damaged.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};

use crate::disk::opening::read_optional_record;
use crate::files::{ignore_error, remove_if_present};
use crate::format::{CHECKED_FILE, DAMAGE_FILE, encode_sealed};
use crate::{Disk, DiskResult, FileSystem, IoClass, OpenMode};

/// The registers that name the disk as a holder of an object whose files failed their last check.
#[derive(Default, Serialize, Deserialize)]
pub struct DamageRecord(BTreeSet<RegisterId>);

impl Versioned for DamageRecord {
    const FORMAT_NAME: &str = "damage record";
    const FORMAT_VERSION: u8 = 1;
}

impl DamageRecord {
    /// Reads the record of a disk that is being opened. If it is corrupt or unreadable, the damage
    /// in it is forgotten, so it is removed together with the checked flag.
    pub(crate) fn load(file_system: &dyn FileSystem) -> DiskResult<Self> {
        let record = read_optional_record(file_system, DAMAGE_FILE)?;
        if record.is_none() && file_system.list_directory("")?.iter().any(|it| it == DAMAGE_FILE) {
            remove_if_present(file_system, CHECKED_FILE)?;
            file_system.sync_directory("")?;
            // If the file stays, the next opening removes the flag again.
            let _ = file_system.remove_file(DAMAGE_FILE);
        }
        Ok(record.unwrap_or_default())
    }
}

impl Disk {
    /// Returns the record as it was when the disk was opened.
    pub async fn read_damaged_objects(&self) -> DiskResult<BTreeSet<RegisterId>> {
        Ok(self.0.initial_damage.0.clone())
    }

    pub async fn store_damaged_objects(&self, registers: BTreeSet<RegisterId>) -> DiskResult<()> {
        self.store_root_file(DAMAGE_FILE, encode_sealed(&DamageRecord(registers))).await
    }

    pub(super) async fn store_root_file(
        &self,
        name: &'static str,
        contents: Vec<u8>,
    ) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            disk.check_token(file_system)?;
            disk.replace_file(file_system, name, &contents)?;
            Ok(file_system.sync_directory("")?)
        })
        .await
    }

    /// Durably removes the checked flag, and returns whether it was set. That takes no free space.
    pub async fn clear_checked_flag(&self) -> DiskResult<bool> {
        self.run_job(IoClass::Metadata, |disk, file_system| {
            disk.check_token(file_system)?;
            let removal = ignore_error(ErrorKind::NotFound, file_system.remove_file(CHECKED_FILE))?;
            file_system.sync_directory("")?;
            Ok(removal.is_some())
        })
        .await
    }

    /// Records that the damage record includes every object that the disk lost before this opening.
    pub async fn set_checked_flag(&self) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, |disk, file_system| {
            disk.check_token(file_system)?;
            file_system.open_file(CHECKED_FILE, OpenMode::Create)?;
            Ok(file_system.sync_directory("")?)
        })
        .await
    }
}
