//! Receives the shards of clients' parts.

mod hedge;
pub(crate) mod receiver;
pub(crate) mod space;
