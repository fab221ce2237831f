//! What the drives really hold, whatever the store believes.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use barrow_disk::{UploadFile, parse_upload_name};
use barrow_erasure::{PartLayout, STORED_BLOCK_SIZE};
use barrow_gateway::ListedPart;
use barrow_types::encoding::Versioned;
use barrow_types::{
    Manifest, ManifestHash, MemberSet, PartInfo, PartNumber, PartVersion, READ_QUORUM, UploadRef,
};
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

/// Returns the most drives that now have a shard of one and the same attempt of `part`. Attempts before
/// `min_version` do not count.
pub fn count_shards(
    set: &DriveSet,
    upload: UploadRef,
    part: &ListedPart,
    min_version: Option<PartVersion>,
) -> usize {
    let mut paths: BTreeSet<_> =
        set.drives.iter().flat_map(|it| it.list_files().into_keys()).collect();
    paths.retain(|path| {
        parse_shard_path(upload, path)
            .filter(|shard| Some(shard.version) >= min_version)
            .is_some_and(|shard| (shard.number, shard.md5) == (part.number, part.md5))
    });
    paths.iter().map(|path| set.find_copies(path).len()).max().unwrap_or(0)
}

/// Returns whether a bad sector in a discarded shard leaves its stripe of part `number` with under 8
/// readable blocks. No node can tell that error from one that ends.
pub fn depends_on_bad_sector(set: &DriveSet, upload: UploadRef, number: PartNumber) -> bool {
    let mut files = set.drives.iter().flat_map(|drive| drive.list_files());
    files.any(|(path, file)| {
        let (Some(stem), Some(damage)) = (path.strip_suffix(".corrupt"), file.damage) else {
            return false;
        };
        let is_in_block = |part: PartInfo| {
            part.number == number
                && (damage.offset as u64) < PartLayout::new(part.size).get_shard_length()
        };
        damage.kind == DamageKind::BadSector
            && parse_shard_path(upload, &format!("{stem}.shard")).is_some_and(is_in_block)
            && count_intact_blocks(set, stem, damage.offset) < READ_QUORUM
    })
}

/// Counts the drives whose committed or discarded shard `stem` has an intact block at `offset`.
fn count_intact_blocks(set: &DriveSet, stem: &str, offset: usize) -> usize {
    let has_block = |&member: &usize| {
        let (drive, stripe_index) = (&set.drives[member], offset / STORED_BLOCK_SIZE);
        let files = drive.list_files();
        let paths = ["shard", "corrupt"].map(|extension| format!("{stem}.{extension}"));
        let Some((path, file)) = paths.iter().find_map(|it| files.get_key_value(it)) else {
            return false;
        };
        match file.damage.map(|damage| (damage.kind, damage.offset / STORED_BLOCK_SIZE)) {
            // A wrong shard is emptied when it is discarded.
            None => drive.read_file(path).is_some_and(|bytes| bytes.len() > offset),
            Some((DamageKind::Truncation | DamageKind::LostWrite, index)) => index > stripe_index,
            Some((_, index)) => index != stripe_index,
        }
    };
    MemberSet::ALL.iter().filter(has_block).count()
}

pub fn parse_shard_path(upload: UploadRef, path: &str) -> Option<PartInfo> {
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
