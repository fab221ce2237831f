//! Opens one disk, keeps it in service, and reopens it after a failure or a replacement.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::{Disk, DiskError, DiskState, Label, VolumeContents};
use barrow_topology::ClusterMap;
use barrow_types::encoding::Versioned;
use barrow_types::version::ClusterVersion;
use barrow_types::{DiskId, Incarnation};
use tokio::time::sleep;

use super::{ClosedDisk, LocalDisk};
use crate::{Store, repair, scrub};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A disk that fails some of its operations still serves most reads, so it is closed only after
/// this many checks in a row have failed.
const MAX_FAILED_CHECKS: usize = 5;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

impl ClosedDisk {
    fn new(state: DiskState, reason: impl ToString) -> Self {
        Self { state, reason: Some(reason.to_string()) }
    }
}

impl From<DiskError> for ClosedDisk {
    fn from(error: DiskError) -> Self {
        match error {
            DiskError::Locked | DiskError::UnsupportedFormat(_) => {
                Self::new(DiskState::Foreign, error)
            }
            _ => Self::new(DiskState::Failed, error),
        }
    }
}

pub(super) async fn run_slot(store: Store, id: DiskId) {
    let slot = store.local_disks.get_slot(id);
    // Retains the directory's lock while the disk is reopened, so that no other opener gets it.
    let mut previous_opening = None;
    loop {
        let opened = open_disk(&store, id).await;
        drop(previous_opening.take());
        publish_contents(&store, id, opened.clone());
        let Ok(disk) = opened else {
            sleep(MAX_RETRY_DELAY).await;
            continue;
        };
        let closed = serve_disk(&store, &disk).await;
        publish_contents(&store, id, Err(closed));
        let _transition = slot.transition.lock().await;
        disk.close().await;
        previous_opening = Some(disk);
    }
}

fn publish_contents(store: &Store, id: DiskId, contents: Result<LocalDisk, ClosedDisk>) {
    let closed = contents.as_ref().err().cloned();
    let previous =
        std::mem::replace(&mut *store.local_disks.get_slot(id).contents.lock(), contents);
    if closed != previous.err()
        && let Some(ClosedDisk { state, reason: Some(reason) }) = closed
    {
        tracing::error!(disk = store.map.get_disk_name(id), %state, reason, "a disk is out of service");
    }
}

async fn open_disk(store: &Store, id: DiskId) -> Result<LocalDisk, ClosedDisk> {
    let slot = store.local_disks.get_slot(id);
    let _transition = slot.transition.lock().await;
    let (set, member) = store.map.locate_disk(id);
    let mut label = match slot.io.inspect_volume().await? {
        VolumeContents::Labelled(label) => match find_label_conflict(store, id, &label) {
            Some(conflict) => return Err(ClosedDisk::new(DiskState::Foreign, conflict)),
            None => label,
        },
        VolumeContents::Unknown(reason) => return Err(ClosedDisk::new(DiskState::Foreign, reason)),
        VolumeContents::Blank { is_mount_point: false }
            if store.config.storage.require_mount_point =>
        {
            let reason =
                "the directory is not a mount point, and storage.require_mount_point is true";
            return Err(ClosedDisk::new(DiskState::Unmounted, reason));
        }
        VolumeContents::Blank { .. } => {
            let incarnation = Incarnation(store.environment.generate_u64());
            let (cluster_map, cluster_version) = (store.map.to_bytes(), ClusterVersion::OLDEST);
            Label { disk: id, member, incarnation, cluster_map, cluster_version }
        }
    };
    let merged = store.local_disks.versions.merge_version(label.cluster_version);
    merged.map_err(|error| ClosedDisk::new(DiskState::Foreign, error))?;
    label.cluster_version = store.local_disks.versions.get_cluster_version();
    let disk = Disk::open(slot.io.clone(), store.environment.clone(), label).await?;
    let verifies_received_blocks = !store.transport.protects_payloads();
    let (ledger, scrubber) = (Arc::default(), Arc::default());
    Ok(LocalDisk { id, set, member, disk, ledger, scrubber, verifies_received_blocks })
}

fn find_label_conflict(store: &Store, id: DiskId, label: &Label) -> Option<String> {
    let stored_map = match ClusterMap::from_bytes(&label.cluster_map) {
        Ok(stored_map) => stored_map,
        Err(error) => return Some(error.to_string()),
    };
    if let Some(conflict) = store.map.find_conflict(&stored_map) {
        if stored_map.cluster_id == store.map.cluster_id {
            let _ = store.local_disks.layout_conflict.set(conflict.clone());
        }
        return Some(conflict);
    }
    (label.disk != id)
        .then(|| format!("the disk is labelled as {}", store.map.get_disk_name(label.disk)))
}

/// Runs the disk's tasks until it must be reopened.
async fn serve_disk(store: &Store, disk: &LocalDisk) -> ClosedDisk {
    let _tasks = [
        store.environment.spawn_scoped(keep_caught_up(store.clone(), disk.clone())),
        store.environment.spawn_scoped(repair::run_repair(store.clone(), disk.clone())),
        store.environment.spawn_scoped(scrub::run_scrub(store.clone(), disk.clone())),
    ];
    tokio::select! {
        biased;
        never = run_probes(store, disk) => match never {},
        error = wait_for_failure(disk) => error.into(),
        () = disk.wait_until_closed() => ClosedDisk { state: DiskState::Opening, reason: None },
    }
}

/// Is separate from the checks of the volume, which may hang.
async fn run_probes(store: &Store, disk: &LocalDisk) -> Infallible {
    let mut logged_fault = None;
    loop {
        disk.start_probes();
        let fault = disk.describe_fault();
        if fault != logged_fault {
            let name = store.map.get_disk_name(disk.id);
            match &fault {
                Some(reason) => tracing::error!(disk = name, reason, "a disk fails its probes"),
                None => tracing::info!(disk = name, "a disk passes its probes again"),
            }
            logged_fault = fault;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

async fn wait_for_failure(disk: &Disk) -> DiskError {
    let mut failure_count = 0;
    loop {
        sleep(if failure_count == 0 { CHECK_INTERVAL } else { MIN_RETRY_DELAY }).await;
        match disk.check_volume().await {
            Ok(()) => failure_count = 0,
            Err(error) if failure_count + 1 == MAX_FAILED_CHECKS => return error,
            Err(DiskError::Stalled | DiskError::Overloaded) => {}
            Err(_) => failure_count += 1,
        }
    }
}

async fn keep_caught_up(store: Store, disk: LocalDisk) {
    let name = store.map.get_disk_name(disk.id);
    let catch_up_error = &store.local_disks.get_slot(disk.id).catch_up_error;
    *catch_up_error.lock() = None;
    loop {
        tracing::info!(disk = name, is_blank = disk.is_blank(), "a disk is catching up");
        let mut delay = MIN_RETRY_DELAY;
        while let Err(reason) = catch_up(&store, &disk).await {
            tracing::debug!(disk = name, reason, "catch-up failed");
            *catch_up_error.lock() = Some(reason);
            sleep(delay / 2 + store.environment.generate_jitter(delay / 2)).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
        *catch_up_error.lock() = None;
        tracing::info!(disk = name, "a disk is serving");
        disk.get_registers().wait_until_not_voting().await;
        sleep(MIN_RETRY_DELAY).await;
    }
}

async fn catch_up(store: &Store, disk: &LocalDisk) -> Result<(), String> {
    store.catch_up_disk(disk).await.map_err(|error| error.to_string())?;
    disk.write_label().await.map_err(|error| error.to_string())?;
    disk.ledger.request_audit();
    Ok(())
}
