//! The values of the registers. Each is a state machine without I/O that decides all races on its
//! key or bucket.

mod access_key;
mod bucket;
mod clock;
mod conditions;
mod delivery;
mod demand;
mod expansion;
mod expiries;
mod index;
mod invariants;
mod invocations;
mod key;
mod members;
mod move_votes;
mod moves;
mod order;
mod receipts;
mod register;
mod releases;
mod retirements;
mod revocations;
mod summary;
#[cfg(test)]
mod tests;
mod version;

pub use access_key::*;
pub use bucket::*;
pub use clock::*;
pub use conditions::*;
pub use delivery::*;
pub use demand::*;
pub use expansion::*;
pub use expiries::*;
pub use index::*;
pub use invariants::Invariants;
pub use invocations::*;
pub use key::*;
pub use members::*;
pub use move_votes::*;
pub use moves::*;
pub use order::*;
pub use receipts::*;
pub use register::*;
pub use releases::*;
pub use retirements::*;
pub use revocations::*;
pub use summary::*;
pub use version::*;
