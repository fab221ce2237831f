//! Exports the state of this node's disks, and of their sets, as metrics.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::reports::SetStatus;
use barrow_protocol::usage::Usage;
use barrow_replica::DiskSlot;
use barrow_runtime::Environment;
use barrow_types::{MemberSet, SetId};
use futures::future::join_all;
use metrics::gauge;
use tokio::time::{sleep, timeout};

use crate::maintained::MaintainedReplica;
use crate::opening::get_disk_status;

const DISK_INTERVAL: Duration = Duration::from_secs(2);
const SET_INTERVAL: Duration = Duration::from_secs(15);

pub async fn export_gauges(environment: Environment, slots: Vec<Arc<DiskSlot<MaintainedReplica>>>) {
    let export_disks = async {
        loop {
            sleep(DISK_INTERVAL).await;
            slots.iter().for_each(|slot| export_disk(slot));
        }
    };
    tokio::join!(biased; export_disks, export_sets(&environment, &slots));
}

fn export_disk(slot: &DiskSlot<MaintainedReplica>) {
    let disk = get_disk_status(slot);
    let labels = [("disk", disk.id.clone()), ("set", disk.set.to_string())];
    let is_live = disk.is_working();
    gauge!("barrow_disk_live", &labels).set(f64::from(is_live));
    let failing_count = disk.workers.iter().filter(|worker| worker.is_failing).count();
    gauge!("barrow_disk_failing_workers", &labels).set(failing_count as f64);
    gauge!("barrow_disk_slow", &labels).set(f64::from(disk.is_slow));
    gauge!("barrow_disk_full", &labels).set(f64::from(disk.is_full));
    gauge!("barrow_disk_total_bytes", &labels).set(disk.total_bytes as f64);
    gauge!("barrow_disk_available_bytes", &labels).set(disk.available_bytes as f64);
    gauge!("barrow_disk_backlog_bytes", &labels).set(disk.backlog_bytes as f64);
    gauge!("barrow_repair_pending_objects", &labels).set(disk.repair.pending_objects as f64);
    gauge!("barrow_repair_pending_bytes", &labels).set(disk.repair.pending_bytes as f64);
    let scrub_lag = slot.get_opening().map(|replica| replica.scrubber.get_lag());
    gauge!("barrow_scrub_lag_seconds", &labels).set(scrub_lag.unwrap_or_default());
}

/// Each set is exported by its coordinator, so the sum over nodes counts each object once.
async fn export_sets(environment: &Environment, slots: &[Arc<DiskSlot<MaintainedReplica>>]) {
    let mut exported_sets = BTreeSet::new();
    loop {
        sleep(SET_INTERVAL / 2 + environment.generate_jitter(SET_INTERVAL)).await;
        let summaries = slots
            .iter()
            .filter_map(|slot| slot.get_opening())
            .filter(|replica| replica.is_serving())
            .map(|replica| timeout(SET_INTERVAL, summarize_if_coordinator(replica)));
        let summaries: Vec<_> = join_all(summaries).await.into_iter().flatten().flatten().collect();
        let sets: BTreeSet<_> = summaries.iter().map(|status| SetId(status.set)).collect();
        for &set in exported_sets.difference(&sets) {
            export_set(&SetStatus { set: set.0, ..SetStatus::default() });
        }
        summaries.iter().for_each(export_set);
        exported_sets = sets;
    }
}

async fn summarize_if_coordinator(replica: Arc<MaintainedReplica>) -> Option<SetStatus> {
    if !replica.set.is_coordinator(replica.member).await {
        return None;
    }
    replica.summarize_set(MemberSet::ALL).await.ok()
}

fn export_set(status: &SetStatus) {
    // These metrics need no signature, so they name no bucket.
    let mut usage = Usage::default();
    status.buckets.values().for_each(|&bucket| usage += bucket);
    for (versions, totals) in usage.list_totals() {
        let labels = [("set", status.set.to_string()), ("versions", versions.to_owned())];
        gauge!("barrow_stored_bytes", &labels).set(totals.bytes as f64);
    }
    for (holder_count, object_count) in status.objects_by_live_holders.into_iter().enumerate() {
        let labels = [("set", status.set.to_string()), ("live_holders", holder_count.to_string())];
        gauge!("barrow_objects", &labels).set(object_count as f64);
        gauge!("barrow_uploads", &labels).set(status.uploads.by_live_holders[holder_count] as f64);
    }
}
