//! Exports the summary of a set as metrics. Its coordinator does that, so that the sum over all
//! nodes counts each object once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::messages::SummarizeSet;
use barrow_protocol::records::{TargetKind, TargetName};
use barrow_protocol::reports::{DeliveryBacklog, SetStatus};
use barrow_protocol::usage::Usage;
use barrow_set_client::Worker;
use barrow_types::{MemberSet, SetId};
use metrics::gauge;
use tokio::time::sleep;

use crate::maintained::MaintainedReplica;

const INTERVAL: Duration = Duration::from_secs(15);

/// Resets the gauges of a set when it is dropped, also with the task of a disk that is closed.
struct ExportedSet {
    set: SetId,
    /// The targets whose backlog has series.
    targets: BTreeSet<TargetName>,
}

impl ExportedSet {
    fn export_status(&mut self, status: &SetStatus) {
        export_set(status);
        self.targets.extend(status.delivery_backlogs.iter().map(|it| it.target.clone()));
        for target in &self.targets {
            let backlog = status.delivery_backlogs.iter().find(|it| it.target == *target);
            let get_value = |field: fn(&DeliveryBacklog) -> u64| backlog.map_or(0, field) as f64;
            let labels = [("set", self.set.0.to_string()), ("target", target.name.clone())];
            let (size, age) = match target.kind {
                TargetKind::Webhook => (
                    gauge!("barrow_events_backlog", &labels),
                    gauge!("barrow_events_backlog_age_seconds", &labels),
                ),
                TargetKind::Remote => (
                    gauge!("barrow_replication_backlog_bytes", &labels),
                    gauge!("barrow_replication_backlog_age_seconds", &labels),
                ),
            };
            size.set(get_value(|it| it.event_count + it.bytes));
            age.set(get_value(|it| it.age_seconds));
        }
    }
}

impl Drop for ExportedSet {
    fn drop(&mut self) {
        self.export_status(&SetStatus { set: self.set.0, ..SetStatus::default() });
    }
}

pub(crate) async fn export_set_gauges(replica: Arc<MaintainedReplica>) {
    let (worker, mut exported) = (replica.workers.register_worker("set-gauges"), None);
    loop {
        sleep(INTERVAL / 2 + replica.environment.generate_jitter(INTERVAL)).await;
        match worker.track_run(summarize_if_coordinator(&replica, &worker)).await.flatten() {
            Some(status) => {
                let create_set = || ExportedSet { set: replica.set.id, targets: BTreeSet::new() };
                exported.get_or_insert_with(create_set).export_status(&status);
            }
            None => exported = None,
        }
    }
}

async fn summarize_if_coordinator(
    replica: &MaintainedReplica,
    worker: &Worker,
) -> Result<Option<SetStatus>, String> {
    if !replica.is_serving() || !replica.set.is_coordinator(replica.member, worker).await {
        return Ok(None);
    }
    let summary = replica.summarize_set(SummarizeSet { members: MemberSet::ALL, barrier: None });
    match summary.await.map_err(|error| error.to_string())? {
        _ if replica.set.has_better_connected_member(worker).await => Ok(None),
        summary if summary.is_view_complete => Ok(Some(summary.status)),
        _ => Err("the disk cannot bring its index up to date".to_owned()),
    }
}

fn export_set(status: &SetStatus) {
    // These metrics need no signature, so they name no bucket.
    let mut usage = Usage::default();
    status.buckets.values().for_each(|&bucket| usage += bucket);
    for (versions, totals) in usage.list_totals() {
        let labels = [("set", status.set.to_string()), ("versions", versions.to_owned())];
        gauge!("barrow_stored_bytes", &labels).set(totals.bytes as f64);
    }
    gauge!("barrow_objects_in_progress", "set" => status.set.to_string())
        .set(status.objects_in_progress as f64);
    for (holder_count, object_count) in status.objects_by_live_holders.into_iter().enumerate() {
        let labels = [("set", status.set.to_string()), ("live_holders", holder_count.to_string())];
        gauge!("barrow_objects", &labels).set(object_count as f64);
        gauge!("barrow_uploads", &labels).set(status.uploads.by_live_holders[holder_count] as f64);
    }
}
