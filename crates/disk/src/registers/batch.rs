//! The edits of one group commit, before they are written.

use barrow_consensus::AcceptorState;
use barrow_types::RegisterId;

use super::database::Database;
use super::digests::RegisterVersion;
use super::failure::Failure;
use super::format::{MemberState, RegisterKey, decode_key, encode_key};
use super::log::{LogFrame, RegisterMap};

/// Changes that become durable together.
pub(super) struct Batch<'a> {
    pub database: &'a Database,
    pub updates: RegisterMap,
    pub digest_changes: Vec<(RegisterKey, u64)>,
    pub member_state: MemberState,
    /// The registers whose accepted proposal has changed.
    pub changed_registers: Vec<RegisterId>,
    pub needs_checkpoint: bool,
}

impl Batch<'_> {
    pub fn update_register<T>(
        &mut self,
        id: RegisterId,
        update: impl FnOnce(&mut AcceptorState) -> T,
    ) -> Result<T, Failure> {
        let key = encode_key(id);
        let mut state = match self.updates.get(&key) {
            Some(state) => state.clone(),
            None => self.database.read_register(id)?,
        };
        let old = RegisterVersion::from(&state);
        let result = update(&mut state);
        let new = RegisterVersion::from(&state);
        if new.accepted != old.accepted {
            self.changed_registers.push(id);
        }
        if new != old {
            self.updates.insert(key, state);
            self.digest_changes.push((key, old.compute_hash(&key) ^ new.compute_hash(&key)));
        }
        Ok(result)
    }

    pub fn replay_frames(&mut self, frames: Vec<LogFrame>) -> Result<(), Failure> {
        for (key, logged) in frames.into_iter().flat_map(|frame| frame.0) {
            self.update_register(decode_key(key), |state| {
                if !RegisterVersion::from(&logged).is_behind(RegisterVersion::from(&*state)) {
                    *state = logged;
                }
            })?;
        }
        self.needs_checkpoint = true;
        Ok(())
    }
}
