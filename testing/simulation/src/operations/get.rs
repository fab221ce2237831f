//! HeadObject and GetObject.

use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_protocol::StoreError;
use barrow_set_client::PartCheck;
use barrow_types::{ObjectInfo, VersionId, mark_rare_branch};
use futures::TryStreamExt;

use super::delete::delete_object;
use super::upload::upload_master;
use crate::checks::holders::check_holders;
use crate::checks::lost_objects::FileCopies;
use crate::client::Reply;
use crate::model::Key;
use crate::model::versions::{Coverage, SeenVersion};
use crate::workload::Workload;
use crate::world::World;

/// In addition to the grace period.
const MAX_READER_PAUSE: Duration = Duration::from_secs(4);

const MAX_DATE_LAG: Duration = Duration::from_millis(1100);
const MAX_DATE_LEAD: Duration = Duration::from_millis(100);

pub enum ReadOutcome {
    Unavailable,
    NotFound,
    Found(Box<ObjectInfo>),
}

pub async fn get_object(workload: &Workload<'_>, key: &Key) -> Result<ReadOutcome> {
    read_version(workload, key, None, workload.world.random.generate_bool(0.5)).await
}

pub async fn get_any_version(workload: &Workload<'_>, key: &Key) -> Result<ReadOutcome> {
    read_version(workload, key, Some(choose_version(workload, key)), true).await
}

/// Waits between the lookup and the read, as a queued copy does. The files must stay meanwhile.
pub async fn get_slowly(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (name, World { random, parameters, .. }) = (key.name.clone(), workload.world);
    let pause = parameters.config.garbage.grace_period + random.generate_offset(MAX_READER_PAUSE);
    upload_master(workload, key).await?;
    let deletion = async {
        workload.wait_for_race().await;
        delete_object(workload, key).await
    };
    let reply = workload.send_once(async move |connection| {
        let Ok(object) = connection.node.gateway.open_object(&name).await else { return Ok(None) };
        tokio::time::sleep(pause).await;
        let chunks: Vec<_> = object.read_range(0..object.info.size).await?.try_collect().await?;
        Ok(Some((object.info.etag, chunks.concat())))
    });
    let (reply, deletion) = futures::join!(reply, deletion);
    deletion?;
    let result = match reply.result {
        Err(StoreError::ObjectLost { .. }) if workload.world.has_had_faults.get() => return Ok(()),
        result => workload.accept_result(result)?,
    };
    let Some((etag, bytes)) = result.flatten() else { return Ok(()) };
    ensure!(bytes == workload.contents.find_content(etag)?.to_bytes(), "{etag} has wrong bytes");
    Ok(())
}

/// Returns a version that may have been deleted. It prefers the newest, which races with the most.
pub fn choose_version(workload: &Workload<'_>, key: &Key) -> VersionId {
    let (random, ids) = (&workload.world.random, key.versions.borrow().list_ids());
    let recent = &ids[ids.len().saturating_sub(random.choose_item(&[1, 3, 100]))..];
    if recent.is_empty() { VersionId::Null } else { random.choose_item(recent) }
}

/// Looks up the version `id`, or the current one.
pub async fn head_version(
    workload: &Workload<'_>,
    key: &Key,
    id: Option<VersionId>,
) -> Result<ReadOutcome> {
    let name = key.name.clone();
    let reply = workload.send_once(async move |connection| {
        let object = connection.node.gateway.open_version(&name, id).await?;
        Ok((object.version.unwrap_or(VersionId::Null), object.info))
    });
    let reply = reply.await;
    let interval = reply.interval;
    if record_absence(workload, key, id, &reply) {
        return Ok(ReadOutcome::NotFound);
    }
    let Some((actual_id, object)) = workload.accept_result(reply.result)? else {
        return Ok(ReadOutcome::Unavailable);
    };
    ensure!(id.is_none_or(|id| id == actual_id), "a read of {id:?} got the version {actual_id}");
    let seen = SeenVersion {
        id: Some(actual_id),
        content: Some(workload.contents.find_content(object.etag)?.id),
        attributes: Some(object.attributes.clone()),
    };
    key.record_observation(interval, get_coverage(id), [seen]);
    check_date(workload, &object)?;
    check_holders(workload.world.find_set(&key.name, object.upload_id), &key.name, &object)?;
    Ok(ReadOutcome::Found(Box::new(object)))
}

