//! One opening of a disk, with its position in its set.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use barrow_config::StoreConfig;
use barrow_disk::{Disk, DiskResult, IoClass, ShardPurpose, ShardWriter};
use barrow_runtime::Environment;
use barrow_set_client::{SetClient, Workers};
use barrow_types::{MemberIndex, MoveEpoch, PartNumber, PartVersion, RegisterId, Role, UploadRef};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::active_uploads::ActiveUploads;
use crate::busy_rate::BusyRate;
use crate::former_disks::FormerDisks;
use crate::hints::offers::HintOffers;
use crate::proposer_queues::ProposerQueues;
use crate::read_limits::ReadLimits;
use crate::shard_copy::ShardCopies;
use crate::state::{Activity, Backlog, Claims, DiskHedging, IncomingShard};
use crate::upload_load::SpeedProbe;

/// How a replica tells repair what has happened to its files.
pub trait RepairListener: Send + Sync + 'static {
    /// The files of the register's object may be damaged.
    fn schedule_file_check(&self, register: RegisterId);
    /// Any file may be missing, because the disk has just caught up.
    fn request_inventory(&self);
    /// Returns whether damage to the register's object is known, but would be forgotten in a crash.
    /// Its repair must wait, or the next opening would trust files whose directory is not fsynced.
    fn has_unrecorded_damage(&self, register: RegisterId) -> bool;
    /// A rebuilt shard of `size` bytes is committed.
    fn record_rebuilt_shard(&self, upload: UploadRef, size: u64);
}

pub struct Replica {
    pub set: SetClient,
    pub member: MemberIndex,
    /// The move that gave the member to this disk.
    pub epoch: MoveEpoch,
    pub disk: Disk,
    name: String,
    directory: Option<String>,
    pub(crate) former_disks: FormerDisks,
    pub(crate) shard_copies: ShardCopies,
    pub opened_at: Instant,
    pub environment: Environment,
    pub config: Arc<StoreConfig>,
    pub workers: Workers,
    pub repair_listener: Arc<dyn RepairListener>,
    pub backlog: Mutex<Backlog>,
    pub active_uploads: Mutex<ActiveUploads>,
    pub speed_probe: SpeedProbe,
    pub activity: Activity,
    pub hedging: DiskHedging,
    /// The client shards that the disk is receiving.
    pub incoming_shards: Mutex<BTreeMap<PartVersion, IncomingShard>>,
    pub claims: Claims,
    pub hint_offers: Mutex<HintOffers>,
    pub hint_rate: BusyRate,
    /// Includes backfill, and copies from former disks.
    pub rebuild_rate: BusyRate,
    pub proposer_queues: ProposerQueues,
    pub read_limits: ReadLimits,
    /// Deletions that are waiting for a grace period or for leases.
    pub pending_deletions: Mutex<BTreeSet<UploadRef>>,
}

impl Replica {
    pub fn new(
        set: SetClient,
        Role { member, epoch, .. }: Role,
        disk: Disk,
        repair_listener: Arc<dyn RepairListener>,
    ) -> Self {
        let name = set.get_member_name(member);
        let directory = set.get_member_directory(member).map(str::to_owned);
        Self {
            opened_at: Instant::now(),
            environment: set.environment.clone(),
            config: set.config.clone(),
            workers: Workers::for_disk(&name, directory.as_deref()),
            former_disks: FormerDisks::default(),
            shard_copies: ShardCopies::default(),
            name,
            directory,
            epoch,
            backlog: Mutex::default(),
            active_uploads: Mutex::default(),
            speed_probe: SpeedProbe::default(),
            activity: Activity::default(),
            hedging: DiskHedging::default(),
            incoming_shards: Mutex::default(),
            claims: Claims::default(),
            hint_offers: Mutex::default(),
            hint_rate: BusyRate::default(),
            rebuild_rate: BusyRate::default(),
            proposer_queues: ProposerQueues::default(),
            read_limits: ReadLimits::default(),
            pending_deletions: Mutex::default(),
            set,
            member,
            disk,
            repair_listener,
        }
    }

    /// Returns the disk id that operators see, such as `store7/disk3`.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_directory(&self) -> Option<&str> {
        self.directory.as_deref()
    }

    /// Returns whether the disk has caught up.
    pub fn is_serving(&self) -> bool {
        self.disk.check_serving().is_ok()
    }

    /// Starts a shard of `length` bytes that arrive over the network. The writer verifies their
    /// block checksums unless the transport protects them.
    pub(crate) fn create_received_shard(
        &self,
        upload: UploadRef,
        number: PartNumber,
        version: PartVersion,
        length: u64,
        class: IoClass,
        purpose: ShardPurpose,
    ) -> DiskResult<ShardWriter> {
        let writer =
            self.disk.create_shard(upload, number, version, Some(length), class, purpose)?;
        Ok(if !self.set.protects_payloads() {
            writer.with_block_verification(length)
        } else {
            writer
        })
    }
}
