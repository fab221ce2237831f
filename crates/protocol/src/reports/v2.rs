//! The status messages of cluster version 2, frozen. They serve a rolling upgrade, and
//! [`convert_report`](super::convert_report) translates their replies.

use std::time::Duration;

use barrow_disk::{DiskState, STALL_THRESHOLD};
use barrow_types::{MemberSet, RegisterId};
use serde::{Deserialize, Serialize};

use super::{DegradedObject, DegradedUpload, Health, HolderHistogram};
use crate::envelope::{DiskCall, NodeCall};
use crate::messages;
use crate::usage::BucketUsages;

#[derive(Serialize, Deserialize)]
pub struct ListDiskStatuses;

impl NodeCall for ListDiskStatuses {
    const METHOD: &str = "status.disks";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = Vec<DiskStatus>;
}

#[derive(Serialize, Deserialize)]
pub struct SummarizeSet {
    pub members: MemberSet,
}

impl DiskCall for SummarizeSet {
    const METHOD: &str = "status.summarize_set";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = SetStatus;
}

#[derive(Serialize, Deserialize)]
pub struct AssessStop {
    pub members: MemberSet,
    pub stopping: MemberSet,
}

#[derive(Serialize, Deserialize)]
pub struct StopImpact {
    audited_count: usize,
    has_pending_checks: bool,
    object_count: usize,
    upload_count: usize,
}

impl DiskCall for AssessStop {
    const METHOD: &str = "status.assess_stop";
    type Reply = StopImpact;
}

#[derive(Serialize, Deserialize)]
pub struct ListMissingHolders {
    pub after: Option<RegisterId>,
}

#[derive(Serialize, Deserialize)]
pub struct MissingHoldersPage {
    is_audited: bool,
    has_pending_checks: bool,
    missing_holders: Vec<(RegisterId, MissingHolders)>,
}

#[derive(Serialize, Deserialize)]
struct MissingHolders {
    lacking: MemberSet,
    repair_error: Option<String>,
}

impl DiskCall for ListMissingHolders {
    const METHOD: &str = "repair.list_missing_holders";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = MissingHoldersPage;
}

impl From<messages::MissingHoldersPage> for MissingHoldersPage {
    fn from(page: messages::MissingHoldersPage) -> Self {
        let entries = page.missing_holders.into_iter().map(|(register, missing)| {
            let messages::MissingHolders { lacking, repair_error, .. } = missing;
            (register, MissingHolders { lacking, repair_error })
        });
        Self {
            is_audited: page.is_audited,
            has_pending_checks: page.has_pending_checks,
            missing_holders: entries.collect(),
        }
    }
}

/// A disk of version 2 confirms only the records that it has, and tells no ages.
impl From<MissingHoldersPage> for messages::MissingHoldersPage {
    fn from(page: MissingHoldersPage) -> Self {
        let entries = page.missing_holders.into_iter().map(|(register, missing)| {
            let MissingHolders { lacking, repair_error } = missing;
            let overdue = messages::MissingHolders { is_overdue: true, ..Default::default() };
            (register, messages::MissingHolders { lacking, repair_error, ..overdue })
        });
        Self {
            is_audited: page.is_audited,
            has_finished_pass: page.is_audited,
            has_pending_checks: page.has_pending_checks,
            is_confirmed: !page.has_pending_checks,
            is_behind: false,
            missing_holders: entries.collect(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct DiskStatus {
    id: String,
    path: Option<String>,
    set: u32,
    state: DiskState,
    error: Option<String>,
    is_slow: bool,
    is_stalled: bool,
    is_full: bool,
    has_injected_faults: bool,
    lagging_registers: usize,
    total_bytes: u64,
    available_bytes: u64,
    backlog_bytes: u64,
    write_bytes_per_second: Option<u64>,
    read_bytes_per_second: Option<u64>,
    repair: RepairStatus,
    scrub: ScrubStatus,
    workers: Vec<WorkerStatus>,
}

#[derive(Serialize, Deserialize)]
struct RepairStatus {
    is_auditing: bool,
    pending_objects: u64,
    pending_bytes: u64,
    repaired_bytes: u64,
    bytes_per_second: u64,
    remaining_seconds: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct ScrubStatus {
    is_running: bool,
    completed_fraction: f64,
    completed_passes: u64,
    verified_bytes: u64,
    corrupt_shards: u64,
}

#[derive(Serialize, Deserialize)]
struct WorkerStatus {
    name: String,
    run_count: u64,
    seconds_since_last_run: Option<u64>,
    consecutive_failures: u32,
    is_failing: bool,
    last_error: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct SetStatus {
    set: u32,
    health: Health,
    has_answered: bool,
    disks: Vec<String>,
    live_disk_count: usize,
    has_pending_checks: bool,
    object_count: u64,
    objects_by_live_holders: HolderHistogram,
    problem_object_count: u64,
    named_objects: Vec<DegradedObject>,
    failing_repair_count: u64,
    uploads: UploadStatus,
    load: LoadStatus,
    buckets: BucketUsages,
}

#[derive(Serialize, Deserialize)]
struct UploadStatus {
    by_live_holders: HolderHistogram,
    pending_count: u64,
    problem_count: u64,
    named: Vec<DegradedUpload>,
}

#[derive(Serialize, Deserialize)]
struct LoadStatus {
    active_uploads: u32,
    bytes_per_second: Option<u64>,
    free_bytes: u64,
    capacity_bytes: u64,
    is_full: bool,
}

#[cfg(test)]
mod tests {
    use barrow_types::SetId;

    use super::*;
    use crate::reports::{self, convert_report};

    /// Fails if a released field is removed, or a new one has no default.
    #[test]
    fn reports_convert_to_version_2_and_back() {
        let mut disk = reports::DiskStatus::new("node0/disk0", SetId(7), DiskState::Serving, None);
        disk.workers.push(reports::WorkerStatus::default());
        let disk: reports::DiskStatus = convert_report(&convert_report::<DiskStatus>(&disk));
        assert_eq!((disk.set, disk.workers.len()), (7, 1));

        let set = reports::SetStatus { set: 7, ..Default::default() };
        let set: reports::SetStatus = convert_report(&convert_report::<SetStatus>(&set));
        assert_eq!(set.set, 7);
    }
}
