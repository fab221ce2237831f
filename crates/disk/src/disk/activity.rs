//! The record from which a disk tells how long its open uploads have been idle, across restarts.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::UploadRef;
use barrow_types::encoding::Versioned;
use serde::{Deserialize, Serialize};

use crate::disk::opening::read_optional_record;
use crate::format::{ACTIVITY_FILE, encode_sealed};
use crate::{Disk, DiskResult, FileSystem, IoClass};

/// No field depends on a wall clock. A lost or outdated record only makes uploads look less idle.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityRecord {
    /// The monotonic time that the disk's processes had run, in total, when this was stored.
    pub uptime: Duration,
    pub uploads: BTreeMap<UploadRef, UploadActivity>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadActivity {
    /// Identifies the attempts that the disk knows of.
    pub digest: [u8; 32],
    /// The uptime at which `digest` was first observed.
    pub unchanged_since: Duration,
}

impl Versioned for ActivityRecord {
    const FORMAT_NAME: &str = "activity record";
    const FORMAT_VERSION: u8 = 1;
}

impl Disk {
    /// Returns the empty record if no intact one is stored.
    pub async fn read_activity(&self) -> DiskResult<ActivityRecord> {
        let read = |_: &Disk, file_system: &dyn FileSystem| {
            read_optional_record(file_system, ACTIVITY_FILE)
        };
        Ok(self.run_job(IoClass::Metadata, read).await?.unwrap_or_default())
    }

    /// Does not fsync the directory, since a power failure may safely restore the previous record.
    pub async fn store_activity(&self, record: ActivityRecord) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |disk, file_system| {
            disk.check_token(file_system)?;
            Ok(disk.replace_file(file_system, ACTIVITY_FILE, &encode_sealed(&record))?)
        })
        .await
    }
}
