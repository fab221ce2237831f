//! What the drives really hold, whatever the store believes.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use barrow_disk::{UploadFile, parse_upload_name};
use barrow_gateway::ListedPart;
use barrow_types::encoding::Versioned;
use barrow_types::{Manifest, ManifestHash, MemberSet, PartInfo, READ_QUORUM, UploadRef};
use tokio::time::Instant;

use crate::world::{DamageKind, DriveSet};

/// Returns the members that have, at one time since `start`, held a durable shard of each of `parts`.
pub fn find_durable_holders(
    set: &DriveSet,
    upload: UploadRef,
    parts: &[ListedPart],
    start: Instant,
) -> MemberSet {
    let has_all_parts = |paths: &BTreeSet<String>| {
        let shards = paths.iter().filter_map(|path| parse_shard_path(upload, path));
        let shards: BTreeSet<_> = shards.map(|part| (part.number, part.md5)).collect();
        parts.iter().all(|part| shards.contains(&(part.number, part.md5)))
    };
    let is_holder =
        |&member: &usize| set.drives[member].list_synced_paths(start).iter().any(has_all_parts);
    MemberSet::ALL.iter().filter(is_holder).collect()
}

/// Returns the most drives that now have a shard of one and the same attempt of `part`.
pub fn count_shards(set: &DriveSet, upload: UploadRef, part: &ListedPart) -> usize {
    let mut paths: BTreeSet<_> =
        set.drives.iter().flat_map(|it| it.list_files().into_keys()).collect();
    paths.retain(|path| {
        parse_shard_path(upload, path)
            .is_some_and(|shard| (shard.number, shard.md5) == (part.number, part.md5))
    });
    paths.iter().map(|path| set.find_copies(path).len()).max().unwrap_or(0)
}

/// Returns whether an attempt of `upload` has under 8 intact shards, and a discarded one with a bad
/// sector. No node can tell that error from one that ends.
pub fn depends_on_bad_sector(set: &DriveSet, upload: UploadRef) -> bool {
    let mut files = set.drives.iter().flat_map(|drive| drive.list_files());
    files.any(|(path, file)| {
        let Some(stem) = path.strip_suffix(".corrupt") else { return false };
        let shard_path = format!("{stem}.shard");
        file.damage.is_some_and(|damage| damage.kind == DamageKind::BadSector)
            && parse_shard_path(upload, &shard_path).is_some()
            && set.find_copies(&shard_path).len() < READ_QUORUM
    })
}

fn parse_shard_path(upload: UploadRef, path: &str) -> Option<PartInfo> {
    let (directory, name) = path.rsplit_once('/')?;
    parse_upload_name(directory.rsplit('/').next()?).filter(|&actual| actual == upload)?;
    if let UploadFile::Shard(part) = UploadFile::parse_name(name)? { Some(part) } else { None }
}

/// Checks that the directories of every drive of `set` contain exactly the `expected` paths,
/// without damage.
pub fn check_files(set: &DriveSet, expected: &BTreeSet<String>) -> Result<()> {
    let id = set.id.0;
    for (member, drive) in set.drives.iter().enumerate() {
        let mut files = drive.list_files();
        files.retain(|path, _| match path.rsplit_once('/') {
            // Scrub leaves this file in the directory of an object that it has checked.
            Some((directory, name)) if name.ends_with(".fingerprints") => {
                !expected.iter().any(|it| it.starts_with(directory))
            }
            parts => parts.is_some(),
        });
        let actual: BTreeSet<_> = files.keys().cloned().collect();
        let missing: Vec<_> = expected.difference(&actual).collect();
        ensure!(missing.is_empty(), "member {member} of set {id} lacks {missing:#?}");
        let leaked: Vec<_> = actual.difference(expected).collect();
        ensure!(leaked.is_empty(), "member {member} of set {id} has leaked {leaked:#?}");
        let damaged = files.iter().find_map(|(path, file)| Some((path, file.damage?)));
        ensure!(damaged.is_none(), "member {member} of set {id} has the damaged file {damaged:?}");
    }
    Ok(())
}

/// Returns the path of the manifest `hash`, and then those of its shards if a drive still has it.
pub fn read_object_paths(
    set: &DriveSet,
    upload: UploadRef,
    hash: ManifestHash,
) -> Result<Vec<String>> {
    let mut paths = vec![UploadFile::Manifest(hash).get_path(upload)];
    let mut copies = set.drives.iter().filter_map(|drive| drive.read_file(&paths[0]));
    if let Some(bytes) = copies.find(|bytes| ManifestHash::from_encoded(bytes) == hash) {
        let shards = Manifest::from_bytes(&bytes)?.parts.into_iter().map(UploadFile::Shard);
        paths.extend(shards.map(|shard| shard.get_path(upload)));
    }
    Ok(paths)
}
