//! Which set has a key's object and uploads, as a state machine without I/O.
//!
//! A key's hash selects its *home*, which is its *owner* until it forwards the key. The key has a
//! record on each set that has been either. It changes owner only while it is empty:
//!
//! | Step | Record | Swap |
//! |---|---|---|
//! | 1 | The next owner's, unless that is the home | [`KeyRecord::prepare_transfer`] |
//! | 2 | The last owner's, unless that is the home | [`KeyRecord::release_key`] |
//! | 3 | The home's | [`KeyRecord::transfer_key`] |
//! | 4 | The next owner's, unless that is the home | [`KeyRecord::commit_transfer`] |
//!
//! Anyone may finish a step, but only from a value that 9 members have accepted. A set stops being
//! the owner only by a swap of its own record, so that record is authoritative without the home.

use barrow_types::{ObjectKey, SetGeneration, SetId, Timestamp, UploadId};
use serde::{Deserialize, Serialize};

use super::KeyRecord;
use crate::records::SigningOrder;
use crate::records::invocations::InvocationLog;

/// Identifies one period of ownership. It is random, so it does not repeat after a set is reset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// Release 0.4.0 gave this to the record of a set that a reset had overlooked, if it could not move
/// all versions to the set on which clients had used the key since.
const CONTESTED_OWNERSHIP: Ownership = Ownership::Owned(Generation(u32::MAX as u64));

/// The home's pointer to another set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Forward {
    pub set: SetId,
    pub generation: Generation,
}

impl Forward {
    /// Returns whether it points to a [contested](KeyRecord::is_contested) record.
    pub fn is_contested(&self) -> bool {
        Ownership::Owned(self.generation) == CONTESTED_OWNERSHIP
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ownership {
    /// The home owns the key in this state, and any other set does not.
    #[default]
    Initial,
    Owned(Generation),
    /// Only on the home.
    Forwarded(Forward),
    /// Never on the home.
    Released(Generation),
}

/// The part of a key's record that says where the key is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Placement {
    ownership: Ownership,
    /// The only generation that this set may adopt.
    invitation: Option<Generation>,
    /// `None` on the home, and before the first prepared transfer.
    home: Option<SetId>,
}

/// What an empty key takes along to its next owner.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct TransferredState {
    invocations: InvocationLog,
    removed_modified: Option<Timestamp>,
    signing_order: SigningOrder,
    current_answer_count: Option<usize>,
    last_outbox_number: u64,
}

impl TransferredState {
    fn from_record(record: &KeyRecord) -> Self {
        Self {
            invocations: record.invocations.clone(),
            removed_modified: record.removed_modified,
            signing_order: record.extension.signing_order.clone(),
            current_answer_count: record.extension.current_answer_count,
            last_outbox_number: record.optional.last_outbox_number,
        }
    }

    fn update_record(&self, record: &mut KeyRecord) {
        record.invocations.clone_from(&self.invocations);
        record.removed_modified = self.removed_modified;
        record.extension.signing_order.clone_from(&self.signing_order);
        record.extension.current_answer_count = self.current_answer_count;
        let last_number = &mut record.optional.last_outbox_number;
        *last_number = self.last_outbox_number.max(*last_number);
    }
}

/// What a set needs from the home to become the owner.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Handover {
    pub forward: Forward,
    state: TransferredState,
}

/// Proves that the set of a forward does not own the key in that generation, and never will.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Release {
    forward: Forward,
    /// `None` if the set never adopted the key, so that the home's state is still the latest.
    state: Option<TransferredState>,
}

/// The state from which the home may give a key another owner.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Transfer {
    /// The home was read as the owner, in this state.
    FromHome(Ownership),
    FromOtherSet(Release),
}

impl KeyRecord {
    pub fn get_ownership(&self) -> Ownership {
        self.placement.ownership
    }

    /// Only the owner's record may gain an object or an upload, or answer an invocation.
    pub fn is_owner(&self, is_home: bool) -> bool {
        match self.get_ownership() {
            Ownership::Initial => is_home,
            Ownership::Owned(_) => true,
            Ownership::Forwarded(_) | Ownership::Released(_) => false,
        }
    }

    pub fn get_handover(&self) -> Option<Handover> {
        let Ownership::Forwarded(forward) = self.get_ownership() else { return None };
        Some(Handover { forward, state: TransferredState::from_record(self) })
    }

    /// Returns the key's home if that is another set, and this set owns the key or may adopt it.
    pub fn get_claimed_home(&self) -> Option<SetId> {
        let Placement { invitation, home, .. } = self.placement;
        home.filter(|_| invitation.is_some() || self.is_owner(false))
    }

