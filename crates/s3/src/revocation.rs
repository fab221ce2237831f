//! Refuses the requests of revoked access keys.

use std::sync::Arc;
use std::time::Duration;

use barrow_gateway::{Gateway, RevocationError};
use barrow_protocol::StoreError;
use tokio::time::timeout;

use crate::admin_handler::QuorumRequirement;
use crate::error::{ErrorCode, Result, S3Error};
use crate::request::Request;

/// How long a diagnostic call waits for the revocations.
const DIAGNOSTIC_REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

/// Checks only against the revocations that this node has learned.
pub(crate) fn check_known_revocations(gateway: &Arc<Gateway>, key_id: &str) -> Result<()> {
    if gateway.is_key_revoked(key_id) {
        let message = format!("The access key {key_id} is revoked.");
        return Err(ErrorCode::InvalidAccessKeyId.with_message(message));
    }
    Ok(())
}

impl Request {
    /// Fails unless the access key was valid at some time during this call. A request for an object
    /// asks only that object's set. The caller holds a permit, which bounds how many requests wait.
    pub async fn check_revocations(&self) -> Result<()> {
        let refresh = self.refresh_revocations().await;
        check_known_revocations(self.get_gateway(), &self.access_key.id)?;
        Ok(refresh?)
    }

    pub async fn refresh_revocations(&self) -> Result<(), StoreError> {
        let set = (!self.target.key.is_empty()).then(|| self.get_set());
        self.get_gateway().refresh_revocations(set).await
    }

    /// Like [`Self::check_revocations`], but the calls that an operator needs while no set has a
    /// quorum are checked against the disks that answer.
    pub async fn check_admin_revocations(&self) -> Result<()> {
        let refresh = self.get_gateway().refresh_revocations(None);
        match self.service.admin.get_quorum_requirement(self.head.uri.path()) {
            QuorumRequirement::Diagnostic => {
                _ = timeout(DIAGNOSTIC_REFRESH_TIMEOUT, refresh).await;
            }
            QuorumRequirement::Recovery => _ = refresh.await,
            QuorumRequirement::Required => refresh.await?,
        }
        check_known_revocations(self.get_gateway(), &self.access_key.id)
    }
}

impl From<RevocationError> for S3Error {
    fn from(error: RevocationError) -> Self {
        let code = match error {
            RevocationError::NoOtherAdminKey { .. } => ErrorCode::InvalidRequest,
            RevocationError::Incomplete { .. } => ErrorCode::ServiceUnavailable,
        };
        code.with_message(error.to_string())
    }
}
