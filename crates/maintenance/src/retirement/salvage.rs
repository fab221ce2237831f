//! `barrow admin salvage`. No call keeps any state, so the command can be interrupted and repeated.
//!
//! It gives the lost versions of the cluster their files back, which the upload id and the hash of
//! the manifest identify. It never adds, removes or changes a version of a key, so it need not know
//! how current the old disks are, or which cluster they are from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use barrow_admission::Admission;
use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{FindDisksOfAnyCluster, OldDisk, ReadFormatState};
use barrow_protocol::records::Version;
use barrow_set_client::SetClient;
use barrow_types::{
    Incarnation, Limit, MemberSet, ObjectData, ObjectInfo, ObjectKey, SET_SIZE, SetId, UploadRef,
};
use futures::StreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::RetirementError;
use super::export::Export;
use super::files::{FileSearch, ObjectFiles};
use super::old_files::OldFiles;
use super::old_member::{OldMember, describe_location};
use super::old_set::{OldSet, RecordSource};
use crate::administration::Administration;

/// [`Administration::salvage_key`] starts no further part after this long.
pub(super) const STEP_DURATION: Limit<Duration> =
    Limit::new(Duration::from_secs(10), Duration::ZERO);

/// The sets that are searched at a time. Each search calls every spare.
const SEARCH_CONCURRENCY: usize = 16;

/// The old disks of one set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvageSource {
    /// The cluster need not have this set, if the disks are from another one.
    pub set: SetId,
    pub disks: Vec<OldDisk>,
    /// Where each of `disks` is, such as `store7:/mnt/old`.
    pub locations: Vec<String>,
    /// Those of the set's current members. A disk with one is that member, or a copy of it.
    pub live_incarnations: Vec<Incarnation>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SalvageSources {
    pub sources: Vec<SalvageSource>,
    /// The nodes and disks that could not be searched.
    pub failures: Vec<String>,
    /// The ids of the disks that do not answer, and may have data from before a reset.
    #[serde(default)]
    pub silent_disks: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SalvageState {
    /// Its key has the version, and the old disks have the files that it lacks.
    Restorable,
    /// The cluster has the version and its data.
    Restored,
    /// Its key lacks the version, and no export was requested. A client may have deleted it.
    Absent,
    /// Its key lacks the version, and the old disks have its data.
    Exportable,
    /// The export bucket has a copy of the version, and its index entry.
    Exported,
    /// Fewer than 8 disks have its shards.
    TooFewDisks,
    /// An error has kept it from being copied or examined.
    Failed,
}

/// One version that is an object. A delete marker has no data to salvage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvageEntry {
    #[serde(flatten)]
    pub key: ObjectKey,
    pub version_id: String,
    pub upload_id: String,
    pub size: u64,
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
    /// Without the versions that are restored or exported already.
    pub entries: Vec<SalvageEntry>,
    pub next_start: Option<String>,
    /// The disks whose records could not be used.
    pub skipped_records: BTreeSet<String>,
    /// Why `entries` may be incomplete.
    pub errors: Vec<String>,
}

impl Administration {
    /// Searches the configured disks of all sets, and `paths` on every node.
    pub async fn find_salvage_sources(
        &self,
        paths: &[String],
    ) -> Result<SalvageSources, RetirementError> {
        let cluster = &self.cluster;
        cluster.refresh_map().await?;
        self.attempt_move_refresh().await;
        let mut found = self.search_paths(paths, FindDisksOfAnyCluster).await?;
        for sets in cluster.list_sets().chunks(SEARCH_CONCURRENCY) {
            for result in join_all(sets.iter().map(|set| self.find_retired_data(set))).await {
                found.add_result(result);
            }
        }
        let mut sources = Vec::new();
        for disks in found.disks.chunk_by(|a, b| a.set == b.set) {
            let set = disks[0].set;
            let live_incarnations = match cluster.find_set(set) {
                Some(set) => list_incarnations(&set).await,
                None => Vec::new(),
            };
            let locations = disks.iter().map(|disk| describe_location(cluster, disk)).collect();
            sources.push(SalvageSource {
                set,
                disks: disks.to_vec(),
                locations,
                live_incarnations,
            });
        }
        Ok(SalvageSources { sources, failures: found.failures, silent_disks: found.silent_disks })
    }

