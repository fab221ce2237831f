//! Checks replies about the versions of one key, as they arrive.
//!
//! A version *must exist* from the reply to its creation until a deletion of it begins, and for
//! good once it is locked. It *must be gone* after the reply to a deletion.

use std::fmt::Display;

use anyhow::{Result, ensure};

use crate::Tick;

struct Entry<Id> {
    id: Id,
    creation_call: Tick,
    creation_reply: Tick,
    is_locked: bool,
    may_be_deleted: bool,
    deletion_reply: Option<Tick>,
}

impl<Id> Entry<Id> {
    /// Returns whether a request from `call` until now must have found the version.
    fn must_exist(&self, call: Tick) -> bool {
        self.creation_reply < call && (self.is_locked || !self.may_be_deleted)
    }
}

/// The acknowledged versions. Others may exist too, from requests whose outcome is unknown.
pub struct VersionLedger<Id> {
    entries: Vec<Entry<Id>>,
    tick: Tick,
}

impl<Id> Default for VersionLedger<Id> {
    fn default() -> Self {
        Self { entries: Vec::new(), tick: 0 }
    }
}

impl<Id: Clone + Display + PartialEq> VersionLedger<Id> {
    /// Returns the `call` of a request that is about to be sent.
    pub fn advance_tick(&mut self) -> Tick {
        self.tick += 1;
        self.tick
    }

    /// Includes the deleted ones, in the order of their acknowledgements.
    pub fn list_versions(&self) -> Vec<Id> {
        self.entries.iter().map(|entry| entry.id.clone()).collect()
    }

    pub fn record_creation(&mut self, id: Id, call: Tick) -> Result<()> {
        ensure!(self.find_entry(&id).is_none(), "two requests created the version {id}");
        let creation_reply = self.advance_tick();
        self.entries.push(Entry {
            id,
            creation_call: call,
            creation_reply,
            is_locked: false,
            may_be_deleted: false,
            deletion_reply: None,
        });
        Ok(())
    }

    pub fn record_lock(&mut self, id: &Id) -> Result<()> {
        self.change_entry(id, |entry| entry.is_locked = true)
    }

    /// Must precede the request.
    pub fn begin_deletion(&mut self, id: &Id) {
        let entries = self.entries.iter_mut().filter(|entry| entry.id == *id);
        entries.for_each(|entry| entry.may_be_deleted = true);
    }

    pub fn begin_all_deletions(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.may_be_deleted = true);
    }

    pub fn record_deletion(&mut self, id: &Id) -> Result<()> {
        let reply = self.advance_tick();
        self.change_entry(id, |entry| _ = entry.deletion_reply.get_or_insert(reply))
    }

    pub fn forget_version(&mut self, id: &Id) {
        self.entries.retain(|entry| entry.id != *id);
    }

    /// Checks a request that began at `call` and has just found that `id` `exists`, or does not.
    pub fn check_read(&self, id: &Id, exists: bool, call: Tick) -> Result<()> {
        let Some(entry) = self.find_entry(id) else { return Ok(()) };
        ensure!(exists || !entry.must_exist(call), "the version {id} has disappeared");
        let is_deleted = entry.deletion_reply.is_some_and(|reply| reply < call);
        ensure!(!exists || !is_deleted, "the deleted version {id} has returned");
        Ok(())
    }

    /// Checks a request that began at `call` and has just found the `current` version, or none.
    pub fn check_current(&self, current: Option<&Id>, call: Tick) -> Result<()> {
        current.map_or(Ok(()), |id| self.check_read(id, true, call))?;
        for entry in self.entries.iter().filter(|entry| entry.must_exist(call)) {
            let is_newer = current.is_none_or(|current| self.is_older(current, &entry.id));
            ensure!(!is_newer, "the version {} is newer than the current one", entry.id);
        }
        Ok(())
    }

    /// Checks a listing, newest first, whose first page was requested at `call`.
    pub fn check_listing(&self, ids: &[Id], call: Tick) -> Result<()> {
        for (index, id) in ids.iter().enumerate() {
            let is_misplaced = |other| other == id || self.is_older(id, other);
            ensure!(!ids[index + 1..].iter().any(is_misplaced), "the version {id} is out of order");
        }
        self.entries.iter().try_for_each(|it| self.check_read(&it.id, ids.contains(&it.id), call))
    }

    /// Returns whether `first` was acknowledged before `second` was requested.
    fn is_older(&self, first: &Id, second: &Id) -> bool {
        let entries = self.find_entry(first).zip(self.find_entry(second));
        entries.is_some_and(|(first, second)| first.creation_reply < second.creation_call)
    }

    fn find_entry(&self, id: &Id) -> Option<&Entry<Id>> {
        self.entries.iter().find(|entry| entry.id == *id)
    }

    fn change_entry(&mut self, id: &Id, change: impl FnOnce(&mut Entry<Id>)) -> Result<()> {
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.id == *id) else {
            return Ok(());
        };
        change(entry);
        ensure!(
            !entry.is_locked || entry.deletion_reply.is_none(),
            "the locked version {id} was deleted"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_wrong_reply_is_found() -> Result<()> {
        let mut ledger = VersionLedger::default();
        for id in [1, 2, 3] {
            let call = ledger.advance_tick();
            ledger.record_creation(id, call)?;
        }
        ledger.record_lock(&1)?;
        ledger.begin_deletion(&1);
        ledger.begin_deletion(&3);
        ledger.record_deletion(&3)?;
        let call = ledger.advance_tick();
        ledger.check_listing(&[2, 1], call)?;
        ledger.check_current(Some(&2), call)?;
        for ids in [&[2][..], &[1], &[1, 2], &[3, 2, 1], &[2, 2, 1]] {
            assert!(ledger.check_listing(ids, call).is_err(), "{ids:?}");
        }
        for current in [None, Some(&1), Some(&3)] {
            assert!(ledger.check_current(current, call).is_err(), "{current:?}");
        }
        assert!(ledger.record_deletion(&1).is_err());
        Ok(())
    }
}
