//! The audit log's lines for the access keys and the cluster secret that a node loads from its files.

use barrow_config::{AccessKey, ClusterSecrets};

use super::preparation::Credentials;

/// Lists every key at a node's start, because its files may have changed while it was stopped.
pub fn audit_initial_credentials(credentials: &Credentials) {
    for key in &credentials.access_keys {
        audit_access_key("LoadAccessKey", key, &credentials.secrets);
    }
}

pub fn audit_reloaded_credentials(old: &Credentials, new: &Credentials) {
    for key in &new.access_keys {
        match old.access_keys.iter().find(|old_key| old_key.id == key.id) {
            None => audit_access_key("AddAccessKey", key, &new.secrets),
            Some(old_key) if old_key == key => {}
            Some(_) => audit_access_key("ChangeAccessKey", key, &new.secrets),
        }
    }
    for old_key in &old.access_keys {
        if new.access_keys.iter().all(|key| key.id != old_key.id) {
            audit_access_key("RemoveAccessKey", old_key, &new.secrets);
        }
    }
    if old.secrets != new.secrets {
        tracing::info!(target: "audit", operation = "ChangeClusterSecret", outcome = "succeeded");
    }
}

fn audit_access_key(operation: &'static str, key: &AccessKey, secrets: &ClusterSecrets) {
    tracing::info!(
        target: "audit",
        operation,
        outcome = "succeeded",
        key_id = key.id,
        rights = key.describe_rights().join(" "),
        secret_fingerprint = secrets.compute_fingerprint(&key.secret),
    );
}
