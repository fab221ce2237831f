//! Deletes the files of ended uploads, and expires idle uploads.

use crate::routing::Router;
use crate::{Store, StoreOptions};

pub(crate) struct State {}

impl State {
    pub(crate) fn new(_options: &StoreOptions) -> Self {
        Self {}
    }
}

pub(crate) fn add_routes(_router: &mut Router) {}

pub(crate) fn start_tasks(_store: &Store) {}
