//! The shards, markers and manifests of a disk, in one directory per upload.
//!
//! A file is written under `tmp/`, fsynced, and renamed into its upload's directory. It is reported
//! only after that directory is fsynced.

mod changes;
mod commit;
mod deletion;
mod directory;
mod extent;
mod external_changes;
mod findings;
mod fingerprints;
mod group_commit;
mod queries;
pub(crate) mod reader;
pub(crate) mod records;
mod writer;
mod wrong_shards;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use barrow_types::UploadRef;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use commit::StagedShard;
pub use deletion::Deletion;
pub(crate) use findings::read_findings;
pub use findings::{
    DamageRecord, FailedRead, FailedReadRecord, Findings, UndecodableParts, UndecodableRecord,
};
pub use fingerprints::ObjectFingerprints;
pub use writer::ShardWriter;

use crate::{Disk, DiskResult, FileSystem, IoClass};
use changes::ChangeLog;
use deletion::DeletionDelays;
use directory::{Directory, DirectoryAccess};
use findings::FindingTable;
use group_commit::GroupCommit;

/// What a disk keeps in memory about its uploads.
pub(crate) struct Uploads {
    directories: Mutex<BTreeMap<UploadRef, Arc<Directory>>>,
    retentions: Mutex<BTreeMap<UploadRef, DeletionDelays>>,
    changes: Mutex<ChangeLog>,
    findings: FindingTable,
    /// The uploads that another program has changed since their last audit began.
    externally_changed: Mutex<BTreeSet<UploadRef>>,
    /// Which prefix directories are known to be durable.
    durable_prefixes: [AtomicBool; 256],
    pub group_commit: GroupCommit,
    writer_count: AtomicUsize,
    corrupt_shard_count: AtomicU64,
}

impl Uploads {
    pub fn new(findings: Findings) -> Self {
        Self {
            directories: Mutex::default(),
            retentions: Mutex::default(),
            changes: Mutex::default(),
            findings: FindingTable::new(findings),
            externally_changed: Mutex::default(),
            durable_prefixes: [const { AtomicBool::new(false) }; 256],
            group_commit: GroupCommit::default(),
            writer_count: AtomicUsize::new(0),
            corrupt_shard_count: AtomicU64::new(0),
        }
    }

    pub fn evict_expired_entries(&self) {
        let now = Instant::now();
        self.directories
            .lock()
            .retain(|_, directory| Arc::strong_count(directory) > 1 || !directory.is_expired(now));
        self.retentions.lock().retain(|_, retention| !retention.is_expired(now));
    }

    fn get_directory(&self, upload: UploadRef) -> Arc<Directory> {
        let mut directories = self.directories.lock();
        directories.entry(upload).or_insert_with(|| Arc::new(Directory::new(upload))).clone()
    }
}

impl Disk {
    /// Runs a metadata job with exclusive access to the directory of `upload`.
    async fn access_directory<T: Send + 'static>(
        &self,
        upload: UploadRef,
        job: impl FnOnce(&DirectoryAccess) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        self.check_available()?;
        let directory = self.0.uploads.get_directory(upload);
        // The job owns the guard, because it keeps running if this future is dropped.
        let guard = directory.lock.clone().lock_owned().await;
        let job = move |disk: &Disk, file_system: &dyn FileSystem| {
            let _guard = guard;
            job(&DirectoryAccess { disk, directory: &directory, file_system })
        };
        self.run_job(IoClass::Metadata, job).await
    }
}
