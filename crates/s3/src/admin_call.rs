//! Runs an admin call for as long as its key is valid, and keeps its secrets out of the logs.

use std::time::Duration;

use barrow_config::redact_secrets;
use tokio::time::timeout;

use crate::admin_handler::QuorumRequirement;
use crate::error::{ErrorCode, Result, S3Error};
use crate::payload::Payload;
use crate::request::Request;
use crate::response::Response;

/// How long a probe waits for the revocations.
const PROBE_REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

impl Request {
    /// The caller has checked the key's rights.
    pub async fn run_admin_call(&self, payload: Payload) -> Result<Response> {
        let body = payload.receive_document(self).await?;
        // An operator may have pasted a secret in place of a name.
        let redact_text = |text: &str| redact_secrets(text, &self.service.access_keys.borrow());
        let document = redact_text(&String::from_utf8_lossy(&body));
        self.audit.lock_fields().set_document(document.as_bytes());

        let (gateway, key_id) = (self.get_gateway(), &self.access_key.id);
        let requirement = self.service.admin.get_quorum_requirement(self.head.uri.path());
        self.check_admin_revocations(requirement).await?;
        // Without a quorum, each change would first repeat a read of the revocations that fails.
        let signer = Some(&**key_id).filter(|_| requirement == QuorumRequirement::Required);
        let call = self.service.admin.handle_request(&self.head, &body, key_id);
        tokio::select! {
            biased;
            result = gateway.run_as_signer(signer, call) => {
                result.map_err(|error| S3Error { message: redact_text(&error.message), ..error })
            }
            cause = Box::pin(gateway.wait_for_revocation(key_id)) => {
                // A 403 would state that nothing has changed.
                Err(ErrorCode::ServiceUnavailable.with_message(format!(
                    "The command was stopped because {cause}. It may have had a part of its effect."
                )))
            }
        }
    }

    /// Like [`Self::check_revocations`], but the calls that an operator needs while no set has a
    /// quorum are checked against the disks that answer.
    async fn check_admin_revocations(&self, requirement: QuorumRequirement) -> Result<()> {
        let refresh = self.get_gateway().refresh_revocations(None);
        let can_be_suspended = match requirement {
            QuorumRequirement::Required => refresh.await.map(|()| true)?,
            QuorumRequirement::Diagnostic => refresh.await.is_ok(),
            QuorumRequirement::Probe => timeout(PROBE_REFRESH_TIMEOUT, refresh).await == Ok(Ok(())),
            QuorumRequirement::Recovery => {
                _ = refresh.await;
                false
            }
        };
        if can_be_suspended {
            self.get_gateway().check_suspension(&self.access_key.id)?;
        }
        self.check_known_revocations()
    }
}
