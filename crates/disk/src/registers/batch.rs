//! The edits of one group commit, before they are written.

use barrow_consensus::{AcceptorState, IndexEntry};
use barrow_types::RegisterId;
use barrow_types::encoding::encode_value;

use super::RegisterVersion;
use super::database::Database;
use super::failure::Failure;
use super::format::{MemberState, RegisterKey, decode_key, encode_key};
use super::log::{LogFrame, RegisterMap};
use crate::{DiskError, DiskResult};

/// What one change of a register does to the digests and to the index totals.
pub(super) struct RegisterDelta {
    pub key: RegisterKey,
    /// The XOR of the old hash and the new one.
    pub hash: u64,
    pub old_entries: Vec<IndexEntry>,
    pub new_entries: Vec<IndexEntry>,
}

/// Changes that become durable together.
pub(super) struct Batch<'a> {
    pub database: &'a Database,
    pub updates: RegisterMap,
    pub deltas: Vec<RegisterDelta>,
    pub member_state: MemberState,
    /// The registers whose accepted proposal has changed.
    pub changed_registers: Vec<RegisterId>,
    /// Whether the commit reads the log from the device, and replaces a damaged one by a checkpoint.
    pub verifies_log: bool,
    /// In a frozen database, what the log will hold at most after this batch.
    log_size: u64,
}

impl<'a> Batch<'a> {
    pub fn new(database: &'a Database, log_size: u64) -> Self {
        Self {
            database,
            updates: RegisterMap::new(),
            deltas: Vec::new(),
            member_state: database.get_member_state(),
            changed_registers: Vec::new(),
            verifies_log: false,
            log_size,
        }
    }

    /// Runs `update`, whose own failure leaves the batch intact. A frozen database refuses a change
    /// that would take its log beyond `max_log_size`.
    pub fn try_update_register<T>(
        &mut self,
        id: RegisterId,
        max_log_size: u64,
        update: impl FnOnce(&mut AcceptorState) -> DiskResult<T>,
    ) -> Result<DiskResult<T>, Failure> {
        if !self.database.file.is_frozen() {
            return self.update_register(id, update);
        }
        let mut log_size = self.log_size;
        let result = self.update_register(id, |state| {
            let mut updated = state.clone();
            let output = update(&mut updated)?;
            if updated != *state {
                let size = log_size + encode_value(&(id, &updated)).len() as u64;
                log_size =
                    Some(size).filter(|&size| size <= max_log_size).ok_or(DiskError::Full)?;
                *state = updated;
            }
            Ok(output)
        });
        self.log_size = log_size;
        result
    }

    fn update_register<T>(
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
        let old_entries = state.accepted.value.payload.index_entries.clone();
        let result = update(&mut state);
        let new = RegisterVersion::from(&state);
        if new.accepted != old.accepted {
            self.changed_registers.push(id);
        }
        if new != old {
            let hash = old.compute_hash(&key) ^ new.compute_hash(&key);
            let new_entries = state.accepted.value.payload.index_entries.clone();
            self.deltas.push(RegisterDelta { key, hash, old_entries, new_entries });
            self.updates.insert(key, state);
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
        Ok(())
    }
}
