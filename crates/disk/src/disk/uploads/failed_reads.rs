//! The files whose last read has failed, until they have been checked.
//!
//! The job that reads a file records the failure. Its caller may be gone by then: a bad sector takes
//! seconds to fail, and a reader turns to another disk within milliseconds.

use std::collections::BTreeSet;

use barrow_types::{PartInfo, UploadRef};

use crate::{Disk, DiskError};

/// About 10 MB. A disk with that many fails its probes, or scrub finds the others.
const MAX_FAILED_READS: usize = 65_536;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FailedRead {
    pub upload: UploadRef,
    /// The shard whose blocks must be verified. It is `None` for a manifest or a missing file, which
    /// an audit of the upload finds.
    pub shard: Option<PartInfo>,
}

impl Disk {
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
        self.0.uploads.failed_reads.send_if_modified(|reads| reads.remove(read));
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
