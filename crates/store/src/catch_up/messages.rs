//! What a disk asks its peers. A peer answers while it catches up, but never while it is blank.

use barrow_consensus::{AcceptorState, StartVector};
use barrow_disk::registers::{DigestGroup, Digests, RegisterVersion};
use barrow_disk::{DiskError, DiskResult, DiskState, Inventory};
use barrow_types::{RegisterId, UploadRef};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::listing::list_open_uploads;
use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;

/// A full page of [`ListVersions`] means that more may follow.
pub(super) const VERSION_PAGE_SIZE: usize = 1024;
/// Bytes of register bodies per reply, small enough not to delay other calls on the connection.
const COPY_PAGE_SIZE: usize = 256 << 10;

/// Runs `read` unless the disk is blank. It checks before and after, because a disk can finish its
/// catch-up, or lose a corrupt database, in between.
async fn read_unless_blank<T>(
    disk: &LocalDisk,
    read: impl Future<Output = DiskResult<T>>,
) -> DiskResult<T> {
    let check_data = || match disk.get_registers().is_blank() {
        true => Err(DiskError::NotServing(DiskState::CatchingUp)),
        false => Ok(()),
    };
    check_data()?;
    let reply = read.await?;
    check_data().map(|()| reply)
}

/// Stores these start numbers on the peer, and then summarizes its registers.
#[derive(Serialize, Deserialize)]
pub(super) struct ExchangeStarts(pub StartVector);

#[derive(Serialize, Deserialize)]
pub(super) struct PeerSummary {
    pub starts: StartVector,
    pub group_digests: Digests,
}

impl DiskCall for ExchangeStarts {
    const METHOD: &str = "catch_up.exchange_starts";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = PeerSummary;

    async fn execute(self, _store: &Store, disk: &LocalDisk) -> DiskResult<PeerSummary> {
        let exchange = async {
            let starts = disk.get_registers().merge_starts(self.0).await?;
            Ok(PeerSummary { starts, group_digests: disk.get_registers().get_group_digests() })
        };
        read_unless_blank(disk, exchange).await
    }
}

/// Lists the peer's registers in those ranges of `group` that differ from `range_digests`.
#[derive(Serialize, Deserialize)]
pub(super) struct ListVersions {
    pub group: DigestGroup,
    pub range_digests: Digests,
    pub after: Option<RegisterId>,
}

impl DiskCall for ListVersions {
    const METHOD: &str = "catch_up.list_versions";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Vec<(RegisterId, RegisterVersion)>;

    async fn execute(self, _store: &Store, disk: &LocalDisk) -> DiskResult<Self::Reply> {
        let Self { group, range_digests, after } = self;
        let registers = disk.get_registers();
        let page = registers.list_versions(group, &range_digests, after, VERSION_PAGE_SIZE);
        read_unless_blank(disk, page).await
    }
}

/// Reads a non-empty prefix of these registers.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadCopies(pub Vec<RegisterId>);

impl DiskCall for ReadCopies {
    const METHOD: &str = "catch_up.read_copies";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Vec<(RegisterId, AcceptorState)>;

    async fn execute(self, _store: &Store, disk: &LocalDisk) -> DiskResult<Self::Reply> {
        read_unless_blank(disk, disk.get_registers().read_copies(self.0, COPY_PAGE_SIZE)).await
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListOpenUploads;

impl DiskCall for ListOpenUploads {
    const METHOD: &str = "catch_up.list_open_uploads";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Vec<UploadRef>;

    async fn execute(self, _store: &Store, disk: &LocalDisk) -> DiskResult<Self::Reply> {
        read_unless_blank(disk, list_open_uploads(disk.get_registers())).await
    }
}

/// Stores `starts` first, so that any commit that the inventory omits reveals them to its gateway.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadInventory {
    pub upload: UploadRef,
    pub starts: StartVector,
}

impl DiskCall for ReadInventory {
    const METHOD: &str = "catch_up.read_inventory";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = Inventory;

    async fn execute(self, _store: &Store, disk: &LocalDisk) -> DiskResult<Inventory> {
        let read = async {
            disk.get_registers().merge_starts(self.starts).await?;
            disk.get_inventory_for_catch_up(self.upload).await
        };
        read_unless_blank(disk, read).await
    }
}
