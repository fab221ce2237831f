//! Follows the passes that `barrow admin scrub --wait` has requested.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use barrow_protocol::reports::{DiskStatus, SCRUB_WORKER};

/// How long a disk may be unable to scrub. It covers the restart of a node.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// Bounds the passes of a disk that keeps restarting or skipping files.
const MAX_REQUEST_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PassState {
    NeedsRequest,
    Pending,
    Verified,
    Abandoned,
}

struct DiskPass {
    state: PassState,
    /// The passes that may have started before the command. `None` until the disk was seen working.
    earlier_passes: Option<[Option<u64>; 2]>,
    request_count: usize,
    last_working_at: Instant,
}

/// By disk id.
#[derive(Default)]
pub struct PassTracker(BTreeMap<String, DiskPass>);

impl PassTracker {
    /// The caller must request a pass after [`PassState::NeedsRequest`].
    pub fn update_state(&mut self, disk: &DiskStatus) -> PassState {
        let pass = self.0.entry(disk.id.clone()).or_insert_with(|| DiskPass {
            state: PassState::Pending,
            earlier_passes: None,
            request_count: 0,
            last_working_at: Instant::now(),
        });
        if pass.state != PassState::Verified {
            pass.state = pass.compute_state(disk);
            pass.request_count += usize::from(pass.state == PassState::NeedsRequest);
        }
        pass.state
    }

    pub fn list_unverified_disks(&self) -> Vec<String> {
        let unverified = self.0.iter().filter(|(_, pass)| pass.state != PassState::Verified);
        unverified.map(|(id, _)| id.clone()).collect()
    }
}

impl DiskPass {
    fn compute_state(&mut self, disk: &DiskStatus) -> PassState {
        if !disk.can_run_worker(SCRUB_WORKER) {
            let has_timed_out = self.last_working_at.elapsed() > OUTAGE_TIMEOUT;
            return if has_timed_out { PassState::Abandoned } else { PassState::Pending };
        }
        self.last_working_at = Instant::now();
        let scrub = disk.scrub;
        let earlier = *self.earlier_passes.get_or_insert([scrub.started_pass, scrub.verified_pass]);
        let is_new = |pass: Option<u64>| pass.is_some() && !earlier.contains(&pass);
        let is_running = scrub.is_requested || (scrub.is_running && is_new(scrub.started_pass));
        if is_new(scrub.verified_pass) {
            PassState::Verified
        } else if is_running && self.request_count > 0 {
            PassState::Pending
        } else if self.request_count < MAX_REQUEST_COUNT {
            PassState::NeedsRequest
        } else {
            PassState::Abandoned
        }
    }
}
