//! Measures the queues in one disk's index. The cost does not grow with their number.

use barrow_disk::DiskResult;
use barrow_protocol::records::{IndexedQueue, TargetKind};
use barrow_protocol::reports::DeliveryBacklog;
use barrow_protocol::selection::Selection;
use barrow_protocol::usage::list_queue_totals;
use barrow_replica::{Replica, scan_names};

/// Returns the backlog of each target that has one in the set of `replica`.
pub async fn read_backlogs(replica: &Replica) -> DiskResult<Vec<DeliveryBacklog>> {
    let (registers, mut backlogs) = (replica.disk.get_registers(), Vec::new());
    for (target, totals) in list_queue_totals(&registers.compute_index_totals(&[], &[])?) {
        let selection = Selection::new(target.format_scope(), "");
        let rows = scan_names(registers, &selection, selection.prefix.clone(), 1).await?.rows;
        let oldest = rows.first().and_then(|row| IndexedQueue::from_entry(&row.key, &row.summary));
        let age = oldest.map(|it| replica.environment.get_timestamp().duration_since(it.since));
        let (event_count, bytes) = match target.kind {
            TargetKind::Webhook => (totals.size, 0),
            TargetKind::Remote => (0, totals.size),
        };
        let (key_count, age_seconds) = (totals.entry_count, age.unwrap_or_default().as_secs());
        backlogs.push(DeliveryBacklog { target, key_count, event_count, bytes, age_seconds });
    }
    Ok(backlogs)
}
