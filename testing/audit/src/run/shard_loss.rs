//! All 495 ways to lose 4 of 12 shards, each on its own object of the running cluster.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use barrow_config::Config;
use barrow_placement::ClusterMap;
use barrow_testkit::wait_until;
use barrow_types::{ObjectKey, RegisterId, SetId, UploadId};
use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};

use super::recovery::wait_for_repair;
use super::session::{ANSWER_TIMEOUT, Session};
use super::workload::LoadClient;
use crate::history::{BUCKET, Call, Event, Request};
use crate::{SHARD_COUNT, TOLERATED_LOSSES};

const PART_COUNT: usize = 2;
const CONCURRENCY: usize = 16;

pub async fn lose_shard_combinations(session: &Arc<Session>, random: &mut Rng) -> Result<()> {
    let masks =
        (0..1_usize << SHARD_COUNT).filter(|mask| mask.count_ones() as usize == TOLERATED_LOSSES);
    let get_key = |mask| ObjectKey::new(BUCKET, format!("loss/{mask:012b}"));
    let uploads = masks.clone().map(|mask| {
        upload_object(LoadClient::new(session, random.fork(), ANSWER_TIMEOUT), get_key(mask))
    });
    let owners: Vec<_> = stream::iter(uploads).buffered(CONCURRENCY).try_collect().await?;
    wait_for_repair(session).await?;

    let map = Config::load_file(&session.cluster.config_path)?.map;
    for (mask, owner) in masks.zip(owners) {
        let key = get_key(mask);
        let shard_indexes = (0..SHARD_COUNT).filter(|index| mask >> index & 1 == 1).collect();
        delete_shards(session, &map, &key, owner, &shard_indexes)?;
        // One attempt, because a retry could read what repair has rebuilt.
        let read =
            session.execute_call(mask % SHARD_COUNT, &key, Request::GET_WHOLE, ANSWER_TIMEOUT);
        session.record_call(Call { needs_answer: true, ..read.await });
        session.recorder.record_event(&Event::ShardLoss { key, shard_indexes });
    }

    // The status need not know of a deleted file before the next inventory pass.
    session.cluster.run_command(&["admin", "repair"]).await?;
    wait_until("the inventory passes end", || async {
        Ok(session.cluster.get_status().await?["repair"]["is_auditing"] == false)
    })
    .await
}

/// Returns the set of the object, unless that is the key's home.
async fn upload_object(mut client: LoadClient, key: ObjectKey) -> Result<Option<SetId>> {
    let upload = client.prepare_upload(&key, PART_COUNT as u32).await;
    let (upload_id, parts) = upload.with_context(|| format!("cannot upload the parts of {key}"))?;
    let owner = upload_id.parse::<UploadId>()?.get_set();
    let call = client
        .send_with_retries(&key, Request::Complete { upload_id, parts, condition: None })
        .await;
    ensure!(call.is_success(), "cannot complete {key}: {:?}", call.reply.error);
    Ok(owner)
}

fn delete_shards(
    session: &Session,
    map: &ClusterMap,
    key: &ObjectKey,
    owner: Option<SetId>,
    shard_indexes: &BTreeSet<usize>,
) -> Result<()> {
    let members = map.get_members(owner.unwrap_or(map.get_set(RegisterId::for_key(key))));
    let mut deleted_count = 0;
    for (node, entries) in session.disks.list_directories(key, None) {
        let member = members.iter().position(|disk| disk.node.0 as usize == node);
        let member = member.with_context(|| format!("node {node} is not in the set of {key}"))?;
        for shard in entries.iter().filter_map(super::files::ShardFile::from_entry) {
            let rotation = (shard.attempt_id % SHARD_COUNT as u64) as usize;
            if shard_indexes.contains(&((member + rotation) % SHARD_COUNT)) {
                fs::remove_file(shard.path)?;
                deleted_count += 1;
            }
        }
    }
    let expected_count = PART_COUNT * TOLERATED_LOSSES;
    ensure!(
        deleted_count == expected_count,
        "deleted {deleted_count} files of {key}, expected {expected_count}"
    );
    Ok(())
}
