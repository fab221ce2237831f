//! Authorizes a reset while the cluster cannot tell which keys are revoked.
//!
//! One admin key always remains unrevoked, so a caller that has the secrets of all of them has a
//! valid one.

use barrow_config::AccessKey;
use barrow_gateway::Gateway;
use barrow_s3::{ErrorCode, Result};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

/// Each proves the secret of one admin key, but only in a call that one particular key has signed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeyProofs(Vec<[u8; 32]>);

impl KeyProofs {
    /// Proves the admin keys among `keys`, with any of them as the signer.
    pub fn new(keys: &[AccessKey]) -> Self {
        let admin_keys = keys.iter().filter(|key| key.admin);
        let macs =
            admin_keys.clone().flat_map(|key| admin_keys.clone().map(|it| create_mac(key, &it.id)));
        Self(macs.map(|mac| mac.finalize().into_bytes().into()).collect())
    }

    /// Succeeds if a set confirms that `signer_id` is valid, or else if every admin key among this
    /// node's `keys` is proven or known to be revoked.
    pub(crate) async fn authorize_reset(
        &self,
        gateway: &Gateway,
        keys: &[AccessKey],
        signer_id: &str,
    ) -> Result<()> {
        let refresh = gateway.refresh_revocations(None).await;
        gateway.check_known_revocations(signer_id)?;
        if refresh.is_ok() && gateway.check_suspension(signer_id).is_ok() {
            return Ok(());
        }
        let is_unproven = |key: &&AccessKey| {
            let mac = create_mac(key, signer_id);
            key.admin
                && key.id != signer_id
                && gateway.check_known_revocations(&key.id).is_ok()
                && self.0.iter().all(|proof| mac.clone().verify_slice(proof).is_err())
        };
        let Some(key) = keys.iter().find(is_unproven) else { return Ok(()) };
        Err(ErrorCode::AccessDenied.with_message(format!(
            "No set can tell whether the key {signer_id:?} is revoked, so the reset needs every admin \
             key. Add {:?} to this command's configuration, or remove it from the nodes'.",
            key.id
        )))
    }
}

fn create_mac(key: &AccessKey, signer_id: &str) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(key.secret.expose_value().as_bytes());
    mac.expect("HMAC accepts keys of any length")
        .chain_update("reset-set by ")
        .chain_update(signer_id)
}
