//! Refuses the change of a key whose signer is revoked while the change waits for its turn.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_types::SetId;
use tokio::time::sleep;

use crate::state::Gateway;

const REFRESH_INTERVAL: Duration = Duration::from_millis(250);

tokio::task_local! {
    static SIGNER: Option<Signer>;
}

/// The access key of the running request.
#[derive(Clone)]
struct Signer {
    gateway: Arc<Gateway>,
    key_id: Arc<str>,
}

impl Gateway {
    /// Runs `work`, whose changes of keys fail once `key_id` is revoked. Spawned tasks are exempt.
    pub fn run_as_signer<F: Future>(
        self: &Arc<Self>,
        key_id: Option<&str>,
        work: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        SIGNER.scope(key_id.map(|id| Signer { gateway: self.clone(), key_id: id.into() }), work)
    }
}

fn find_signer() -> Option<Signer> {
    SIGNER.try_get().ok().flatten()
}

/// Fails if this node has learned that the access key of the running request is revoked.
pub(crate) fn check_signer() -> Result<(), StoreError> {
    find_signer().map_or(Ok(()), |signer| signer.gateway.check_known_revocations(&signer.key_id))
}

/// Keeps [`check_signer`] up to date, also on a node that gets no other request.
pub(crate) async fn poll_revocations(preferred_set: SetId) -> Infallible {
    let Some(Signer { gateway, .. }) = find_signer() else { return pending().await };
    loop {
        sleep(REFRESH_INTERVAL).await;
        // If no set can be read, the change fails too.
        _ = Box::pin(gateway.refresh_revocations(Some(preferred_set))).await;
    }
}
