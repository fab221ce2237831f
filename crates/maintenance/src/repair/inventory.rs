//! Keeps a disk's [`RepairQueue`] true.
//!
//! A register is checked whenever it changes or its object is found damaged. The files are
//! checked when a record first names the disk as a holder. An [inventory pass](super::pass) checks
//! all registers and files, after each start and then periodically.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use barrow_disk::{DiskResult, IoClass};
use barrow_protocol::records::{FileRetention, HeldObject};
use barrow_set_client::Worker;
use barrow_types::{MemberSet, ObjectData, PartInfo, READ_QUORUM, RegisterId, UploadRef};
use tokio::time::{sleep, timeout};

use super::batch::run_batch;
use crate::maintained::MaintainedReplica;
use crate::repair_queue::{Check, CheckResult, MAX_BACKLOG, MAX_RECORDED_DAMAGE};

/// The changes of a register within this time share one check.
pub(super) const BATCH_DELAY: Duration = Duration::from_secs(1);
pub(super) const CHECK_CONCURRENCY: usize = 4;
pub(super) const VERSION_READ_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) async fn collect_changes(replica: Arc<MaintainedReplica>) {
    let worker = replica.workers.register_worker("record-changes");
    let mut changes = replica.disk.get_registers().subscribe_to_changes();
    let queue = &replica.repair_queue;
    while let Some(mut registers) = queue.receive_changes(&mut changes).await {
        let copies_many_records =
            replica.disk.is_blank() || queue.count_pending_checks() >= MAX_BACKLOG.get();
        if copies_many_records && !replica.is_serving() && !queue.has_finished_pass() {
            // The first pass follows the catch-up, and needs no memory for each record.
            queue.invalidate_entries();
        } else {
            registers.retain(|&id| !(queue.is_clear(id) && is_known_healthy(&replica, id)));
            registers.into_iter().for_each(|register| queue.add_check(register, Check::Record));
        }
        worker.record_success();
    }
}

/// Decides from memory, while the change is still there. A later check would read the database,
/// which costs small PUTs a tenth of their rate.
fn is_known_healthy(replica: &MaintainedReplica, register: RegisterId) -> bool {
    let Some(state) = replica.disk.get_registers().find_local_in_memory(register) else {
        return false;
    };
    let payload = &state.accepted.value.payload;
    if !HeldObject::list_unflushed(payload).is_ok_and(|unflushed| unflushed.is_empty()) {
        return false;
    }
    let Ok(held) = HeldObject::from_payload(payload) else { return false };
    let Some(HeldObject { object, is_versioned, .. }) = held else { return true };
    let ObjectData::Sharded { manifest, holders, .. } = &object.data else { return true };
    holders.0[replica.member] == Some(replica.disk.get_incarnation())
        && !is_versioned
        && replica.repair_queue.checked_objects.is_checked(*manifest)
        && holders.get_members() == MemberSet::ALL
}

pub(crate) async fn maintain_queue(replica: &MaintainedReplica) {
    let worker = replica.workers.register_worker("file-checks");
    let damaged_objects = replica.disk.select_findings(|findings| findings.damaged_objects.clone());
    replica.backlog.lock().damaged_at_opening = damaged_objects.iter().copied().collect();
    replica.repair_queue.restore_damage(damaged_objects);
    loop {
        let batch_is_due = async {
            replica.repair_queue.check_added.notified().await;
            sleep(BATCH_DELAY).await;
        };
        tokio::select! {
            biased;
            () = replica.repair_queue.check_is_urgent.notified() => {}
            () = batch_is_due => {}
        }
        if replica.disk.check_serving().is_ok() {
            worker.record_run(run_pending_checks(replica, &worker).await);
        }
    }
}

/// Sets the disk's checked flag once its table of findings has everything that a rollback before this
/// opening can have taken. Without the flag, the next opening fsyncs every object's directory.
/// The flag is set again after [`run_pending_checks`] has cleared it.
pub(crate) async fn set_flag_when_checked(replica: &MaintainedReplica) {
    let queue = &replica.repair_queue;
    let worker = replica.workers.register_worker("checked-flag");
    loop {
        sleep(BATCH_DELAY).await;
        if !queue.has_finished_pass() {
            continue;
        }
        if worker.track_step(replica.check_interrupted_uploads()).await {
            worker.track_step(replica.fence_interrupted_uploads()).await;
        }
        if !replica.backlog.lock().interrupted_uploads.is_empty() {
            continue;
        }
        worker.track_step(queue.flush_checks()).await;
        let guard = queue.flag_lock.lock().await;
        if queue.has_stored_all_results()
            && worker.track_run(replica.disk.set_checked_flag()).await.is_some()
        {
            drop(guard);
            queue.flag_cleared.notified().await;
        }
    }
}

/// Fails if a check must be repeated.
async fn run_pending_checks(replica: &MaintainedReplica, worker: &Worker) -> DiskResult<()> {
    let mut checks = replica.repair_queue.take_checks();
    let result = run_batch(replica, worker, std::mem::take(&mut checks.registers)).await;
    replica.repair_queue.finish_checks(result.is_err());
    if let Some(registers) = replica.repair_queue.get_unstored_damage() {
        replica.disk.set_damaged_objects(registers);
        if replica.disk.store_findings().await.is_ok() {
            replica.repair_queue.confirm_stored_damage();
        } else {
            // The next opening must not trust the old record. Unlike a new one, a removal works on
            // a full disk. The next batch of checks repeats both.
            let _guard = replica.repair_queue.flag_lock.lock().await;
            if replica.disk.clear_checked_flag().await.is_ok() {
                replica.repair_queue.permit_repairs();
            }
            replica.repair_queue.flag_cleared.notify_one();
        }
    }
    result
}

