//! The disk's side of restoring the forwards and claims of a lost set.

use std::sync::Arc;

use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::messages::{DiskScan, RestoreRegisters, ScanClaims};
use barrow_protocol::selection::Selection;

use crate::handler::DiskHandler;
use crate::index_scan::scan_names;
use crate::replica::Replica;

const CLAIM_PAGE_LENGTH: usize = 256;

impl DiskHandler<ScanClaims> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ScanClaims) -> DiskResult<DiskScan> {
        let selection = Selection::new(call.prefix, "");
        scan_names(self.disk.get_registers(), &selection, call.start, CLAIM_PAGE_LENGTH).await
    }
}

impl DiskHandler<RestoreRegisters> for Replica {
    async fn handle_call(self: &Arc<Self>, call: RestoreRegisters) -> DiskResult<()> {
        let registers = self.disk.get_registers();
        if !registers.is_blank() || self.disk.get_incarnation() != call.incarnation {
            let reason =
                "only a blank disk that has stayed open during the reset restores registers";
            return Err(DiskError::InvalidArgument(reason.into()));
        }
        registers.merge_copies(call.states).await
    }
}
