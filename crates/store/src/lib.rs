//! The distributed object store: everything between the S3 API and the disks.
//!
//! Every node runs one [`Store`]. It is a gateway that serves any request by talking to the 12
//! disks of the key's set, and it answers other gateways for its own disks. Each module adds its
//! methods to [`Store`] and defines its own messages (see `routing`).
//!
//! Time, random numbers, tasks, files and the network all arrive through [`StoreOptions`], so the
//! same code runs in the deterministic simulation.

pub mod access;
mod backfill;
mod catch_up;
mod error;
mod garbage;
pub mod health;
pub mod listing;
pub mod local_disks;
pub mod namespace;
mod peers;
pub mod read;
mod rebuild;
pub mod register;
pub mod repair;
mod routing;
pub mod scrub;
mod shard_calls;
pub mod status;
pub mod write;

use std::ops::Deref;
use std::sync::Arc;

use barrow_disk::Volume;
use barrow_rpc::Transport;
use barrow_runtime::Environment;
use barrow_topology::{ClusterMap, StoreConfig};
use barrow_types::{NodeId, Timestamp};

pub use error::{CallError, PartDefect, StoreError};
pub use write::{Body, BodyDigests, BodyError};

use routing::Router;

pub struct StoreOptions {
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
    pub config: StoreConfig,
    pub environment: Environment,
    pub transport: Arc<dyn Transport>,
    /// This node's disks, in the order of `DiskId::index`.
    pub volumes: Vec<Volume>,
}

/// A cheap handle to one node's store. It implements [`barrow_rpc::Service`].
#[derive(Clone)]
pub struct Store(Arc<StoreState>);

/// What the handles to a [`Store`] share.
pub struct StoreState {
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
    config: StoreConfig,
    environment: Environment,
    transport: Arc<dyn Transport>,
    router: Router,

    local_disks: local_disks::State,
    health: health::State,
    register: register::State,
    catch_up: catch_up::State,
    namespace: namespace::State,
    write: write::State,
    read: read::State,
    backfill: backfill::State,
    repair: repair::State,
    garbage: garbage::State,
    status: status::State,
    access: access::State,
}

impl Store {
    /// Creates the store. It answers calls at once, and opens its disks in
    /// [`start_background_tasks`](Self::start_background_tasks).
    pub fn new(options: StoreOptions) -> Self {
        let mut router = Router::default();
        local_disks::add_routes(&mut router);
        shard_calls::add_routes(&mut router);
        register::add_routes(&mut router);
        catch_up::add_routes(&mut router);
        namespace::add_routes(&mut router);
        listing::add_routes(&mut router);
        write::add_routes(&mut router);
        read::add_routes(&mut router);
        rebuild::add_routes(&mut router);
        backfill::add_routes(&mut router);
        repair::add_routes(&mut router);
        scrub::add_routes(&mut router);
        garbage::add_routes(&mut router);
        status::add_routes(&mut router);
        access::add_routes(&mut router);

        Self(Arc::new(StoreState {
            local_disks: local_disks::State::new(&options),
            health: health::State::new(&options),
            register: register::State::default(),
            catch_up: catch_up::State::default(),
            namespace: namespace::State::default(),
            write: write::State::new(&options),
            read: read::State::default(),
            backfill: backfill::State::new(&options),
            repair: repair::State::default(),
            garbage: garbage::State::default(),
            status: status::State::default(),
            access: access::State::new(&options.map),

            node: options.node,
            map: options.map,
            config: options.config,
            environment: options.environment,
            transport: options.transport,
            router,
        }))
    }

    /// Opens the local disks and starts maintenance. The tasks run until the node stops.
    pub fn start_background_tasks(&self) {
        local_disks::start_tasks(self);
        health::start_tasks(self);
        catch_up::start_tasks(self);
        backfill::start_tasks(self);
        status::start_tasks(self);
        garbage::start_tasks(self);
        access::start_tasks(self);
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp(self.environment.get_unix_time_ms())
    }
}

impl Deref for Store {
    type Target = StoreState;

    fn deref(&self) -> &StoreState {
        &self.0
    }
}
