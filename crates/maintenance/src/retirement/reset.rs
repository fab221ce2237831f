//! `barrow admin reset-set`.
//!
//! Any set may own the keys of another, so a successor becomes active only once every other set
//! accepts writes or is pending too. The last of several resets fills all successors together, which
//! makes their order irrelevant.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_gateway::Gateway;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{FindOldDisks, OldDisk, OldVolume, ResetAttempt, ResetPlan};
use barrow_set_client::{Retry, SetClient};
use barrow_types::{Retirements, SetGeneration, SetId};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::RetirementError;
use super::import::{Import, PendingSet};
use super::old_member::describe_location;
use super::predecessor::Predecessor;
use super::space::{check_space, check_space_for_keys};
use crate::administration::Administration;

/// How long the disks of a successor may take to catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResetRequest {
    /// Release 0.4.0 lacks this name, and so refuses the call instead of trusting too few survivors.
    pub sets: BTreeSet<SetId>,
    /// The directories in which further old disks are mounted.
    pub paths: Vec<String>,
    /// Whether `sets` may start without the keys that the old disks of an interrupted reset have.
    #[serde(default)]
    pub abandons_import: bool,
    /// Whether `sets` may start without the keys for which they lack old databases or space.
    #[serde(default)]
    pub omits_keys: bool,
}

