//! Decides which of the members that stored a manifest may be recorded as its holders.
//!
//! Complete, PutObject and repair record a disk as a holder by the same rules:
//!
//! - The disk has stored the manifest whose hash the record has, because two identical Completes
//!   can choose different attempts of a part, and one would add its disks to the other's object.
//! - The disk has not started again since, because a rolled-back disk keeps its incarnation but not
//!   its files.
//! - Every listed shard has the right size, and the sampled footers name this upload, part and shard
//!   index, because a truncated file, or one from another slot, has the right name.
//! - The disk checks its files again when a record first names it. Without this rule, any other
//!   loss before the publication would wait for the next inventory pass.
//!
//! The reply to a manifest carries start numbers. The round that records holders omits those whose
//! later start its prepare phase reveals, and a disk that knows of a still later start rejects it.
//! The gateway's own disks, which miss starts while it is paused, never accept first. If fewer than
//! 9 remain, Complete begins a new epoch and rebuilds shards, and PutObject gets new receipts.
//!
//! A disk that is rolled back during that round can still be recorded. After a catch-up, a disk
//! therefore counts in status only once it has checked its files for every upload that was open
//! then and is published now.

use barrow_consensus::{StartVector, Tally};
use barrow_types::{
    Holders, Incarnation, ManifestHash, MemberIndex, MemberSet, ObjectData, SetId, UploadId,
    WRITE_QUORUM,
};

use super::key::{KeyError, KeyRecord};
use super::version::VersionRecord;
use crate::error::StoreError;

/// The replies of the members that have stored one manifest.
///
/// A reply is valid only until its member starts again: a disk that was rolled back keeps its
/// incarnation, and cannot know that it has lost the files.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ManifestReceipts {
    set: SetId,
    hash: ManifestHash,
    replies: Tally<Incarnation>,
}

impl ManifestReceipts {
    pub fn new(set: SetId, hash: ManifestHash) -> Self {
        Self { set, hash, replies: Tally::default() }
    }

    /// `starts` are the start numbers that `member` knew when it had stored the manifest.
    pub fn add_receipt(
        &mut self,
        member: MemberIndex,
        incarnation: Incarnation,
        starts: &StartVector,
    ) {
        self.replies.add_reply(member, starts, incarnation);
    }

    /// Returns the members that no receipt shows to have started again.
    pub fn get_members(&self) -> MemberSet {
        self.replies.list_members().collect()
    }

    /// Returns the fence for a register change that records these holders.
    pub fn get_fence(&self) -> &StartVector {
        self.replies.get_known_starts()
    }

    /// Returns the data to publish, without the members that `starts` shows to have started again.
    /// Fails if fewer than 9 holders remain.
    pub fn build_object_data(&self, starts: &StartVector) -> Result<ObjectData, StoreError> {
        let holders = Box::new(self.get_holders(starts));
        let holder_count = holders.get_members().len();
        if holder_count < WRITE_QUORUM {
            return Err(StoreError::from_write_quorum(self.set, holder_count));
        }
        Ok(ObjectData::Sharded { set: self.set, manifest: self.hash, holders })
    }

    /// Adds the members that `starts` does not show to have started again to the holders in
    /// `record`, if its object is the upload `id` with this manifest.
    pub fn add_holders(
        &self,
        record: &mut KeyRecord,
        id: UploadId,
        starts: &StartVector,
    ) -> Result<(), KeyError> {
        record.update_holders(id, self.hash, |holders| self.merge_holders(holders, starts))
    }

    /// Like [`Self::add_holders`], for the register of a noncurrent version.
    pub fn add_version_holders(
        &self,
        record: &mut VersionRecord,
        starts: &StartVector,
    ) -> Result<(), KeyError> {
        record.update_holders(self.hash, |holders| self.merge_holders(holders, starts))
    }

    fn merge_holders(&self, holders: &mut Holders, starts: &StartVector) {
        for (recorded, holder) in holders.0.iter_mut().zip(self.get_holders(starts).0) {
            *recorded = holder.or(*recorded);
        }
    }

    fn get_holders(&self, starts: &StartVector) -> Holders {
        let mut replies = self.replies.clone();
        replies.merge_starts(starts);
        Holders(std::array::from_fn(|member| replies.get_reply(member).copied()))
    }
}
