//! An open disk, with the state that its workers share.

use std::ops::Deref;
use std::sync::Arc;

use barrow_disk::Disk;
use barrow_gateway::Gateway;
use barrow_replica::Replica;
use barrow_set_client::SetClient;
use barrow_types::Role;

use crate::confirmation::Confirmation;
use crate::idle_times::IdleTimes;
use crate::repair_queue::RepairQueue;
use crate::scrub_state::Scrubber;
use crate::upload_tracker::BackfillState;

pub struct MaintainedReplica {
    pub replica: Arc<Replica>,
    pub gateway: Arc<Gateway>,
    pub repair_queue: Arc<RepairQueue>,
    pub confirmation: Confirmation,
    pub scrubber: Scrubber,
    pub backfill: BackfillState,
    pub idle_times: IdleTimes,
}

impl MaintainedReplica {
    pub fn new(set: SetClient, role: Role, disk: Disk, gateway: Arc<Gateway>) -> Self {
        let repair_queue = Arc::<RepairQueue>::default();
        Self {
            idle_times: IdleTimes::new(set.environment.clone()),
            replica: Arc::new(Replica::new(set, role, disk, repair_queue.clone())),
            gateway,
            repair_queue,
            confirmation: Confirmation::default(),
            scrubber: Scrubber::default(),
            backfill: BackfillState::default(),
        }
    }
}

impl Deref for MaintainedReplica {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}