    /// Returns the generation in which this set may adopt `key`, or `None` if it is the owner.
    ///
    /// This step precedes the forward, so a scan of the other sets finds every key that a lost
    /// home may have forwarded, even if the gateway has paused before the adoption.
    pub fn prepare_transfer(
        &mut self,
        key: &ObjectKey,
        home: SetId,
        generation: Generation,
    ) -> Option<Generation> {
        if self.is_owner(false) {
            return None;
        }
        self.key.clone_from(key);
        self.placement.home = Some(home);
        Some(*self.placement.invitation.get_or_insert(generation))
    }

    /// Ends the generation of `forward` on its set. Returns `None` if the set remains the owner.
    pub fn release_key(&mut self, forward: Forward) -> Option<Release> {
        let generation = forward.generation;
        if self.get_ownership() == Ownership::Owned(generation) && self.is_empty() {
            self.placement.ownership = Ownership::Released(generation);
        } else if self.is_owner(false) {
            return None;
        }
        self.placement.invitation = None;
        let was_adopted = self.get_ownership() == Ownership::Released(generation);
        let state = was_adopted.then(|| TransferredState::from_record(self));
        Some(Release { forward, state })
    }

    /// Forwards the key to `target`, or takes it back if that is `None`. Returns false, without a
    /// change, if the home has left the state of `transfer` or its key is not empty.
    pub fn transfer_key(&mut self, transfer: &Transfer, target: Option<Forward>) -> bool {
        let current = self.get_ownership();
        let retained = match transfer {
            Transfer::FromHome(expected)
                if current == *expected && self.is_owner(true) && self.is_empty() =>
            {
                current
            }
            Transfer::FromOtherSet(Release { forward, state })
                if current == Ownership::Forwarded(*forward) =>
            {
                if let Some(state) = state {
                    state.update_record(self);
                }
                Ownership::Owned(forward.generation)
            }
            _ => return false,
        };
        self.placement.ownership = target.map_or(retained, Ownership::Forwarded);
        true
    }

    /// Makes the set of `handover` the owner, if its transfer of that generation is still prepared.
    pub fn commit_transfer(&mut self, Handover { forward, state }: &Handover) {
        if self.placement.invitation.take_if(|it| *it == forward.generation).is_some() {
            self.placement.ownership = Ownership::Owned(forward.generation);
            state.update_record(self);
            let base_number = UploadId::get_base_number(forward.set);
            self.last_upload_number = self.last_upload_number.max(base_number);
        }
    }
}

/// The steps that give the successor of a retired set its forwards and keys.
impl KeyRecord {
    /// Keeps this set from adopting a forward of a lost home. Returns its generation if it has.
    pub fn cancel_prepared_transfer(&mut self) -> Option<Generation> {
        self.placement.invitation = None;
        let Ownership::Owned(generation) = self.get_ownership() else { return None };
        Some(generation)
    }

    /// Points the record of a new home to the key's owner, unless a request has filled or moved it.
    pub fn restore_forward(&mut self, forward: Forward) {
        if self.get_ownership() == Ownership::Initial && self.is_empty() {
            self.placement.ownership = Ownership::Forwarded(forward);
        }
    }

    /// Returns whether requests may use this record only if the key's home forwards to it.
    pub fn is_contested(&self) -> bool {
        self.get_ownership() == CONTESTED_OWNERSHIP && self.placement.home.is_some()
    }

    /// Ends the ownership of a contested record, and drops its uploads and versions.
    pub fn abandon_key(&mut self) {
        let Ownership::Owned(generation) = self.get_ownership() else { return };
        self.placement.ownership = Ownership::Released(generation);
        self.restoration_count += 1;
        self.take_current();
        self.uploads.clear();
        self.clear_outbox();
        while let Some(update) = self.get_updates().first() {
            self.evict_update(update.revision);
        }
        self.history.iter_mut().for_each(|history| history.clear_noncurrent());
    }

    /// Steps 1 and 2 of a transfer to this successor, from its predecessor if the home has the forward
    /// `previous` to that, and otherwise from a new home. Returns `None` if this set is the owner.
    pub fn prepare_lost_key_transfer(
        &mut self,
        key: &ObjectKey,
        home: SetId,
        previous: Option<Forward>,
        generation: Generation,
    ) -> Option<(Transfer, Generation)> {
        let transfer = match previous {
            _ if self.is_owner(false) => return None,
            Some(forward) => Transfer::FromOtherSet(self.release_key(forward)?),
            None => Transfer::FromHome(Ownership::Initial),
        };
        Some((transfer, self.prepare_transfer(key, home, generation)?))
    }

    /// Step 3 of that transfer, on a home that has `generation`. A new home that has changed keeps
    /// the key, because a client may have deleted it there.
    pub fn transfer_lost_key(
        &mut self,
        transfer: &Transfer,
        target: Forward,
        generation: SetGeneration,
    ) {
        if !matches!(transfer, Transfer::FromHome(_)) || !self.has_changed_in(generation) {
            self.transfer_key(transfer, Some(target));
        }
    }
}
