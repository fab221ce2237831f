//! Buckets, keys and uploads.
//!
//! Every bucket and every key has a register. Its value, a [`BucketRecord`] or a [`KeyRecord`], is
//! a state machine without I/O that decides all races. The other files of this module sequence
//! those transitions with the work on shards and manifests. `docs/uploads.md` explains why each
//! sequence is safe.

mod assembly;
mod bucket_record;
mod buckets;
mod completion;
mod conditions;
mod holders;
mod invocations;
mod key_record;
mod manifests;
mod objects;
mod put;
mod put_rules;
mod receipts;
mod registers;
mod requests;
#[cfg(test)]
mod tests;
mod uploads;

pub use bucket_record::{BucketGeneration, BucketInfo, BucketRecord, DeletionEpoch};
pub use buckets::BucketCreation;
pub use conditions::{ETagPattern, WriteConditions};
pub use invocations::{Answer, INVOCATION_LOG_LENGTH, InvocationId};
pub use key_record::{
    CompletionEpoch, CompletionStart, KeyError, KeyRecord, MAX_UPLOADS_PER_KEY, MultipartSettings,
    PartListDigest, PublishedObject, Retention, Upload, UploadKind, UploadState,
};
pub use put::MAX_INLINE_SIZE;
pub use receipts::ManifestReceipts;
pub use requests::{CompleteRequest, ListedPart, PutRequest, UploadParts};
pub use uploads::OpenUpload;

pub(crate) use put::IsPutRunning;

use crate::routing::Router;

#[derive(Default)]
pub(crate) struct State {
    known_buckets: buckets::KnownBuckets,
    running_puts: put::RunningPuts,
    rebuild_locks: holders::RebuildLocks,
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_disk_call::<manifests::StoreManifest>();
    router.add_disk_call::<holders::RebuildShards>();
    router.add_node_call::<IsPutRunning>();
}
