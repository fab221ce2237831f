//! Compares recorded holders with files: under random faults, and after disks have lost files just
//! before a publication, which must then not record them.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_testkit::{DiskSnapshot, wait_until};
use barrow_types::ObjectKey;
use fastrand::Rng;
use futures::future::join_all;
use tokio::time::timeout;

use super::files::ShardFile;
use super::recovery::wait_for_repair;
use super::session::{ANSWER_TIMEOUT, Session};
use super::workload::{LoadClient, SHARED_PREFIX};
use crate::history::{BUCKET, Body, Call, Event, Nodes, ObjectFiles, Request, Time};
use crate::{READ_QUORUM, SHARD_COUNT};

const GATEWAY: usize = 0;
const DAMAGED_NODES: [usize; 4] = [1, 2, 3, 4];
const OBJECT_SIZE: u64 = 1 << 20;
/// Delays the ninth manifest reply, so that the gateway can be paused before it publishes.
const SLOW_DISK_FAULT: &str = "--latency 150ms";
const SAMPLE_KEY_COUNT: usize = 16;
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Records the holders and the files of the newest shared keys, as far as the cluster answers.
pub async fn sample_holders(session: &Session) {
    _ = timeout(SAMPLE_TIMEOUT, sample_objects(session)).await;
}

/// On a loaded machine, every [`sample_holders`] of a round can time out without a sample.
pub async fn wait_for_holder_sample(session: &Session) -> Result<()> {
    wait_until("an object's holders are sampled", || async { Ok(sample_objects(session).await) })
        .await
}

/// Returns whether a sample was recorded.
async fn sample_objects(session: &Session) -> bool {
    let keys = session.written_keys.lock().clone();
    let keys = keys.iter().rev().filter(|it| it.key.starts_with(SHARED_PREFIX));
    let samples = keys.take(SAMPLE_KEY_COUNT).map(|key| sample_object(session, key));
    join_all(samples).await.iter().any(Option::is_some)
}

async fn sample_object(session: &Session, key: &ObjectKey) -> Option<()> {
    let cluster = &session.cluster;
    let inspection = cluster.inspect_object(&key.bucket, &key.key).await.ok()?;
    let (upload_id, etag) = (&inspection["upload_id"], inspection["etag"].as_str()?);
    let etag = etag.trim_matches('"').to_owned();
    let find_node = |id: &serde_json::Value| Some(cluster.find_disk(id.as_str()?).ok()?.node_index);
    let recorded =
        inspection["holders"].as_array()?.iter().map(find_node).collect::<Option<_>>()?;
    let write = session.writes.lock().get(&etag)?.clone();
    let files = session.disks.find_upload_files(key, &write, upload_id.as_str()).await?;
    // The files of a replaced object are garbage.
    if cluster.inspect_object(&key.bucket, &key.key).await.ok()?["upload_id"] == *upload_id {
        let object = ObjectFiles { key: key.clone(), etag, files };
        session.recorder.record_event(&Event::SampledHolders { object, recorded });
    }
    Some(())
}

pub async fn lose_files_before_publication(session: &Arc<Session>, random: &mut Rng) -> Result<()> {
    let get_key = |name| ObjectKey::new(BUCKET, format!("holders/{name}"));
    let snapshots = take_snapshots(session)?;

    let key = get_key("truncated");
    let request = prepare_complete(session, random, &key).await?;
    damage_shards(session, &key, |shard| fs::write(&shard.path, ""))?;
    record_holders(session, &session.send_call(GATEWAY, &key, request, ANSWER_TIMEOUT).await)
        .await?;
    wait_for_repair(session).await?;

    let (complete_key, put_key) = (get_key("complete"), get_key("put"));
    let complete = prepare_complete(session, random, &complete_key).await?;
    let put = Request::Put { body: Body::new(random.u64(..), OBJECT_SIZE), condition: None };
    for (key, request) in [(complete_key, complete), (put_key, put)] {
        let roll_back = async || roll_back_nodes(session, &snapshots).await;
        if let Some(call) = interrupt_publication(session, &key, request, roll_back).await? {
            record_holders(session, &call).await?;
        }
        wait_for_repair(session).await?;
    }

    // No start reveals this loss to the gateway. The disks must find it, and the status show it.
    let key = get_key("deleted");
    let request = prepare_complete(session, random, &key).await?;
    let delete_shards = async || damage_shards(session, &key, |it| fs::remove_file(&it.path));
    interrupt_publication(session, &key, request, delete_shards).await?;
    wait_for_repair(session).await
}

