//! The release of files, and the search for abandoned uploads.

use std::time::Duration;

use barrow_types::{RegisterId, UploadId, UploadRef};
use serde::{Deserialize, Serialize};

use crate::envelope::{DiskCall, NodeCall};
use crate::records::FileRetentions;

/// Asks a disk whether an upload has had no activity for `duration`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct IsUploadIdle {
    pub upload: UploadRef,
    pub duration: Duration,
}

impl DiskCall for IsUploadIdle {
    const METHOD: &str = "garbage.is_idle_for";
    type Reply = bool;
}

/// Tells a disk the result of the deletion rule on a value that 9 members have accepted.
#[derive(Serialize, Deserialize)]
pub struct ReleaseFiles {
    pub register: RegisterId,
    pub releases: FileRetentions,
    /// Whether the key still has a multipart upload, which then remains active.
    pub has_multipart_upload: bool,
}

impl DiskCall for ReleaseFiles {
    const METHOD: &str = "garbage.release";
    /// A full disk may need the space to catch up.
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();
}

/// Asks a gateway whether it is still running the PutObject with this upload id.
#[derive(Serialize, Deserialize)]
pub struct IsPutRunning(pub UploadId);

impl NodeCall for IsPutRunning {
    const METHOD: &str = "put.is_running";
    type Reply = bool;
}
