//! Checks of a disk and of the files on it.

use std::time::Duration;

use barrow_disk_types::STALL_THRESHOLD;
use barrow_types::{ManifestHash, PartInfo, SET_SIZE, Timestamp, UploadRef};
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, NodeCall};
use crate::records::ClockRecord;

/// Fails if the disk's latest write probe has failed, for another reason than a lack of space.
#[derive(Serialize, Deserialize)]
pub struct CheckWrites;

impl DiskCall for CheckWrites {
    const METHOD: &str = "disk.check_writes";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = ();
}

/// Asks only for the report that comes with every reply.
#[derive(Serialize, Deserialize)]
pub struct Ping;

impl DiskCall for Ping {
    const METHOD: &str = "disk.ping";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();
}

/// Asks for the wall clock of the disk's node.
#[derive(Serialize, Deserialize)]
pub struct ReadClock;

impl DiskCall for ReadClock {
    const METHOD: &str = "disk.read_clock";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Timestamp;
}

/// Asks for the wall clock of a node that need not share a set with the caller.
#[derive(Serialize, Deserialize)]
pub struct ReadNodeClock;

impl NodeCall for ReadNodeClock {
    const METHOD: &str = "node.read_clock";
    type Reply = Timestamp;
}

/// Asks for the latest time on which the node has seen most clocks agree, advanced by its monotonic
/// clock, or else for its wall clock.
#[derive(Serialize, Deserialize)]
pub struct ReadAgreedTime;

impl NodeCall for ReadAgreedTime {
    const METHOD: &str = "node.read_agreed_time";
    type Reply = Timestamp;
}

/// Asks for the set's counted time as the disk's node has it in memory.
#[derive(Serialize, Deserialize)]
pub struct ReadCountedTime;

impl DiskCall for ReadCountedTime {
    const METHOD: &str = "disk.read_counted_time";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ClockRecord;
}

/// Replies whether the shard is present and intact.
#[derive(Serialize, Deserialize)]
pub struct VerifyShard {
    pub upload: UploadRef,
    pub part: PartInfo,
}

impl DiskCall for VerifyShard {
    const METHOD: &str = "shard.verify";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Reply = bool;
}

/// Tells a disk that blocks of its shard have failed their checksums. It replies before it checks.
#[derive(Serialize, Deserialize)]
pub struct ReportCorruptShard {
    pub upload: UploadRef,
    pub part: PartInfo,
}

impl DiskCall for ReportCorruptShard {
    const METHOD: &str = "shard.report_corrupt";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();
}

/// Tells a disk whether the shards of `part` have given its digest.
#[derive(Serialize, Deserialize)]
pub struct RecordDecoding {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub is_undecodable: bool,
}

impl DiskCall for RecordDecoding {
    const METHOD: &str = "shard.record_decoding";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();
}

/// Asks for the fingerprints that the disk's last scrub computed for an object, by shard index.
#[derive(Serialize, Deserialize)]
pub struct ReadFingerprints(pub UploadRef);

impl DiskCall for ReadFingerprints {
    const METHOD: &str = "scrub.read_keyed_fingerprints";
    type Reply = Option<[u64; SET_SIZE]>;
}

/// Fails unless the manifest is present and intact.
#[derive(Serialize, Deserialize)]
pub struct VerifyManifest {
    pub upload: UploadRef,
    pub hash: ManifestHash,
}

impl DiskCall for VerifyManifest {
    const METHOD: &str = "manifest.verify";
    type Reply = ();
}

/// Fails if the disk cannot read its copy of the upload's register. For an inline object, it reads
/// the whole database from the device.
#[derive(Serialize, Deserialize)]
pub struct VerifyRegister {
    pub upload: UploadRef,
}

impl DiskCall for VerifyRegister {
    const METHOD: &str = "register.verify";
    const TIMEOUT: Duration = VerifyShard::TIMEOUT;
    type Reply = ();
}
