//! The workers of an open disk, and its status.

use std::sync::Arc;

use barrow_disk::ServiceRate;
use barrow_protocol::reports::{DiskStatus, RepairStatus, SCRUB_WORKER, ScrubStatus};
use barrow_replica::{CATCH_UP_WORKER, ClosedDisk, DiskSlot, OpenMember, Replica};
use futures::FutureExt;
use futures::future::RemoteHandle;

use crate::backfill::run_backfill;
use crate::maintained::MaintainedReplica;
use crate::repair::run_repair;
use crate::scrub::run_scrub;
use crate::set_summary::gauges::export_set_gauges;

impl OpenMember for MaintainedReplica {
    fn get_replica(&self) -> &Arc<Replica> {
        &self.replica
    }

    fn start_workers(self: &Arc<Self>) -> Vec<RemoteHandle<()>> {
        vec![
            self.environment.spawn_scoped(run_repair(self.clone())),
            self.environment.spawn_scoped(run_backfill(self.clone())),
            self.environment.spawn_scoped(self.clone().run_confirmations()),
            self.environment.spawn_scoped(export_set_gauges(self.clone())),
            self.environment.spawn_scoped(run_scrub(self.clone())),
            self.environment.spawn_scoped(self.clone().run_decoding_checks()),
            self.environment.spawn_scoped(self.clone().run_sweeps()),
            self.environment.spawn_scoped(self.clone().run_flushes()),
            self.environment.spawn_scoped(self.clone().run_lifecycle()),
        ]
    }
}

/// Describes the disk of `slot`, without any I/O. Returns `None` if it has no member.
pub fn get_disk_status(slot: &DiskSlot<MaintainedReplica>) -> Option<DiskStatus> {
    let role = slot.get_role()?;
    let status = match slot.get_contents() {
        Ok(replica) => describe_open_disk(&replica),
        Err(ClosedDisk { state, reason, .. }) => {
            DiskStatus::new(&slot.get_name(), role.set, state, reason)
        }
    };
    let retired_sets = slot.list_retired_sets();
    Some(DiskStatus {
        path: slot.get_directory().map(str::to_owned),
        is_retired: slot.get_contents().is_err_and(|closed| closed.is_retired),
        has_retired_data: retired_sets.contains(&role.set.0),
        retired_sets,
        has_injected_faults: slot.get_io().get_faults() != Default::default(),
        has_recent_errors: slot.get_io().has_recent_error(),
        ..status
    })
}

fn describe_open_disk(replica: &MaintainedReplica) -> DiskStatus {
    let report = replica.disk.get_report();
    let get_value = |rate: ServiceRate| rate.bytes_per_second;
    let watch_error = replica.disk.describe_watch_error();
    let is_checking = !replica.repair_queue.has_finished_pass()
        || replica.workers.find_status(SCRUB_WORKER).is_some_and(|it| it.has_problem())
        || replica.disk.wait_until_failed_reads_checked().now_or_never().is_none();
    let hint_count = replica.hint_offers.lock().count_hints();
    DiskStatus {
        error: replica
            .disk
            .describe_fault()
            .or_else(|| replica.workers.get_current_error(CATCH_UP_WORKER)),
        lagging_registers: replica.get_lagging_register_count(),
        is_behind: replica.confirmation.is_overdue() || replica.lacks_markers(),
        is_unchecked: is_checking || watch_error.is_some(),
        is_only_unwatched: !is_checking && watch_error.is_some(),
        watch_error,
        has_unwatched_small_objects: replica.disk.has_unwatched_small_objects(),
        workers: replica.workers.list_statuses(),
        is_slow: report.is_slow,
        slow_seconds: replica.activity.get_slow_period_start().map(|time| time.elapsed().as_secs()),
        is_stalled: report.load.is_stalled(),
        is_full: report.is_full,
        serves_only_reads: replica.disk.serves_reads() && !replica.is_serving(),
        total_bytes: report.space.total_bytes,
        available_bytes: report.space.available_bytes,
        backlog_bytes: report.load.backlog_bytes,
        hint_count,
        write_bytes_per_second: report.load.write_rate.map(get_value),
        read_bytes_per_second: report.load.read_rate.map(get_value),
        repair: get_repair_status(replica, report.get_usable_space().total_bytes),
        scrub: ScrubStatus {
            corrupt_shards: replica.disk.get_corrupt_shard_count(),
            ..replica.scrubber.get_status()
        },
        ..DiskStatus::new(replica.get_name(), replica.set.id, report.state, None)
    }
}

fn get_repair_status(replica: &MaintainedReplica, capacity_bytes: u64) -> RepairStatus {
    let hint_bytes = replica.hint_offers.lock().count_hint_bytes();
    let status = RepairStatus {
        hint_bytes,
        rebuild_bytes_per_second: replica.rebuild_rate.compute_bytes_per_second(),
        hint_bytes_per_second: replica.hint_rate.compute_bytes_per_second(),
        ..replica.repair_queue.get_status(capacity_bytes)
    };
    status.with_estimate()
}
