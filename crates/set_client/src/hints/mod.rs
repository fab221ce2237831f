//! Hinted handoff: a gateway keeps the shard that a member misses, and delivers it later.
//!
//! A *hint* is a cached rebuild. It exists only once its attempt has won, it never counts as a
//! holder, and losing it costs only the 8 reads of a rebuild.
//!
//! `store` holds the hints of all sets within one memory budget, and `delivery` sends those that their
//! disk asks for. The disk decides the order and the pace, because it knows the hints of all gateways.

pub(crate) mod delivery;
mod drain;
pub(crate) mod store;
