//! Keeps a disk's [`Ledger`](super::Ledger) true.
//!
//! A register is checked whenever it changes or its object is found damaged. The files are
//! checked when a record first names the disk as a holder. An inventory pass checks all registers
//! and files, after each start and then periodically.

use std::time::Duration;

use barrow_disk::registers::{IndexRow, ScanStep};
use barrow_disk::{DiskError, DiskResult};
use barrow_types::encoding::Versioned;
use barrow_types::{MemberSet, ObjectData, RegisterId, UploadRef};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep, sleep_until};

use super::ledger::{Check, Finding};
use crate::Store;
use crate::listing::ALL_OBJECTS_SCOPE;
use crate::local_disks::LocalDisk;
use crate::namespace::KeyRecord;

/// The changes of a register within this time share one check.
const BATCH_DELAY: Duration = Duration::from_secs(1);
const CHECK_CONCURRENCY: usize = 4;
const PASS_PAGE_SIZE: usize = 256;
/// The pause after an inventory pass is at least this multiple of its duration, which keeps passes
/// to 0.5% of the time however many files the disk has.
const PAUSE_FACTOR: u32 = 200;
const MAX_PAUSE: Duration = Duration::from_hours(24);

impl LocalDisk {
    /// Returns this disk's copy of a key record, which may be outdated or uncommitted. A register
    /// without an object, such as that of a bucket, yields an empty record.
    pub(super) async fn read_local_key(&self, register: RegisterId) -> DiskResult<KeyRecord> {
        let payload = self.get_registers().read_local(register).await?.accepted.value.payload;
        let mut keys = payload.index_entries.iter().map(|entry| &entry.key);
        if !keys.any(|key| key.starts_with(ALL_OBJECTS_SCOPE.as_bytes())) {
            return Ok(KeyRecord::default());
        }
        KeyRecord::from_bytes(&payload.body)
            .map_err(|error| DiskError::Corrupt(format!("register {register:?} ({error})")))
    }

    /// Shows `visit` the objects in this disk's index, from index key `start` until it returns
    /// `false`. The key of a row is [`ALL_OBJECTS_SCOPE`] followed by `bucket/key`.
    pub(crate) async fn scan_objects<S: Send + 'static>(
        &self,
        start: Bytes,
        state: S,
        mut visit: impl FnMut(&mut S, IndexRow) -> bool + Send + 'static,
    ) -> DiskResult<S> {
        let visit_row = move |state: &mut S, row: IndexRow| {
            let is_object = row.key.starts_with(ALL_OBJECTS_SCOPE.as_bytes());
            if is_object && visit(state, row) { ScanStep::Next } else { ScanStep::Stop }
        };
        self.get_registers().scan_index(start, state, visit_row).await
    }
}

pub(super) async fn collect_changes(disk: &LocalDisk) {
    let mut changes = disk.get_registers().subscribe_to_changes();
    loop {
        match changes.recv().await {
            Ok(register) if disk.ledger.is_clear(register) && is_known_healthy(disk, register) => {}
            Ok(register) => disk.ledger.add_check(register, Check::Record),
            Err(RecvError::Lagged(_)) => disk.ledger.invalidate_entries(),
            Err(RecvError::Closed) => return,
        }
    }
}

/// Decides from memory, while the change is still there. A later check would read the database,
/// which costs small PUTs a tenth of their rate.
fn is_known_healthy(disk: &LocalDisk, register: RegisterId) -> bool {
    let Some(state) = disk.get_registers().find_local_in_memory(register) else { return false };
    let Ok(record) = KeyRecord::from_bytes(&state.accepted.value.payload.body) else {
        return false;
    };
    let Some(object) = record.get_object() else { return true };
    let ObjectData::Sharded { manifest, holders, .. } = &object.data else { return true };
    holders.0[disk.member] == Some(disk.get_incarnation())
        && disk.ledger.checked_objects.is_checked(*manifest)
        && holders.get_members() == MemberSet::ALL
}

