//! Lists a disk's index rows with one prefix, such as its claims on the keys of another set.

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{DiskScan, ScanClaims};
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
