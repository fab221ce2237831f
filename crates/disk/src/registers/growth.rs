//! Keeps the registers from filling the file system, which would take the disk out of service.
//!
//! Gateways stop adding to a set that has two full disks. A single full disk gets every change of
//! its set, so it must refuse growth itself, and fall behind until it has space again.

use barrow_consensus::{AcceptorState, Payload, Request};

use crate::DiskResult;
use crate::space::SpaceAccount;

/// What an empty register takes in the database, with its share of partly filled pages.
const REGISTER_OVERHEAD_BYTES: usize = 256;
/// Completing, aborting and deleting add less than this to a register, and are never refused.
const FREE_GROWTH_BYTES: usize = 1024;
/// A frozen database logs proposals up to this size, which leaves room for some deletions.
pub(super) const MAX_FROZEN_LOG_SIZE: u64 = 352 << 10;
/// The same for copies, which a disk needs to vote again. It fits into the preallocated blocks.
pub(super) const MAX_FROZEN_LOG_SIZE_WITH_COPIES: u64 = 504 << 10;

pub(super) fn charge_request(
    space: &SpaceAccount,
    state: &AcceptorState,
    request: &Request,
) -> DiskResult<()> {
    match request {
        Request::Prepare(_) => charge_payload(space, state, &Payload::default()),
        Request::Accept(proposal) => charge_payload(space, state, &proposal.value.payload),
    }
}

/// Fails unless there is room for `state` to hold `payload`.
pub(super) fn charge_payload(
    space: &SpaceAccount,
    state: &AcceptorState,
    payload: &Payload,
) -> DiskResult<()> {
    let growth = payload.body.len().saturating_sub(state.accepted.value.payload.body.len());
    if growth < FREE_GROWTH_BYTES && *state != AcceptorState::default() {
        return Ok(());
    }
    space.charge_register_growth((REGISTER_OVERHEAD_BYTES + growth) as u64)
}