    /// Lists what a salvage would do, from `bucket/key` = `start` on. It changes nothing.
    pub async fn list_salvage_entries(
        &self,
        source: &SalvageSource,
        start: &str,
        exports: bool,
    ) -> Result<SalvagePage, RetirementError> {
        let salvage = &Salvage::open(self, source, exports).await?;
        let Salvage { old_set, live_set, .. } = salvage;
        let (keys, next_start) = old_set.list_keys(start, live_set.as_ref()).await?;
        let (mut entries, mut errors) = (Vec::new(), Vec::new());
        let results = join_all(keys.iter().map(|key| salvage.process_key(key, None)));
        for (result, key) in results.await.into_iter().zip(&keys) {
            match result {
                Ok(key_entries) => entries.extend(key_entries),
                Err(error) => errors.push(format!("{key}: {error}")),
            }
        }
        entries.retain(|entry| {
            !matches!(entry.state, SalvageState::Restored | SalvageState::Exported)
        });
        if salvage.may_omit_keys() {
            errors.push(describe_incomplete_records(source.set));
        }
        let skipped_records = old_set.describe_skipped_records();
        Ok(SalvagePage { entries, next_start, skipped_records, errors })
    }

    /// Copies the versions of `key` for a limited time. Repeat it while any is still restorable or
    /// exportable. The uploads of an export take permits of `admission`.
    pub async fn salvage_key(
        &self,
        source: &SalvageSource,
        key: &ObjectKey,
        exports: bool,
        admission: &Admission,
    ) -> Result<Vec<SalvageEntry>, RetirementError> {
        let salvage = Salvage::open(self, source, exports).await?;
        let mut entries =
            salvage.process_key(key, Some(&mut Step { admission, deadline: None })).await?;
        // Every call opens the databases again, so an I/O error can begin after the keys were listed.
        if salvage.may_omit_keys() && salvage.old_set.members.iter().any(OldMember::has_io_error) {
            let reason = describe_incomplete_records(source.set);
            if entries.is_empty() {
                return Err(StoreError::UnreadableRecord { reason }.into());
            }
            entries
                .iter_mut()
                .for_each(|entry| _ = entry.error.get_or_insert_with(|| reason.clone()));
        }
        Ok(entries)
    }
}

/// The permission of one call to copy data.
pub(super) struct Step<'a> {
    pub admission: &'a Admission,
    /// Starts with the first copy, so that every call makes progress.
    deadline: Option<Instant>,
}

impl Step<'_> {
    /// Returns the time after which no further part may be started.
    pub fn begin_copy(&mut self) -> Instant {
        *self.deadline.get_or_insert(Instant::now() + STEP_DURATION.get())
    }

    fn has_time(&self) -> bool {
        self.deadline.is_none_or(|deadline| Instant::now() < deadline)
    }
}

/// The state of a version, and the bytes that remain to be copied.
pub(super) type Progress = (SalvageState, u64);

/// Where the record of a version is.
#[derive(Clone, Copy)]
enum Location<'a> {
    Live(&'a LocatedKey),
    /// Its key lacks the version.
    Old(RecordSource),
}

/// One call on the old disks of one set.
struct Salvage<'a> {
    administration: &'a Administration,
    old_set: OldSet<'a>,
    /// The set of this cluster that has the same number.
    live_set: Option<SetClient>,
    exports: bool,
}

impl<'a> Salvage<'a> {
    /// `source` comes from a client, so its ids may be invalid.
    async fn open(
        administration: &'a Administration,
        source: &SalvageSource,
        exports: bool,
    ) -> Result<Self, RetirementError> {
        let cluster = &administration.cluster;
        let live_set = cluster.fetch_set(source.set).await?;
        let node_count = cluster.get_largest_map().list_nodes().len();
        let is_valid = |disk: &OldDisk| {
            disk.set == source.set && disk.member < SET_SIZE && (disk.node.0 as usize) < node_count
        };
        if let Some(disk) = source.disks.iter().find(|disk| !is_valid(disk)) {
            return Err(RetirementError::InvalidOldDisk(Box::new(disk.clone())));
        }
        let old_set = OldSet::new(cluster, source.disks.clone());
        for member @ OldMember { disk, .. } in &old_set.members {
            // Its database may change while it is read, and the set has its records.
            if disk.directory.is_empty()
                && live_set.as_ref().is_some_and(|set| set.generation == disk.generation)
                && source.live_incarnations.contains(&disk.incarnation)
            {
                member.skip_database("it is a current member of its set, or a copy of one");
            }
        }
        Ok(Self { administration, old_set, live_set, exports })
    }

    fn may_omit_keys(&self) -> bool {
        self.old_set.may_omit_keys(self.live_set.as_ref().map(|set| set.generation))
    }

