//! The files whose last read has failed, until they have been checked.
//!
//! The job that reads a file records the failure. Its caller may be gone by then: a bad sector takes
//! seconds to fail, and a reader turns to another disk within milliseconds.
//!
//! The shards among them are also stored, because the first inventory pass after a start reads no blocks.

use std::collections::BTreeSet;

use barrow_types::encoding::Versioned;
use barrow_types::{PartInfo, UploadRef};
use serde::{Deserialize, Serialize};

use crate::format::{FAILED_READS_FILE, encode_sealed};
use crate::{Disk, DiskError, DiskResult};

/// About 10 MB. A disk with that many fails its probes, or scrub finds the others.
const MAX_FAILED_READS: usize = 65_536;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailedRead {
    pub upload: UploadRef,
    /// The shard whose blocks must be verified. It is `None` for a manifest or a missing file, which
    /// an audit of the upload finds.
    pub shard: Option<PartInfo>,
}

/// Has every shard that awaits its check, and may have some that were checked since.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FailedReadRecord(pub(super) BTreeSet<FailedRead>);

impl Versioned for FailedReadRecord {
    const FORMAT_NAME: &str = "failed read record";
    const FORMAT_VERSION: u8 = 1;
}

fn select_shard_reads(reads: &BTreeSet<FailedRead>) -> impl Iterator<Item = &FailedRead> {
    reads.iter().filter(|read| read.shard.is_some())
}

impl Disk {
    /// Waits until the stored record lacks a shard or every check has finished, and then replaces it.
    /// Calls must not overlap.
    pub async fn update_failed_read_record(&self) -> DiskResult<()> {
        let uploads = &self.0.uploads;
        let FailedReadRecord(stored) = uploads.failed_read_record.lock().clone();
        let is_outdated = |reads: &BTreeSet<_>| {
            select_shard_reads(reads).any(|read| !stored.contains(read))
                || (reads.is_empty() && !stored.is_empty())
        };
        let mut receiver = uploads.failed_reads.subscribe();
        let record = {
            let reads = receiver.wait_for(is_outdated).await.expect("the disk has the sender");
            FailedReadRecord(select_shard_reads(&reads).cloned().collect())
        };
        if self.is_labelled() {
            self.store_root_file(FAILED_READS_FILE, encode_sealed(&record)).await?;
        }
        *uploads.failed_read_record.lock() = record;
        Ok(())
    }

    pub fn add_failed_read(&self, read: FailedRead) {
        let add = |reads: &mut BTreeSet<_>| reads.len() < MAX_FAILED_READS && reads.insert(read);
        self.0.uploads.failed_reads.send_if_modified(add);
    }

    /// Returns the failed reads that have not been checked, once there are any.
    pub async fn wait_for_failed_reads(&self) -> BTreeSet<FailedRead> {
        let mut receiver = self.0.uploads.failed_reads.subscribe();
        receiver.wait_for(|reads| !reads.is_empty()).await.expect("the disk has the sender").clone()
    }

    /// Records that the file of `read` is intact, or that repair knows of it.
    pub fn remove_failed_read(&self, read: &FailedRead) {
        let uploads = &self.0.uploads;
        let has_changed_again =
            || read.shard.is_none() && uploads.externally_changed.lock().contains(&read.upload);
        uploads.failed_reads.send_if_modified(|reads| !has_changed_again() && reads.remove(read));
    }

    /// Returns the uploads with a failed read that has not been checked.
    pub fn list_uploads_with_failed_reads(&self) -> BTreeSet<UploadRef> {
        self.0.uploads.failed_reads.borrow().iter().map(|read| read.upload).collect()
    }

    /// Waits until every read that has failed so far is checked.
    pub async fn wait_until_failed_reads_checked(&self) {
        let mut receiver = self.0.uploads.failed_reads.subscribe();
        let pending = receiver.borrow().clone();
        for read in pending {
            let _ = receiver.wait_for(|reads| !reads.contains(&read)).await;
        }
    }

    pub(super) fn record_read_error(
        &self,
        upload: UploadRef,
        shard: Option<&PartInfo>,
        error: &DiskError,
    ) {
        let shard = shard.filter(|_| *error != DiskError::NotFound).cloned();
        self.add_failed_read(FailedRead { upload, shard });
    }
}
