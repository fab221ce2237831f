//! Brings a disk up to date before it votes.

use crate::StoreError;
use crate::local_disks::LocalDisk;
use crate::routing::Router;
use crate::{Store, StoreOptions};

impl Store {
    /// Makes one attempt to catch `disk` up with its peers. After success it may vote and answer.
    pub(crate) async fn catch_up_disk(&self, _disk: &LocalDisk) -> Result<(), StoreError> {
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
