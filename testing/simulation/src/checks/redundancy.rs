//! Compares a claim of redundancy with the drives, for everything acknowledged before it was made.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use barrow_disk::UploadFile;
use barrow_types::{Md5Digest, MemberSet, NodeId, READ_QUORUM, SET_SIZE, SetId, WRITE_QUORUM};
use tokio::time::Instant;

use crate::model::contents::{Content, StoredBody};
use crate::operations::list::list_key_versions;
use crate::operations::upload::list_parts;
use crate::workload::Workload;
use crate::world::{DamageKind, DriveSet, FileState, World};

pub struct RedundancyCheck<'a> {
    workload: &'a Workload<'a>,
    start: Instant,
    bodies: Vec<StoredBody>,
    /// For each set, the members that were emptied and still served, because they had not noticed.
    unaware_members: Vec<MemberSet>,
}

/// The members that may be counted for the files of one attempt.
#[derive(Clone, Copy, Default)]
struct AttemptFiles {
    shards: MemberSet,
    manifests: MemberSet,
}

/// By MD5, and then by set and the path without its extension.
type AttemptIndex = BTreeMap<Md5Digest, BTreeMap<(SetId, String), AttemptFiles>>;

impl<'a> RedundancyCheck<'a> {
    /// Must precede the command.
    pub fn begin(workload: &'a Workload<'a>) -> Self {
        let world = workload.world;
        let find_unaware_members = |set: &DriveSet| {
            let losses = set.state_losses.lock();
            let members = losses.iter().filter(|loss| loss.recovery.is_none()).filter(|loss| {
                world.get_endpoint(set.get_node(loss.member)).process.start < loss.time
            });
            members.map(|loss| loss.member).filter(|&it| world.is_serving(set.disks[it])).collect()
        };
        let unaware_members = world.sets.iter().map(find_unaware_members).collect();
        let bodies = workload.contents.stored_bodies.borrow().clone();
        Self { workload, start: Instant::now(), bodies, unaware_members }
    }

    /// Requires `min_count` holders outside `stopping_nodes` for each body that still exists. Must
    /// directly follow the command.
    pub async fn require_holders(self, min_count: usize, stopping_nodes: &[NodeId]) -> Result<()> {
        let (index, mut deficits) = (self.index_attempts(), Vec::new());
        for body in &self.bodies {
            let attempts =
                index.get(&body.md5).into_iter().flatten().map(|((set, path), files)| {
                    let shards = files.shards | self.find_replaced_shards(body, *set, path);
                    let files = AttemptFiles { shards, ..*files };
                    (self.find_countable_members(body, *set, files, stopping_nodes), path.as_str())
                });
            let best = attempts.max_by_key(|(holders, _)| holders.len());
            deficits
                .extend(best.filter(|(holders, _)| holders.len() < min_count).map(|it| (body, it)));
        }
        if !stopping_nodes.is_empty() {
            deficits.retain(|&(body, (_, path))| !self.belongs_to_lost_object(&index, body, path));
        }
        // Searching the registers is slow, and the latest write is the most likely to be missing.
        if let Some(body) = self.bodies.iter().rfind(|it| it.is_inline && stopping_nodes.is_empty())
        {
            let holders = self.find_register_holders(body);
            deficits
                .extend((holders != MemberSet::ALL).then_some((body, (holders, "the register"))));
        }
        // The files of a deleted body disappear too, so only one that still exists counts.
        let existing = self.find_existing(deficits.iter().map(|&(body, _)| body)).await?;
        for (body, (holders, path)) in deficits {
            let is_current = existing.contains(&body.md5)
                && self.workload.contents.stored_bodies.borrow().contains(body);
            ensure!(!is_current, "only the members {holders:?} hold {path} of {}", body.key);
        }
        Ok(())
    }

    /// Returns the members whose durable shard of the attempt at `path` has become garbage, because
    /// Complete has published a repetition of `body`. The command does not cover such a later write.
    fn find_replaced_shards(&self, body: &StoredBody, id: SetId, path: &str) -> MemberSet {
        if !self.workload.contents.is_repeated_after(body, self.start) {
            return MemberSet::EMPTY;
        }
        let (set, path) = (&self.workload.world.sets[id.0 as usize], format!("{path}shard"));
        (0..SET_SIZE).filter(|&it| set.drives[it].has_deleted_since(&path, self.start)).collect()
    }

    /// Returns whether `body`, which is stored at `path`, is published with an unreadable part.
    fn belongs_to_lost_object(&self, index: &AttemptIndex, body: &StoredBody, path: &str) -> bool {
        let is_lost_sibling = |other: &StoredBody| {
            let attempts = index.get(&other.md5).into_iter().flatten();
            let siblings =
                attempts.filter(|((_, it), _)| Path::new(it).parent() == Path::new(path).parent());
            siblings.map(|(_, files)| files.shards.len()).max().is_some_and(|it| it < READ_QUORUM)
        };
        let mut published = self.bodies.iter().filter(|it| it.key == body.key && it.part.is_none());
        published.any(is_lost_sibling)
    }

