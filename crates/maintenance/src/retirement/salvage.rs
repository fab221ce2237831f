//! `barrow admin salvage`. No call keeps any state, so the command can be interrupted and repeated.

use std::collections::BTreeSet;
use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{FindOldDisks, OldDisk, OldVolume, ReadFormatState};
use barrow_protocol::records::VersionPresence;
use barrow_set_client::{CallError, SetClient};
use barrow_types::{
    Incarnation, Limit, MemberSet, NodeId, ObjectData, ObjectKey, RegisterId, SET_SIZE,
    SetGeneration, SetId, UploadRef, mark_rare_branch,
};
use futures::StreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::RetirementError;
use super::files::{FileSearch, ObjectFiles};
use super::old_files::OldFiles;
use super::old_member::{OldMember, describe_location};
use super::old_set::{OldSet, OldVersion};
use super::records::RecordSources;
use crate::administration::Administration;

/// [`Administration::salvage_key`] starts no further part after this long.
const STEP_DURATION: Limit<Duration> = Limit::new(Duration::from_secs(10), Duration::ZERO);

/// The old disks of one set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvageSource {
    pub set: SetId,
    pub disks: Vec<OldDisk>,
    /// Where each of `disks` is, such as `store7:/mnt/old`.
    pub locations: Vec<String>,
    /// Those of the set's current members. A disk with one is that member, or a copy of it.
    #[serde(default)]
    pub live_incarnations: Vec<Incarnation>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SalvageSources {
    pub sources: Vec<SalvageSource>,
    /// The buckets, settings and revocations that only the old disks have, in words.
    pub missing_records: BTreeSet<String>,
    /// The nodes and disks that could not be searched.
    pub failures: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SalvageState {
    Restorable,
    /// The cluster has the version and its data.
    Restored,
    /// A later write or deletion takes precedence.
    Superseded,
    /// Fewer than 8 disks have its record or its shards.
    TooFewDisks,
    /// An error has kept it from being restored or examined.
    Failed,
    /// No request has deleted it, but the key cannot take it. Or it is outdated, but locked.
    Uncertain,
    /// It was deleted or replaced before the loss, and the reset has revived it.
    Outdated,
    /// It is outdated, and the cluster does not have it.
    Removed,
}

/// One version on the old disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvageEntry {
    #[serde(flatten)]
    pub key: ObjectKey,
    pub version_id: String,
    pub upload_id: String,
    /// `None` for a delete marker.
    pub size: Option<u64>,
    /// The part of `size` that is yet to be copied.
    pub remaining_bytes: u64,
    pub state: SalvageState,
    /// The cause of [`SalvageState::Failed`]. With another `state`, I/O errors may have hidden records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// The damaged or unreadable files of the version, with their disks.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub skipped_files: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvagePage {
    /// Without the versions that are restored already.
    pub entries: Vec<SalvageEntry>,
    pub next_start: Option<String>,
    /// The disks whose records could not be used.
    #[serde(default)]
    pub skipped_records: BTreeSet<String>,
    /// Why `entries` may be incomplete.
    #[serde(default)]
    pub errors: Vec<String>,
}

impl Administration {
    /// Searches the disks of all sets that have been reset, and `paths` on every node.
    pub async fn find_salvage_sources(
        &self,
        paths: &[String],
    ) -> Result<SalvageSources, RetirementError> {
        let cluster = &self.cluster;
        cluster.refresh_map().await?;
        let (mut disks, mut failures) = self.search_positions().await;
        let positioned_disks = &OldSet::new(cluster, disks.clone());
        for path in paths {
            let nodes = cluster.get_map().list_nodes();
            let volumes = nodes.map(|node| (node, OldVolume::Path(path.clone()))).collect();
            let (found, path_failures) = self.search_volumes(volumes).await;
            if found.is_empty() {
                return Err(RetirementError::NoOldDisk {
                    path: path.clone(),
                    failures: path_failures,
                });
            }
            disks.extend(found);
            failures.extend(path_failures);
        }
        let retirements = cluster.get_retirements();
        let is_higher = |disk: &&OldDisk| disk.generation > retirements.get_generation(disk.set);
        if let Some(disk) = disks.iter().filter(|it| it.has_known_generation()).find(is_higher) {
            let location = describe_location(cluster, disk);
            return Err(RetirementError::HigherGeneration { location, set: disk.set.0 });
        }
        // Nodes that share a machine find the same directory.
        disks.sort();
        disks.dedup_by(|a, b| OldDisk { node: b.node, ..a.clone() } == *b);

        let (mut sources, mut missing_records) = (Vec::new(), BTreeSet::new());
        for set in cluster.list_sets() {
            let disks: Vec<_> = disks.iter().filter(|disk| disk.set == set.id).cloned().collect();
            if !disks.is_empty() {
                let live_incarnations = list_incarnations(&set).await;
                let locations = disks.iter().map(|disk| describe_location(cluster, disk)).collect();
                let source = SalvageSource { set: set.id, disks, locations, live_incarnations };
                let (_, old_set) = &self.open_source(&source).await?;
                let records = RecordSources::open(old_set, positioned_disks).await?;
                missing_records.extend(self.gateway.describe_missing_records(&records).await?);
                sources.push(source);
            }
        }
        Ok(SalvageSources { sources, missing_records, failures })
    }

