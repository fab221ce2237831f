//! Reads of shards and manifests.

use std::ops::Range;
use std::time::Duration;

use barrow_disk_types::{Inventory, IoClass};
use barrow_types::{ManifestHash, PartInfo, UploadRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, StreamCall};

#[derive(Serialize, Deserialize)]
pub struct RenewLease {
    pub upload: UploadRef,
    pub duration: Duration,
}

impl DiskCall for RenewLease {
    const METHOD: &str = "read.lease";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();
}

/// Asks whether a lease on the upload's files is running.
#[derive(Serialize, Deserialize)]
pub struct CheckLease(pub UploadRef);

impl DiskCall for CheckLease {
    const METHOD: &str = "read.check_lease";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = bool;
}

#[derive(Serialize, Deserialize)]
pub struct ListFiles(pub UploadRef);

impl DiskCall for ListFiles {
    const METHOD: &str = "read.list_files";
    type Reply = Inventory;
}

/// Like [`ListFiles`], for a disk that cannot write. The files need not be durable, and the disk need
/// not have caught up.
#[derive(Serialize, Deserialize)]
pub struct ListReadableFiles(pub UploadRef);

impl DiskCall for ListReadableFiles {
    const METHOD: &str = "read.list_readable_files";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Inventory;
}

#[derive(Serialize, Deserialize)]
pub struct ReadManifest {
    pub upload: UploadRef,
    pub hash: ManifestHash,
}

impl DiskCall for ReadManifest {
    const METHOD: &str = "read.manifest";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Bytes;
}

/// The reply is one frame: a [`DiskOutcome`] and the bytes. Ending the stream cancels the read.
#[derive(Serialize, Deserialize)]
pub struct ReadShard {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub range: Range<u64>,
    pub class: IoClass,
}

impl StreamCall for ReadShard {
    const METHOD: &str = "read.shard";
    const ALLOWS_CATCHING_UP: bool = true;
}

/// [`ReadShard`] in [`IoClass::Replication`].
#[derive(Serialize, Deserialize)]
pub struct ReadShardForCopy {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub range: Range<u64>,
}

impl StreamCall for ReadShardForCopy {
    const METHOD: &str = "read.shard_for_copy";
    const ALLOWS_CATCHING_UP: bool = true;
}