pub(super) async fn maintain_ledger(store: &Store, disk: &LocalDisk) {
    let interval = store.config.repair.inventory_interval;
    let mut next_pass_at = Instant::now() + interval;
    let mut last_duration = Duration::ZERO;
    loop {
        let batch_is_due = async {
            disk.ledger.check_added.notified().await;
            sleep(BATCH_DELAY).await;
        };
        tokio::select! {
            biased;
            () = disk.ledger.check_is_urgent.notified() => {}
            () = batch_is_due => {}
            () = sleep_until(next_pass_at) => {}
        }
        let (pass, is_requested) = disk.ledger.get_next_pass();
        let started_at = Instant::now();
        if is_requested || started_at >= next_pass_at {
            let pause = match run_pass(disk).await {
                Ok(()) => {
                    disk.ledger.finish_pass(pass);
                    // One pass that met a stall must not postpone the next for hours.
                    let earlier_duration =
                        std::mem::replace(&mut last_duration, started_at.elapsed());
                    (last_duration.min(earlier_duration) * PAUSE_FACTOR)
                        .min(MAX_PAUSE)
                        .max(interval)
                }
                Err(_) => BATCH_DELAY,
            };
            next_pass_at = Instant::now() + pause + store.environment.generate_jitter(pause / 8);
        }
        if disk.check_serving().is_ok() {
            run_pending_checks(disk).await;
        }
    }
}

async fn run_pass(disk: &LocalDisk) -> DiskResult<()> {
    // The index no longer names a deleted object, and a commit that reported an error can have
    // deleted one without a notification.
    for (register, _) in disk.ledger.list_deficits(None, usize::MAX) {
        disk.ledger.add_suspect(register);
    }
    let mut next_key = Some(Bytes::from(ALL_OBJECTS_SCOPE));
    while let Some(start) = next_key {
        disk.check_serving()?;
        let collect_row = |rows: &mut Vec<IndexRow>, row| {
            rows.push(row);
            rows.len() <= PASS_PAGE_SIZE
        };
        let rows = disk.scan_objects(start, Vec::new(), collect_row).await?;
        next_key = rows.get(PASS_PAGE_SIZE).map(|row| row.key.clone());
        rows.iter().take(PASS_PAGE_SIZE).for_each(|row| disk.ledger.add_suspect(row.register));
        run_pending_checks(disk).await;
    }
    Ok(())
}

async fn run_pending_checks(disk: &LocalDisk) {
    let mut checks = disk.ledger.take_checks();
    let run_check = |(register, check)| async move {
        match check_register(disk, register, check).await {
            Ok(finding) => disk.ledger.record_finding(register, check, finding),
            Err(_) => disk.ledger.add_check(register, check),
        }
    };
    let registers = std::mem::take(&mut checks.registers);
    stream::iter(registers).for_each_concurrent(CHECK_CONCURRENCY, run_check).await;
    disk.ledger.finish_checks();
}

async fn check_register(
    disk: &LocalDisk,
    register: RegisterId,
    check: Check,
) -> DiskResult<Option<Finding>> {
    let Some(object) = disk.read_local_key(register).await?.into_object() else { return Ok(None) };
    let ObjectData::Sharded { manifest, holders, .. } = object.data else { return Ok(None) };
    let upload = UploadRef { register, id: object.upload_id };
    let mut is_holder = holders.0[disk.member] == Some(disk.get_incarnation());
    let checked_objects = &disk.ledger.checked_objects;
    let is_trusted = check == Check::Record
        && !disk.ledger.has_task(register)
        && checked_objects.is_checked(manifest);
    if is_holder && !is_trusted {
        // Files that cannot be checked do not count. Repair rewrites only what is really missing.
        is_holder = disk.audit_object(upload, manifest).await.unwrap_or(false);
        if is_holder {
            checked_objects.record_check(manifest);
        }
    }
    let lacking =
        !holders.get_members() | MemberSet::from_iter((!is_holder).then_some(disk.member));
    let finding = Finding {
        upload_id: upload.id,
        object_size: object.size,
        lacking,
        needs_repair: !is_holder,
    };
    Ok((!lacking.is_empty()).then_some(finding))
}
