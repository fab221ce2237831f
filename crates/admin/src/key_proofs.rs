//! Authorizes a call while the cluster cannot tell which keys are revoked.
//!
//! One admin key always remains unrevoked, so a caller that has the secrets of all of them has a
//! valid one.

use barrow_config::AccessKey;
use barrow_s3::{ErrorCode, Result};
use hmac::{Hmac, KeyInit, Mac};
use http::HeaderMap;
use sha2::Sha256;

use crate::AdminApi;

/// Each of its comma-separated values proves the secret of one admin key, but only in a call that one
/// particular key has signed.
pub const KEY_PROOFS_HEADER: &str = "x-barrow-key-proofs";

/// Proves the admin keys among `keys`.
pub fn format_key_proofs(keys: &[AccessKey], signer_id: &str) -> String {
    let macs = keys.iter().filter(|key| key.admin).map(|key| create_mac(key, signer_id));
    Vec::from_iter(macs.map(|mac| hex::encode(mac.finalize().into_bytes()))).join(",")
}

impl AdminApi {
    /// Succeeds if every admin key of this node is proven or known to be revoked, or else if a set
    /// confirms that `signer_id` is valid.
    pub(crate) async fn check_key_proofs(
        &self,
        headers: &HeaderMap,
        signer_id: &str,
    ) -> Result<()> {
        let gateway = &self.node.gateway;
        let text = headers.get(KEY_PROOFS_HEADER).and_then(|value| value.to_str().ok());
        let proofs = Vec::from_iter(text.unwrap_or_default().split(',').flat_map(hex::decode));
        let is_unproven = |key: &&AccessKey| {
            let mac = create_mac(key, signer_id);
            key.admin
                && key.id != signer_id
                && gateway.check_known_revocations(&key.id).is_ok()
                && proofs.iter().all(|proof| mac.clone().verify_slice(proof).is_err())
        };
        let unproven_id =
            self.access_keys.borrow().iter().find(is_unproven).map(|key| key.id.clone());
        let Some(unproven_id) = unproven_id else { return Ok(()) };
        let refresh = gateway.refresh_revocations(None).await;
        gateway.check_known_revocations(signer_id)?;
        if refresh.is_ok() && gateway.check_suspension(signer_id).is_ok() {
            return Ok(());
        }
        Err(ErrorCode::ServiceUnavailable.with_message(format!(
            "No set can tell whether the key {signer_id:?} is revoked, so the command needs every \
             admin key. Add {unproven_id:?} to its configuration, or remove that from the nodes'."
        )))
    }
}

fn create_mac(key: &AccessKey, signer_id: &str) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(key.secret.expose_value().as_bytes());
    mac.expect("HMAC accepts keys of any length")
        .chain_update("admin call by ")
        .chain_update(signer_id)
}
