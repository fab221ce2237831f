//! Reads the disks of retired sets. No call changes such a disk.

use std::ops::Range;
use std::time::Duration;

use barrow_consensus::{AcceptorState, StartVector};
use barrow_disk_types::{DiskResult, Inventory};
use barrow_types::{
    DiskId, Incarnation, ManifestHash, MemberIndex, MoveEpoch, NodeId, PartInfo, RegisterId,
    SetGeneration, SetId, UploadRef,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::listing::DiskScan;
use crate::envelope::{DiskCall, NodeCall};

/// The first call to a disk verifies its whole register database.
const OLD_DISK_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OldVolume {
    /// The node's configured disk with this index.
    Position(u16),
    /// Any other directory of the node.
    Path(String),
}

/// The files of one former member of a set.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OldDisk {
    pub set: SetId,
    /// [`SetGeneration::INVALID`] if the disk has lost its label. Only its shards are then used.
    pub generation: SetGeneration,
    pub member: MemberIndex,
    pub incarnation: Incarnation,
    pub volume: OldVolume,
    /// Relative to the root of `volume`.
    pub directory: String,
    pub node: NodeId,
}

impl OldDisk {
    pub fn has_known_generation(&self) -> bool {
        self.generation != SetGeneration::INVALID
    }

    /// Returns `None` for a directory that is no configured disk.
    pub fn get_position(&self) -> Option<DiskId> {
        let OldVolume::Position(index) = self.volume else { return None };
        Some(DiskId { node: self.node, index })
    }
}

/// Lists the old disks in `volume`. A path that does not exist has none.
#[derive(Serialize, Deserialize)]
pub struct FindOldDisks(pub OldVolume);

impl NodeCall for FindOldDisks {
    const METHOD: &str = "salvage.find_disks";
    type Reply = DiskResult<Vec<OldDisk>>;
}

/// Like [`FindOldDisks`], but a disk may also be from another cluster. Its `set` is then a set of that.
#[derive(Serialize, Deserialize)]
pub struct FindDisksOfAnyCluster(pub OldVolume);

impl NodeCall for FindDisksOfAnyCluster {
    const METHOD: &str = "salvage.find_disks_of_any_cluster";
    type Reply = DiskResult<Vec<OldDisk>>;
}

#[derive(Serialize, Deserialize)]
pub struct ScanOldIndex {
    pub disk: OldDisk,
    pub prefix: Bytes,
    pub start: Bytes,
    pub limit: usize,
}

impl NodeCall for ScanOldIndex {
    const METHOD: &str = "salvage.scan_index";
    const TIMEOUT: Duration = OLD_DISK_TIMEOUT;
    type Reply = DiskResult<DiskScan>;
}

/// Returns the starts that the disk knows, or `None` if its database has only part of the registers
/// that its member has accepted.
#[derive(Serialize, Deserialize)]
pub struct CheckOldDatabase(pub OldDisk);

impl NodeCall for CheckOldDatabase {
    const METHOD: &str = "salvage.check_database";
    const TIMEOUT: Duration = OLD_DISK_TIMEOUT;
    type Reply = DiskResult<Option<StartVector>>;
}

/// Returns one state for each id.
#[derive(Serialize, Deserialize)]
pub struct ReadOldRegisters {
    pub disk: OldDisk,
    pub ids: Vec<RegisterId>,
}

impl NodeCall for ReadOldRegisters {
    const METHOD: &str = "salvage.read_registers";
    const TIMEOUT: Duration = OLD_DISK_TIMEOUT;
    type Reply = DiskResult<Vec<AcceptorState>>;
}

/// Returns the starts of the source of the move `epoch`, and a page of its registers after `after`. An
/// empty page is the last. Fails unless `disk` had caught up, and can never vote again.
#[derive(Serialize, Deserialize)]
pub struct ReadVacatedRegisters {
    pub disk: OldDisk,
    pub epoch: MoveEpoch,
    pub after: Option<RegisterId>,
}

impl NodeCall for ReadVacatedRegisters {
    const METHOD: &str = "moves.read_vacated_registers";
    const TIMEOUT: Duration = OLD_DISK_TIMEOUT;
    type Reply = DiskResult<(StartVector, Vec<(RegisterId, AcceptorState)>)>;
}

#[derive(Serialize, Deserialize)]
pub struct ListOldFiles {
    pub disk: OldDisk,
    pub upload: UploadRef,
}

impl NodeCall for ListOldFiles {
    const METHOD: &str = "salvage.list_files";
    const TIMEOUT: Duration = OLD_DISK_TIMEOUT;
    type Reply = DiskResult<Inventory>;
}

#[derive(Serialize, Deserialize)]
pub struct ReadOldManifest {
    pub disk: OldDisk,
    pub upload: UploadRef,
    pub hash: ManifestHash,
}

impl NodeCall for ReadOldManifest {
    const METHOD: &str = "salvage.read_manifest";
    const TIMEOUT: Duration = OLD_DISK_TIMEOUT;
    type Reply = DiskResult<Bytes>;
}

/// The caller verifies the block checksums.
#[derive(Serialize, Deserialize)]
pub struct ReadOldShard {
    pub disk: OldDisk,
    pub upload: UploadRef,
    pub part: PartInfo,
    pub range: Range<u64>,
}

impl NodeCall for ReadOldShard {
    const METHOD: &str = "salvage.read_shard";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Reply = DiskResult<Bytes>;
}

/// Commits the shard that a survivor keeps in its retired `directory`. That takes no space.
#[derive(Serialize, Deserialize)]
pub struct LinkRetiredShard {
    pub directory: String,
    pub upload: UploadRef,
    pub part: PartInfo,
}

impl DiskCall for LinkRetiredShard {
    const METHOD: &str = "salvage.link_shard";
    type Reply = ();
}