/// Adds the object's parts to `shard_count`.
pub(super) async fn check_register(
    replica: &MaintainedReplica,
    register: RegisterId,
    check: Check,
    shard_count: &AtomicU64,
) -> DiskResult<Option<CheckResult>> {
    let (held, unflushed) = replica.read_local_objects(register).await?;
    let mut result = match held {
        Some(held) => check_object(replica, register, held, check, shard_count).await?,
        None => None,
    };
    // Until a replaced version has its own register, it is repaired through that of its key.
    for held in unflushed {
        let Some(version) = check_object(replica, register, held, check, shard_count).await? else {
            continue;
        };
        let Some(key) = &mut result else {
            result = Some(version);
            continue;
        };
        key.other_uploads.push(version.upload);
        key.lacking = key.lacking | version.lacking;
        key.needs_repair |= version.needs_repair;
        key.is_damaged |= version.is_damaged;
    }
    Ok(result)
}

async fn check_object(
    replica: &MaintainedReplica,
    register: RegisterId,
    HeldObject { upload, object, is_versioned }: HeldObject,
    check: Check,
    shard_count: &AtomicU64,
) -> DiskResult<Option<CheckResult>> {
    let ObjectData::Sharded { manifest, holders, .. } = object.data else { return Ok(None) };
    shard_count.fetch_add(object.etag.part_count.unwrap_or(1).into(), Relaxed);
    let is_recorded = holders.0[replica.member] == Some(replica.disk.get_incarnation());
    let checked_objects = &replica.repair_queue.checked_objects;
    let is_trusted = !replica.repair_queue.has_task(register)
        && match check {
            // A rollback loses files together with the records that the disk accepted for them.
            Check::Holders => !replica.disk.get_registers().read_local(register).await?.is_copied,
            // Damage may have been reported while another register had the version.
            Check::Record => !is_versioned && checked_objects.is_checked(manifest),
            Check::Names | Check::Files => false,
        };
    let mut is_holder = is_recorded;
    if is_recorded && !is_trusted {
        let audit = match check {
            Check::Names => replica.disk.audit_names(upload, manifest).await,
            _ => replica.disk.audit_object(upload, manifest).await,
        };
        // Files that cannot be checked do not count. Repair rewrites only what is really missing.
        is_holder = audit.unwrap_or(false);
        if is_holder && may_have_unsynced_files(replica, register, upload) {
            let inventory = replica.disk.get_inventory_for_catch_up(upload).await;
            is_holder = inventory.is_ok_and(|synced| synced.manifests.contains(&manifest));
        }
        if is_holder {
            checked_objects.record_check(manifest);
        } else if !replica.repair_queue.has_task(register) && is_garbage(replica, upload).await {
            return Ok(None);
        }
    }
    // A disk that has missed a few parts of a master has the others. A task keeps its own count.
    let mut stored_size = 0;
    if !is_recorded && object.etag.part_count > Some(1) && !replica.repair_queue.has_task(register)
    {
        let inventory = replica.disk.get_unsynced_inventory(upload).await.unwrap_or_default();
        stored_size = inventory.committed.iter().map(|part| part.size).sum();
    }
    let lacking =
        !holders.get_members() | MemberSet::from_iter((!is_holder).then_some(replica.member));
    let result = CheckResult {
        upload,
        other_uploads: Vec::new(),
        pending_bytes: object.size.saturating_sub(stored_size) / READ_QUORUM as u64,
        lacking,
        needs_repair: !is_holder,
        is_damaged: is_recorded && !is_holder,
    };
    Ok((!lacking.is_empty()).then_some(result))
}

/// Returns whether the set confirms that nothing needs the files of `upload`. A disk can delete them
/// before its own copy of the record has the change that released them.
async fn is_garbage(replica: &MaintainedReplica, upload: UploadRef) -> bool {
    let retention = timeout(VERSION_READ_TIMEOUT, replica.set.read_retention(upload));
    matches!(Box::pin(retention).await, Ok(Ok(FileRetention::Nothing)))
}

/// An audit also sees files whose directory is not fsynced. A recorded holder has those only during
/// a repair, or after a crash that has interrupted one.
fn may_have_unsynced_files(
    replica: &MaintainedReplica,
    register: RegisterId,
    upload: UploadRef,
) -> bool {
    let may_have_been_damaged = || {
        let backlog = replica.backlog.lock();
        let damaged = &backlog.damaged_at_opening;
        backlog.was_checked != Some(true)
            || damaged.len() >= MAX_RECORDED_DAMAGE
            || upload.list_registers().iter().any(|register| damaged.contains(register))
    };
    let queue = &replica.repair_queue;
    queue.has_task(register) || !queue.has_finished_pass() && may_have_been_damaged()
}

/// Discards those shards of `parts` that have the wrong size or footer, or cannot be read.
pub(super) async fn discard_damaged_shards(
    replica: &MaintainedReplica,
    upload: UploadRef,
    parts: Vec<PartInfo>,
) -> DiskResult<()> {
    for unreadable in replica.disk.audit_shards(upload, parts).await? {
        replica.scrub_shard(upload, &unreadable, IoClass::Repair).await?;
    }
    Ok(())
}
