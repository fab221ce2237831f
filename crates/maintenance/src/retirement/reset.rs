//! `barrow admin reset-set`.
//!
//! Any set may own the keys of another, so a successor becomes active only once every other set
//! accepts writes or is pending too. The last of several resets fills all successors together, from
//! all survivors, which makes their order irrelevant.

use std::sync::Arc;
use std::time::Duration;

use barrow_gateway::Gateway;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{FindOldDisks, OldVolume, ResetAttempt, ResetPlan};
use barrow_protocol::records::{ObjectName, VersionPresence};
use barrow_set_client::{Retry, SetClient};
use barrow_types::{Limit, ObjectData, ObjectKey, Retirements, SetId};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::RetirementError;
use super::old_member::describe_location;
use super::old_set::OldSet;
use super::space::{check_space, has_space_for_keys};
use crate::administration::Administration;

/// How long the disks of a successor may take to catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const KEY_CONCURRENCY: Limit<usize> = Limit::new(64, 1);
const MAX_REPORTED_NAMES: usize = 24;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResetReport {
    /// The sets that serve again.
    pub activated_sets: Vec<SetId>,
    /// The other sets that need a reset. While there is one, no successor serves.
    pub awaited_sets: Vec<SetId>,
    /// Whether no disk of the cluster had the buckets and the revoked keys.
    pub has_lost_records: bool,
    /// Whether the survivors may have missed changes of those.
    #[serde(default)]
    pub has_unconfirmed_records: bool,
    /// The objects that surviving disks know, except those stored inline in their registers.
    pub lost_object_count: u64,
    /// The names of some of them.
    pub lost_objects: Vec<String>,
    /// The survivors whose records could not be used.
    #[serde(default)]
    pub skipped_records: Vec<String>,
    /// For each successor that has run out of space, the first `bucket/key` that it may lack.
    #[serde(default)]
    pub first_omitted_keys: Vec<(SetId, String)>,
}

impl Administration {
    /// Retires a set that has lost the state of 5 or more disks, or continues an unfinished reset.
    /// All 12 disks must be open, so that no survivor is overlooked.
    /// `signer_id` is the admin key of the call.
    pub async fn reset_set(
        &self,
        id: SetId,
        signer_id: &str,
    ) -> Result<ResetReport, RetirementError> {
        self.announce_retirements(&Retirements::default()).await;
        // A set that was reset through an older node can have forgotten the expansion that added `id`.
        let is_map_current =
            self.cluster.refresh_map().await.is_ok() && self.cluster.find_set(id).is_some();
        let sets = self.list_relevant_sets(is_map_current);
        let set = sets.get(id.0 as usize).ok_or(RetirementError::UnknownSet { set: id.0 })?;
        let attempt = ResetAttempt(self.cluster.environment.generate_u64());
        let other_sets = self.list_other_lost_sets(id, &sets).await;
        let plan = self.plan_reset(set, attempt).await?;
        if matches!(plan, ResetPlan::Retire { .. }) {
            other_sets?;
            check_space(set).await?;
        }
        self.retire_disks(set, attempt, plan).await?;
        match self.finish_resets(id, is_map_current, Some(signer_id)).await {
            Err(RetirementError::Store(source)) => {
                Err(RetirementError::Unfinished { set: id.0, source })
            }
            result => result,
        }
    }

    /// Returns the latest generations. Unless the map is current, a configured set may have joined.
    fn list_relevant_sets(&self, is_map_current: bool) -> Vec<SetClient> {
        let cluster = &self.cluster;
        let sets = if is_map_current { cluster.list_sets() } else { cluster.list_possible_sets() };
        sets.iter().map(|set| cluster.get_latest_generation(set.id)).collect()
    }

    /// Fails if another of `sets` is neither lost nor pending, and accepts no writes.
    async fn list_other_lost_sets(
        &self,
        id: SetId,
        sets: &[SetClient],
    ) -> Result<Vec<SetId>, RetirementError> {
        let retirements = &self.cluster.get_retirements();
        let check_set = async |set: &SetClient| {
            if set.id == id || retirements.is_pending(set.id) {
                return Ok(None);
            }
            match set.check_write_quorum().await {
                Ok(()) => Ok(None),
                Err(_) if self.is_set_lost(set).await => Ok(Some(set.id)),
                Err(source) => Err(RetirementError::OwnersUnknown { set: id.0, source }),
            }
        };
        Ok(try_join_all(sets.iter().map(check_set)).await?.into_iter().flatten().collect())
    }

