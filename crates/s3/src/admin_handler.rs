//! What the S3 server needs from the admin API.

use async_trait::async_trait;
use http::request::Parts;

use crate::error::Result;
use crate::response::Response;

/// Whether an admin call needs a set with a quorum to learn the revoked keys from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QuorumRequirement {
    Required,
    /// The call restores a quorum. Without one, the handler must authorize it by other means.
    Recovery,
    /// Like `Recovery`, for a call that only reads.
    Diagnostic,
    /// Like `Diagnostic`, but the call does not wait for slow disks, which may know that its key is
    /// revoked. So it must reveal no name of a bucket, object or key.
    Probe,
}

/// What an admin call does, which decides who may make it and whether it is audited.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AdminAccess {
    /// Serves status and the dashboard. A monitoring key suffices.
    Monitor,
    Read,
    Change,
}

/// Answers the paths under `/_barrow/`.
#[async_trait]
pub trait AdminHandler: Send + Sync {
    fn get_access(&self, path: &str) -> AdminAccess;

    fn get_quorum_requirement(&self, path: &str) -> QuorumRequirement;

    /// The caller has authorized the key `signer_id`, except for the health and metrics paths.
    async fn handle_request(&self, head: &Parts, body: &[u8], signer_id: &str) -> Result<Response>;
}
