//! Decides which of the members that stored a manifest may be recorded as its holders.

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