    /// Fills and activates all pending successors, unless another set is lost.
    pub(super) async fn finish_resets(
        &self,
        id: SetId,
        is_map_current: bool,
        signer_id: Option<&str>,
    ) -> Result<ResetReport, RetirementError> {
        let (retirements, sets, successors, predecessors) = loop {
            self.announce_overlooked_sets().await;
            let retirements = self.cluster.get_retirements();
            let sets = self.list_relevant_sets(is_map_current);
            let mut awaited_sets = self.list_other_lost_sets(id, &sets).await?;
            let (mut successors, mut predecessors) = (Vec::new(), Vec::new());
            for set in sets.iter().filter(|set| retirements.is_pending(set.id)) {
                if set.id != id && self.needs_own_reset(set).await? {
                    awaited_sets.push(set.id);
                } else {
                    wait_for_write_quorum(set).await?;
                    let mut predecessor = self.find_survivors(set).await?;
                    predecessor.remove_superseded_generations().await?;
                    predecessor.require_records(set.id)?;
                    predecessors.push(predecessor);
                    successors.push(set.clone());
                }
            }
            let mut live_sets = sets.clone();
            live_sets.retain(|set| !awaited_sets.contains(&set.id));
            let survivors: Vec<_> =
                predecessors.iter().flat_map(OldSet::list_record_disks).collect();
            self.gateway.copy_records(&successors, &live_sets, &survivors).await?;
            // Those records can reveal further sets and retirements.
            let is_unchanged = self.list_relevant_sets(is_map_current).len() == sets.len()
                && self.cluster.get_retirements() == retirements;
            if is_unchanged && sets.len() < retirements.count_required_sets() {
                return Err(StoreError::from_write_quorum(SetId(sets.len() as u32), 0).into());
            } else if is_unchanged && awaited_sets.is_empty() {
                break (retirements, sets, successors, predecessors);
            } else if is_unchanged {
                return Ok(ResetReport { awaited_sets, ..ResetReport::default() });
            }
        };

        // An added set has the cluster records only once it is active.
        let mut active_sets = sets.iter().take(self.cluster.count_active_sets());
        let is_total_loss = successors.len() == sets.len()
            || (retirements.count_required_sets() == 0
                && active_sets.all(|set| retirements.is_pending(set.id)));
        if is_total_loss {
            // A gap needs a trusted key, so only a command finishes the reset of every set.
            let Some(signer_id) = signer_id else { return Ok(ResetReport::default()) };
            self.protect_outdated_records(&successors, &predecessors, signer_id).await?;
        }
        let cluster = Arc::new(self.cluster.create_reset_view());
        let gateway = Arc::new(Gateway::new(cluster.clone()));
        if retirements.count_required_sets() > 0 {
            let view = &Administration { cluster, gateway: gateway.clone() };
            for set in sets.iter().filter(|set| retirements.is_overlooked(set.id)) {
                self.merge_overlooked_set(view, set, &successors).await?;
            }
        }
        let activated_sets = successors.iter().map(|set| set.id).collect();
        let has_lost_records = is_total_loss && predecessors.iter().all(|it| it.members.is_empty());
        let report =
            Mutex::new(ResetReport { activated_sets, has_lost_records, ..ResetReport::default() });
        let restoration = Restoration { gateway, successors: &successors, report };
        for set in &sets {
            restoration.restore_forwards(set).await?;
        }
        for predecessor in &predecessors {
            predecessor.restore_change_logs(&restoration.gateway).await?;
        }
        for (set, predecessor) in successors.iter().zip(&predecessors) {
            restoration.restore_keys(set, predecessor).await?;
        }
        self.announce_retirements(&retirements.activate_successors(sets.len())).await;
        if let Err(error) =
            self.gateway.store_on_sets(&sets, &(), &self.cluster.get_retirements()).await
        {
            tracing::info!(%error, "the replicator will store the retirements on the other sets");
        }
        let mut report = restoration.report.into_inner();
        report.has_unconfirmed_records = self.gateway.get_known_revocations().has_open_gap();
        report
            .skipped_records
            .extend(predecessors.iter().flat_map(OldSet::describe_skipped_records));
        tracing::warn!(sets = ?report.activated_sets, report.lost_object_count, "sets were reset");
        Ok(report)
    }

    /// Returns whether the reset of the pending `set` stopped before it had retired all disks.
    async fn needs_own_reset(&self, set: &SetClient) -> Result<bool, RetirementError> {
        if self.is_set_lost(set).await {
            return Ok(true);
        }
        Ok(self.find_survivors(set).await?.members.iter().any(|it| it.disk.directory.is_empty()))
    }

