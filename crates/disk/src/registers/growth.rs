//! Keeps the registers from filling the file system, which would take the disk out of service.
//!
//! Gateways stop adding to a set that has two full disks. A single full disk gets every change of
//! its set, so it must refuse growth itself, and fall behind until it has space again.

use std::sync::Arc;

use barrow_consensus::{AcceptorState, Payload, Request};
use barrow_types::RegisterId;

use crate::DiskResult;
use crate::space::SpaceAccount;

/// What an empty register takes in the database, with its share of partly filled pages.
const REGISTER_OVERHEAD_BYTES: usize = 256;
/// Completing, aborting and most deletions add less than this to a register, and are never refused.
const FREE_GROWTH_BYTES: usize = 1024;
/// A frozen database logs proposals up to this size, which leaves space for some deletions.
pub(super) const MAX_FROZEN_LOG_SIZE: u64 = 352 << 10;
/// The same for copies, which a disk needs to vote again. It fits into the preallocated blocks.
pub(super) const MAX_FROZEN_LOG_SIZE_WITH_COPIES: u64 = 504 << 10;

/// Returns whether the change of a register from the first payload to the second is a deletion,
/// which a full disk accepts even if the register grows.
pub type DeletionPredicate = fn(RegisterId, &Payload, &Payload) -> bool;

pub(super) struct GrowthLimit {
    pub space: Arc<SpaceAccount>,
    pub is_deletion: DeletionPredicate,
}

impl GrowthLimit {
    pub fn charge_request(
        &self,
        id: RegisterId,
        state: &AcceptorState,
        request: &Request,
    ) -> DiskResult<()> {
        match request {
            Request::Prepare(_) => self.charge_payload(id, state, &Payload::default()),
            Request::Accept(proposal) => self.charge_payload(id, state, &proposal.value.payload),
        }
    }

    /// Fails unless there is space for `state` to hold `payload`.
    pub fn charge_payload(
        &self,
        id: RegisterId,
        state: &AcceptorState,
        payload: &Payload,
    ) -> DiskResult<()> {
        let previous = &state.accepted.value.payload;
        let growth = payload.body.len().saturating_sub(previous.body.len());
        if growth < FREE_GROWTH_BYTES && *state != AcceptorState::default() {
            return Ok(());
        }
        match self.space.charge_register_growth((REGISTER_OVERHEAD_BYTES + growth) as u64) {
            Err(_) if (self.is_deletion)(id, previous, payload) => Ok(()),
            result => result,
        }
    }
}