/// Returns the Complete of an upload whose part is on every disk.
async fn prepare_complete(
    session: &Arc<Session>,
    random: &mut Rng,
    key: &ObjectKey,
) -> Result<Request> {
    let mut client = LoadClient::new(session, random.fork(), ANSWER_TIMEOUT);
    let (upload_id, parts) = client.prepare_upload(key, 1).await.context("cannot upload a part")?;
    let request = Request::Complete { upload_id, parts, condition: None };
    wait_until("every disk has the part", || async {
        let files = session.disks.find_files(key, &request).await;
        Ok(files.is_some_and(|files| files.part_holders[0].len() == SHARD_COUNT))
    })
    .await?;
    Ok(request)
}

/// Sends `request`, and runs `cause_loss` while its gateway is paused after 8 disks have stored the
/// manifest. Returns `None` if the gateway had published before it was paused.
async fn interrupt_publication(
    session: &Session,
    key: &ObjectKey,
    request: Request,
    cause_loss: impl AsyncFn() -> Result<()>,
) -> Result<Option<Call>> {
    let cluster = &session.cluster;
    for disk in cluster.nodes[READ_QUORUM..].iter().flat_map(|node| &node.disks) {
        cluster.set_fault(&disk.id, SLOW_DISK_FAULT).await?;
    }
    let is_unpublished =
        async || !session.require_answer(READ_QUORUM - 1, key, Request::Head).await.is_success();
    let interruption = async {
        wait_until("8 disks have stored the manifest", || async {
            let files = session.disks.find_files(key, &request).await;
            Ok(files.is_some_and(|files| files.object_holders.len() >= READ_QUORUM))
        })
        .await?;
        cluster.pause_node(GATEWAY);
        if is_unpublished().await {
            cause_loss().await?;
        }
        let was_in_time = is_unpublished().await;
        cluster.resume_node(GATEWAY);
        cluster.clear_fault("all").await.map(|()| was_in_time)
    };
    let (call, was_in_time) = tokio::join!(
        session.send_call(GATEWAY, key, request.clone(), ANSWER_TIMEOUT),
        interruption
    );
    Ok(was_in_time?.then_some(call))
}

/// Reads the record before the files, because repair only adds files.
async fn record_holders(session: &Session, call: &Call) -> Result<()> {
    if !call.is_success() {
        return Ok(());
    }
    let key = call.key.clone();
    let disks = session.cluster.get_holders(&key.bucket, &key.key).await?;
    let recorded = disks.iter().map(|disk| disk.node_index).collect();
    let files = session.disks.find_files(&key, &call.request).await.context("no files")?;
    session.recorder.record_event(&Event::Holders { key, recorded, files });
    Ok(())
}

fn damage_shards(
    session: &Session,
    key: &ObjectKey,
    damage_shard: impl Fn(ShardFile) -> std::io::Result<()>,
) -> Result<()> {
    let start = session.recorder.get_time();
    let mut directories = session.disks.list_directories(key, None);
    directories.retain(|(node, _)| DAMAGED_NODES.contains(node));
    let entries = directories.iter().flat_map(|(_, entries)| entries);
    entries.filter_map(ShardFile::from_entry).try_for_each(damage_shard)?;
    record_state_loss(session, start);
    Ok(())
}

fn take_snapshots(session: &Session) -> Result<Vec<DiskSnapshot>> {
    let cluster = &session.cluster;
    DAMAGED_NODES.iter().for_each(|&node| cluster.pause_node(node));
    let disks = DAMAGED_NODES.iter().flat_map(|&node| &cluster.nodes[node].disks);
    let snapshots = disks.map(|disk| cluster.snapshot_disk(disk)).collect();
    DAMAGED_NODES.iter().for_each(|&node| cluster.resume_node(node));
    snapshots
}

/// Returns when the disks serve again. The status would wait for the paused gateway.
async fn roll_back_nodes(session: &Session, snapshots: &[DiskSnapshot]) -> Result<()> {
    let count_catch_ups = || -> Result<usize> {
        let logs = DAMAGED_NODES.iter().map(|&node| session.cluster.nodes[node].read_log());
        logs.map(|log| Ok(log?.matches("a disk is serving").count())).sum()
    };
    let start = session.recorder.get_time();
    session.kill_nodes(&Nodes::from(DAMAGED_NODES)).await?;
    snapshots.iter().try_for_each(DiskSnapshot::roll_back_disk)?;
    record_state_loss(session, start);
    let expected_count = count_catch_ups()? + snapshots.len();
    session.cluster.start_nodes(DAMAGED_NODES).await?;
    wait_until("the disks serve", || async { Ok(count_catch_ups()? >= expected_count) }).await
}

fn record_state_loss(session: &Session, start: Time) {
    let period = start..session.recorder.get_time();
    session.recorder.record_event(&Event::StateLoss { period, nodes: DAMAGED_NODES.into() });
}
