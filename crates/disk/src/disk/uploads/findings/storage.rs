//! The files of the table of findings and of the checked flag.
//!
//! Releases before 0.5.0 stored each kind of finding in a file of its own.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use barrow_types::RegisterId;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};

use super::{FailedRead, Findings, UndecodableParts};
use crate::disk::opening::read_optional_record;
use crate::files::{ignore_error, remove_if_present};
use crate::format::{
    CHECKED_FILE, DAMAGE_FILE, FAILED_READS_FILE, FINDINGS_FILE, UNDECODABLE_FILE, encode_sealed,
};
use crate::{Disk, DiskResult, FileSystem, IoClass, OpenMode};

impl Versioned for Findings {
    const FORMAT_NAME: &str = "table of findings";
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Default, Serialize, Deserialize)]
pub struct DamageRecord(BTreeSet<RegisterId>);

impl Versioned for DamageRecord {
    const FORMAT_NAME: &str = "damage record";
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Default, Serialize, Deserialize)]
pub struct FailedReadRecord(BTreeSet<FailedRead>);

impl Versioned for FailedReadRecord {
    const FORMAT_NAME: &str = "failed read record";
    const FORMAT_VERSION: u8 = 1;
}

#[derive(Default, Serialize, Deserialize)]
pub struct UndecodableRecord(UndecodableParts);

impl Versioned for UndecodableRecord {
    const FORMAT_NAME: &str = "undecodable part record";
    const FORMAT_VERSION: u8 = 1;
}

/// Returns the findings in the files of both formats. Also returns the names of the files that should
/// have damaged objects, but are missing, corrupt or unreadable.
pub fn read_findings(file_system: &dyn FileSystem) -> DiskResult<(Findings, Vec<&'static str>)> {
    let table: Option<Findings> = read_optional_record(file_system, FINDINGS_FILE)?;
    let damage: Option<DamageRecord> = read_optional_record(file_system, DAMAGE_FILE)?;
    let absent_names =
        [table.is_none().then_some(FINDINGS_FILE), damage.is_none().then_some(DAMAGE_FILE)];
    let mut findings = table.unwrap_or_default();
    findings.damaged_objects.extend(damage.unwrap_or_default().0);
    let FailedReadRecord(failed_reads) =
        read_optional_record(file_system, FAILED_READS_FILE)?.unwrap_or_default();
    findings.failed_reads.extend(failed_reads);
    let UndecodableRecord(uploads) =
        read_optional_record(file_system, UNDECODABLE_FILE)?.unwrap_or_default();
    for (upload, parts) in uploads {
        findings.undecodable_parts.entry(upload).or_default().extend(parts);
    }
    Ok((findings, absent_names.into_iter().flatten().collect()))
}

impl Findings {
    /// Reads the table of a disk that is being opened. If its file is corrupt or unreadable, the
    /// damaged objects in it are forgotten, so it is removed together with the checked flag.
    pub(crate) fn load(file_system: &dyn FileSystem) -> DiskResult<Self> {
        let (findings, absent_names) = read_findings(file_system)?;
        for name in file_system.list_directory("")? {
            if absent_names.contains(&name.as_str()) {
                remove_if_present(file_system, CHECKED_FILE)?;
                file_system.sync_directory("")?;
                // If the file stays, the next opening removes the flag again.
                let _ = file_system.remove_file(&name);
            }
        }
        Ok(findings)
    }

    /// Like [`Self::load`], for a disk that cannot write. It could neither discard nor repair a file,
    /// so only the undecodable parts matter.
    pub(crate) fn load_read_only(file_system: &dyn FileSystem) -> DiskResult<Self> {
        let undecodable_parts = read_findings(file_system)?.0.undecodable_parts;
        Ok(Self { undecodable_parts, ..Self::default() })
    }

    /// Returns the names and contents of the files in which releases before 0.5.0 stored the table.
    #[cfg(test)]
    pub(crate) fn encode_old_files(&self) -> [(&'static str, Vec<u8>); 3] {
        let Self { failed_reads, damaged_objects, undecodable_parts } = self.clone();
        [
            (DAMAGE_FILE, encode_sealed(&DamageRecord(damaged_objects))),
            (FAILED_READS_FILE, encode_sealed(&FailedReadRecord(failed_reads))),
            (UNDECODABLE_FILE, encode_sealed(&UndecodableRecord(undecodable_parts))),
        ]
    }
}

impl Disk {
    pub(super) async fn write_findings(&self, findings: &Findings) -> DiskResult<()> {
        // A disk without a label may be a bare mount point, and its next opening checks every file.
        if !self.is_labelled() && findings.damaged_objects.is_empty() {
            return Ok(());
        }
        let contents = encode_sealed(findings);
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            disk.check_token(file_system)?;
            disk.replace_file(file_system, FINDINGS_FILE, &contents)?;
            file_system.sync_directory("")?;
            // A file that stays or returns only has the next opening repeat some checks.
            for name in [DAMAGE_FILE, FAILED_READS_FILE, UNDECODABLE_FILE] {
                _ = file_system.remove_file(name);
            }
            Ok(())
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

    /// Records that the stored table includes every object that the disk lost before this opening.
    pub async fn set_checked_flag(&self) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, |disk, file_system| {
            disk.check_token(file_system)?;
            file_system.open_file(CHECKED_FILE, OpenMode::Create)?;
            Ok(file_system.sync_directory("")?)
        })
        .await
    }
}
