//! The life cycle of this node's disks.
//!
//! Each configured directory has a `Slot` and one task (`lifecycle`) that opens the disk, catches
//! it up, runs its maintenance, and starts over when it fails or is replaced.

mod faults;
mod formatting;
mod lifecycle;
mod upgrade;

use std::ops::Deref;
use std::sync::Arc;

use barrow_disk::{Disk, DiskIo, DiskResult, DiskState, IoClass, ShardWriter};
use barrow_types::version::NodeVersions;
use barrow_types::{DiskId, MemberIndex, PartNumber, PartVersion, SetId, UploadRef};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

pub use formatting::{FormatError, FormatReport, ResetReport};

use crate::repair::Ledger;
use crate::routing::Router;
use crate::scrub::Scrubber;
use crate::status::DiskStatus;
use crate::{Store, StoreOptions};

/// An open disk of this node, with its position in the cluster map.
#[derive(Clone)]
pub(crate) struct LocalDisk {
    pub id: DiskId,
    pub set: SetId,
    pub member: MemberIndex,
    pub disk: Disk,
    pub ledger: Arc<Ledger>,
    pub scrubber: Arc<Scrubber>,
    verifies_received_blocks: bool,
}

impl LocalDisk {
    /// Starts a shard of `length` bytes that arrive over the network. The writer verifies their
    /// block checksums unless the transport protects them.
    pub fn create_received_shard(
        &self,
        upload: UploadRef,
        number: PartNumber,
        version: PartVersion,
        length: u64,
        class: IoClass,
    ) -> DiskResult<ShardWriter> {
        let writer = self.create_shard(upload, number, version, Some(length), class)?;
        Ok(if self.verifies_received_blocks {
            writer.with_block_verification(length)
        } else {
            writer
        })
    }
}

impl Deref for LocalDisk {
    type Target = Disk;

    fn deref(&self) -> &Disk {
        &self.disk
    }
}

/// Why a slot has no open disk.
#[derive(Clone, PartialEq, Eq)]
struct ClosedDisk {
    state: DiskState,
    reason: Option<String>,
}

struct Slot {
    io: DiskIo,
    contents: Mutex<Result<LocalDisk, ClosedDisk>>,
    /// Why the open disk's latest attempt to catch up failed.
    catch_up_error: Mutex<Option<String>>,
    /// Held while the disk is opened or formatted.
    transition: tokio::sync::Mutex<()>,
}

pub(crate) struct State {
    slots: Vec<Slot>,
    layout_conflict: SetOnce<String>,
    versions: NodeVersions,
}

impl State {
    pub(crate) fn new(options: &StoreOptions) -> Self {
        let slots = options.volumes.iter().map(|volume| Slot {
            io: DiskIo::new(volume.clone()),
            contents: Mutex::new(Err(ClosedDisk { state: DiskState::Opening, reason: None })),
            catch_up_error: Mutex::default(),
            transition: tokio::sync::Mutex::default(),
        });
        Self {
            slots: slots.collect(),
            layout_conflict: SetOnce::new(),
            versions: options.transport.get_versions(),
        }
    }

    fn get_slot(&self, disk: DiskId) -> &Slot {
        &self.slots[usize::from(disk.index)]
    }
}

impl Store {
    /// Returns the local disk at `disk_index` if it is open and has caught up.
    pub(crate) fn get_ready_disk(&self, disk_index: u16) -> Option<LocalDisk> {
        self.get_open_disk(disk_index).filter(|disk| disk.check_serving().is_ok())
    }

    /// Returns the local disk at `disk_index` if it is open, even while it catches up.
    pub(crate) fn get_open_disk(&self, disk_index: u16) -> Option<LocalDisk> {
        self.local_disks.slots.get(usize::from(disk_index))?.contents.lock().as_ref().ok().cloned()
    }

    pub(crate) fn list_ready_disks(&self) -> impl Iterator<Item = LocalDisk> {
        self.map.list_disks(self.node).filter_map(|disk| self.get_ready_disk(disk.index))
    }

    /// Resolves, with a description, once a disk of this cluster turns out to have been formatted
    /// with another layout than the configured one.
    pub async fn wait_for_layout_conflict(&self) -> String {
        self.local_disks.layout_conflict.wait().await.clone()
    }

    /// Describes this node's disks, without any I/O.
    pub fn list_disk_statuses(&self) -> Vec<DiskStatus> {
        let get_status = |id| {
            let slot = self.local_disks.get_slot(id);
            let contents = slot.contents.lock().clone();
            let status = match contents {
                Ok(disk) => DiskStatus {
                    error: disk.describe_fault().or_else(|| slot.catch_up_error.lock().clone()),
                    ..DiskStatus::from_open_disk(&self.map, &disk)
                },
                Err(ClosedDisk { state, reason }) => DiskStatus::new(&self.map, id, state, reason),
            };
            DiskStatus {
                lagging_registers: self.get_lagging_register_count(id.index),
                has_injected_faults: slot.io.get_faults() != Default::default(),
                ..status
            }
        };
        self.map.list_disks(self.node).map(get_status).collect()
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_node_call::<faults::ChangeFaults>();
    router.add_disk_call::<formatting::SurveyDisk>();
    router.add_node_call::<formatting::FormatDisk>();
    router.add_node_call::<upgrade::ReportVersion>();
}

pub(crate) fn start_tasks(store: &Store) {
    store.environment.spawn_task(upgrade::raise_cluster_version(store.clone()));
    for id in store.map.list_disks(store.node) {
        store.environment.spawn_task(lifecycle::run_slot(store.clone(), id));
    }
}
