//! What all requests of a node share.

use std::sync::Arc;

use barrow_config::{AccessKey, S3Config};
use barrow_delivery::Delivery;
use barrow_gateway::Gateway;
use tokio::sync::watch;
use tokio_util::task::TaskTracker;

use crate::admin_handler::AdminHandler;
use crate::cors::KnownCorsRules;
use crate::isolation::IsolationMonitor;
use crate::partial_isolation::PartialIsolation;
use crate::pools::Pools;

/// What all requests of a node share.
pub(crate) struct Service {
    pub gateway: Arc<Gateway>,
    pub delivery: Arc<Delivery>,
    pub config: S3Config,
    pub has_tls: bool,
    pub cors_rules: KnownCorsRules,
    pub access_keys: watch::Receiver<Vec<AccessKey>>,
    pub pools: Pools,
    pub isolation: Arc<IsolationMonitor>,
    pub partial_isolation: Arc<PartialIsolation>,
    pub admin: Arc<dyn AdminHandler>,
    /// Connections, and operations that outlive theirs. A drain waits for them.
    pub tasks: TaskTracker,
    /// Has a token for each GetObject whose response has not been flushed.
    pub downloads: TaskTracker,
}
