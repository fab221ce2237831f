//! `revoke-key`, and the read of the revoked keys that precedes every request.

use anyhow::{Result, ensure};
use barrow_types::mark_rare_branch;
use futures::future::try_join_all;

use crate::model::Key;
use crate::workload::Workload;

/// Enough that some use the same node while the revocation commits.
const CONCURRENT_REQUEST_COUNT: usize = 6;

pub async fn revoke_key(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let key_id = format!("key-{}", workload.advance_tick());
    let reply = workload.send_once(async move |connection| {
        Ok(connection.node.gateway.revoke_key(&key_id, "admin").await.ok().map(|()| key_id))
    });
    let revocation = async {
        let revoked = reply.await.result.ok().flatten();
        workload.revoked_keys.borrow_mut().extend(revoked);
        authenticate_requests(workload, key).await
    };
    futures::try_join!(authenticate_requests(workload, key), revocation).map(drop)
}

pub async fn authenticate_requests(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let requests = (0..CONCURRENT_REQUEST_COUNT).map(|_| authenticate_request(workload, key));
    try_join_all(requests).await.map(drop)
}

/// A revoked key must work on no node, whichever set that asks.
pub async fn authenticate_request(workload: &Workload<'_>, _: &Key) -> Result<()> {
    let (mut key_ids, set) =
        (workload.revoked_keys.borrow().clone(), workload.world.choose_set().id);
    if !key_ids.is_empty() {
        mark_rare_branch!("a request uses a revoked key");
    }
    let reply = workload.send_once(async move |connection| {
        connection.node.gateway.refresh_revocations(Some(set)).await?;
        key_ids.retain(|key_id| connection.node.gateway.check_known_revocations(key_id).is_ok());
        Ok(key_ids)
    });
    let accepted = workload.accept_result(reply.await.result)?.unwrap_or_default();
    ensure!(accepted.is_empty(), "a node that asks set {} accepts {accepted:?}", set.0);
    Ok(())
}
