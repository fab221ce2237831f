//! What a disk asks its peers. A peer answers while it catches up, but not while it is blank.

use std::sync::Arc;

use barrow_consensus::{AcceptorState, StartVector};
use barrow_disk::registers::RegisterVersion;
use barrow_disk::{DiskError, DiskResult, DiskState, Inventory};
use barrow_protocol::messages::{
    ExchangeStarts, ListVersions, PeerSummary, ReadCopies, ReadInventoryForCatchUp, ReadStarts,
    ScanOpenUploads, VERSION_PAGE_SIZE,
};
use barrow_protocol::selection::Position;
use barrow_types::{Limit, RegisterId, UploadRef};

use crate::handler::DiskHandler;
use crate::index_scan::scan_open_uploads;
use crate::replica::Replica;

/// Bytes of register bodies or index rows per reply, small enough not to delay other calls.
const COPY_PAGE_SIZE: Limit<usize> = Limit::new(256 << 10, 256);

/// Runs `read` unless the disk is blank. It checks before and after, because a disk can finish its
/// catch-up, or lose a corrupt database, in between.
async fn read_unless_blank<T>(
    replica: &Replica,
    read: impl Future<Output = DiskResult<T>>,
) -> DiskResult<T> {
    let check_data = || match replica.disk.get_registers().is_blank() {
        true => Err(DiskError::NotServing(DiskState::CatchingUp)),
        false => Ok(()),
    };
    check_data()?;
    let reply = read.await?;
    check_data().map(|()| reply)
}

impl DiskHandler<ExchangeStarts> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ExchangeStarts) -> DiskResult<PeerSummary> {
        if !read_unless_blank(self, self.is_identity_confirmed()).await? {
            return Err(DiskError::NotServing(DiskState::CatchingUp));
        }
        let read = async {
            let registers = self.disk.get_registers();
            self.prepare_for_starts(&call.0).await?;
            let starts = match registers.merge_starts(call.0).await {
                // The reply shows what is stored.
                Err(error) if error.is_write_refusal() => {
                    registers.merge_starts(Default::default()).await?
                }
                result => result?,
            };
            Ok(PeerSummary { starts, group_digests: registers.get_group_digests() })
        };
        read_unless_blank(self, read).await
    }
}

impl DiskHandler<ReadStarts> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ReadStarts) -> DiskResult<StartVector> {
        read_unless_blank(self, self.disk.get_registers().merge_starts(Default::default())).await
    }
}

impl DiskHandler<ListVersions> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ListVersions,
    ) -> DiskResult<Vec<(RegisterId, RegisterVersion)>> {
        let read = async {
            let ListVersions { group, range_digests, after } = call;
            let registers = self.disk.get_registers();
            registers.list_versions(group, &range_digests, after, VERSION_PAGE_SIZE.get()).await
        };
        read_unless_blank(self, read).await
    }
}

impl DiskHandler<ReadCopies> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ReadCopies,
    ) -> DiskResult<Vec<(RegisterId, AcceptorState)>> {
        let read =
            async { self.disk.get_registers().read_copies(call.0, COPY_PAGE_SIZE.get()).await };
        read_unless_blank(self, read).await
    }
}

impl DiskHandler<ScanOpenUploads> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ScanOpenUploads,
    ) -> DiskResult<(Vec<UploadRef>, Position)> {
        let scan = scan_open_uploads(self.disk.get_registers(), call.0, COPY_PAGE_SIZE.get());
        read_unless_blank(self, scan).await
    }
}

impl DiskHandler<ReadInventoryForCatchUp> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadInventoryForCatchUp) -> DiskResult<Inventory> {
        let read = async {
            self.prepare_for_starts(&call.starts).await?;
            self.disk.get_registers().merge_starts(call.starts).await?;
            self.disk.get_inventory_for_catch_up(call.upload).await
        };
        read_unless_blank(self, read).await
    }
}
