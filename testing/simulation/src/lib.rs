//! Deterministic simulation of a cluster under faults.
//!
//! [`run_seed`] runs `barrow-node` and all crates below it on one thread, with modelled time,
//! drives and network. The seed decides everything, so a failure repeats exactly. The HTTP layer
//! and the TCP transport are outside the simulation; the cluster tests and the audit cover them.
//!
//! | Module | Job | To extend it |
//! |---|---|---|
//! | `world` | Processes, drives, network, a webhook and a remote | Add a cluster shape or setting to `parameters.rs` |
//! | `operations` | What clients and the operator do | Write a function, and list it in `OPERATIONS` |
//! | `faults` | What goes wrong meanwhile | Write a function, and list it in `FAULTS` |
//! | `client` | Connections, retries and late duplicates | |
//! | `model` | Records all replies, and checks them after each round | |
//! | `checks` | Compares answers with the drives, and waits for convergence | Call it from `run` |
//! | `lost_sets` | A final phase that loses, resets and salvages whole sets | |
//! | `moves` | A final phase in which members move to spares | |
//! | `slow_refills` | A phase in which members move again before their spares are filled | |
//! | `interrupted_drains` | A phase in which drains meet full drives and a reset | |
//! | `run` | The phases of a seed | |
//!
//! Each seed draws its own cluster, small limits and subset of the operations, and each of its
//! rounds draws a few kinds of fault. A fault starts at a random time or at a random message, with
//! rare message types preferred. After each round the cluster must converge.

mod batch;
mod checks;
mod client;
mod faults;
mod interrupted_drains;
mod lost_sets;
mod model;
mod moves;
mod operations;
mod run;
#[cfg(test)]
mod scheduled;
mod slow_refills;
mod wait;
mod workload;
mod world;

pub use batch::{Batch, BatchResult, list_branches_by_hit_count};
pub use model::get_undecided_search_count;
pub use run::{FIRST_INTERRUPTED_DRAIN_SEED, FIRST_SLOW_REFILL_SEED, SURVIVOR_SEEDS, run_seed};
