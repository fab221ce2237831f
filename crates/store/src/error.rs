//! Errors of store operations and of single calls.

use barrow_disk::DiskError;
use barrow_rpc::RpcError;
use barrow_types::SetId;
use barrow_types::encoding::DecodeError;
use serde::{Deserialize, Serialize};

/// Why an operation failed. Only [`OutcomeUnknown`](Self::OutcomeUnknown) may have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("set {} has {available_count} usable disks, but {required_count} are required", set.0)]
    NoQuorum { set: SetId, available_count: usize, required_count: usize },
    #[error("a concurrent request on the same key interfered")]
    Contended,
    #[error("the change was proposed, but its outcome is unknown")]
    OutcomeUnknown,
    #[error("too many disks of set {} are full", set.0)]
    StorageFull { set: SetId },
    /// The [`Body`](crate::Body) failed, and retains the cause.
    #[error("the request body was not accepted")]
    Body,
    #[error("a stored record is unreadable: {reason}")]
    UnreadableRecord { reason: String },
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        Self::UnreadableRecord { reason: error.to_string() }
    }
}

/// Why one call to a disk or node gave no answer. None of these means that something is absent.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("the call timed out")]
    Timeout,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the node does not understand the request")]
    Unsupported,
    #[error("the disk is not open, or is still catching up")]
    DiskUnavailable,
    #[error(transparent)]
    Disk(#[from] DiskError),
}
