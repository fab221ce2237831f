//! Receives the shards of clients' parts.

pub(crate) mod receiver;
pub(crate) mod space;
