//! Rebuilds missing shards of open uploads, so that Complete finds its holders ready.
//!
//! A master uploads for many minutes, during which one disk after another may restart or be
//! skipped. No gateway sees all of its parts, so the first healthy member of each set takes the
//! inventories. If two members both believe that they are first, work is repeated but not harmed.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk::IoClass;
use barrow_types::{MemberIndex, MemberSet, READ_QUORUM, SET_SIZE, UploadRef, WRITE_QUORUM};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::listing::list_open_uploads;
use crate::local_disks::LocalDisk;
use crate::write::ResolvedPart;
use crate::{Store, StoreError};

const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// The interval of an upload doubles up to this value while it does not change.
const MAX_UPLOAD_INTERVAL: Duration = Duration::from_mins(10);
/// A rebuilt shard costs 8 reads, so a set that takes client writes keeps only one spare holder.
const HOLDER_COUNT_UNDER_LOAD: usize = WRITE_QUORUM + 1;
const MIN_CONCURRENCY: u64 = 8;
const MAX_CONCURRENCY: u64 = 64;
/// With fewer bytes of parts in progress, rebuilds cannot use the clients' share of the disks.
const CLIENT_CLASS_BYTES_IN_FLIGHT: u64 = 8 << 20;

pub(crate) fn start_tasks(store: &Store) {
    for disk in store.map.list_disks(store.node) {
        store.environment.spawn_task(run_passes(store.clone(), disk.index));
    }
}

/// When an open upload is examined next.
#[derive(Clone, Copy)]
struct Schedule {
    due_at: Instant,
    interval: Duration,
    part_count: usize,
}

async fn run_passes(store: Store, disk_index: u16) {
    let mut schedules = BTreeMap::<UploadRef, Schedule>::new();
    loop {
        sleep(PASS_INTERVAL).await;
        let Some(disk) = store.get_ready_disk(disk_index) else { continue };
        let Ok(uploads) = list_open_uploads(disk.get_registers()).await else { continue };
        let now = Instant::now();
        let initial =
            Schedule { due_at: now + PASS_INTERVAL, interval: PASS_INTERVAL, part_count: 0 };
        let get_entry = |upload| (upload, schedules.get(&upload).copied().unwrap_or(initial));
        schedules = uploads.into_iter().map(get_entry).collect();
        let due: Vec<_> = schedules.iter_mut().filter(|(_, it)| it.due_at <= now).collect();
        if due.is_empty() || !store.is_first_healthy_member(&disk).await {
            continue;
        }
        for (&upload, schedule) in due {
            if let Err(error) = backfill_upload(&store, &disk, upload, schedule).await {
                tracing::debug!(?upload, %error, "backfill could not take an inventory");
                break;
            }
        }
    }
}

async fn backfill_upload(
    store: &Store,
    disk: &LocalDisk,
    upload: UploadRef,
    schedule: &mut Schedule,
) -> Result<(), StoreError> {
    let resolved = store.resolve_parts(upload).await?;
    let parts: Vec<_> = resolved.parts.into_values().collect();
    let is_loaded = store.has_recent_shard(disk.id, PASS_INTERVAL);
    let holder_count = if is_loaded { HOLDER_COUNT_UNDER_LOAD } else { SET_SIZE };
    let (live, health) = (resolved.respondents.get_members(), store.get_set_health(disk.set));
    let select_members = |count| select_targets(&parts, live - health.failed, health.slow, count);
    // Complete would have to rebuild the shards for a quorum at client priority anyway.
    let (members, class) = match select_members(WRITE_QUORUM) {
        members if members.is_empty() => (select_members(holder_count), IoClass::Repair),
        members => (members, IoClass::Client),
    };

    let mut rebuilds = Vec::new();
    for part in &parts {
        let targets = members - part.holders - part.pending;
        if !targets.is_empty() && part.holders.len() >= READ_QUORUM {
            rebuilds.push((part.info.clone(), part.holders, targets));
        }
    }
    // The deadline gives the other uploads a turn, and keeps the inventory from going stale.
    let rebuilt_count = stream::iter(rebuilds)
        .take_until(sleep(4 * PASS_INTERVAL))
        .map(|(part, sources, targets)| async move {
            store.rebuild_part(upload, &part, sources, targets, class).await
        })
        .buffer_unordered(compute_concurrency(&parts, class))
        .fold(0, |count, rebuilt| std::future::ready(count + rebuilt.map_or(0, MemberSet::len)))
        .await;
    metrics::counter!("barrow_backfill_rebuilt_shards_total").increment(rebuilt_count as u64);

    let has_changed = rebuilt_count > 0 || parts.len() != schedule.part_count;
    let interval =
        if has_changed { PASS_INTERVAL } else { MAX_UPLOAD_INTERVAL.min(2 * schedule.interval) };
    *schedule = Schedule { due_at: Instant::now() + interval, interval, part_count: parts.len() };
    Ok(())
}

/// Returns how many of `parts` are rebuilt at a time.
fn compute_concurrency(parts: &[ResolvedPart], class: IoClass) -> usize {
    let part_size = parts.iter().map(|part| part.info.size).fold(1, u64::max);
    let count = if class == IoClass::Client { CLIENT_CLASS_BYTES_IN_FLIGHT / part_size } else { 0 };
    count.clamp(MIN_CONCURRENCY, MAX_CONCURRENCY) as usize
}

/// Returns the `live` members that are cheapest to complete, so that `holder_count` hold every
/// part. A `slow` member counts if it has every part, but gets no rebuilt shards.
fn select_targets(
    parts: &[ResolvedPart],
    live: MemberSet,
    slow: MemberSet,
    holder_count: usize,
) -> MemberSet {
    let complete = parts.iter().fold(live, |members, part| members & (part.holders | part.pending));
    let mut candidates: Vec<MemberIndex> = (live - complete - slow).iter().collect();
    candidates.sort_by_cached_key(|&member| {
        parts.iter().filter(|part| !(part.holders | part.pending).contains(member)).count()
    });
    candidates.into_iter().take(holder_count.saturating_sub(complete.len())).collect()
}

#[cfg(test)]
mod tests {
    use barrow_types::{PartInfo, PartVersion, Timestamp};

    use super::*;

    fn create_part(missing_member: MemberIndex) -> ResolvedPart {
        let (version, modified) = (PartVersion { counter: 1, attempt_id: 1 }, Timestamp(0));
        let info = PartInfo { number: 1, version, size: 1, md5: [0; 16], checksum: None, modified };
        let holders = !MemberSet::from_iter([missing_member]);
        ResolvedPart { info, holders, pending: MemberSet::EMPTY }
    }

    #[test]
    fn only_small_parts_at_client_priority_raise_the_concurrency() {
        for (size, class, expected) in
            [(0, IoClass::Client, 64), (64 << 20, IoClass::Client, 8), (1, IoClass::Repair, 8)]
        {
            let mut part = create_part(0);
            part.info.size = size;
            assert_eq!(compute_concurrency(&[part], class), expected);
        }
    }

    #[test]
    fn targets_are_the_cheapest_members_that_are_not_slow() {
        let parts = [0, 0, 0, 1, 1, 2, 3, 3, 3, 3].map(create_part);
        let select =
            |slow, holder_count| select_targets(&parts, MemberSet::ALL, slow, holder_count);
        assert_eq!(select(MemberSet::EMPTY, 8), MemberSet::EMPTY);
        assert_eq!(select(MemberSet::EMPTY, 10), MemberSet::from_iter([1, 2]));
        assert_eq!(select(MemberSet::from_iter([2]), 10), MemberSet::from_iter([0, 1]));
    }
}
