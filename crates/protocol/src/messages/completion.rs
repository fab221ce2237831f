//! The steps of Complete and PutObject that make a disk a holder.

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_types::{MemberSet, PartInfo, UploadRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::DiskCall;
use crate::error::StoreError;

/// Rebuilds the shards of one part. It runs on the node of the first target, so that the retries
/// of a Complete share the work whichever gateways they reach.
#[derive(Serialize, Deserialize)]
pub struct RebuildShards {
    pub upload: UploadRef,
    pub part: PartInfo,
    pub sources: MemberSet,
    pub targets: MemberSet,
}

impl DiskCall for RebuildShards {
    const METHOD: &str = "complete.rebuild";
    const TIMEOUT: Duration = Duration::from_mins(5);
    /// The targets that are expected to have the shard now. Storing the manifest verifies it.
    type Reply = Result<MemberSet, StoreError>;
}

/// Stores a manifest on a disk once the disk has committed every shard that it lists.
#[derive(Serialize, Deserialize)]
pub struct StoreManifest {
    pub upload: UploadRef,
    pub encoded_manifest: Bytes,
}

impl DiskCall for StoreManifest {
    const METHOD: &str = "complete.store_manifest";
    /// The disk first finishes the shards that it is still writing.
    const TIMEOUT: Duration = Duration::from_secs(30);
    /// The start numbers that the disk knows afterwards.
    type Reply = StartVector;
}
