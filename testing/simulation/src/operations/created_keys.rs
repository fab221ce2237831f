//! `create-key`, requests with created keys, and rotations of the cluster secret.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use barrow_config::Secret;
use barrow_gateway::KeyRequest;
use barrow_protocol::StoreError;
use barrow_types::mark_rare_branch;
use futures::future::join_all;
use tokio::time::{Instant, sleep_until};

use crate::model::Key;
use crate::workload::Workload;

/// Nodes cannot measure smaller differences between their clocks.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(3);

/// A key whose creation has been acknowledged.
#[derive(Clone)]
pub struct CreatedKey {
    id: String,
    secret: Secret,
    /// The start and the end of its creation, each plus its lifetime.
    expiry_range: Option<(Instant, Instant)>,
}

/// Creates a key, sometimes in a race for its id, and uses it until it has expired.
pub async fn create_key(workload: &Workload<'_>, _: &Key) -> Result<()> {
    let random = &workload.world.random;
    let id = format!("created-{}", workload.advance_tick());
    let lifetime = random.choose_item(&[None, Some(4), Some(12), Some(3600)]);
    let attempts = (0..random.generate_in(1..=2))
        .map(|_| attempt_creation(workload, &id, lifetime.map(Duration::from_secs)));
    let mut keys = Vec::from_iter(join_all(attempts).await.into_iter().flatten());
    ensure!(keys.len() <= 1, "two creations of {id} have succeeded");
    let Some(key) = keys.pop() else { return Ok(()) };
    workload.created_keys.borrow_mut().push(key.clone());
    check_key(workload, &key).await?;
    if let Some((_, latest)) = key.expiry_range.filter(|_| lifetime == Some(4)) {
        sleep_until(latest + CLOCK_TOLERANCE).await;
        check_key(workload, &key).await?;
    }
    Ok(())
}

async fn attempt_creation(
    workload: &Workload<'_>,
    id: &str,
    lifetime: Option<Duration>,
) -> Option<CreatedKey> {
    let secret = Secret::new(format!("secret-{}", workload.advance_tick()));
    let request = KeyRequest {
        id: id.to_owned(),
        secret: secret.clone(),
        buckets: Default::default(),
        lifetime,
        creator: "admin".into(),
    };
    let start = Instant::now();
    let reply = workload
        .send_once(async move |connection| Ok(connection.node.gateway.create_key(request).await));
    reply.await.result.ok()?.ok()?;
    let expiry_range = lifetime.map(|lifetime| (start + lifetime, Instant::now() + lifetime));
    Some(CreatedKey { id: id.to_owned(), secret, expiry_range })
}

pub async fn use_created_keys(workload: &Workload<'_>, _: &Key) -> Result<()> {
    let keys = workload.created_keys.borrow().clone();
    join_all(keys.iter().map(|key| check_key(workload, key))).await.into_iter().collect()
}

/// Every node must know the key's secret, and accept it only during its lifetime.
async fn check_key(workload: &Workload<'_>, key: &CreatedKey) -> Result<()> {
    let (world, id, start) = (workload.world, key.id.clone(), Instant::now());
    let reply = workload.send_once(async move |connection| {
        let gateway = &connection.node.gateway;
        let access_key = match gateway.find_loaded_key(&id) {
            None => gateway.load_created_key(&id).await?,
            loaded => loaded,
        };
        gateway.refresh_revocations(None).await?;
        Ok((access_key, gateway.check_known_revocations(&id), gateway.cluster.node))
    });
    let Some((access_key, verdict, node)) = workload.accept_result(reply.await.result)? else {
        return Ok(());
    };
    let actual_secret = access_key.map(|access_key| access_key.secret);
    ensure!(actual_secret.as_ref() == Some(&key.secret), "{node:?} lacks the key {}", key.id);
    let has_correct_clocks = !world.may_have_wrong_set_clock();
    match (verdict, key.expiry_range) {
        (Ok(()), None) | (Err(StoreError::UnknownKeyExpiry { .. }), Some(_)) => {}
        (Ok(()), Some((_, latest))) => {
            // The counted time stands still while a set is down, so wrong clocks need a node that ran.
            let has_counted_throughout = world.get_endpoint(node).process.start == world.start;
            let is_time_known = has_correct_clocks || has_counted_throughout;
            let is_late = start >= latest + CLOCK_TOLERANCE;
            ensure!(!(is_late && is_time_known), "{node:?} accepts the expired key {}", key.id);
        }
        (Err(StoreError::ExpiredKey { .. }), Some((earliest, _))) => {
            mark_rare_branch!("a request uses an expired key");
            let is_early = Instant::now() + CLOCK_TOLERANCE < earliest;
            ensure!(!(is_early && has_correct_clocks), "{node:?} expires {} early", key.id);
        }
        (Err(error), _) => bail!("{node:?} refuses the key {}: {error}", key.id),
    }
    Ok(())
}

/// Takes the next step of `barrow cluster rotate-secret`.
pub async fn rotate_cluster_secret(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let world = workload.world;
    let mut secrets = world.cluster_secrets.borrow().clone();
    let Some(next) = secrets.next.clone() else {
        secrets.next = Some(Secret::new(format!("cluster-secret-{}", workload.advance_tick())));
        world.set_cluster_secrets(secrets);
        return use_created_keys(workload, key).await;
    };
    let reply = workload
        .send_once(async move |connection| connection.node.gateway.confirm_key_encryption().await);
    if reply.await.result.is_ok() && *world.cluster_secrets.borrow() == secrets {
        world.set_cluster_secrets(next.into());
    }
    use_created_keys(workload, key).await
}