/// Unless most clocks have been wrong, a date is close to the time of its object's upload.
fn check_date(workload: &Workload<'_>, object: &ObjectInfo) -> Result<()> {
    let (now, age) = (
        workload.world.get_timestamp(),
        workload.contents.find_content(object.etag)?.start.elapsed(),
    );
    // A gateway subtracts the time since the start from a reading that may be as old.
    let is_close = now.duration_since(object.modified) <= 2 * age + MAX_DATE_LAG
        && object.modified.duration_since(now) <= MAX_DATE_LEAD;
    let is_valid = is_close || workload.world.may_have_wrong_set_clock();
    ensure!(is_valid, "at {now:?}, an object of age {age:?} has the date {:?}", object.modified);
    Ok(())
}

fn get_coverage(id: Option<VersionId>) -> Coverage {
    id.map_or(Coverage::Current, Coverage::Version)
}

/// Returns whether `reply` says that the version `id` is not an object, and records that.
pub(super) fn record_absence<T>(
    workload: &Workload<'_>,
    key: &Key,
    id: Option<VersionId>,
    reply: &Reply<T>,
) -> bool {
    let marker = match reply.result {
        Err(StoreError::NoSuchKey | StoreError::NoSuchVersion) => None,
        Err(StoreError::NoSuchBucket) => {
            workload.record_missing_bucket(&key.bucket, reply.interval);
            None
        }
        Err(StoreError::DeleteMarker { version, .. }) => {
            Some(SeenVersion { id: Some(version), ..Default::default() })
        }
        _ => return false,
    };
    key.record_observation(reply.interval, get_coverage(id), marker);
    true
}

/// Reads the whole version, or a random range, and compares every byte.
pub async fn read_version(
    workload: &Workload<'_>,
    key: &Key,
    id: Option<VersionId>,
    is_whole: bool,
) -> Result<ReadOutcome> {
    let outcome = head_version(workload, key, id).await?;
    let ReadOutcome::Found(object) = &outcome else { return Ok(outcome) };
    let (world, content) = (workload.world, workload.contents.find_content(object.etag)?);
    let (random, expected) = (&world.random, content.to_bytes());
    ensure!(object.size == expected.len() as u64, "object {} has the wrong size", object.etag);
    let start = if is_whole { 0 } else { random.generate_in(..expected.len()) };
    let end =
        if is_whole { expected.len() } else { random.generate_in(start + 1..=expected.len()) };
    let copies =
        FileCopies::from_drives(world.find_set(&key.name, object.upload_id), &key.name, object)?;
    let (name, info) = (key.name.clone(), object.clone());
    let reply = workload.send_once(async move |connection| {
        let key = connection.node.gateway.locate_upload(&name, info.upload_id).await?;
        let stream = key
            .set
            .read_object(key.register, &info, start as u64..end as u64, PartCheck::All)
            .await?;
        stream.try_collect::<Vec<_>>().await
    });
    let reply = reply.await;
    if let Err(StoreError::ObjectLost { .. }) = reply.result {
        mark_rare_branch!("a client reads a lost object");
        copies.check_object_is_lost(content.start)?;
        // The files of a replaced object are deleted too, so this one must still exist.
        let seen = SeenVersion { content: Some(content.id), ..Default::default() };
        key.record_observation(reply.interval, Coverage::Listed, [seen]);
        return Ok(ReadOutcome::Unavailable);
    }
    let Some(chunks) = workload.accept_result(reply.result)? else {
        return Ok(ReadOutcome::Unavailable);
    };
    let is_exact = chunks.concat() == expected[start..end];
    ensure!(is_exact, "object {} has wrong bytes in {start}..{end}", object.etag);
    Ok(outcome)
}
