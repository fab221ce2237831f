//! Exports the state of this node and its disks as metrics.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::reports::WorkerStatus;
use barrow_replica::DiskSlot;
use barrow_set_client::Cluster;
use metrics::gauge;
use tokio::time::sleep;

use crate::maintained::MaintainedReplica;
use crate::opening::get_disk_status;

const INTERVAL: Duration = Duration::from_secs(2);

pub async fn export_gauges(cluster: Arc<Cluster>, slots: Vec<Arc<DiskSlot<MaintainedReplica>>>) {
    let worker = cluster.workers.register_worker("gauges");
    loop {
        sleep(INTERVAL).await;
        slots.iter().for_each(|slot| export_disk(slot));
        gauge!("barrow_node_failing_workers").set(count_failing(&cluster.workers.list_statuses()));
        worker.record_success();
    }
}

fn count_failing(workers: &[WorkerStatus]) -> f64 {
    workers.iter().filter(|worker| worker.has_problem()).count() as f64
}

fn export_disk(slot: &DiskSlot<MaintainedReplica>) {
    let disk = get_disk_status(slot);
    let labels = [("disk", disk.id.clone()), ("set", disk.set.to_string())];
    let is_live = disk.is_working();
    gauge!("barrow_disk_live", &labels).set(f64::from(is_live));
    gauge!("barrow_disk_failing_workers", &labels).set(count_failing(&disk.workers));
    gauge!("barrow_disk_behind", &labels).set(f64::from(disk.is_behind));
    gauge!("barrow_disk_unchecked", &labels).set(f64::from(disk.is_unchecked));
    gauge!("barrow_disk_slow", &labels).set(f64::from(disk.is_persistently_slow()));
    gauge!("barrow_disk_full", &labels).set(f64::from(disk.is_full));
    gauge!("barrow_disk_total_bytes", &labels).set(disk.total_bytes as f64);
    gauge!("barrow_disk_available_bytes", &labels).set(disk.available_bytes as f64);
    gauge!("barrow_disk_backlog_bytes", &labels).set(disk.backlog_bytes as f64);
    gauge!("barrow_repair_pending_objects", &labels).set(disk.repair.pending_objects as f64);
    gauge!("barrow_repair_pending_bytes", &labels).set(disk.repair.pending_bytes as f64);
    let scrub_lag = slot.get_opening().map(|replica| replica.scrubber.get_lag());
    gauge!("barrow_scrub_lag_seconds", &labels).set(scrub_lag.unwrap_or_default());
}
