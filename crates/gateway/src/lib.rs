//! Buckets, uploads, Complete and listing: the operations that the S3 API calls.
//!
//! Every bucket and every key has a register, whose value is a state machine that decides all
//! races. This crate sequences those transitions with the work on shards and manifests, and
//! each module explains why its sequence is safe. `docs/design/uploads.md` has an overview.
//!
//! An operation gets from a key to a set with [`Gateway::locate_key`] to read, with
//! [`Gateway::change_key`] to write, or with [`Gateway::locate_upload`] if it has an upload id. It
//! then works on the resulting [`LocatedKey`].

mod audit;
mod buckets;
mod cluster_records;
mod completion;
mod contested_keys;
mod copies;
mod created_keys;
mod deletion;
mod home;
mod import;
mod listing;
mod locate;
mod located_key;
mod manifests;
mod objects;
mod outages;
mod permits;
mod placing;
mod policy;
mod put;
mod put_manifest;
mod put_rules;
mod put_view;
mod quotas;
mod request_watch;
mod requests;
mod revocations;
mod signer;
mod state;
mod uploads;
mod versions;

pub use audit::AuditedDeletion;
pub use buckets::signing_order::BucketCall;
pub use cluster_records::{ClusterRecord, RecordDisk};
pub use created_keys::{KeyCreationError, KeyRequest};
pub use listing::page::{ListEntry, ListPage, ListRequest};
pub use listing::versions::ListedVersion;
pub use located_key::LocatedKey;
pub use objects::OpenObject;
pub use outages::OutageDeadlines;
pub use permits::{
    BodyRequest, BodySource, MIN_REQUEST_TIMEOUT, MIN_START_TIMEOUT, UploadChecksum, WriteError,
    create_set_gate,
};
pub use policy::run_with_change_source;
pub use put::MAX_INLINE_SIZE;
pub use request_watch::RequestWatch;
pub use requests::{CompleteRequest, ListedPart, PutRequest, SourceVersion, UploadParts};
pub use revocations::RevocationError;
pub use state::Gateway;
pub use uploads::{OpenUpload, UploadCreator};
