//! CreateBucket and DeleteBucket.

use anyhow::Result;
use barrow_linearizability::{Effect, KeyState};
use barrow_protocol::StoreError;
use barrow_types::mark_rare_branch;

use super::delete::{delete_object, delete_version};
use super::list::list_key_versions;
use super::put::put_object;
use super::upload::upload_master;
use crate::client::Connection;
use crate::model::versions::Coverage;
use crate::model::{Bucket, Key};
use crate::workload::Workload;

pub async fn create_bucket(workload: &Workload<'_>, bucket: &Bucket) -> Result<Option<()>> {
    let name = bucket.name.clone();
    let reply = workload.send_once(async move |connection| {
        connection.node.gateway.create_bucket(&name, "owner").await.map(drop)
    });
    let reply = reply.await;
    if let Some(interval) = reply.find_effect_interval() {
        bucket.log.borrow_mut().existence.record_write(interval, true);
        workload
            .list_keys(bucket)
            .for_each(|key| key.record_effect(Effect::CreateBucket, interval));
    }
    workload.accept_result(reply.result)
}

pub async fn delete_bucket(workload: &Workload<'_>, bucket: &Bucket) -> Result<Option<()>> {
    let name = bucket.name.clone();
    let send = move |connection: Connection, invocation| async move {
        connection.node.gateway.delete_bucket(&name, invocation).await
    };
    let reply = workload.run_call(&bucket.invocations, send).await?;
    tracing::info!(bucket = bucket.name, ?reply, "DeleteBucket");
    let keys: Vec<_> = workload.list_keys(bucket).collect();
    if let Some(interval) = reply.find_effect_interval() {
        bucket.log.borrow_mut().record_deletion(interval);
        keys.iter().for_each(|key| key.record_effect(Effect::DeleteBucket, interval));
    }
    match (&reply.result, &keys[..]) {
        (Ok(()), _) => {
            mark_rare_branch!("a bucket is deleted");
            keys.iter().for_each(|key| key.record_observation(reply.interval, Coverage::All, []));
            return Ok(Some(()));
        }
        (Err(StoreError::BucketNotEmpty), [key]) => {
            key.record_effect(Effect::Exclude(KeyState::NoObject), reply.interval);
        }
        (Err(StoreError::BucketNotEmpty), _) => {}
        _ => _ = workload.accept_reply(bucket, reply)?,
    }
    Ok(None)
}

/// Empties and deletes the bucket of `key` while another client writes to it, and creates it again.
pub async fn recreate_bucket(workload: &Workload<'_>, key: &Key) -> Result<()> {
    for key in workload.list_keys(&key.bucket) {
        for version in list_key_versions(workload, key).await?.unwrap_or_default() {
            delete_version(workload, key, version.id, true).await?;
        }
    }
    let deletion = async {
        workload.wait_for_race().await;
        delete_bucket(workload, &key.bucket).await
    };
    let write = async {
        workload.wait_for_race().await;
        match workload.world.random.generate_in(..5) {
            0 => delete_object(workload, key).await.map(drop),
            1 => upload_master(workload, key).await.map(drop),
            _ => put_object(workload, key).await.map(drop),
        }
    };
    futures::try_join!(deletion, write)?;
    create_bucket(workload, &key.bucket).await.map(drop)
}

/// A refusal must also hold for a delayed attempt that finds the bucket empty.
pub async fn delete_bucket_in_use(workload: &Workload<'_>, key: &Key) -> Result<()> {
    put_object(workload, key).await?;
    if delete_bucket(workload, &key.bucket).await?.is_some() {
        create_bucket(workload, &key.bucket).await?;
    }
    Ok(())
}
