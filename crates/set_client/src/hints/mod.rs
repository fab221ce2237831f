//! Hinted handoff: a gateway keeps the shard that a member misses, and delivers it later.
//!
//! A *hint* is a cached rebuild. It exists only once its attempt has won, it never counts as a
//! holder, and losing it costs only the 8 reads of a rebuild.
//!
//! `retention` collects an attempt's shards while it is written. `store` holds the hints of all sets
//! within one memory budget, and `delivery` sends them at the pace that their disk grants.

pub(crate) mod delivery;
pub(crate) mod retention;
pub(crate) mod store;
