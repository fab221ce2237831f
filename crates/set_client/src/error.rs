//! Why one call failed.

use barrow_disk_types::DiskError;
use barrow_protocol::envelope::Rejection;
use barrow_rpc::RpcError;
use barrow_types::encoding::DecodeError;

/// Why one call to a disk or node gave no answer. None of these means that something is absent.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("the call timed out")]
    Timeout,
    #[error("the node has been removed from the cluster")]
    NodeRemoved,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Disk(#[from] DiskError),
}