    /// Searches the configured disks of all sets that have been reset. Also returns the failures.
    async fn search_positions(&self) -> (Vec<OldDisk>, Vec<String>) {
        let cluster = &self.cluster;
        let sets = cluster
            .get_retirements()
            .iter()
            .filter_map(|(id, _)| cluster.find_set(id))
            .collect::<Vec<_>>();
        let positions = sets.iter().flat_map(|set| set.disks);
        let volumes = positions.map(|disk| (disk.node, OldVolume::Position(disk.index))).collect();
        let (mut disks, failures) = self.search_volumes(volumes).await;
        // A node that has yet to learn of a reset still reports its disk as a member.
        disks.retain(|disk| {
            !disk.directory.is_empty()
                || !disk.has_known_generation()
                || disk.generation < cluster.get_retirements().get_generation(disk.set)
        });
        (disks, failures)
    }

    async fn search_volumes(
        &self,
        volumes: Vec<(NodeId, OldVolume)>,
    ) -> (Vec<OldDisk>, Vec<String>) {
        let search_volume = |(node, volume)| async move {
            let reply = self.cluster.call_node(node, &FindOldDisks(volume)).await;
            (node, reply.and_then(|result| result.map_err(CallError::from)))
        };
        let (map, mut disks, mut failures) = (self.cluster.get_map(), Vec::new(), Vec::new());
        for (node, reply) in join_all(volumes.into_iter().map(search_volume)).await {
            match reply {
                Ok(found) => disks.extend(found),
                Err(error) => failures.push(format!("{}: {error}", map.get_node(node).name)),
            }
        }
        (disks, failures)
    }

    /// Lists what a salvage would do, from `bucket/key` = `start` on. It changes nothing.
    pub async fn list_salvage_entries(
        &self,
        source: &SalvageSource,
        start: &str,
    ) -> Result<SalvagePage, RetirementError> {
        let (set, old_set) = &self.open_source(source).await?;
        let (keys, next_start) = old_set.list_keys(start, Some(set)).await?;
        let (mut entries, mut errors) = (Vec::new(), Vec::new());
        let results = join_all(keys.iter().map(|key| self.salvage_versions(old_set, key, None)));
        for (result, key) in results.await.into_iter().zip(&keys) {
            match result {
                Ok(key_entries) => entries.extend(key_entries),
                Err(error) => errors.push(format!("{key}: {error}")),
            }
        }
        entries
            .retain(|entry| !matches!(entry.state, SalvageState::Restored | SalvageState::Removed));
        if old_set.may_omit_keys(set) {
            errors.push(describe_incomplete_records(set.id));
        }
        let skipped_records = old_set.describe_skipped_records();
        Ok(SalvagePage { entries, next_start, skipped_records, errors })
    }

    /// Restores the buckets, revoked keys and deletions that no surviving disk knew. Call it for
    /// every source before any key is salvaged. Returns a message if I/O errors may have hidden some.
    pub async fn salvage_records(
        &self,
        source: &SalvageSource,
    ) -> Result<Option<String>, RetirementError> {
        let (set, old_set) = &self.open_source(source).await?;
        old_set.restore_change_logs(&self.gateway).await?;
        let positioned_disks = &OldSet::new(&self.cluster, self.search_positions().await.0);
        self.gateway
            .salvage_records(&RecordSources::open(old_set, positioned_disks).await?)
            .await?;
        Ok(find_read_error(old_set, set))
    }

