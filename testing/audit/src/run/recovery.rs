//! What follows the faults: the return to 12 holders, and reads from any 8 of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use barrow_types::ObjectKey;
use fastrand::Rng;
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::Value;
use tokio::time::sleep;

use super::faults::choose_nodes;
use super::lost_uploads::abort_lost_uploads;
use super::session::Session;
use super::workload::SHARED_PREFIX;
use crate::history::{Event, Nodes, ObjectFiles, Request, Status};
use crate::{READ_QUORUM, SHARD_COUNT};

const REPAIR_TIMEOUT: Duration = Duration::from_mins(3);
const POLL_INTERVAL: Duration = Duration::from_millis(300);
const CONCURRENCY: usize = 16;
const SAMPLE_KEY_COUNT: usize = 32;
const UNANSWERABLE_READ_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn get_status(session: &Session) -> Result<Status> {
    let time = session.recorder.get_time();
    let output = session.cluster.try_command(&["admin", "status", "--json"]).await?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    Ok(Status {
        time,
        exit_code: output.status.code().context("a signal ended `barrow admin status`")?,
        degraded_objects: report["degraded_objects"].as_u64().unwrap_or_default() as usize,
        ..Status::default()
    })
}

/// Polls the status until it is healthy, and compares each answer with the files.
pub async fn wait_for_repair(session: &Session) -> Result<()> {
    let (start, deadline) = (session.recorder.get_time(), Instant::now() + REPAIR_TIMEOUT);
    let mut objects = list_objects(session).await;
    let is_healthy = loop {
        let mut status = get_status(session).await?;
        let mut incomplete = find_incomplete_objects(session, objects).await;
        if !incomplete.is_empty() {
            // A request of unknown outcome can still replace an object and release its files.
            let current = list_objects(session).await;
            incomplete.retain(|object| current.get(&object.key) == Some(&object.etag));
        }
        objects = incomplete.iter().map(|it| (it.key.clone(), it.etag.clone())).collect();
        status.incomplete_keys = objects.keys().map(ObjectKey::to_string).collect();
        let is_lost =
            |it: &ObjectFiles| it.files.part_holders.iter().any(|it| it.len() < READ_QUORUM);
        status.has_lost_object = incomplete.iter().any(is_lost);
        let is_healthy = status.exit_code == 0;
        if status.exit_code == 2 {
            abort_lost_uploads(session).await?;
        }
        session.recorder.record_event(&Event::Status(status));
        join_all(incomplete.into_iter().filter(is_lost).map(|it| delete_lost_object(session, it)))
            .await;
        if is_healthy || Instant::now() > deadline {
            break is_healthy;
        }
        sleep(POLL_INTERVAL).await;
    };
    let period = start..session.recorder.get_time();
    session.recorder.record_event(&Event::Recovery { period, is_healthy });
    ensure!(is_healthy, "the cluster has not recovered: {}", session.cluster.get_status().await?);
    Ok(())
}

/// A new object with 9 holders does not survive the loss of 2 of them. The check decides whether
/// that is what happened. The object is then deleted, as its operator would.
async fn delete_lost_object(session: &Session, object: ObjectFiles) {
    let key = object.key.clone();
    session.recorder.record_event(&Event::ObjectLoss(object));
    session.send_call(0, &key, Request::GET_WHOLE, UNANSWERABLE_READ_TIMEOUT).await;
    session.require_answer(0, &key, Request::Delete).await;
}

/// Returns the ETag of every object.
async fn list_objects(session: &Session) -> BTreeMap<ObjectKey, String> {
    let buckets: BTreeSet<_> =
        session.written_keys.lock().iter().map(|it| it.bucket.clone()).collect();
    let mut objects = BTreeMap::new();
    for bucket in buckets {
        let listing = session.require_answer(0, &ObjectKey::new(&bucket, ""), Request::List).await;
        objects.extend(
            listing.reply.entries.into_iter().map(|it| (ObjectKey::new(&bucket, it.name), it.etag)),
        );
    }
    objects
}

async fn find_incomplete_objects(
    session: &Session,
    objects: BTreeMap<ObjectKey, String>,
) -> Vec<ObjectFiles> {
    let examine_object = async |(key, etag): (ObjectKey, String)| {
        let request = session.writes.lock().get(&etag)?.clone();
        let files = session.disks.find_files(&key, &request).await?;
        (files.object_holders.len() < SHARD_COUNT).then_some(ObjectFiles { key, etag, files })
    };
    let results = stream::iter(objects).map(examine_object).buffered(CONCURRENCY);
    results.filter_map(std::future::ready).collect().await
}

/// Reads the newest shared keys while only the 8 `survivors` run. They must know every key, and
/// serve every object that they all hold.
pub async fn read_shared_keys(session: &Session, survivors: &Nodes) {
    let keys = session.written_keys.lock().clone();
    let newest_keys = keys.iter().rev().filter(|it| it.key.starts_with(SHARED_PREFIX));
    let read_key = async |(key, &node): (&ObjectKey, &usize)| {
        let etag = session.require_answer(node, key, Request::Head).await.reply.etag?;
        let write = session.writes.lock().get(&etag)?.clone();
        let files = session.disks.find_files(key, &write).await;
        if files.is_none_or(|files| files.object_holders.is_superset(survivors)) {
            session.require_answer(node, key, Request::GET_WHOLE).await;
        }
        Some(())
    };
    join_all(newest_keys.take(SAMPLE_KEY_COUNT).zip(survivors.iter().cycle()).map(read_key)).await;
}

/// Kills every node, and reads some keys from 7 restarted nodes and then every key from 8.
pub async fn read_from_survivors(session: &Session, random: &mut Rng) -> Result<()> {
    let Session { cluster, recorder, .. } = session;
    let keys = session.written_keys.lock().clone();
    let survivors = Vec::from_iter(choose_nodes(random, READ_QUORUM));
    recorder.record_fault(format!("KillAll, then start {survivors:?}, the first one last"));
    session.kill_nodes(&(0..SHARD_COUNT).collect()).await?;

    cluster.start_nodes(survivors[1..].to_vec()).await?;
    let read_key =
        |key| session.send_call(survivors[1], key, Request::GET_WHOLE, UNANSWERABLE_READ_TIMEOUT);
    let sample = random.fork().choose_multiple(&keys, SAMPLE_KEY_COUNT);
    join_all(sample.into_iter().map(read_key)).await;

    cluster.start_node(survivors[0]).await?;
    let reads = keys.iter().zip(survivors.iter().cycle());
    let reads = reads.map(|(key, &node)| session.require_answer(node, key, Request::GET_WHOLE));
    let mut calls = stream::iter(reads).buffer_unordered(CONCURRENCY);
    while let Some(call) = calls.next().await {
        // Every further unreadable key would take a whole timeout.
        ensure!(!call.is_retryable(), "nodes {survivors:?} cannot serve {}", call.key);
    }
    let stopped_node_count = SHARD_COUNT - READ_QUORUM;
    recorder
        .record_event(&Event::Status(Status { stopped_node_count, ..get_status(session).await? }));

    cluster.start_nodes((0..SHARD_COUNT).filter(|node| !survivors.contains(node))).await?;
    recorder.record_fault("none".to_owned());
    wait_for_repair(session).await
}
