//! Writes one part: open, stage, commit, mark, acknowledge, as `docs/write-path.md` explains.
//!
//! On the gateway, `attempt` runs the protocol's steps on a `fanout` of 12 `sender`s, whose
//! stragglers draw on the node's `budget`. On each disk's node, a `receiver` writes the shard file.
//! Afterwards, `resolve` applies the rules of [`versions`] to find the attempt that won.

mod attempt;
mod body;
mod budget;
mod fanout;
mod hedge;
mod messages;
mod receiver;
mod records;
mod request;
mod resolve;
mod sender;
pub mod versions;
mod wakers;

pub use body::{Body, BodyDigests, BodyError};
pub use request::PartRequest;
pub(crate) use resolve::ResolvedParts;
pub(crate) use versions::ResolvedPart;

use tokio::sync::watch;

use crate::routing::Router;
use crate::{Store, StoreOptions};

impl Store {
    /// Waits until no shard of a part that this node has acknowledged is still being written.
    pub async fn finish_background_writes(&self) {
        self.write.background_writes.closed().await;
    }
}

pub(crate) struct State {
    /// Each part whose stragglers outlive its request holds a receiver.
    background_writes: watch::Sender<()>,
    budget: budget::StragglerBudget,
    incoming: receiver::IncomingShards,
    /// By local disk index.
    hedging: Vec<hedge::DiskHedging>,
}

impl State {
    pub(crate) fn new(options: &StoreOptions) -> Self {
        let config = &options.config.write;
        Self {
            background_writes: watch::Sender::new(()),
            hedging: options
                .volumes
                .iter()
                .map(|_| hedge::DiskHedging::new(config.hedge_writes))
                .collect(),
            budget: budget::StragglerBudget::new(config.straggler_budget.as_u64()),
            incoming: receiver::IncomingShards::default(),
        }
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_stream_call::<messages::WriteShard>();
    router.add_disk_call::<messages::CancelShard>();
    router.add_disk_call::<records::StoreRecord>();
    router.add_disk_call::<resolve::ReadInventory>();
}