    /// Restores the versions of `key` for a limited time. Repeat it while any is still restorable.
    pub async fn salvage_key(
        &self,
        source: &SalvageSource,
        key: &ObjectKey,
    ) -> Result<Vec<SalvageEntry>, RetirementError> {
        let (set, old_set) = self.open_source(source).await?;
        let step = &mut Step { set, deadline: None };
        let mut entries = self.salvage_versions(&old_set, key, Some(step)).await?;
        if let Some(reason) = find_read_error(&old_set, &step.set) {
            if entries.is_empty() {
                return Err(StoreError::UnreadableRecord { reason }.into());
            }
            entries.iter_mut().for_each(|it| _ = it.error.get_or_insert_with(|| reason.clone()));
        }
        Ok(entries)
    }

    /// Without a `step`, it only determines the states. An error fails only its own version.
    async fn salvage_versions(
        &self,
        old_set: &OldSet<'_>,
        key: &ObjectKey,
        mut step: Option<&mut Step>,
    ) -> Result<Vec<SalvageEntry>, StoreError> {
        let mut entries = Vec::new();
        for old in self.list_candidates(old_set, key).await? {
            let (label, object) = (old.retired.version.label, old.retired.version.object.as_ref());
            let deadline = step.as_ref().and_then(|step| step.deadline);
            let mut skips_slow_disks = true;
            let (result, old_files) = loop {
                let old_files = open_files(old_set, &old, skips_slow_disks);
                let result = match old.is_outdated {
                    true => {
                        self.remove_outdated_version(&old, step.is_some()).await.map(|it| (it, 0))
                    }
                    false => self.salvage_version(&old_files, &old, step.as_deref_mut()).await,
                };
                if let Some(step) = step.as_deref_mut().filter(|_| result.is_err()) {
                    // A version that fails in every call must leave the others their time.
                    step.deadline = deadline;
                }
                if result.is_ok() || !old_files.has_skipped_slow_disk() {
                    break (result, old_files);
                }
                skips_slow_disks = false;
            };
            let (state, remaining_bytes) = result.clone().unwrap_or((SalvageState::Failed, 0));
            entries.push(SalvageEntry {
                key: key.clone(),
                version_id: label.get_version_id().to_string(),
                upload_id: label.upload.to_string(),
                size: object.map(|object| object.size),
                remaining_bytes,
                state,
                error: result.err().map(|error| error.to_string()),
                skipped_files: old_files.get_skipped_files(),
            });
        }
        Ok(entries)
    }

    /// Returns the versions of `key` whose records or shards are on the old disks. A disk can have a
    /// shard without the record, which the cluster then supplies.
    async fn list_candidates(
        &self,
        old_set: &OldSet<'_>,
        key: &ObjectKey,
    ) -> Result<Vec<OldVersion>, StoreError> {
        let mut versions = old_set.list_versions(key).await?;
        let retirements = self.cluster.get_retirements();
        let home = self.gateway.get_home_set(RegisterId::for_key(key));
        old_set.add_outdated_versions(&retirements, key, &home, &mut versions).await?;
        self.add_deleted_versions(old_set, key, &home, &mut versions).await?;
        let known_ids = versions.iter().map(|it| it.retired.version.label.upload).collect();
        for retired in self.gateway.list_other_versions(key, &known_ids).await? {
            let version = OldVersion {
                retired,
                is_from_quorum: false,
                is_outdated: false,
                is_disputed: false,
            };
            if open_files(old_set, &version, true).has_shards().await {
                versions.push(version);
            }
        }
        Ok(versions)
    }

