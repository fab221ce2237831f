//! Receives the shards of clients' parts.

pub(crate) mod hedge;
pub(crate) mod receiver;
