//! Keeps a disk's [`RepairQueue`] true.
//!
//! A register is checked whenever it changes or its object is found damaged. The files are
//! checked when a record first names the disk as a holder. An inventory pass checks all registers
//! and files, after each start and then periodically.

use std::time::Duration;

use barrow_disk::DiskResult;
use barrow_disk::registers::IndexRow;
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, HeldObject};
use barrow_replica::RepairListener;
use barrow_types::{MemberSet, ObjectData, RegisterId};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep, sleep_until};

use crate::maintained::MaintainedReplica;
use crate::repair_queue::{Check, CheckResult};

/// The changes of a register within this time share one check.
const BATCH_DELAY: Duration = Duration::from_secs(1);
const CHECK_CONCURRENCY: usize = 4;
const PASS_PAGE_SIZE: usize = 256;
/// The pause after an inventory pass is at least this multiple of its duration, which keeps passes
/// to 0.5% of the time however many files the disk has.
const PAUSE_FACTOR: u32 = 200;
const MAX_PAUSE: Duration = Duration::from_hours(24);

pub(crate) async fn collect_changes(replica: &MaintainedReplica) {
    let mut changes = replica.disk.get_registers().subscribe_to_changes();
    loop {
        match changes.recv().await {
            Ok(register)
                if replica.repair_queue.is_clear(register)
                    && is_known_healthy(replica, register) => {}
            Ok(register) => replica.repair_queue.add_check(register, Check::Record),
            Err(RecvError::Lagged(_)) => replica.repair_queue.invalidate_entries(),
            Err(RecvError::Closed) => return,
        }
    }
}

/// Decides from memory, while the change is still there. A later check would read the database,
/// which costs small PUTs a tenth of their rate.
fn is_known_healthy(replica: &MaintainedReplica, register: RegisterId) -> bool {
    let Some(state) = replica.disk.get_registers().find_local_in_memory(register) else {
        return false;
    };
    let Ok(held) = HeldObject::from_payload(&state.accepted.value.payload) else { return false };
    let Some(HeldObject { object, is_versioned, .. }) = held else { return true };
    let ObjectData::Sharded { manifest, holders, .. } = &object.data else { return true };
    holders.0[replica.member] == Some(replica.disk.get_incarnation())
        && !is_versioned
        && replica.repair_queue.checked_objects.is_checked(*manifest)
        && holders.get_members() == MemberSet::ALL
}

pub(crate) async fn maintain_queue(replica: &MaintainedReplica) {
    let interval = replica.config.repair.inventory_interval;
    let mut next_pass_at = Instant::now() + interval;
    let mut last_duration = Duration::ZERO;
    let worker = replica.workers.register_worker("inventory");
    loop {
        let batch_is_due = async {
            replica.repair_queue.check_added.notified().await;
            sleep(BATCH_DELAY).await;
        };
        tokio::select! {
            biased;
            () = replica.repair_queue.check_is_urgent.notified() => {}
            () = batch_is_due => {}
            () = sleep_until(next_pass_at) => {}
        }
        let (pass, is_requested) = replica.repair_queue.get_next_pass();
        let started_at = Instant::now();
        if is_requested || started_at >= next_pass_at {
            let pause = match worker.record_run(run_pass(replica).await) {
                Some(()) => {
                    replica.repair_queue.finish_pass(pass);
                    // One pass that met a stall must not postpone the next for hours.
                    let earlier_duration =
                        std::mem::replace(&mut last_duration, started_at.elapsed());
                    (last_duration.min(earlier_duration) * PAUSE_FACTOR)
                        .min(MAX_PAUSE)
                        .max(interval)
                }
                None => BATCH_DELAY,
            };
            next_pass_at = Instant::now() + pause + replica.environment.generate_jitter(pause / 8);
        }
        if replica.disk.check_serving().is_ok() {
            run_pending_checks(replica).await;
        }
    }
}

async fn run_pass(replica: &MaintainedReplica) -> DiskResult<()> {
    // The index no longer names a deleted object, and a commit that reported an error can have
    // deleted one without a notification.
    for (register, _) in replica.repair_queue.list_missing_holders(None, usize::MAX) {
        replica.repair_queue.schedule_file_check(register);
    }
    let mut next_key = Some(Bytes::from(ALL_OBJECTS_SCOPE));
    while let Some(start) = next_key {
        replica.disk.check_serving()?;
        let collect_row = |rows: &mut Vec<IndexRow>, row| {
            rows.push(row);
            rows.len() <= PASS_PAGE_SIZE
        };
        let rows = replica.scan_objects(start, Vec::new(), collect_row).await?;
        next_key = rows.get(PASS_PAGE_SIZE).map(|row| row.key.clone());
        rows.iter()
            .take(PASS_PAGE_SIZE)
            .for_each(|row| replica.repair_queue.schedule_file_check(row.register));
        run_pending_checks(replica).await;
    }
    Ok(())
}

async fn run_pending_checks(replica: &MaintainedReplica) {
    let mut checks = replica.repair_queue.take_checks();
    let run_check = |(register, check)| async move {
        match check_register(replica, register, check).await {
            Ok(result) => replica.repair_queue.record_check_result(register, check, result),
            Err(_) => replica.repair_queue.add_check(register, check),
        }
    };
    let registers = std::mem::take(&mut checks.registers);
    stream::iter(registers).for_each_concurrent(CHECK_CONCURRENCY, run_check).await;
    replica.repair_queue.finish_checks();
}

async fn check_register(
    replica: &MaintainedReplica,
    register: RegisterId,
    check: Check,
) -> DiskResult<Option<CheckResult>> {
    let Some(HeldObject { upload, object, is_versioned }) =
        replica.read_local_object(register).await?
    else {
        return Ok(None);
    };
    let ObjectData::Sharded { manifest, holders, .. } = object.data else { return Ok(None) };
    let mut is_holder = holders.0[replica.member] == Some(replica.disk.get_incarnation());
    let checked_objects = &replica.repair_queue.checked_objects;
    // Damage may have been reported while another register had the version.
    let is_trusted = check == Check::Record
        && !is_versioned
        && !replica.repair_queue.has_task(register)
        && checked_objects.is_checked(manifest);
    if is_holder && !is_trusted {
        // Files that cannot be checked do not count. Repair rewrites only what is really missing.
        is_holder = replica.disk.audit_object(upload, manifest).await.unwrap_or(false);
        if is_holder {
            checked_objects.record_check(manifest);
        }
    }
    let lacking =
        !holders.get_members() | MemberSet::from_iter((!is_holder).then_some(replica.member));
    let result = CheckResult {
        upload_id: upload.id,
        object_size: object.size,
        lacking,
        needs_repair: !is_holder,
    };
    Ok((!lacking.is_empty()).then_some(result))
}
