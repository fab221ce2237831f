//! What all nodes must agree on to grant the same access: the revoked access keys (`revocations`)
//! and the configuration that each node runs with (`comparison`).

mod comparison;
mod revocations;

use barrow_topology::{ClusterMap, ConfigSummary};
use parking_lot::Mutex;

pub use comparison::{ConfigurationDifference, ConfigurationStatus, RevokedKey};
pub use revocations::RevocationError;

use crate::Store;
use crate::routing::Router;

pub(crate) struct State {
    revocations: revocations::State,
    summary: Mutex<ConfigSummary>,
}

impl State {
    pub(crate) fn new(map: &ClusterMap) -> Self {
        Self { revocations: revocations::State::new(map), summary: Mutex::default() }
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_disk_call::<revocations::ReadRevocations>();
    router.add_node_call::<comparison::GetConfigSummary>();
}

pub(crate) fn start_tasks(store: &Store) {
    store.environment.spawn_task(revocations::spread_revocations(store.clone()));
}