    /// Returns all members if the command promises nothing about `body`.
    fn find_countable_members(
        &self,
        body: &StoredBody,
        id: SetId,
        files: AttemptFiles,
        stopping_nodes: &[NodeId],
    ) -> MemberSet {
        let (world, set) = (self.workload.world, &self.workload.world.sets[id.0 as usize]);
        let holders = match body.part {
            Some(_) => files.shards,
            // A disk removes a damaged manifest when it notices it.
            None => files.shards & (files.manifests | set.find_damages(world.start)),
        };
        let excused = set.find_losses(self.start) | self.unaware_members[id.0 as usize];
        if stopping_nodes.is_empty() {
            // Over 4 losses at a time can make a part look as if it was never acknowledged.
            let is_forgotten = body.part.is_some()
                && holders.len() <= SET_SIZE - READ_QUORUM
                && set.last_excess_loss.lock().is_some();
            return if is_forgotten { MemberSet::ALL } else { holders | excused };
        }
        let stopping =
            (0..SET_SIZE).filter(|&it| stopping_nodes.contains(&set.get_node(it))).collect();
        if (holders & stopping).is_empty() || holders.len() < READ_QUORUM {
            return MemberSet::ALL;
        }
        (holders | excused) - stopping
    }

    fn find_register_holders(&self, body: &StoredBody) -> MemberSet {
        let sets = self.workload.world.sets.iter().zip(&self.unaware_members);
        let holders = sets.map(|(set, &unaware)| {
            let members =
                (0..SET_SIZE).filter(|&it| set.drives[it].view_files().has_in_registers(&body.md5));
            MemberSet::from_iter(members) | set.find_losses(self.start) | unaware
        });
        holders.max_by_key(|holders| holders.len()).unwrap_or_default()
    }

    /// Returns the MD5s of the parts that the keys and uploads of `bodies` have now.
    async fn find_existing(
        &self,
        bodies: impl Iterator<Item = &StoredBody>,
    ) -> Result<Vec<Md5Digest>> {
        let (workload, mut uploads, mut md5s) = (self.workload, BTreeMap::new(), Vec::new());
        for body in bodies {
            let ids: &mut std::collections::BTreeSet<_> = uploads.entry(&body.key).or_default();
            ids.extend(body.part.map(|(id, _)| id));
        }
        for (name, ids) in uploads {
            let key = workload.find_key(name)?;
            for id in ids {
                let parts = list_parts(workload, key, id).await.result.unwrap_or_default();
                md5s.extend(parts.iter().map(|part| part.md5));
            }
            let versions = list_key_versions(workload, key).await?.unwrap_or_default();
            for object in versions.into_iter().filter_map(|version| version.object) {
                md5s.extend(
                    workload.contents.find_content(object.etag)?.parts.iter().map(|it| it.md5),
                );
            }
        }
        Ok(md5s)
    }

    fn index_attempts(&self) -> AttemptIndex {
        let (world, mut index) = (self.workload.world, AttemptIndex::new());
        for set in world.list_installed_sets() {
            for (member, drive) in set.drives.iter().enumerate() {
                let process_start = world.get_endpoint(set.get_node(member)).process.start;
                let mut files = drive.list_files();
                files.retain(|path, file| self.may_count_file(path, file, process_start));
                for path in files.keys() {
                    let Some((directory, name)) = path.rsplit_once('/') else { continue };
                    let Some(UploadFile::Shard(part) | UploadFile::Corrupt(part)) =
                        UploadFile::parse_name(name)
                    else {
                        continue;
                    };
                    let stem = path.trim_end_matches(char::is_alphabetic).to_owned();
                    let attempt =
                        index.entry(part.md5).or_default().entry((set.id, stem)).or_default();
                    attempt.shards.insert(member);
                    let siblings = files.range(directory.to_owned()..).map(|(path, _)| path);
                    if siblings
                        .take_while(|it| it.starts_with(directory))
                        .any(|it| it.ends_with(".manifest"))
                    {
                        attempt.manifests.insert(member);
                    }
                }
            }
        }
        index
    }

    /// A damaged file may count until a read has failed. A restart may forget that read.
    fn may_count_file(&self, path: &str, file: &FileState, process_start: Instant) -> bool {
        let Some(damage) = file.damage else {
            return file.is_durable || path.ends_with(".corrupt");
        };
        let is_remembered = |time| time > process_start || path.ends_with(".corrupt");
        !matches!(damage.kind, DamageKind::Truncation | DamageKind::LostWrite)
            && !damage.detection_time.is_some_and(|time| time < self.start && is_remembered(time))
    }
}

/// P3 for PutObject: 9 drives of one set have had the acknowledged `content` durable.
pub fn check_durability(world: &World, content: &Content) -> Result<()> {
    let md5 = content.etag.to_string();
    let count_holders = |set: &DriveSet| {
        let periods = set.drives.iter().map(|drive| drive.list_synced_paths(content.start));
        let is_shard = |path: &String| path.ends_with(".shard") && path.contains(&md5);
        periods.filter(|periods| periods.iter().flatten().any(is_shard)).count()
    };
    let is_durable =
        content.is_inline() || world.sets.iter().any(|set| count_holders(set) >= WRITE_QUORUM);
    ensure!(is_durable, "P3: fewer than 9 drives have synced the acknowledged object {md5}");
    Ok(())
}
