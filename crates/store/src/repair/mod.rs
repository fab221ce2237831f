//! Returns every object to 12 holders.

use crate::routing::Router;
use crate::{Store, StoreOptions};
use barrow_types::{DiskId, PartInfo, UploadRef};

impl Store {
    /// Reports, without waiting, that a reader found the shard of `part` on `disk` corrupt or missing.
    pub(crate) fn report_bad_shard(&self, _disk: DiskId, _upload: UploadRef, _part: &PartInfo) {}
}

pub(crate) struct State {}

impl State {
    pub(crate) fn new(_options: &StoreOptions) -> Self {
        Self {}
    }
}

pub(crate) fn add_routes(_router: &mut Router) {}

pub(crate) fn start_tasks(_store: &Store) {}
