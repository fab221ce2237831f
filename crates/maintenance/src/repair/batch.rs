//! Runs one batch of checks, and records the results in an order that hides no missing holder.
//!
//! A version moves between its key's register and its own, and a disk checks the two separately. The
//! entry of the old register therefore stays until that of the new one exists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;

use barrow_disk::{DiskError, DiskResult, DiskState};
use barrow_set_client::Worker;
use barrow_types::{RegisterId, UploadRef};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::inventory::{CHECK_CONCURRENCY, VERSION_READ_TIMEOUT, check_register};
use crate::maintained::MaintainedReplica;
use crate::repair_queue::{Check, CheckResult};

/// The outcome of the check of one register.
struct CheckedRegister {
    check: Check,
    result: Option<CheckResult>,
    /// The other registers of the uploads that have left this one since its previous check.
    destinations: BTreeSet<RegisterId>,
}

struct Batch<'a> {
    replica: &'a MaintainedReplica,
    worker: &'a Worker,
    /// The results that wait for the checks of their `destinations`.
    deferred: Mutex<BTreeMap<RegisterId, CheckedRegister>>,
    last_error: Mutex<Option<DiskError>>,
}

/// Fails if a check must be repeated. It is then in the queue again.
pub(super) async fn run_batch(
    replica: &MaintainedReplica,
    worker: &Worker,
    mut checks: BTreeMap<RegisterId, Check>,
) -> DiskResult<()> {
    let batch = Batch { replica, worker, deferred: Mutex::default(), last_error: Mutex::default() };
    let mut visited = BTreeSet::new();
    while !checks.is_empty() {
        let run_check = |(register, check)| batch.run_check(register, check);
        stream::iter(checks).for_each_concurrent(CHECK_CONCURRENCY, run_check).await;
        let deferred = batch.deferred.lock();
        let destinations = deferred.values().flat_map(|checked| &checked.destinations);
        let unvisited =
            destinations.filter(|&&it| !deferred.contains_key(&it) && visited.insert(it));
        checks = unvisited.map(|&register| (register, Check::Record)).collect();
    }
    // An entry that is removed no longer passes on its deadlines, so those come last.
    let mut deferred = Vec::from_iter(batch.deferred.into_inner());
    deferred.sort_by_key(|(_, checked)| checked.result.is_none());
    for (register, CheckedRegister { check, result, .. }) in deferred {
        replica.repair_queue.record_check_result(register, check, result);
    }
    batch.last_error.into_inner().map_or(Ok(()), Err)
}

impl Batch<'_> {
    async fn run_check(&self, register: RegisterId, check: Check) {
        let queue = &self.replica.repair_queue;
        match self.worker.track_step(self.compare_with_entry(register, check)).await {
            Ok(checked) if checked.destinations.is_empty() => {
                queue.record_check_result(register, check, checked.result);
            }
            Ok(checked) => _ = self.deferred.lock().insert(register, checked),
            Err(error) => {
                *self.last_error.lock() = Some(error);
                queue.add_check(register, check);
            }
        }
    }

    async fn compare_with_entry(
        &self,
        register: RegisterId,
        check: Check,
    ) -> DiskResult<CheckedRegister> {
        let replica = self.replica;
        let result = check_register(replica, register, check, &AtomicU64::default()).await?;
        let (uploads, is_repair_overdue) = replica.repair_queue.list_entry_uploads(register);
        let mut destinations = BTreeSet::new();
        for upload in uploads {
            if result.iter().flat_map(CheckResult::list_uploads).any(|it| it == upload)
                || replica.list_local_uploads(register).await?.contains(&upload)
            {
                continue;
            }
            for other in upload.list_registers().into_iter().filter(|&other| other != register) {
                if replica.list_local_uploads(other).await?.contains(&upload) {
                    destinations.insert(other);
                } else if is_repair_overdue {
                    self.confirm_deletion(upload).await?;
                }
            }
        }
        Ok(CheckedRegister { check, result, destinations })
    }

    /// Fails while the version may be in a register that the disk has yet to copy. No other member
    /// may know that this one lacks its files.
    async fn confirm_deletion(&self, upload: UploadRef) -> DiskResult<()> {
        match timeout(VERSION_READ_TIMEOUT, self.replica.set.read_version(upload)).await {
            Ok(Ok(version)) if version.as_ref().is_none_or(|it| it.object.is_none()) => Ok(()),
            _ => Err(DiskError::NotServing(DiskState::CatchingUp)),
        }
    }
}
