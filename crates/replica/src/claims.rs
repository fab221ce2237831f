//! The disk's side of restoring the forwards and claims of a lost set.

use std::sync::Arc;

use barrow_consensus::Ballot;
use barrow_disk::{DiskError, DiskResult, DiskState};
use barrow_protocol::messages::{DiskScan, MergeMember, RestoreRegisters, ScanClaims};
use barrow_protocol::selection::Selection;
use barrow_types::SET_SIZE;

use crate::catch_up::transfer::Source;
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

impl DiskHandler<MergeMember> for Replica {
    async fn handle_call(self: &Arc<Self>, MergeMember(peer): MergeMember) -> DiskResult<()> {
        if peer >= SET_SIZE {
            return Err(DiskError::InvalidArgument(format!("a set has no member {peer}")));
        }
        self.compare_with_peer(Source::ForReset(peer)).await.map_err(|error| {
            tracing::warn!(disk = self.get_name(), peer, %error, "cannot merge a disk for a reset");
            DiskError::NotServing(DiskState::Blank)
        })
    }
}

impl DiskHandler<RestoreRegisters> for Replica {
    async fn handle_call(self: &Arc<Self>, call: RestoreRegisters) -> DiskResult<Ballot> {
        let registers = self.disk.get_registers();
        if !registers.is_blank() || self.disk.get_incarnation() != call.incarnation {
            let reason =
                "only a blank disk that has stayed open during the reset restores registers";
            return Err(DiskError::InvalidArgument(reason.into()));
        }
        let ids = call.states.iter().map(|&(id, _)| id).collect();
        registers.merge_copies(call.states).await?;
        let states = registers.read_copies(ids, usize::MAX).await?;
        Ok(states.iter().map(|(_, state)| state.promised).max().unwrap_or_default())
    }
}
