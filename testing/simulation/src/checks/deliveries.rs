//! Compares what the webhook and the remote have received with the versions of each key.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use barrow_protocol::StoreError;
use barrow_protocol::records::{Event, EventKind, SOURCE_VERSION_HEADER, Version};
use barrow_types::{ObjectInfo, VersionId};

use super::convergence::StoredObject;
use crate::model::{Interval, Key, to_ticks};
use crate::workload::Workload;
use crate::world::RemoteVersion;

/// The outer error is a violation. The inner result is a success once everything is delivered.
pub async fn check_deliveries(
    workload: &Workload<'_>,
    objects: &[StoredObject<'_>],
) -> Result<Result<()>> {
    for key in workload.keys.iter().filter(|key| key.bucket.has_had_delivery_rules.get()) {
        let progress = check_key(workload, key, objects).await;
        let progress = progress.with_context(|| format!("the deliveries of {}", key.name))?;
        if progress.is_err() {
            return Ok(progress.with_context(|| format!("the deliveries of {}", key.name)));
        }
    }
    Ok(Ok(()))
}

async fn check_key(
    workload: &Workload<'_>,
    key: &Key,
    objects: &[StoredObject<'_>],
) -> Result<Result<()>> {
    let name = key.name.clone();
    let reply = workload.send_once(async move |connection| {
        let gateway = &connection.node.gateway;
        let settings = gateway.get_bucket_settings(&name.bucket).await?;
        let (owner, record) = gateway.locate_key(&name).await?;
        let versions = gateway.list_key_versions(&owner, &record).await?;
        // A change during these reads can have made them inconsistent.
        let is_stable = owner.read_record().await? == record;
        is_stable.then_some((settings, record, versions)).ok_or(StoreError::Contended)
    });
    let Some((settings, record, versions)) = workload.accept_reply(&key.bucket, reply.await)?
    else {
        return Ok(Err(anyhow!("the key cannot be read")));
    };
    let state = workload.world.targets.lock_state();
    let events = list_first_arrivals(state.events.get(&key.name).map_or(&[], |it| it))?;
    let copies = state.versions.get(&key.name).map_or(&[][..], |it| it);
    check_duplicates(workload, key, copies, &versions)?;
    if !record.is_outbox_empty() {
        return Ok(Err(anyhow!("the outbox has {:?}", Vec::from_iter(record.list_queues()))));
    }
    let rule = settings.list_replication_rules().first();
    for version in &versions {
        ensure!(!version.has_pending_copy(), "{version:?} is pending without a queue");
        let Some(object) = &version.object else { continue };
        let is_selected =
            rule.is_some_and(|it| it.copies_existing_objects || !version.label.is_null);
        if !version.copies.is_empty() {
            check_copy(version, object, copies)?;
            // While the rules are absent, a deletion does not make the previous copy current.
            if version.replaced.is_none() && !key.bucket.may_reorder_copies.get() {
                let current = copies.last().and_then(|it| it.object.as_ref()).map(get_source_id);
                ensure!(
                    current == Some(version.label.get_unique_id()),
                    "the copy of {current:?} is current instead of {version:?}"
                );
            }
        } else if is_selected {
            return Ok(Err(anyhow!("{version:?} has never been queued")));
        }
    }
    let objects = objects.iter().filter(|object| object.key.name == key.name);
    Ok(if key.bucket.has_all_events.get() { replay_events(&events, objects) } else { Ok(()) })
}

/// Requires that `arrivals` without their repetitions are in the order of their sequencers.
fn list_first_arrivals(arrivals: &[Event]) -> Result<Vec<&Event>> {
    let mut seen = BTreeSet::new();
    let mut events = Vec::from_iter(arrivals.iter().filter(|event| seen.insert(event.sequencer)));
    // A delayed request can bring an event after the one into which it has collapsed since.
    let is_collapsed_into = |event: &&Event, earlier: &&Event| {
        earlier.kind == EventKind::Collapsed && earlier.sequencer > event.sequencer
    };
    for (index, event) in events.iter().enumerate() {
        let overtaking =
            events[..index].iter().filter(|earlier| earlier.sequencer > event.sequencer);
        let first = overtaking.min_by_key(|earlier| earlier.sequencer);
        ensure!(
            first.is_none_or(|it| is_collapsed_into(event, it)),
            "{first:?} arrived before {event:?}"
        );
    }
    events.sort_by_key(|event| event.sequencer);
    Ok(events)
}

/// A receiver that applies every event must know exactly the key's `objects`.
fn replay_events<'a>(
    events: &[&Event],
    objects: impl Iterator<Item = &'a StoredObject<'a>>,
) -> Result<()> {
    let mut known = BTreeMap::new();
    for event in events {
        let id = event.version.unwrap_or(VersionId::Null);
        match (event.kind, event.object) {
            (EventKind::Collapsed, _) => return Ok(()),
            (EventKind::ReplicationCompleted, _) => {}
            (_, Some((_, etag))) => _ = known.insert(id, etag),
            (_, None) => _ = known.remove(&id),
        }
    }
    let expected = BTreeMap::from_iter(objects.map(|object| (object.id, object.info.etag)));
    ensure!(known == expected, "the events describe {known:?} instead of {expected:?}");
    Ok(())
}

fn get_source_id(copy: &ObjectInfo) -> VersionId {
    let header = &copy.attributes.headers[SOURCE_VERSION_HEADER];
    String::from_utf8_lossy(header).parse().expect("the source is this cluster")
}

/// A version may have a second copy only to become current again: above the copy of an older version,
/// or after the deletion of the newer ones.
fn check_duplicates(
    workload: &Workload<'_>,
    key: &Key,
    copies: &[RemoteVersion],
    versions: &[Version],
) -> Result<()> {
    let ids = Vec::from_iter(copies.iter().map(|copy| copy.object.as_ref().map(get_source_id)));
    let get_tick = |index: usize| to_ticks(copies[index].created_at - workload.world.start);
    let (log, may_reorder) = (key.versions.borrow(), key.bucket.may_reorder_copies.get());
    let may_expire = key.bucket.log.borrow().rules.may_satisfy(Interval::ALL, |it| !it.is_empty());
    let was_restored = |id: VersionId, index: usize| {
        let deletions = log.deletions.iter().filter(|it| it.interval.start < get_tick(index));
        let deleted_ids = Vec::from_iter(deletions.map(|deletion| deletion.id));
        let was_present = |other: &VersionId| {
            versions.iter().any(|it| it.label.get_unique_id() == *other)
                || !(may_expire || deleted_ids.contains(other))
        };
        // The worker has read the version after the previous copy had been created.
        let mut earlier_ids = log.list_ids_written_before(get_tick(index - 1));
        deleted_ids.iter().any(|&other| other > id || other == VersionId::Null)
            && !earlier_ids.any(|other| other > id && was_present(&other))
    };
    let mut first_copies = Vec::new();
    for (index, id) in ids.iter().enumerate().filter_map(|(index, id)| Some((index, (*id)?))) {
        let Some(previous) = ids[..index].iter().rposition(|other| *other == Some(id)) else {
            first_copies.push(id);
            continue;
        };
        let may_be_older = |other: &Option<VersionId>| other.map_or(may_reorder, |it| it < id);
        let between = &ids[previous + 1..index];
        ensure!(
            between.iter().any(may_be_older) || (!between.is_empty() && was_restored(id, index)),
            "{id:?} is duplicated in {ids:?}"
        );
    }
    // After a jump of the clocks, the ids of an emptied key can fall when it moves to another set.
    let is_ordered = first_copies
        .is_sorted_by(|&first, &second| first <= second || log.is_written_before(first, second));
    ensure!(may_reorder || is_ordered, "the copies are out of order: {ids:?}");
    Ok(())
}

/// `version` has been reported as completed.
fn check_copy(version: &Version, object: &ObjectInfo, copies: &[RemoteVersion]) -> Result<()> {
    let id =
        version.copies.values().find_map(|state| state.remote_id.as_ref()?.parse::<usize>().ok());
    let copy = id.and_then(|index| copies.get(index)?.object.as_ref());
    let copy = copy.with_context(|| format!("{version:?} is completed without a copy"))?;
    let describe = |ObjectInfo { size, etag, attributes, .. }: &ObjectInfo| {
        (*size, *etag, attributes.tags.clone(), attributes.lock.legal_hold == Some(true))
    };
    ensure!(
        get_source_id(copy) == version.label.get_unique_id() && describe(copy) == describe(object),
        "{version:?} is completed, but its copy is {copy:?}"
    );
    Ok(())
}
