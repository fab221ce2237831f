//! What a disk asks its peers. A peer answers while it catches up, but not while it is blank.

use barrow_consensus::{AcceptorState, StartVector};
use barrow_disk_types::{DigestGroup, Digests, Inventory, RegisterVersion};
use barrow_types::{Limit, RegisterId, UploadRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::DiskCall;
use crate::selection::Position;

/// A full page of [`ListVersions`] means that more may follow.
pub const VERSION_PAGE_SIZE: Limit<usize> = Limit::new(1024, 1);

/// Stores these start numbers on the peer, and then summarizes its registers.
#[derive(Serialize, Deserialize)]
pub struct ExchangeStarts(pub StartVector);

#[derive(Serialize, Deserialize)]
pub struct PeerSummary {
    pub starts: StartVector,
    pub group_digests: Digests,
}

impl DiskCall for ExchangeStarts {
    const METHOD: &str = "catch_up.exchange_starts";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = PeerSummary;
}

/// Reads the peer's start numbers, even if its registers may be from another history of the set.
#[derive(Serialize, Deserialize)]
pub struct ReadStarts;

impl DiskCall for ReadStarts {
    const METHOD: &str = "catch_up.read_starts";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = StartVector;
}

/// Lists the peer's registers in those ranges of `group` that differ from `range_digests`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListVersions {
    pub group: DigestGroup,
    pub range_digests: Digests,
    pub after: Option<RegisterId>,
}

impl DiskCall for ListVersions {
    const METHOD: &str = "catch_up.list_versions";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Vec<(RegisterId, RegisterVersion)>;
}

/// Reads a non-empty prefix of these registers.
#[derive(Serialize, Deserialize)]
pub struct ReadCopies(pub Vec<RegisterId>);

impl DiskCall for ReadCopies {
    const METHOD: &str = "catch_up.read_copies";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Vec<(RegisterId, AcceptorState)>;
}

/// Lists the open uploads from this index key on.
#[derive(Serialize, Deserialize)]
pub struct ScanOpenUploads(pub Bytes);

impl DiskCall for ScanOpenUploads {
    const METHOD: &str = "catch_up.scan_open_uploads";
    const ALLOWS_CATCHING_UP: bool = true;
    /// One page, and the start of the next.
    type Reply = (Vec<UploadRef>, Position);
}

/// Stores `starts` first, so that any commit that the inventory omits reveals them to its gateway.
#[derive(Serialize, Deserialize)]
pub struct ReadInventoryForCatchUp {
    pub upload: UploadRef,
    pub starts: StartVector,
}

impl DiskCall for ReadInventoryForCatchUp {
    const METHOD: &str = "catch_up.read_inventory";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Inventory;
}
