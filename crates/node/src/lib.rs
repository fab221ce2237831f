//! Assembles the roles of one node, for the server and for the simulation.
//!
//! A [`Node`] is a gateway for any request, and a replica for each of its own disks. Time, random
//! numbers, tasks, files and the network all arrive through its options, so the same code runs in
//! the deterministic simulation. `routes` lists every message with its handler.

mod clocks;
mod delivery;
mod expansion;
mod former_damage;
#[cfg(test)]
mod golden;
mod handlers;
mod moves;
mod moves_file;
mod node;
mod old_disks;
mod quota_file;
mod retirement;
mod router;
mod routes;
mod state_file;
mod status;
mod tasks;
mod upgrade;

pub use node::Node;
pub use routes::create_service;
