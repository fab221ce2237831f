//! The table of everything that a disk has reason to doubt about its files. Reports count no file in it.
//!
//! | Finding | Added | Removed |
//! |---|---|---|
//! | A failed read | By the job that reads, because its caller may have turned to another disk by then | Once the file is checked |
//! | A damaged object | By a check, if the object's record names the disk as a holder | Once a check finds it repaired |
//! | An undecodable part | If its shards did not give its digest, and none is known to be wrong | Once it decodes or is garbage |
//!
//! The table is stored, because the first inventory pass after a start reads no blocks and fsyncs no
//! directory. The *checked flag* says that the table has every object that the disk lost before its
//! opening. It is an empty file of its own, because a full disk must be able to clear it.

mod storage;

use std::collections::BTreeSet;

pub use barrow_disk_types::UndecodableParts;
use barrow_types::{PartInfo, PartNumber, RegisterId, UploadRef};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};

pub(crate) use self::storage::read_findings;
pub use self::storage::{DamageRecord, FailedReadRecord, UndecodableRecord};
use crate::{Disk, DiskError, DiskResult};

/// About 10 MB. A disk with that many fails its probes, or scrub finds the others.
const MAX_FAILED_READS: usize = 65_536;
/// With `MAX_UNDECODABLE_PARTS`, about 4 MB.
const MAX_UNDECODABLE_UPLOADS: usize = 8192;
/// Beyond this many parts of all uploads, only the first part of a further upload is recorded.
const MAX_UNDECODABLE_PARTS: usize = 32_768;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailedRead {
    pub upload: UploadRef,
    /// The shard whose blocks must be verified. It is `None` for a manifest or a missing file, which
    /// an audit of the upload finds.
    pub shard: Option<PartInfo>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub failed_reads: BTreeSet<FailedRead>,
    pub damaged_objects: BTreeSet<RegisterId>,
    pub undecodable_parts: UndecodableParts,
}

impl Findings {
    /// The others need not be stored, because the next opening audits every upload.
    fn select_shard_reads(&self) -> impl Iterator<Item = &FailedRead> {
        self.failed_reads.iter().filter(|read| read.shard.is_some())
    }

    /// Returns the number of one of `parts` whose shard has a failed read that has not been checked.
    pub(super) fn find_failed_shard_read(
        &self,
        upload: UploadRef,
        parts: &[PartInfo],
    ) -> Option<PartNumber> {
        let reads = self.failed_reads.range(FailedRead { upload, shard: None }..);
        let mut shards = reads.take_while(|it| it.upload == upload).flat_map(|it| &it.shard);
        shards.find(|shard| parts.binary_search(shard).is_ok()).map(|shard| shard.number)
    }
}

pub(super) struct FindingTable {
    current: watch::Sender<Findings>,
    /// Locked while the file is replaced.
    stored: Mutex<Findings>,
}

impl FindingTable {
    pub fn new(stored: Findings) -> Self {
        Self { current: watch::Sender::new(stored.clone()), stored: Mutex::new(stored) }
    }
}

impl Disk {
    fn get_table(&self) -> &watch::Sender<Findings> {
        &self.0.uploads.findings.current
    }

    /// Returns the result of `select`, which must not block.
    pub fn select_findings<T>(&self, select: impl FnOnce(&Findings) -> T) -> T {
        select(&self.get_table().borrow())
    }

    pub async fn wait_for_findings(&self, condition: impl FnMut(&Findings) -> bool) {
        self.get_table().subscribe().wait_for(condition).await.expect("the disk has the sender");
    }

    /// Makes the table durable.
    pub async fn store_findings(&self) -> DiskResult<()> {
        let mut stored = self.0.uploads.findings.stored.lock().await;
        let mut findings = self.select_findings(Findings::clone);
        findings.failed_reads.retain(|read| read.shard.is_some());
        if findings != *stored {
            self.write_findings(&findings).await?;
            *stored = findings;
        }
        Ok(())
    }

    /// Waits until the stored table lacks a failed read or every check has finished, and then stores it.
    pub async fn store_failed_reads(&self) -> DiskResult<()> {
        let stored = self.0.uploads.findings.stored.lock().await.failed_reads.clone();
        let is_outdated = |findings: &Findings| {
            findings.select_shard_reads().any(|read| !stored.contains(read))
                || (findings.failed_reads.is_empty() && !stored.is_empty())
        };
        self.wait_for_findings(is_outdated).await;
        self.store_findings().await
    }

    /// Like the other changes of the table, it is durable after [`Self::store_findings`].
    pub fn set_damaged_objects(&self, registers: BTreeSet<RegisterId>) {
        self.get_table().send_modify(|findings| findings.damaged_objects = registers);
    }

    pub fn set_part_undecodable(&self, upload: UploadRef, part: PartInfo, is_undecodable: bool) {
        self.get_table().send_modify(|Findings { undecodable_parts: uploads, .. }| {
            let part_count: usize = uploads.values().map(BTreeSet::len).sum();
            let mut parts = uploads.remove(&upload).unwrap_or_default();
            if !is_undecodable {
                parts.remove(&part);
            } else if parts.is_empty() || part_count < MAX_UNDECODABLE_PARTS {
                parts.insert(part);
            }
            if !parts.is_empty() && uploads.len() < MAX_UNDECODABLE_UPLOADS {
                uploads.insert(upload, parts);
            }
        });
    }

    pub fn list_undecodable_parts(&self) -> UndecodableParts {
        self.select_findings(|findings| findings.undecodable_parts.clone())
    }

    pub fn add_failed_read(&self, read: FailedRead) {
        self.get_table().send_if_modified(|Findings { failed_reads, .. }| {
            failed_reads.len() < MAX_FAILED_READS && failed_reads.insert(read)
        });
    }

    /// Returns the failed reads that have not been checked, once there are any.
    pub async fn wait_for_failed_reads(&self) -> BTreeSet<FailedRead> {
        self.wait_for_findings(|findings| !findings.failed_reads.is_empty()).await;
        self.select_findings(|findings| findings.failed_reads.clone())
    }

    /// Records that the file of `read` is intact, or that repair knows of it.
    pub fn remove_failed_read(&self, read: &FailedRead) {
        let externally_changed = &self.0.uploads.externally_changed;
        let has_changed_again =
            || read.shard.is_none() && externally_changed.lock().contains(&read.upload);
        self.get_table().send_if_modified(|findings| {
            !has_changed_again() && findings.failed_reads.remove(read)
        });
    }

    /// Returns the uploads with a failed read that has not been checked.
    pub fn list_uploads_with_failed_reads(&self) -> BTreeSet<UploadRef> {
        self.select_findings(|findings| findings.failed_reads.iter().map(|it| it.upload).collect())
    }

    /// Waits until every read that has failed so far is checked.
    pub async fn wait_until_failed_reads_checked(&self) {
        for read in self.select_findings(|findings| findings.failed_reads.clone()) {
            self.wait_for_findings(|findings| !findings.failed_reads.contains(&read)).await;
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
