//! Exports the state of this node and its disks as metrics.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::DiskState;
use barrow_protocol::reports::{DiskStatus, WorkerStatus};
use barrow_replica::DiskSlot;
use barrow_set_client::Cluster;
use barrow_types::SetId;
use metrics::gauge;
use tokio::time::sleep;

use crate::maintained::MaintainedReplica;
use crate::opening::get_disk_status;

const INTERVAL: Duration = Duration::from_secs(2);

pub async fn export_gauges(cluster: Arc<Cluster>, slots: Vec<Arc<DiskSlot<MaintainedReplica>>>) {
    let worker = cluster.workers.register_worker("gauges");
    let mut exported_sets = vec![None; slots.len()];
    loop {
        sleep(INTERVAL).await;
        for (slot, exported_set) in slots.iter().zip(&mut exported_sets) {
            export_disk(slot, exported_set);
        }
        gauge!("barrow_cluster_nodes").set(cluster.count_present_nodes() as f64);
        gauge!("barrow_node_failing_workers").set(count_failing(&cluster.workers.list_statuses()));
        worker.record_success();
    }
}

fn count_failing(workers: &[WorkerStatus]) -> f64 {
    workers.iter().filter(|worker| worker.has_problem()).count() as f64
}

/// `exported_set` is the set in the labels of the disk's current series.
fn export_disk(slot: &DiskSlot<MaintainedReplica>, exported_set: &mut Option<u32>) {
    let disk = get_disk_status(slot);
    let current_set = disk.as_ref().map(|disk| disk.set);
    if let Some(set) =
        std::mem::replace(exported_set, current_set).filter(|&set| Some(set) != current_set)
    {
        // A gauge cannot be removed, but the metrics endpoint omits one that is not a number.
        let vacated = DiskStatus::new(&slot.get_name(), SetId(set), DiskState::Failed, None);
        set_disk_gauges(&vacated, Duration::ZERO, |_| f64::NAN);
    }
    if let Some(disk) = disk {
        let scrub_lag = slot.get_opening().map(|replica| replica.scrubber.get_lag());
        set_disk_gauges(&disk, scrub_lag.unwrap_or_default(), |value| value);
    }
}

fn set_disk_gauges(disk: &DiskStatus, scrub_lag: Duration, convert_value: fn(f64) -> f64) {
    let labels = [("disk", disk.id.clone()), ("set", disk.set.to_string())];
    for (gauge, value) in [
        (gauge!("barrow_disk_live", &labels), f64::from(disk.is_working())),
        (gauge!("barrow_disk_failing_workers", &labels), count_failing(&disk.workers)),
        (gauge!("barrow_disk_behind", &labels), f64::from(disk.is_behind)),
        (gauge!("barrow_disk_unchecked", &labels), f64::from(disk.is_unchecked)),
        (gauge!("barrow_disk_slow", &labels), f64::from(disk.is_persistently_slow())),
        (gauge!("barrow_disk_full", &labels), f64::from(disk.is_full)),
        (gauge!("barrow_disk_total_bytes", &labels), disk.total_bytes as f64),
        (gauge!("barrow_disk_available_bytes", &labels), disk.available_bytes as f64),
        (gauge!("barrow_disk_backlog_bytes", &labels), disk.backlog_bytes as f64),
        (gauge!("barrow_repair_pending_objects", &labels), disk.repair.pending_objects as f64),
        (gauge!("barrow_repair_pending_bytes", &labels), disk.repair.pending_bytes as f64),
        (gauge!("barrow_scrub_lag_seconds", &labels), scrub_lag.as_secs_f64()),
    ] {
        gauge.set(convert_value(value));
    }
}
