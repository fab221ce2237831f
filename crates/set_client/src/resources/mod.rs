//! What the clients of all sets share, so that a node's memory does not grow with their number.

pub(crate) mod emptied_keys;
pub(crate) mod manifest_cache;
pub(crate) mod new_queues;
pub(crate) mod part_tasks;
pub(crate) mod proposer_locks;
pub(crate) mod read_budget;
pub(crate) mod rebuild_budget;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use barrow_config::StoreConfig;
use barrow_protocol::records::MoveRecord;
use barrow_types::{DiskId, MemberSet, NodeId, PartNumber, SetId, UploadRef};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};

use self::emptied_keys::EmptiedKeys;
use self::manifest_cache::ManifestCache;
use self::new_queues::NewQueues;
use self::part_tasks::PartTasks;
use self::proposer_locks::ProposerLocks;
use self::read_budget::ReadBudget;
use self::rebuild_budget::RebuildBudget;
use crate::hints::store::HintStore;
use crate::read::verification::StripeCrcs;
use crate::rebuild::diagnosis::DecodingFailure;
use crate::register::contention::BallotClock;
use crate::register::queue::ContendedRegisters;

pub struct Resources {
    /// Until it is set, any client may be that of a retired generation, and so sends no call.
    pub(crate) retirements_loaded: SetOnce<()>,
    /// The successors that a reset has yet to activate.
    pub(crate) pending_sets: Mutex<BTreeSet<SetId>>,
    /// The node that has last refused an address.
    pub(crate) address_refusals: watch::Sender<NodeId>,
    /// The latest durable value that this node has seen.
    pub(crate) move_record: Mutex<Option<Arc<MoveRecord>>>,
    /// That of the largest map that this node knows.
    pub(crate) node_count: AtomicUsize,
    pub emptied_keys: EmptiedKeys,
    pub new_queues: NewQueues,
    pub locks: ProposerLocks,
    pub ballot_clock: BallotClock,
    pub contended_registers: ContendedRegisters,
    /// Each part whose stragglers outlive its request holds a receiver.
    pub background_writes: watch::Sender<()>,
    pub manifests: Mutex<ManifestCache>,
    pub hints: HintStore,
    pub read_budget: ReadBudget,
    /// Only counts the windows of replication, which limits its own readers.
    pub copy_memory: ReadBudget,
    pub rebuild_budget: RebuildBudget,
    pub stripe_crcs: PartTasks<StripeCrcs>,
    /// The searches for the members whose shard of a part is wrong.
    pub diagnoses: PartTasks<MemberSet>,
    pub discard_retries: PartTasks<()>,
    /// The rechecks of undecodable parts for ListParts and Complete.
    pub decoding_checks: PartTasks<DecodingFailure>,
    /// Moving average of the time that a successful shard read takes.
    pub typical_latency: Mutex<Duration>,
    /// The corrupt shards that this node is reporting to their disks.
    pub pending_reports: Mutex<BTreeSet<(DiskId, UploadRef, PartNumber)>>,
}

impl Resources {
    pub fn new(config: &StoreConfig) -> Self {
        Self {
            retirements_loaded: SetOnce::new(),
            pending_sets: Mutex::default(),
            address_refusals: watch::Sender::new(NodeId(0)),
            move_record: Mutex::default(),
            node_count: AtomicUsize::default(),
            emptied_keys: EmptiedKeys::default(),
            new_queues: NewQueues::default(),
            locks: ProposerLocks::default(),
            ballot_clock: BallotClock::default(),
            contended_registers: ContendedRegisters::default(),
            background_writes: watch::Sender::new(()),
            manifests: Mutex::default(),
            hints: HintStore::new(config.write.get_straggler_budget_bytes()),
            read_budget: ReadBudget::default(),
            copy_memory: ReadBudget::default(),
            rebuild_budget: RebuildBudget::default(),
            stripe_crcs: PartTasks::default(),
            diagnoses: PartTasks::default(),
            discard_retries: PartTasks::default(),
            decoding_checks: PartTasks::default(),
            typical_latency: Mutex::default(),
            pending_reports: Mutex::default(),
        }
    }

    pub(crate) fn is_node_removed(&self, node: NodeId) -> bool {
        self.move_record.lock().as_ref().is_some_and(|record| record.removed_nodes.contains(&node))
    }
}
