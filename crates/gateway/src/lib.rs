//! Buckets, uploads, Complete and listing: the operations that the S3 API calls.
//!
//! Every bucket and every key has a register, whose value is a state machine that decides all
//! races. This crate sequences those transitions with the work on shards and manifests, and
//! `docs/uploads.md` explains why each sequence is safe.
//!
//! [`Gateway::locate_key`] is the only step from a key to a set. Each operation calls it once, and
//! works on the resulting [`LocatedKey`].

mod buckets;
mod completion;
mod listing;
mod locate;
mod manifests;
mod objects;
mod put;
mod put_rules;
mod requests;
mod revocations;
mod state;
mod uploads;

pub use buckets::BucketCreation;
pub use listing::page::{ListEntry, ListPage, ListRequest};
pub use locate::LocatedKey;
pub use objects::OpenObject;
pub use requests::{CompleteRequest, ListedPart, PutRequest, UploadParts};
pub use revocations::{RevocationError, spread_revocations};
pub use state::Gateway;
pub use uploads::OpenUpload;
