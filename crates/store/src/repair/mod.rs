//! Returns every object to 12 holders.
//!
//! Each disk repairs itself. Its copy of the set's registers names every object that it should
//! hold, so the need follows from durable state, no coordinator is elected, and no shard is rebuilt
//! twice. `audit` compares the registers with the files and keeps the differences in a [`Ledger`].
//! `rounds` orders them by the holders that remain, and `object` rebuilds them.

mod audit;
mod claims;
mod ledger;
mod object;
mod rounds;
mod survey;

use std::collections::BTreeSet;

use barrow_types::{DiskId, NodeId, PartInfo, PartNumber, UploadRef};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use ledger::{Deficit, Ledger};
pub(crate) use survey::SetSurvey;

use crate::local_disks::LocalDisk;
use crate::routing::{NodeCall, Router};
use crate::shard_calls::VerifyShard;
use crate::{CallError, Store};

/// Further reports are dropped. The next read or scrub finds the same damage.
const MAX_PENDING_REPORTS: usize = 64;

impl Store {
    /// Reports, without waiting, that a reader found the shard of `part` on `disk` corrupt or missing.
    pub(crate) fn report_bad_shard(&self, disk: DiskId, upload: UploadRef, part: &PartInfo) {
        let report = (disk, upload, part.number);
        let mut pending_reports = self.repair.pending_reports.lock();
        if pending_reports.len() >= MAX_PENDING_REPORTS || !pending_reports.insert(report) {
            return;
        }
        drop(pending_reports);
        // The disk reads the shard again, because the bytes may have been damaged in transit.
        let verified = self.call_disk(disk, &VerifyShard { upload, part: part.clone() });
        let store = self.clone();
        self.environment.spawn_task(async move {
            let _ = verified.await;
            store.repair.pending_reports.lock().remove(&report);
        });
    }

    /// Makes every disk of the cluster take an inventory pass now and retry failed repairs. Returns
    /// the nodes that could not be told.
    pub async fn start_repair(&self) -> Vec<(NodeId, CallError)> {
        self.notify_all_nodes(&StartRepair).await
    }
}

#[derive(Serialize, Deserialize)]
struct StartRepair;

impl NodeCall for StartRepair {
    const METHOD: &str = "repair.start";
    type Reply = ();

    async fn execute(self, store: &Store) {
        store.list_ready_disks().for_each(|disk| disk.ledger.request_audit());
        store.request_upload_audit();
    }
}

/// Runs while `disk` is open.
pub(crate) async fn run_repair(store: Store, disk: LocalDisk) {
    tokio::join!(
        biased;
        audit::collect_changes(&disk),
        audit::maintain_ledger(&store, &disk),
        rounds::run_rounds(&store, &disk),
    );
}

#[derive(Default)]
pub(crate) struct State {
    pending_reports: Mutex<BTreeSet<(DiskId, UploadRef, PartNumber)>>,
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_node_call::<StartRepair>();
    router.add_disk_call::<claims::ClaimShard>();
    router.add_disk_call::<survey::ListDeficits>();
}
