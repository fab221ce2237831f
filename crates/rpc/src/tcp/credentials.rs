//! The secrets and the certificate of new connections, which may change while the node runs.
//!
//! A connection must not outlive its secret, which may have leaked, and ending it must not fail a
//! call. So its client replaces it once it has a newer secret, and its server closes it only
//! [`REVOCATION_DELAY`] after the secret was removed.

use std::sync::Arc;
use std::time::Duration;

use barrow_config::{ClusterSecrets, Secret};
use parking_lot::RwLock;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::TlsIdentity;

/// Far longer than a client takes to replace its connections.
pub(super) const REVOCATION_DELAY: Duration = Duration::from_mins(2);
/// Bounds the rate of handshakes with a peer that does not have the newest secret yet.
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_secs(10);

/// A cluster secret, shared by the connections that it authenticated.
pub(super) struct SharedSecret {
    pub(super) value: Secret,
    pub(super) revocation: CancellationToken,
}

/// How and when a connection was authenticated.
#[derive(Clone)]
pub(super) struct Authentication {
    pub(super) secret: Arc<SharedSecret>,
    pub(super) time: Instant,
}

#[derive(Clone)]
pub(super) struct Credentials {
    /// The newest and the oldest.
    pub(super) secrets: [Arc<SharedSecret>; 2],
    pub(super) tls: Option<Arc<TlsIdentity>>,
}

pub(super) struct CredentialStore(RwLock<StoreState>);

struct StoreState {
    credentials: Credentials,
    /// With the time of their removal.
    removed_secrets: Vec<(Arc<SharedSecret>, Instant)>,
}

/// Reuses the entries of `known_secrets`.
fn create_credentials(
    secrets: &ClusterSecrets,
    tls: Option<TlsIdentity>,
    known_secrets: &[Arc<SharedSecret>],
) -> Credentials {
    let secrets = secrets.to_array().map(|value| {
        let known = known_secrets.iter().find(|known| known.value == *value).cloned();
        let revocation = CancellationToken::new();
        known.unwrap_or_else(|| Arc::new(SharedSecret { value: value.clone(), revocation }))
    });
    Credentials { secrets, tls: tls.map(Arc::new) }
}

impl CredentialStore {
    pub(super) fn new(secrets: &ClusterSecrets, tls: Option<TlsIdentity>) -> Self {
        let credentials = create_credentials(secrets, tls, &[]);
        Self(RwLock::new(StoreState { credentials, removed_secrets: Vec::new() }))
    }

    pub(super) fn get_credentials(&self) -> Credentials {
        self.0.read().credentials.clone()
    }

    pub(super) fn set_credentials(&self, secrets: &ClusterSecrets, tls: Option<TlsIdentity>) {
        let StoreState { credentials, removed_secrets } = &mut *self.0.write();
        let mut known_secrets = credentials.secrets.to_vec();
        let is_restored =
            |(old, _): &mut (Arc<SharedSecret>, _)| secrets.contains_secret(&old.value);
        known_secrets.extend(removed_secrets.extract_if(.., is_restored).map(|(old, _)| old));
        *credentials = create_credentials(secrets, tls, &known_secrets);
        known_secrets.retain(|known| !secrets.contains_secret(&known.value));
        removed_secrets.extend(known_secrets.into_iter().map(|old| (old, Instant::now())));
    }

    /// Whether the client of a connection should replace it.
    pub(super) fn is_outdated(&self, authentication: &Authentication, now: Instant) -> bool {
        now - authentication.time >= MIN_CONNECTION_LIFETIME
            && authentication.secret.value != self.0.read().credentials.secrets[0].value
    }

    /// Ends the accepted connections whose secret was removed [`REVOCATION_DELAY`] before `now`.
    pub(super) fn revoke_removed_secrets(&self, now: Instant) {
        let removed_secrets = &mut self.0.write().removed_secrets;
        let expired = removed_secrets.extract_if(.., |(_, time)| now - *time >= REVOCATION_DELAY);
        expired.for_each(|(secret, _)| secret.revocation.cancel());
    }
}
