//! Flushes the updates of versions that a gateway has committed on a key and then abandoned.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::records::UNFLUSHED_SCOPE;
use barrow_protocol::selection::Selection;
use barrow_replica::scan_names;
use barrow_types::RegisterId;
use bytes::Bytes;
use tokio::time::sleep;

use super::SweepError;
use crate::maintained::MaintainedReplica;

/// Repair does not know a noncurrent version until it is flushed, so this is short.
const FLUSH_INTERVAL: Duration = Duration::from_secs(3);

/// A key's register and the encoded revision of its oldest update.
type Unflushed = BTreeSet<(RegisterId, Bytes)>;

impl MaintainedReplica {
    pub(crate) async fn run_flushes(self: Arc<Self>) {
        let (worker, mut previous) = (self.workers.register_worker("flush"), Unflushed::new());
        loop {
            sleep(FLUSH_INTERVAL + self.environment.generate_jitter(FLUSH_INTERVAL)).await;
            if self.is_serving() {
                worker.record_run(self.flush_abandoned_updates(&mut previous).await);
            }
        }
    }

    pub(crate) async fn list_unflushed(&self) -> DiskResult<Unflushed> {
        let selection = Selection::new(UNFLUSHED_SCOPE, "");
        let registers = self.disk.get_registers();
        if !registers.may_have_index_rows(selection.prefix.clone()).await? {
            return Ok(Unflushed::new());
        }
        let scan = scan_names(registers, &selection, selection.prefix.clone(), usize::MAX).await?;
        Ok(scan.rows.into_iter().map(|row| (row.register, row.summary)).collect())
    }

    /// An update is abandoned if the `previous` scan found it too.
    async fn flush_abandoned_updates(&self, previous: &mut Unflushed) -> Result<(), SweepError> {
        let earlier = std::mem::replace(previous, self.list_unflushed().await?);
        for &(register, _) in earlier.intersection(previous) {
            self.set.flush_key_record(register).await?;
        }
        Ok(())
    }
}
