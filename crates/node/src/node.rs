//! The roles of one node.

use std::sync::Arc;

use barrow_config::ConfigSummary;
use barrow_delivery::Delivery;
use barrow_disk::{DiskError, DiskResult, Label, Volume};
use barrow_gateway::Gateway;
use barrow_maintenance::{Administration, MaintainedReplica};
use barrow_protocol::envelope::{MemberAddress, Rejection, Response};
use barrow_replica::DiskSlot;
use barrow_set_client::{Cluster, ClusterOptions};
use barrow_types::DiskId;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::moves_file::MovesFile;
use crate::old_disks::OldDisks;
use crate::quota_file::QuotaFile;
use crate::state_file::RetirementsFile;

pub struct Node {
    pub cluster: Arc<Cluster>,
    pub gateway: Arc<Gateway>,
    pub delivery: Arc<Delivery>,
    pub administration: Arc<Administration>,
    /// What this node tells others about the configuration that it runs with.
    pub config_summary: Mutex<ConfigSummary>,
    /// The sections that differed at the last reload, and that only a restart applies.
    pub pending_restart_sections: Mutex<Vec<String>>,
    pub old_disks: OldDisks,
    pub(crate) retirements_file: Arc<RetirementsFile>,
    pub(crate) moves_file: MovesFile,
    pub(crate) quota_file: QuotaFile,
    /// The labels of its disks at its start, by disk index. It is set once the node has adopted the
    /// retirements in them and in that file.
    pub(crate) labels_loaded: OnceCell<Vec<(usize, Label)>>,
    /// In the order of `DiskId::index`.
    pub slots: Vec<Arc<DiskSlot<MaintainedReplica>>>,
}

impl Node {
    /// Creates a node whose disks and spares are `volumes`, in the order of `DiskId::index`. It opens
    /// them in [`Self::start_background_tasks`]. `state_volume` is on its system disk.
    pub fn new(options: ClusterOptions, volumes: Vec<Volume>, state_volume: Volume) -> Arc<Self> {
        let cluster = Arc::new(Cluster::new(options));
        let gateway = Arc::new(Gateway::new(cluster.clone()));
        let administration = Administration::new(cluster.clone(), gateway.clone());
        let disks = (0..).map(|index| DiskId { node: cluster.node, index }).zip(volumes);
        let slots = disks.map(|(id, volume)| Arc::new(DiskSlot::new(cluster.clone(), id, volume)));
        let slots = slots.collect();
        Arc::new(Self {
            moves_file: MovesFile::new(cluster.clone(), state_volume.clone()),
            quota_file: QuotaFile::new(gateway.clone(), state_volume.clone()),
            retirements_file: RetirementsFile::new(cluster.clone(), state_volume),
            cluster,
            delivery: Arc::new(Delivery::new(gateway.clone())),
            gateway,
            administration: Arc::new(administration),
            config_summary: Mutex::default(),
            pending_restart_sections: Mutex::default(),
            old_disks: OldDisks::default(),
            labels_loaded: OnceCell::new(),
            slots,
        })
    }

    /// Refuses an address that belongs to another disk than this node knows. It ignores the generation.
    pub(crate) fn find_slot(
        &self,
        address: MemberAddress,
    ) -> Response<&DiskSlot<MaintainedReplica>> {
        let disk = self.cluster.find_local_disk(address.set, address.member);
        let disk = disk.filter(|(_, role)| role.epoch == address.epochs.member);
        let slot = disk.and_then(|(index, _)| self.slots.get(usize::from(index)));
        slot.map(Arc::as_ref).ok_or(Rejection::WrongNode(address))
    }

    /// Returns the open disk with `address`, unless it has another generation, or the sender has
    /// missed a move in its set.
    pub(crate) fn find_opening(&self, address: MemberAddress) -> Response<Arc<MaintainedReplica>> {
        let opening = self.find_slot(address)?.get_opening();
        let opening = opening.filter(|opening| {
            opening.set.generation == address.generation && opening.epoch == address.epochs.member
        });
        let opening = opening.ok_or(Rejection::DiskUnavailable)?;
        let is_admitted = opening.admits_caller(address.epochs.set);
        is_admitted.then_some(opening).ok_or(Rejection::WrongNode(address))
    }

    pub(crate) fn find_disk(&self, id: DiskId) -> DiskResult<&DiskSlot<MaintainedReplica>> {
        let slot = self.slots.iter().find(|slot| slot.id == id).map(Arc::as_ref);
        slot.ok_or_else(|| DiskError::InvalidArgument(format!("the node has no disk {id:?}")))
    }

    /// Returns the disks that are open, also while they catch up.
    pub(crate) fn list_openings(&self) -> impl Iterator<Item = Arc<MaintainedReplica>> {
        self.slots.iter().filter_map(|slot| slot.get_opening())
    }
}
