//! Returns every object to 12 holders.
//!
//! Each disk repairs itself. Its copy of the set's registers names every object that it should
//! hold, so the need follows from durable state, no coordinator is elected, and no shard is rebuilt
//! twice. `inventory` compares the registers with the files and keeps the differences in a [`RepairQueue`].
//! `rounds` orders them by the holders that remain, and `object` rebuilds them, as many shards at a time
//! as `window` allows.

mod batch;
mod interrupted;
pub(crate) mod inventory;
pub(crate) mod object;
mod outages;
mod pass;
pub(crate) mod rounds;
mod window;

use std::sync::Arc;

use self::inventory::{collect_changes, maintain_queue, set_flag_when_checked};
use self::outages::retry_after_outages;
use self::pass::run_passes;
use self::rounds::run_rounds;
use crate::maintained::MaintainedReplica;
use crate::repair_queue::Lane;

/// Runs while the disk is open.
pub async fn run_repair(replica: Arc<MaintainedReplica>) {
    // It has its own task, because sorting a long backlog would make it miss changes and force a pass.
    let _collector = replica.environment.spawn_scoped(collect_changes(replica.clone()));
    tokio::join!(
        biased;
        maintain_queue(&replica),
        run_passes(&replica),
        set_flag_when_checked(&replica),
        run_rounds(&replica, Lane::Regular),
        run_rounds(&replica, Lane::Retry),
        retry_after_outages(&replica),
    );
}
