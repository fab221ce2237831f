//! Writes one part: open, stage, commit, acknowledge. `docs/write-path.md` explains the protocol.
//!
//! On the gateway, `attempt` runs the protocol's steps on a `fanout` of 12 `sender`s, whose
//! stragglers draw on the node's `budget`. On each disk's node, a `receiver` writes the shard file.
//! Afterwards, `resolve` applies the rules of [`versions`] to find the attempt that won.

mod attempt;
mod body;
mod budget;
mod fanout;
mod messages;
mod receiver;
mod resolve;
mod sender;
pub mod versions;

pub use body::{Body, BodyDigests, BodyError};
pub(crate) use resolve::ResolvedParts;
pub(crate) use versions::ResolvedPart;

use crate::StoreOptions;
use crate::routing::Router;

pub(crate) struct State {
    budget: budget::StragglerBudget,
    incoming: receiver::IncomingShards,
}

impl State {
    pub(crate) fn new(options: &StoreOptions) -> Self {
        Self {
            budget: budget::StragglerBudget::new(options.config.write.straggler_budget.as_u64()),
            incoming: receiver::IncomingShards::default(),
        }
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_stream_call::<messages::WriteShard>();
    router.add_disk_call::<messages::CancelShard>();
    router.add_disk_call::<resolve::ReadInventory>();
}