    /// Returns what the 12 disks of the successor `set` have of earlier generations.
    async fn find_survivors(&self, set: &SetClient) -> Result<OldSet<'_>, RetirementError> {
        let replies =
            self.call_all_disks(set, |disk| FindOldDisks(OldVolume::Position(disk.index)));
        let mut disks = replies.await?.concat();
        // A disk whose own label is unreadable may not have been retired yet.
        let unknown =
            disks.iter().filter(|it| it.directory.is_empty() && !it.has_known_generation());
        let describe_disk =
            |disk| format!("{}: its label is unreadable", describe_location(&self.cluster, disk));
        let failures = Vec::from_iter(unknown.map(describe_disk));
        if !failures.is_empty() {
            return Err(RetirementError::DisksUnavailable { set: set.id.0, failures });
        }
        disks.retain(|disk| disk.set == set.id && disk.generation < set.generation);
        Ok(OldSet::new(&self.cluster, disks))
    }
}

async fn wait_for_write_quorum(set: &SetClient) -> Result<(), StoreError> {
    let mut retry = Retry::new(&set.environment, "starting the successor", CATCH_UP_TIMEOUT);
    while let Err(error) = set.check_write_quorum().await {
        if set.is_retired() {
            return Err(error);
        }
        retry.wait_for_next_attempt(error).await?;
    }
    Ok(())
}

/// Restores the keys of pending successors.
struct Restoration<'a> {
    /// Unlike the node's own, it reaches the successors.
    gateway: Arc<Gateway>,
    successors: &'a [SetClient],
    report: Mutex<ResetReport>,
}

impl Restoration<'_> {
    async fn restore_forwards(&self, owner: &SetClient) -> Result<(), StoreError> {
        for home in self.successors.iter().filter(|home| home.id != owner.id) {
            let keys = Vec::from_iter(self.gateway.list_claims(owner, home.id).await?);
            for batch in keys.chunks(KEY_CONCURRENCY.get()) {
                try_join_all(batch.iter().map(|key| self.gateway.restore_forward(key, owner)))
                    .await?;
            }
        }
        Ok(())
    }

    async fn restore_keys(
        &self,
        set: &SetClient,
        predecessor: &OldSet<'_>,
    ) -> Result<(), StoreError> {
        let mut next_start = Some(String::new());
        while let Some(start) = next_start {
            let keys;
            (keys, next_start) = predecessor.list_keys(&start, None).await?;
            let Some(first_key) = keys.first() else { continue };
            let mut result = Err(StoreError::StorageFull { set: set.id });
            if has_space_for_keys(set).await {
                let results =
                    join_all(keys.iter().map(|key| self.restore_key(set, predecessor, key)));
                result = results.await.into_iter().collect::<Result<(), _>>();
            }
            if let Err(StoreError::StorageFull { .. }) = result {
                tracing::warn!(set = set.id.0, %first_key, "the reset omits keys for lack of space");
                self.report.lock().first_omitted_keys.push((set.id, first_key.to_string()));
                break;
            }
            result?;
        }
        Ok(())
    }

    async fn restore_key(
        &self,
        set: &SetClient,
        predecessor: &OldSet<'_>,
        key: &ObjectKey,
    ) -> Result<(), StoreError> {
        let versions = predecessor.list_versions(key).await?;
        if versions.is_empty() {
            return Ok(());
        }
        let owner = self.gateway.reclaim_key(key, set).await?;
        // The survivors may have missed that the key left. Only if its home and its owner were both
        // lost can they be the better source.
        let is_pending = |id| self.successors.iter().any(|successor| successor.id == id);
        if owner.set.id != set.id && !(is_pending(owner.home) && is_pending(owner.set.id)) {
            return Ok(());
        }
        for old in versions {
            let presence = self.gateway.restore_pending_version(&owner, &old.retired).await?;
            let version = old.retired.version;
            let is_sharded =
                version.object.is_some_and(|it| matches!(it.data, ObjectData::Sharded { .. }));
            if is_sharded && presence != VersionPresence::Superseded {
                let version = version.replaced.map(|_| version.label.get_version_id());
                let mut report = self.report.lock();
                report.lost_object_count += 1;
                report.lost_objects.push(ObjectName { key: key.clone(), version }.to_string());
                report.lost_objects.truncate(MAX_REPORTED_NAMES);
            }
        }
        Ok(())
    }
}
