//! The life cycle of this node's disks.

use crate::routing::Router;
use crate::{Store, StoreOptions};
use barrow_disk::Disk;
use barrow_types::{DiskId, MemberIndex, SetId};
use std::ops::Deref;
use std::sync::Arc;

/// An open disk of this node, with its position in the cluster map.
#[derive(Clone)]
pub(crate) struct LocalDisk {
    pub id: DiskId,
    pub set: SetId,
    pub member: MemberIndex,
    pub disk: Arc<Disk>,
}

impl Deref for LocalDisk {
    type Target = Arc<Disk>;

    fn deref(&self) -> &Arc<Disk> {
        &self.disk
    }
}

impl Store {
    /// Returns the local disk at `disk_index` if it is open and has caught up.
    pub(crate) fn get_ready_disk(&self, _disk_index: u16) -> Option<LocalDisk> {
        todo!()
    }

    /// Returns the local disk at `disk_index` if it is open, even while it catches up.
    pub(crate) fn get_open_disk(&self, _disk_index: u16) -> Option<LocalDisk> {
        todo!()
    }
}

pub(crate) struct State {}

impl State {
    pub(crate) fn new(_options: &StoreOptions) -> Self {
        Self {}
    }
}

pub(crate) fn add_routes(_router: &mut Router) {}

pub(crate) fn start_tasks(_store: &Store) {}
