//! Fences the old disk of a member that has moved.
//!
//! The move's target starts in a higher epoch, and stores that start on 8 peers like any other. Each
//! of them then voids the old disk's replies in every [`Tally`](barrow_consensus::Tally), and refuses
//! every caller that would still send to the old disk.

use barrow_consensus::StartVector;
use barrow_disk::{DiskError, DiskResult, DiskState};
use barrow_types::{MoveEpoch, mark_rare_branch};

use crate::replica::Replica;

impl Replica {
    /// Returns whether the disk may answer a caller that knows the set's moves up to `epoch`.
    pub fn admits_caller(&self, epoch: MoveEpoch) -> bool {
        let is_admitted = self.disk.get_registers().admits_caller(epoch);
        if !is_admitted {
            mark_rare_branch!("a disk refuses a caller that has missed a move");
        }
        is_admitted
    }

    /// Must precede every merge of a peer's `starts` into the disk's own.
    pub(super) async fn prepare_for_starts(&self, starts: &StartVector) -> DiskResult<()> {
        let epoch = starts.get_set_epoch();
        if epoch == 0 {
            return Ok(());
        }
        let membership = self.set.get_members().membership.clone();
        if starts.has_successor(self.member, self.epoch)
            || epoch > membership.get_set_epoch(self.set.id)
        {
            // The disk's node is about to learn of the move.
            return Err(DiskError::NotServing(DiskState::CatchingUp));
        }
        if self.disk.get_registers().admits_caller(epoch - 1) {
            // The disk will refuse callers that lack the move, so it must be able to tell them of it,
            // even after a restart with all other disks gone.
            match self.disk.store_membership(&membership).await {
                Err(error) if error.is_write_refusal() => {}
                result => result?,
            }
        }
        Ok(())
    }
}
