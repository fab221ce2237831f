//! Nodes that admit large parts at the same time do not together exceed the delay limit of a set.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use barrow_set_client::{Body, BodyError, VerifiedDigests};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::client::{Payload, send_request_to};
use crate::model::Key;
use crate::operations::upload::resumption::abandon_upload;
use crate::workload::Workload;

/// A disk has forgotten its earlier write rate after this time, and as many commits at these intervals.
const IDLE_TIME: Duration = Duration::from_secs(40);
const TINY_PART_COUNT: usize = 3;
const TINY_PART_INTERVAL: Duration = Duration::from_millis(500);
/// At the rate of a tiny part, each shard of this one takes longer than the delay limit.
const PART_SIZE: u64 = 128 << 20;
/// Disks count a shard whose bytes have not arrived for longer than this.
const BURST_DURATION: Duration = Duration::from_millis(500);
const MAX_STARTED_COUNT: usize = 2;

pub async fn check_write_delay(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, name) = (workload.world, key.name.clone());
    let Some(id) = abandon_upload(workload, key).await? else { return Ok(()) };
    sleep(IDLE_TIME).await;
    for _ in 0..TINY_PART_COUNT {
        let (name, payload) = (name.clone(), Payload::generate_with_size(&world.random, 16));
        let reply = workload.send_once(async move |connection| {
            connection.upload_part(&name, (id, 1), 1, connection.open_body(payload, true)).await
        });
        if reply.await.result.is_err() {
            return Ok(());
        }
        sleep(TINY_PART_INTERVAL).await;
    }
    let started_count = Arc::new(AtomicUsize::new(0));
    let requests = (1..).zip(world.list_installed_nodes()).map(|(number, &node)| {
        let (name, body) = (key.name.clone(), PendingBody(started_count.clone()));
        send_request_to(world, node, async move |it| {
            it.upload_part(&name, (id, number), 1, body).await
        })
    });
    _ = timeout(BURST_DURATION, join_all(requests)).await;
    let count = started_count.load(Ordering::Relaxed);
    ensure!(count <= MAX_STARTED_COUNT, "{count} bodies have started on a set that is busy");
    Ok(())
}

/// Counts its first read, and never delivers a byte.
struct PendingBody(Arc<AtomicUsize>);

#[async_trait]
impl Body for PendingBody {
    fn get_length(&self) -> u64 {
        PART_SIZE
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        self.0.fetch_add(1, Ordering::Relaxed);
        std::future::pending().await
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        Err(BodyError)
    }
}
