//! `barrow admin erase-retired`.
//!
//! The old data of a set stays on its disks when their members move. It can therefore be on a vacated
//! disk, on a spare, and, after release 0.5.0 has reused such a spare, on a member of another set.

use std::collections::BTreeSet;

use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_protocol::messages::EraseRetiredData;
use barrow_protocol::records::{ObjectName, Version};
use barrow_protocol::reports::{NodeStatus, SpareState};
use barrow_set_client::{CallError, SetClient};
use barrow_types::version::Feature;
use barrow_types::{DiskId, ObjectData, ObjectInfo, ObjectKey, SetId};
use futures::future::{join_all, try_join_all};

use super::RetirementError;
use super::files::{FileSearch, ObjectFiles};
use super::old_files::OldFiles;
use super::old_set::OldSet;
use crate::administration::Administration;

impl Administration {
    /// Fails if the old data of the set `id` can still give a lost version its files back, by a salvage
    /// or by a refill. `may_have_copy` tells whether a remote may have the bytes of a version.
    pub async fn check_erasure<F: Future<Output = bool>>(
        &self,
        id: SetId,
        may_have_copy: impl Fn(ObjectKey, Version) -> F,
    ) -> Result<(), RetirementError> {
        let set = &self.fetch_active_set(id).await?;
        let found = self.find_retired_data(set).await;
        let is_search_complete = found.failures.is_empty();
        let old_set = &OldSet::new(&self.cluster, found.disks);
        let check_key = async |key: &ObjectKey| {
            let (owner, record) = self.gateway.locate_key(key).await?;
            for version in self.gateway.list_key_versions(&owner, &record).await? {
                let Some(object) = &version.object else { continue };
                let reason = match find_use(old_set, &owner, object, is_search_complete).await {
                    Use::None => continue,
                    Use::Shards => "`barrow admin salvage` can restore it".to_owned(),
                    Use::Manifest if may_have_copy(key.clone(), version.clone()).await => {
                        "`barrow admin refill-lost` needs its list of parts".to_owned()
                    }
                    Use::Manifest if is_search_complete => continue,
                    Use::Manifest => {
                        format!(
                            "these disks may have its other shards; bring them back, or give up a \
                             dead one with `barrow admin drain`: {}",
                            found.failures.join("; ")
                        )
                    }
                    Use::Unknown(error) => {
                        format!("it is unknown whether it is restorable: {error}")
                    }
                };
                let version = version.replaced.map(|_| version.label.get_version_id());
                let name = ObjectName { key: key.clone(), version }.to_string();
                return Err(RetirementError::OldDataNeeded { set: id.0, name, reason });
            }
            Ok(())
        };
        // Only the keys of the live set matter, so the old databases may be damaged.
        let no_disks = OldSet::new(&self.cluster, Vec::new());
        let mut next_start =
            (!old_set.members.is_empty() || !found.silent_disks.is_empty()).then(String::new);
        while let Some(start) = next_start {
            let keys;
            (keys, next_start) = no_disks.list_keys(&start, Some(set)).await?;
            try_join_all(keys.iter().map(check_key)).await?;
        }
        Ok(())
    }

    /// Deletes what the cluster's disks keep of the set `id` from before its resets. Beside the
    /// members, it needs only the disks that work.
    pub async fn erase_retired_data(&self, id: SetId) -> Result<(), RetirementError> {
        let set = self.fetch_active_set(id).await?;
        if !self.cluster.versions.has_feature(Feature::ERASURE_BY_SET) {
            self.cluster.raise_version_on_all_nodes().await?;
        }
        let map = self.cluster.get_map();
        let nodes = join_all(map.list_nodes().map(|node| self.get_node_status(node))).await;
        let names = nodes.iter().flat_map(|node| list_disks_with_old_data(node, id));
        let disks = names.filter_map(|name| map.find_disk(name)).chain(set.get_disks());
        let erase_disk = async |disk: DiskId| {
            let reply =
                self.cluster.call_node(disk.node, &EraseRetiredData { disk, set: id }).await;
            let error = reply.and_then(|result| result.map_err(CallError::from)).err()?;
            Some(format!("{}: {error}", map.get_disk_name(disk)))
        };
        let results = join_all(BTreeSet::from_iter(disks).into_iter().map(erase_disk)).await;
        let failures = Vec::from_iter(results.into_iter().flatten());
        if !failures.is_empty() {
            return Err(RetirementError::ErasureUnfinished { set: id.0, failures });
        }
        if self.cluster.get_retirements().is_overlooked(id) {
            self.gateway.erase_contested_keys(&set).await?;
        }
        tracing::warn!(set = id.0, "erased the data from before the reset of a set");
        Ok(())
    }

    async fn fetch_active_set(&self, id: SetId) -> Result<SetClient, RetirementError> {
        let set = self.cluster.fetch_set(id).await?;
        if self.cluster.get_retirements().is_pending(id) {
            return Err(RetirementError::ResetPending { set: id.0 });
        }
        set.ok_or(RetirementError::UnknownSet { set: id.0 })
    }
}

/// What the old data has of the files that a version lacks.
enum Use {
    None,
    /// Its manifest, but too few shards.
    Manifest,
    /// Enough for a salvage.
    Shards,
    Unknown(StoreError),
}

async fn find_use(
    old_set: &OldSet<'_>,
    owner: &LocatedKey,
    object: &ObjectInfo,
    is_search_complete: bool,
) -> Use {
    let ObjectData::Sharded { manifest, .. } = object.data else { return Use::None };
    let old_files = &OldFiles::new(old_set, owner.get_upload_ref(object.upload_id), false);
    let result = match ObjectFiles::find_files(old_files, &owner.set, manifest).await {
        Ok(FileSearch::Complete) => return Use::None,
        Ok(FileSearch::Recoverable(_)) => Use::Shards,
        // A silent disk may have the manifest too.
        Ok(FileSearch::TooFewShards) if !is_search_complete => return Use::Manifest,
        Ok(FileSearch::TooFewShards) => Use::Manifest,
        Err(error) => Use::Unknown(error),
    };
    // A version from after the reset can lack holders too.
    let is_old = old_files.read_manifest(manifest).await.is_some() || old_files.has_skipped_files();
    if is_old { result } else { Use::None }
}

/// Returns the names of the working disks of `node` that keep data of `set` from before its resets.
fn list_disks_with_old_data(node: &NodeStatus, set: SetId) -> impl Iterator<Item = &String> {
    let members = node.disks.iter().filter(|disk| disk.is_working());
    let spares = node.spares.iter().filter(|spare| spare.state != SpareState::Failed);
    let disks = members.map(|disk| (&disk.id, &disk.retired_sets));
    let disks = disks.chain(spares.map(|spare| (&spare.id, &spare.retired_sets)));
    disks.filter(move |(_, sets)| sets.contains(&set.0)).map(|(name, _)| name)
}
