//! Added sets that appear after a reset of all the sets that were known.
//!
//! Their keys were absent meanwhile, so clients may have changed some. Those have two owners, and
//! their earlier versions move to the later one with the steps of a salvage.

use barrow_gateway::ContestedKey;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{FindOldDisks, OldVolume};
use barrow_protocol::records::VersionPresence;
use barrow_set_client::SetClient;
use barrow_types::SetId;
use futures::future::try_join_all;

use super::RetirementError;
use super::old_files::OldFiles;
use super::old_set::{OldSet, OldVersion};
use super::reset::KEY_CONCURRENCY;
use super::salvage::{SalvageState, Step};
use crate::administration::Administration;

impl Administration {
    /// Repeats the end of a reset that did not know of some added sets, once those have appeared.
    pub async fn include_overlooked_sets(&self) -> Result<(), RetirementError> {
        self.announce_overlooked_sets().await;
        if self.cluster.get_retirements().count_required_sets() > 0 {
            self.finish_resets(SetId(0), true, None).await?;
        }
        Ok(())
    }

    /// Makes the successors pending on all nodes, if the last set that seems overlooked accepts
    /// writes. That proves its generation.
    pub(super) async fn announce_overlooked_sets(&self) {
        let retirements = self.cluster.get_local_retirements();
        let Some(index) = retirements.count_required_sets().checked_sub(1) else { return };
        if let Some(set) = self.cluster.find_set(SetId(index as u32))
            && let set = self.cluster.get_latest_generation(set.id)
            && set.generation == retirements.get_generation(set.id)
            && set.check_write_quorum().await.is_ok()
        {
            self.announce_retirements(&retirements).await;
        }
    }

    /// Merges the buckets and keys of `set` that clients have created again on `successors`.
    ///
    /// `view` has the cluster's reset view. Its retirements are already active, so they must reach no
    /// register or node before the merge has ended.
    pub(super) async fn merge_overlooked_set(
        &self,
        view: &Self,
        set: &SetClient,
        successors: &[SetClient],
    ) -> Result<(), RetirementError> {
        view.gateway.salvage_buckets_of_set(set).await?;
        self.gateway.copy_records(std::slice::from_ref(set), successors, &[]).await?;
        for home in successors {
            let keys = Vec::from_iter(view.gateway.list_claims(set, home.id).await?);
            for batch in keys.chunks(KEY_CONCURRENCY.get()) {
                let reads = batch.iter().map(|key| view.gateway.read_contested_key(key, set));
                for key in try_join_all(reads).await?.into_iter().flatten() {
                    view.merge_key(&key).await?;
                }
            }
        }
        Ok(())
    }

    /// The successors are pending meanwhile, so it fails only if a repetition can succeed.
    async fn merge_key(&self, key: &ContestedKey) -> Result<(), RetirementError> {
        let set = &key.claim.set;
        let replies = self.call_all_disks(set, |it| FindOldDisks(OldVolume::Position(it.index)));
        let disks = OldSet::new(&self.cluster, replies.await?.concat());
        match self.copy_versions(key, &disks).await {
            Ok(true) => self.gateway.abandon_key(key).await?,
            Err(error) if is_repeatable(&error) => return Err(error.into()),
            result => {
                self.gateway.mark_key_contested(key).await?;
                tracing::error!(
                    key = %key.claim.name,
                    set = set.id.0,
                    error = result.err().map(tracing::field::display),
                    "cannot move all versions of the key, so the set keeps them"
                );
            }
        }
        Ok(())
    }

    /// Returns whether the later owner has every version that no request has deleted.
    async fn copy_versions(
        &self,
        key: &ContestedKey,
        disks: &OldSet<'_>,
    ) -> Result<bool, StoreError> {
        let mut result = Ok(true);
        for retired in key.versions.iter().cloned() {
            let files =
                OldFiles::new(disks, key.claim.get_upload_ref(retired.version.label.upload));
            let old = OldVersion {
                retired,
                is_from_quorum: true,
                is_outdated: false,
                is_disputed: false,
            };
            match self.copy_version(key, &files, &old).await {
                Err(error) if is_repeatable(&error) => return Err(error),
                Ok(true) => {}
                failure => result = failure,
            }
        }
        result
    }

    async fn copy_version(
        &self,
        key: &ContestedKey,
        files: &OldFiles<'_>,
        old: &OldVersion,
    ) -> Result<bool, StoreError> {
        loop {
            let step = &mut Step { set: self.cluster.get_set(key.claim.home), deadline: None };
            match self.salvage_version(files, old, Some(step)).await?.0 {
                SalvageState::Restorable => {}
                // An absent bucket also gives this state, but only the key's log proves a deletion.
                SalvageState::Superseded => {
                    let (_, presence) = self.gateway.check_presence(&old.retired).await?;
                    return Ok(presence == VersionPresence::Superseded);
                }
                state => return Ok(state == SalvageState::Restored),
            }
        }
    }
}

fn is_repeatable(error: &StoreError) -> bool {
    error.is_transient()
        || matches!(error, StoreError::DiskUnreachable { .. } | StoreError::OutcomeUnknown)
}
