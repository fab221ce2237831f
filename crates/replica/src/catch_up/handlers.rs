//! What a disk asks its peers. A peer answers while it catches up. While it is blank, it answers only
//! [`ResetRead`].

use std::sync::Arc;

use barrow_consensus::AcceptorState;
use barrow_disk::registers::RegisterVersion;
use barrow_disk::{DiskError, DiskResult, DiskState, Inventory};
use barrow_protocol::messages::{
    ExchangeStarts, ListOpenUploads, ListVersions, PeerSummary, ReadCopies,
    ReadInventoryForCatchUp, ResetRead, VERSION_PAGE_SIZE,
};
use barrow_types::{RegisterId, UploadRef};

use crate::handler::DiskHandler;
use crate::index_scan::list_open_uploads;
use crate::replica::Replica;

/// Bytes of register bodies per reply, small enough not to delay other calls on the connection.
const COPY_PAGE_SIZE: usize = 256 << 10;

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
        read_unless_blank(self, self.handle_call(ResetRead(call))).await
    }
}

impl DiskHandler<ListVersions> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ListVersions,
    ) -> DiskResult<Vec<(RegisterId, RegisterVersion)>> {
        read_unless_blank(self, self.handle_call(ResetRead(call))).await
    }
}

impl DiskHandler<ReadCopies> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ReadCopies,
    ) -> DiskResult<Vec<(RegisterId, AcceptorState)>> {
        read_unless_blank(self, self.handle_call(ResetRead(call))).await
    }
}

impl DiskHandler<ResetRead<ExchangeStarts>> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        ResetRead(call): ResetRead<ExchangeStarts>,
    ) -> DiskResult<PeerSummary> {
        let starts = self.disk.get_registers().merge_starts(call.0).await?;
        Ok(PeerSummary { starts, group_digests: self.disk.get_registers().get_group_digests() })
    }
}

impl DiskHandler<ResetRead<ListVersions>> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        ResetRead(call): ResetRead<ListVersions>,
    ) -> DiskResult<Vec<(RegisterId, RegisterVersion)>> {
        let ListVersions { group, range_digests, after } = call;
        let registers = self.disk.get_registers();
        registers.list_versions(group, &range_digests, after, VERSION_PAGE_SIZE).await
    }
}

impl DiskHandler<ResetRead<ReadCopies>> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        ResetRead(call): ResetRead<ReadCopies>,
    ) -> DiskResult<Vec<(RegisterId, AcceptorState)>> {
        self.disk.get_registers().read_copies(call.0, COPY_PAGE_SIZE).await
    }
}

impl DiskHandler<ListOpenUploads> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ListOpenUploads) -> DiskResult<Vec<UploadRef>> {
        read_unless_blank(self, list_open_uploads(self.disk.get_registers())).await
    }
}

impl DiskHandler<ReadInventoryForCatchUp> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadInventoryForCatchUp) -> DiskResult<Inventory> {
        let read = async {
            self.disk.get_registers().merge_starts(call.starts).await?;
            self.disk.get_inventory_for_catch_up(call.upload).await
        };
        read_unless_blank(self, read).await
    }
}
