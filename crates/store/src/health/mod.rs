//! Tells slow and failing disks from healthy ones.

use crate::CallError;
use crate::routing::Router;
use crate::{Store, StoreOptions};
use barrow_disk::DiskReport;
use barrow_types::{DiskId, MemberSet, SetId};

/// This node's current opinion of a set. It is advice: safety never depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct SetHealth {
    /// Members that work, but are far slower than their peers.
    pub slow: MemberSet,
    /// Members that are unreachable, stalled or failing.
    pub failed: MemberSet,
}

impl Store {
    pub fn get_set_health(&self, _set: SetId) -> SetHealth {
        SetHealth::default()
    }

    pub(crate) fn record_disk_report(&self, _disk: DiskId, _report: &DiskReport) {}

    pub(crate) fn record_disk_error(&self, _disk: DiskId, _error: &CallError) {}
}

pub(crate) struct State {}

impl State {
    pub(crate) fn new(_options: &StoreOptions) -> Self {
        Self {}
    }
}

pub(crate) fn add_routes(_router: &mut Router) {}

pub(crate) fn start_tasks(_store: &Store) {}
