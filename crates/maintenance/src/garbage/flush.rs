//! Flushes the updates of versions that a gateway has committed on a key and then abandoned.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_protocol::records::UNFLUSHED_SCOPE;
use barrow_protocol::selection::Selection;
use barrow_replica::scan_names;
use barrow_set_client::Worker;
use barrow_types::{Limit, RegisterId, mark_rare_branch};
use bytes::Bytes;

use super::SweepError;
use crate::maintained::MaintainedReplica;

const FLUSH_INTERVAL: Duration = Duration::from_secs(3);
/// A run ends after this many failures, because on a full set every flush fails.
const MAX_FAILURE_COUNT: Limit<usize> = Limit::new(64, 1);

/// A key's register and the encoded revision of its oldest update.
type Unflushed = BTreeSet<(RegisterId, Bytes)>;

impl MaintainedReplica {
    pub(crate) async fn run_flushes(self: Arc<Self>) {
        let (worker, mut previous) = (self.workers.register_worker("flush"), Unflushed::new());
        loop {
            let delay = FLUSH_INTERVAL + self.environment.generate_jitter(FLUSH_INTERVAL);
            self.environment.sleep_until_tick(delay).await;
            if self.is_serving() {
                worker.record_run(self.flush_abandoned_updates(&worker, &mut previous).await);
            }
        }
    }

    pub(crate) async fn list_unflushed(&self) -> DiskResult<Unflushed> {
        let selection = Selection::new(UNFLUSHED_SCOPE, "");
        let registers = self.disk.get_registers();
        let scan = scan_names(registers, &selection, selection.prefix.clone(), usize::MAX).await?;
        Ok(scan.rows.into_iter().map(|row| (row.register, row.summary)).collect())
    }

    /// An update is abandoned if the `previous` scan found it too.
    async fn flush_abandoned_updates(
        &self,
        worker: &Worker,
        previous: &mut Unflushed,
    ) -> Result<(), SweepError> {
        let earlier = std::mem::replace(previous, self.list_unflushed().await?);
        let mut registers: Vec<_> = earlier.intersection(previous).map(|&(id, _)| id).collect();
        // Each run starts elsewhere, so that keys whose flush keeps failing starve no others.
        let start_index = (self.environment.generate_u64() as usize).checked_rem(registers.len());
        registers.rotate_left(start_index.unwrap_or(0));
        let mut errors = Vec::new();
        for register in registers {
            mark_rare_branch!("a disk flushes an update that its gateway has abandoned");
            errors.extend(worker.track_step(self.set.flush_key_record(register)).await.err());
            if errors.len() >= MAX_FAILURE_COUNT.get() {
                break;
            }
        }
        errors.pop().map_or(Ok(()), |error| Err(error.into()))
    }
}