    /// Returns the state of the version, and the bytes that remain to be copied.
    pub(super) async fn salvage_version(
        &self,
        old_files: &OldFiles<'_>,
        OldVersion { retired, is_from_quorum, is_disputed, .. }: &OldVersion,
        step: Option<&mut Step>,
    ) -> Result<(SalvageState, u64), StoreError> {
        let object = retired.version.object.as_ref();
        let size = object.map(|object| object.size);
        let step =
            step.filter(|step| step.deadline.is_none_or(|deadline| Instant::now() < deadline));
        let (mut owner, mut presence) = self.gateway.check_presence(retired).await?;
        match presence {
            // 8 old disks of the live generation may be from before a reset by 0.2.0. Without a log,
            // a version that this has dropped looks like a deleted one.
            VersionPresence::Superseded
                if *is_from_quorum
                    && owner.set.generation == SetGeneration::FIRST
                    && (retired.is_versioning_enabled || !retired.version.label.is_null)
                    && !self.gateway.locate_key(&retired.key).await?.1.has_logged_deletion() =>
            {
                presence = VersionPresence::Uncertain
            }
            _ if *is_from_quorum => {}
            VersionPresence::Missing if *is_disputed => presence = VersionPresence::Uncertain,
            VersionPresence::Missing => return Ok((SalvageState::TooFewDisks, 0)),
            VersionPresence::LockMissing => presence = VersionPresence::Present,
            _ => {}
        }
        let is_missing =
            matches!(presence, VersionPresence::Missing | VersionPresence::LockMissing);
        // The version stays restorable even if no byte remains to be copied.
        let min_remaining_bytes = (is_missing && step.is_none()).then_some(0);
        if let Some(step) = step.as_deref().filter(|_| is_missing) {
            self.gateway.reclaim_key(&retired.key, &step.set).await?;
            (owner, presence) = self.gateway.restore_version(retired).await?;
        }
        let manifest = match (presence, object.map(|object| &object.data)) {
            (VersionPresence::Superseded, _) => {
                mark_rare_branch!("salvage skips a version that a client has superseded");
                return Ok((SalvageState::Superseded, 0));
            }
            (VersionPresence::Uncertain, _) => return Ok((SalvageState::Uncertain, 0)),
            (_, Some(&ObjectData::Sharded { manifest, .. })) => manifest,
            _ if min_remaining_bytes.is_some() => {
                return Ok((SalvageState::Restorable, size.unwrap_or(0)));
            }
            _ => return Ok((SalvageState::Restored, 0)),
        };
        let remaining_bytes =
            match (ObjectFiles::find_files(old_files, &owner.set, manifest).await?, step) {
                (FileSearch::TooFewShards, _) => return Ok((SalvageState::TooFewDisks, 0)),
                (FileSearch::Complete, _) => min_remaining_bytes,
                (FileSearch::Recoverable(_), None) => size,
                (FileSearch::Recoverable(files), Some(step)) => {
                    files
                        .copy_files(
                            *step.deadline.get_or_insert(Instant::now() + STEP_DURATION.get()),
                        )
                        .await?
                }
            };
        Ok(remaining_bytes.map_or((SalvageState::Restored, 0), |it| (SalvageState::Restorable, it)))
    }

    /// `source` comes from a client, so its ids may be invalid.
    async fn open_source(
        &self,
        source: &SalvageSource,
    ) -> Result<(SetClient, OldSet<'_>), RetirementError> {
        let set = self.cluster.fetch_set(source.set).await?;
        let set = set.ok_or(RetirementError::UnknownSet { set: source.set.0 })?;
        let node_count = self.cluster.get_largest_map().list_nodes().len();
        let is_valid = |disk: &OldDisk| {
            disk.set == set.id && disk.member < SET_SIZE && (disk.node.0 as usize) < node_count
        };
        if let Some(disk) = source.disks.iter().find(|disk| !is_valid(disk)) {
            return Err(RetirementError::InvalidOldDisk(Box::new(disk.clone())));
        }
        let old_set = OldSet::new(&self.cluster, source.disks.clone());
        for member @ OldMember { disk, .. } in &old_set.members {
            // Its database may change while it is read, and the set has its records.
            if disk.directory.is_empty()
                && disk.generation == set.generation
                && source.live_incarnations.contains(&disk.incarnation)
            {
                member.skip_database("it is a current member of its set, or a copy of one");
            }
        }
        Ok((set, old_set))
    }
}

/// One call of [`Administration::salvage_key`].
pub(super) struct Step {
    /// The successor of the old disks' set.
    pub set: SetClient,
    /// Starts with the first copy, so that every call makes progress.
    pub deadline: Option<Instant>,
}

fn describe_incomplete_records(SetId(set): SetId) -> String {
    format!("too few old disks of set {set} have readable records, so the list may lack keys")
}

/// Every call opens its own `old_set`, so an I/O error can begin after the keys were listed.
fn find_read_error(old_set: &OldSet<'_>, live_set: &SetClient) -> Option<String> {
    (old_set.may_omit_keys(live_set) && !old_set.list_unreadable_members().is_empty())
        .then(|| describe_incomplete_records(live_set.id))
}

fn open_files<'a>(
    old_set: &'a OldSet<'a>,
    OldVersion { retired, .. }: &OldVersion,
    skips_slow_disks: bool,
) -> OldFiles<'a> {
    let mut files =
        OldFiles::new(old_set, UploadRef::new(&retired.key, retired.version.label.upload));
    files.skips_slow_disks = skips_slow_disks;
    files
}

async fn list_incarnations(set: &SetClient) -> Vec<Incarnation> {
    let replies: Vec<_> = set.call_members(MemberSet::ALL, &ReadFormatState).collect().await;
    replies.into_iter().filter_map(|(_, reply)| Some(reply.ok()?.report.incarnation)).collect()
}
