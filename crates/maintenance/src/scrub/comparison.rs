//! Finds wrong shards by comparing fingerprints between the members, which takes no further read.
//!
//! The members scrub at different times, so each stores its fingerprints of an object. One that has
//! stored new ones compares them with those of its peers, so the last to finish sees all of them.
//! One member per object also compares in every pass, in case a comparison was interrupted.

use std::array;
use std::collections::BTreeMap;

use barrow_disk::{DiskResult, IoClass, ObjectFingerprints};
use barrow_erasure::Fingerprint;
use barrow_protocol::messages::ReadFingerprints;
use barrow_types::encoding::Versioned;
use barrow_types::{
    Manifest, ManifestHash, MemberSet, PartInfo, SET_SIZE, UploadRef, mark_rare_branch,
};
use futures::StreamExt;

use crate::maintained::MaintainedReplica;

impl MaintainedReplica {
    /// Has the wrong shards of the object with the manifest `hash` repaired, on any member.
    /// `shards` are the disk's intact ones. It does nothing unless they include every part.
    /// Returns false if shards disagree, and the wrong ones could not be identified.
    pub(super) async fn compare_fingerprints(
        &self,
        upload: UploadRef,
        hash: ManifestHash,
        shards: &BTreeMap<PartInfo, Fingerprint>,
        has_known_conflict: bool,
    ) -> DiskResult<bool> {
        let parts = Manifest::from_bytes(&self.disk.read_manifest(upload, hash).await?)?.parts;
        let mut own = ObjectFingerprints::default();
        for part in &parts {
            let Some(shard) = shards.get(part) else { return Ok(true) };
            own[part.version.get_shard_index(self.member)] ^= shard.0;
        }
        let is_unchanged = self.disk.store_fingerprints(upload, Some(own)).await == Ok(false);
        if is_unchanged && !has_known_conflict && usize::from(hash.0[0]) % SET_SIZE != self.member {
            return Ok(true);
        }

        let mut members = [None; SET_SIZE];
        members[self.member] = Some(own);
        let peers = !MemberSet::from_iter([self.member]) - self.set.get_health().failed;
        let mut replies = self.set.call_members(peers, &ReadFingerprints(upload));
        while let Some((member, reply)) = replies.next().await {
            members[member] = reply.ok().and_then(|reply| reply.value);
        }
        let (mut conflicts, mut is_resolved) = ([None; SET_SIZE], true);
        for part in &parts {
            let conflict = &mut conflicts[part.version.get_shard_index(self.member)];
            if !*conflict.get_or_insert_with(|| has_conflict(&members, part)) {
                continue;
            }
            mark_rare_branch!("scrub finds fingerprints that disagree");
            let result = self.set.discard_wrong_shards(upload, part, IoClass::Repair).await;
            is_resolved &= matches!(result, Ok(Some(_)));
            if let Err(error) = result {
                tracing::warn!(disk = self.get_name(), %error, "scrub cannot compare shards that disagree");
            }
        }
        Ok(is_resolved)
    }
}

/// Returns whether the `members` disagree on the parts whose shards are placed like those of `part`.
fn has_conflict(members: &[Option<ObjectFingerprints>; SET_SIZE], part: &PartInfo) -> bool {
    Fingerprint::has_conflict(array::from_fn(|shard_index| {
        Some(Fingerprint(members[part.version.get_member(shard_index)]?[shard_index]))
    }))
}
