//! Refuses the changes of a request whose access key has been revoked since its arrival.
//!
//! Every change of an object, a bucket or an access key begins in [`commit_as_signer`]. That needs a
//! read of the revocations from the last [`REFRESH_INTERVAL`], and a revocation waits for as long
//! before it returns. So no change begins after that, however long its request has waited.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_types::SetId;
use tokio::time::sleep;

use crate::state::Gateway;

pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_millis(250);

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
    /// Runs `work`, whose changes fail once `key_id` is revoked. Spawned tasks are exempt.
    pub fn run_as_signer<F: Future>(
        self: &Arc<Self>,
        key_id: Option<&str>,
        work: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        SIGNER.scope(key_id.map(|id| Signer { gateway: self.clone(), key_id: id.into() }), work)
    }

    /// Returns once `key_id` is revoked, also on a node that gets no other request.
    pub async fn wait_for_revocation(&self, key_id: &str) -> StoreError {
        loop {
            sleep(REFRESH_INTERVAL).await;
            _ = self.refresh_revocations(None).await;
            if let Err(error) = self.check_known_revocations(key_id) {
                return error;
            }
        }
    }
}

fn find_signer() -> Option<Signer> {
    SIGNER.try_get().ok().flatten()
}

/// Fails if this node has learned that the access key of the running request is revoked.
pub(crate) fn check_signer() -> Result<(), StoreError> {
    find_signer().map_or(Ok(()), |signer| signer.gateway.check_known_revocations(&signer.key_id))
}

/// Runs `commit`, which changes a register of `set`, unless the request's access key is revoked. It
/// may wait for its turn, so it should call [`check_signer`] when that has come.
pub(crate) async fn commit_as_signer<T>(
    set: SetId,
    commit: Pin<&mut impl Future<Output = Result<T, StoreError>>>,
) -> Result<T, StoreError> {
    let Some(Signer { gateway, .. }) = find_signer() else { return commit.await };
    let refresh = async || Box::pin(gateway.refresh_revocations(Some(set))).await;
    let read_at = *gateway.revocations.read_at.lock();
    if read_at.is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL) {
        // The quorum may return before the change begins, so that would not fail by itself.
        refresh().await?;
    }
    check_signer()?;
    let poll_revocations = async {
        loop {
            sleep(REFRESH_INTERVAL).await;
            _ = refresh().await;
        }
    };
    tokio::select! {
        biased;
        result = commit => result,
        never = poll_revocations => never,
    }
}
