//! The steps of Complete and PutObject that make a disk a holder.

use std::time::Duration;

use barrow_consensus::StartVector;
use barrow_types::UploadRef;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::DiskCall;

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