impl ResetRequest {
    /// A reset also fills the pending successors of other commands, for which this one does not speak.
    fn permits_omission(&self, set: SetId) -> bool {
        self.omits_keys && self.sets.contains(&set)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ResetReport {
    /// The sets that serve again.
    pub activated_sets: Vec<SetId>,
    /// Those of them whose keys were not imported, because fewer than 4 databases remain.
    pub empty_sets: Vec<SetId>,
    /// Those of them that have only the keys that an interrupted reset has imported, for the same reason.
    #[serde(default)]
    pub incomplete_sets: Vec<SetId>,
    /// Those of them that another reset has completed first, which has ended this one's import.
    pub preempted_sets: Vec<SetId>,
    /// The other sets that need a reset. While there is one, no successor serves.
    pub awaited_sets: Vec<SetId>,
    /// The imported objects, except those stored inline in their registers.
    pub lost_object_count: u64,
    /// The names of some of them.
    pub lost_objects: Vec<String>,
    /// The old disks whose records could not be used.
    pub skipped_records: Vec<String>,
    /// For each successor that has run out of space, the first `bucket/key` that it may lack.
    pub first_omitted_keys: Vec<(SetId, String)>,
}

impl Administration {
    /// Retires sets that have lost the state of 5 or more disks, or continues their unfinished reset.
    /// All their 12 disks must be open, so that no survivor is overlooked.
    pub async fn reset_sets(&self, request: &ResetRequest) -> Result<ResetReport, RetirementError> {
        let ResetRequest { sets: ids, paths, .. } = request;
        self.announce_retirements(&Retirements::default()).await;
        _ = self.cluster.refresh_map().await;
        let mut mounted = self.search_paths(paths, FindOldDisks).await?.disks;
        let named_sets = BTreeSet::from_iter(mounted.iter().map(|disk| disk.set));
        // Releases before 0.4.0 could begin another history of a set without a new generation.
        mounted
            .retain(|disk| disk.has_known_generation() && disk.generation != SetGeneration::FIRST);

        let proof = self.prove_cluster_map(&mounted).await;
        let attempt = ResetAttempt(self.cluster.environment.generate_u64());
        let mut plans = Vec::new();
        for &id in ids {
            let known_sets = match proof {
                Ok(()) => self.cluster.list_sets(),
                Err(_) => self.cluster.list_possible_sets(),
            };
            if known_sets.iter().all(|set| set.id != id) {
                return Err(RetirementError::UnknownSet { set: id.0 });
            }
            let set = self.cluster.get_latest_generation(id);
            plans.push((self.plan_reset(&set, attempt).await?, set));
        }
        proof?;
        let other_lost_sets = self.list_other_lost_sets(ids).await?;
        if let Some(other) = other_lost_sets.first().filter(|_| !paths.is_empty()) {
            return Err(RetirementError::OtherSetLost { set: other.0 });
        }
        let mut imports = Retirements::default();
        for (plan, set) in &plans {
            if matches!(plan, ResetPlan::Retire { .. }) {
                check_space(set).await?;
            }
            // The operator may have mistaken a disk of another set for one of this set.
            if named_sets.contains(&set.id) || !named_sets.is_subset(ids) {
                imports.merge_retirements(&self.check_mounted_disks(set, &mounted).await?);
            }
            if matches!(plan, ResetPlan::Retire { .. }) && !request.omits_keys {
                self.check_import(set, request, &mounted).await?;
            }
        }

        // The nodes of the successors learn this before their disks are retired.
        self.cluster.adopt_retirements(&imports);
        for (_, set) in plans.iter().filter(|(_, set)| imports.expects_import(set.id)) {
            self.require_announcement(set).await?;
        }
        let highest_mounted = mounted.iter().map(|disk| disk.generation).max().unwrap_or_default();
        for (plan, set) in plans {
            self.retire_disks(&set, attempt, plan, highest_mounted).await?;
        }
        self.finish_resets(request, &mounted).await.map_err(|error| match error {
            RetirementError::Store(source) => RetirementError::Unfinished(source),
            error => error,
        })
    }

    /// Fails if `set` would start without its keys, although the operator has supplied disks for it.
    /// Returns the entry that keeps a later reset from doing so.
    async fn check_mounted_disks(
        &self,
        set: &SetClient,
        mounted: &[OldDisk],
    ) -> Result<Retirements, RetirementError> {
        let retirements = self.cluster.get_retirements();
        if retirements.is_pending(set.id) && retirements.is_complete(set.id) {
            return Ok(Retirements::default());
        }
        let predecessor = self.find_predecessor(set, mounted).await?;
        if predecessor.has_all_records() {
            let generation = predecessor.disks.members[0].disk.generation;
            return Ok(Retirements::from_expected_import(set.id, generation));
        }
        Err(predecessor.describe_missing_databases(false))
    }

    /// Fails if the successor of `set` would lack keys. The operator must learn that before the
    /// retirement, while old disks can still return to their positions.
    async fn check_import(
        &self,
        set: &SetClient,
        request: &ResetRequest,
        mounted: &[OldDisk],
    ) -> Result<(), RetirementError> {
        let predecessor = self.find_predecessor(set, mounted).await?;
        match predecessor.check_records()? {
            true => check_space_for_keys(set, &predecessor).await,
            false => self.check_empty_start(set.id, request, &predecessor),
        }
    }

    /// Fails unless `request` lets the set `id` start although `predecessor` has too few databases.
    fn check_empty_start(
        &self,
        id: SetId,
        request: &ResetRequest,
        predecessor: &Predecessor<'_>,
    ) -> Result<(), RetirementError> {
        let retirements = self.cluster.get_retirements();
        if request.abandons_import && request.sets.contains(&id) {
            Ok(())
        } else if retirements.expects_import(id) {
            Err(RetirementError::ImportUnfinished { set: id.0 })
        } else if request.permits_omission(id) {
            Ok(())
        } else {
            Err(predecessor.describe_missing_databases(retirements.is_pending(id)))
        }
    }

    fn list_latest_generations(&self) -> Vec<SetClient> {
        let sets = self.cluster.list_sets();
        sets.iter().map(|set| self.cluster.get_latest_generation(set.id)).collect()
    }

    /// Fails if a set outside `ids` is neither lost nor pending, and accepts no writes.
    async fn list_other_lost_sets(
        &self,
        ids: &BTreeSet<SetId>,
    ) -> Result<Vec<SetId>, RetirementError> {
        let retirements = &self.cluster.get_retirements();
        let check_set = async |set: &SetClient| {
            if ids.contains(&set.id) || retirements.is_pending(set.id) {
                return Ok(None);
            }
            match set.check_write_quorum().await {
                Ok(()) => Ok(None),
                Err(_) if self.is_set_lost(set).await => Ok(Some(set.id)),
                Err(source) => Err(RetirementError::OwnersUnknown { set: set.id.0, source }),
            }
        };
        let sets = self.list_latest_generations();
        Ok(try_join_all(sets.iter().map(check_set)).await?.into_iter().flatten().collect())
    }

    /// Fills and activates all pending successors, unless a set outside `ids` needs its own reset.
    async fn finish_resets(
        &self,
        request: &ResetRequest,
        mounted: &[OldDisk],
    ) -> Result<ResetReport, RetirementError> {
        let ids = &request.sets;
        loop {
            let (retirements, sets) =
                (self.cluster.get_retirements(), self.list_latest_generations());
            let mut pending_sets = sets.clone();
            pending_sets.retain(|set| retirements.is_pending(set.id));
            let mut awaited_sets = self.list_other_lost_sets(ids).await?;
            for set in &pending_sets {
                if set.generation.is_from_earlier_release()
                    || (!ids.contains(&set.id) && self.needs_own_reset(set).await?)
                {
                    awaited_sets.push(set.id);
                }
            }
            if !awaited_sets.is_empty() {
                return Ok(ResetReport { awaited_sets, ..ResetReport::default() });
            }

            let (mut report, mut successors) = (ResetReport::default(), Vec::new());
            for set in &pending_sets {
                wait_for_write_quorum(set).await?;
                let predecessor = match retirements.is_complete(set.id) {
                    true => None,
                    false => self.open_predecessor(set, request, mounted, &mut report).await?,
                };
                let may_omit_keys = request.permits_omission(set.id);
                successors.push(PendingSet { set: set.clone(), predecessor, may_omit_keys });
            }
            self.copy_cluster_records(&successors, &sets, &retirements).await?;
            // Those records can reveal further sets and retirements.
            if self.cluster.list_sets().len() == sets.len()
                && self.cluster.get_retirements() == retirements
            {
                report.activated_sets = pending_sets.iter().map(|set| set.id).collect();
                let report = self.import_keys(&successors, &sets, &retirements, report).await?;
                self.activate_successors(&pending_sets, &sets, &retirements).await?;
                tracing::warn!(sets = ?report.activated_sets, report.lost_object_count, "sets were reset");
                return Ok(report);
            }
        }
    }

    /// Returns the predecessor of the pending `set`, if that has all its records.
    async fn open_predecessor(
        &self,
        set: &SetClient,
        request: &ResetRequest,
        mounted: &[OldDisk],
        report: &mut ResetReport,
    ) -> Result<Option<Predecessor<'_>>, RetirementError> {
        let candidates = [&self.find_survivors(set).await?, mounted].concat();
        let predecessor = Predecessor::open(&self.cluster, set, candidates).await?;
        report.skipped_records.extend(predecessor.disks.describe_skipped_records());
        if predecessor.check_records()? {
            return Ok(Some(predecessor));
        }
        self.require_announcement(set).await?;
        self.check_empty_start(set.id, request, &predecessor)?;
        match self.gateway.has_any_version(set).await? {
            true => report.incomplete_sets.push(set.id),
            false => report.empty_sets.push(set.id),
        }
        Ok(None)
    }

    /// Gives `successors` the records of all `sets` and of their predecessors. Fails unless one of
    /// those sources is complete.
    async fn copy_cluster_records(
        &self,
        successors: &[PendingSet<'_>],
        sets: &[SetClient],
        retirements: &Retirements,
    ) -> Result<(), RetirementError> {
        let mut sources = Vec::from_iter(sets.iter().filter(|set| retirements.is_complete(set.id)));
        let (mut targets, mut predecessors) = (Vec::new(), Vec::new());
        for PendingSet { set, predecessor, .. } in successors {
            targets.push(set.clone());
            predecessors.extend(predecessor);
            sources.extend(predecessor.as_ref().map(|_| set));
        }
        if sources.iter().all(|set| self.cluster.find_active_set(set.id).is_none()) {
            return Err(RetirementError::ClusterRecordsUnknown);
        }
        let disks =
            Vec::from_iter(predecessors.iter().copied().flat_map(Predecessor::list_record_disks));
        self.gateway.copy_records(&targets, sets, &disks).await?;
        predecessors.into_iter().try_for_each(Predecessor::require_all_records)
    }

    async fn import_keys(
        &self,
        successors: &[PendingSet<'_>],
        sets: &[SetClient],
        retirements: &Retirements,
        report: ResetReport,
    ) -> Result<ResetReport, RetirementError> {
        let view = self
            .cluster
            .create_reset_view(&retirements.activate_successors(&report.activated_sets));
        let report = Mutex::new(report);
        let import = Import { gateway: Gateway::new(Arc::new(view)), successors, report: &report };
        for set in sets {
            import.restore_forwards(set).await?;
        }
        for successor in successors {
            import.import_keys(successor).await?;
        }
        Ok(report.into_inner())
    }

    /// Makes the filled `successors` serve. Their nodes and registers first learn that they are
    /// complete, so that no reset imports an earlier generation once a client can have changed them.
    async fn activate_successors(
        &self,
        successors: &[SetClient],
        sets: &[SetClient],
        retirements: &Retirements,
    ) -> Result<(), RetirementError> {
        let ids = Vec::from_iter(successors.iter().map(|set| set.id));
        let completed = retirements.complete_successors(&ids);
        self.cluster.adopt_retirements(&completed);
        for set in successors {
            self.require_announcement(set).await?;
        }
        self.gateway.store_on_sets(successors, &(), &completed).await?;
        self.announce_retirements(&completed.activate_successors(&ids)).await;
        if let Err(error) =
            self.gateway.store_on_sets(sets, &(), &self.cluster.get_retirements()).await
        {
            tracing::info!(%error, "the replicator will store the retirements on the other sets");
        }
        Ok(())
    }

    /// Returns whether the reset of the pending `set` stopped before it had retired all disks.
    async fn needs_own_reset(&self, set: &SetClient) -> Result<bool, RetirementError> {
        if self.is_set_lost(set).await {
            return Ok(true);
        }
        Ok(self.find_survivors(set).await?.iter().any(|disk| disk.directory.is_empty()))
    }

    /// Returns what the 12 disks of the successor `set` have of earlier generations.
    async fn find_survivors(&self, set: &SetClient) -> Result<Vec<OldDisk>, RetirementError> {
        let replies =
            self.call_all_disks(set, |disk| FindOldDisks(OldVolume::Position(disk.index)));
        let mut disks = replies.await?.concat();
        // A disk whose own label is unreadable may not have been retired yet.
        let unknown =
            disks.iter().filter(|disk| disk.directory.is_empty() && !disk.has_known_generation());
        let describe_disk =
            |disk| format!("{}: its label is unreadable", describe_location(&self.cluster, disk));
        let failures = Vec::from_iter(unknown.map(describe_disk));
        if !failures.is_empty() {
            return Err(RetirementError::DisksUnavailable { set: set.id.0, failures });
        }
        disks.retain(|disk| disk.set == set.id && disk.generation < set.generation);
        Ok(disks)
    }
}

pub(crate) async fn wait_for_write_quorum(set: &SetClient) -> Result<(), StoreError> {
    let mut retry = Retry::new(&set.environment, "starting the set", CATCH_UP_TIMEOUT);
    while let Err(error) = set.check_write_quorum().await {
        if set.is_retired() {
            return Err(error);
        }
        retry.wait_for_next_attempt(error).await?;
    }
    Ok(())
}
