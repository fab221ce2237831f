//! The call that revokes an access key.

use barrow_node::Node;
use serde::{Deserialize, Serialize};

use crate::calls::AdminCall;
use barrow_s3::{ErrorCode, Result};

#[derive(Serialize, Deserialize)]
pub struct RevokeKey {
    pub key_id: String,
    /// Accepts an id that no reachable node has, which is otherwise taken for a typing error.
    pub allows_unknown_key: bool,
}

impl AdminCall for RevokeKey {
    const NAME: &str = "revoke-key";
    type Reply = ();
}

impl RevokeKey {
    pub(crate) async fn is_known_key(node: &Node, key_id: &str) -> Result<bool> {
        Ok(node.gateway.check_known_revocations(key_id).is_err()
            || node.administration.is_key_configured(key_id).await
            || node.gateway.has_created_key(key_id).await?)
    }

    /// `signer_id` is the admin key that signed the call.
    pub(crate) async fn execute(self, node: &Node, signer_id: &str) -> Result<()> {
        let Self { key_id, allows_unknown_key } = self;
        if !(allows_unknown_key || Self::is_known_key(node, &key_id).await?) {
            return Err(ErrorCode::InvalidArgument.with_message(format!(
                "No reachable node has the access key {key_id:?}. To revoke a key that was \
                 removed from the configuration, add --unknown-key."
            )));
        }
        node.gateway.revoke_key(&key_id, signer_id).await?;
        tracing::warn!(key_id, "revoked an access key");
        Ok(())
    }
}