    /// Returns the objects that `key` has in the cluster or on the old disks, the newest first.
    /// Without a `step`, it only determines their states. An error fails only its own version.
    async fn process_key(
        &self,
        key: &ObjectKey,
        mut step: Option<&mut Step<'_>>,
    ) -> Result<Vec<SalvageEntry>, StoreError> {
        let gateway = &self.administration.gateway;
        let mut old_versions = self.old_set.list_versions(key).await?;
        if let Some(set) = &self.live_set
            && self.administration.cluster.get_retirements().is_overlooked(set.id)
        {
            let source = RecordSource { generation: set.generation, has_complete_records: true };
            let contested = gateway.list_contested_versions(key, set).await?;
            old_versions.extend(contested.into_iter().map(|retired| (retired.version, source)));
        }
        let (owner, record) = gateway.locate_key(key).await?;
        let mut live = gateway.list_key_versions(&owner, &record).await?;
        // The files of a version that was written on another set are on the old disks of that set.
        if self.live_set.as_ref().is_none_or(|set| set.id != owner.set.id) {
            let uploads = BTreeSet::from_iter(old_versions.iter().map(|(old, _)| old.label.upload));
            live.retain(|version| uploads.contains(&version.label.upload));
        }
        let absent =
            old_versions.into_iter().map(|(version, source)| (version, Location::Old(source)));
        let live = live.into_iter().map(|version| (version, Location::Live(&owner)));
        // A live version takes the place of its old record.
        let versions = BTreeMap::from_iter(
            absent.chain(live).map(|entry| (entry.0.label.get_unique_id(), entry)),
        );
        let mut entries = Vec::new();
        for (version, location) in versions.into_values().rev() {
            let Some(object) = &version.object else { continue };
            let step = step.as_deref_mut().filter(|step| step.has_time());
            entries.push(self.process_version(key, &version, object, location, step).await);
        }
        Ok(entries)
    }

    async fn process_version(
        &self,
        key: &ObjectKey,
        version: &Version,
        object: &ObjectInfo,
        location: Location<'_>,
        mut step: Option<&mut Step<'_>>,
    ) -> SalvageEntry {
        let deadline = step.as_ref().and_then(|step| step.deadline);
        let mut skips_slow_disks = true;
        let (result, old_files) = loop {
            let upload = UploadRef::new(key, object.upload_id);
            let old_files = OldFiles::new(&self.old_set, upload, skips_slow_disks);
            let result = match location {
                Location::Live(owner) => {
                    refill_object(&old_files, &owner.set, object, step.as_deref_mut()).await
                }
                Location::Old(source) => {
                    let export =
                        Export::new(&self.administration.gateway, key, version, object, source);
                    export.advance_copy(&old_files, self.exports, step.as_deref_mut()).await
                }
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
        SalvageEntry {
            key: key.clone(),
            version_id: version.label.get_version_id().to_string(),
            upload_id: object.upload_id.to_string(),
            size: object.size,
            remaining_bytes,
            state,
            error: result.err().map(|error| error.to_string()),
            skipped_files: old_files.get_skipped_files(),
        }
    }
}

/// Gives `object`, which `set` has, the files that it lacks.
async fn refill_object(
    old_files: &OldFiles<'_>,
    set: &SetClient,
    object: &ObjectInfo,
    step: Option<&mut Step<'_>>,
) -> Result<Progress, StoreError> {
    let ObjectData::Sharded { manifest, .. } = object.data else {
        return Ok((SalvageState::Restored, 0));
    };
    let remaining_bytes = match (ObjectFiles::find_files(old_files, set, manifest).await?, step) {
        (FileSearch::Complete, _) => None,
        // A client may have deleted the version meanwhile, and its files with it.
        (FileSearch::TooFewShards, _) if set.read_version(old_files.upload).await?.is_none() => {
            return Ok((SalvageState::Absent, 0));
        }
        (FileSearch::TooFewShards, _) => return Ok((SalvageState::TooFewDisks, 0)),
        (FileSearch::Recoverable(_), None) => Some(object.size),
        (FileSearch::Recoverable(files), Some(step)) => files.copy_files(step.begin_copy()).await?,
    };
    Ok(remaining_bytes
        .map_or((SalvageState::Restored, 0), |bytes| (SalvageState::Restorable, bytes)))
}

fn describe_incomplete_records(SetId(set): SetId) -> String {
    format!("too few old disks of set {set} have readable records, so the list may lack keys")
}

async fn list_incarnations(set: &SetClient) -> Vec<Incarnation> {
    let replies: Vec<_> = set.call_members(MemberSet::ALL, &ReadFormatState).collect().await;
    replies.into_iter().filter_map(|(_, reply)| Some(reply.ok()?.report.incarnation)).collect()
}
