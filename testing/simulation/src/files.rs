//! What the drives really hold, whatever the store believes.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use barrow_disk::{UploadFile, parse_upload_name};
use barrow_gateway::ListedPart;
use barrow_types::{MemberSet, PartInfo, UploadRef};

use crate::world::{Drive, World};

/// Returns the members that have, at some time, held a durable shard of each of `parts`.
pub fn find_durable_holders(world: &World, upload: UploadRef, parts: &[ListedPart]) -> MemberSet {
    let has_all_parts = |&member: &usize| {
        let paths = world.drives[member].list_synced_paths();
        let shards = paths.iter().filter_map(|path| parse_shard_path(upload, path));
        let shards: BTreeSet<_> = shards.map(|part| (part.number, part.md5)).collect();
        parts.iter().all(|part| shards.contains(&(part.number, part.md5)))
    };
    MemberSet::ALL.iter().filter(has_all_parts).collect()
}

/// Returns the most drives that now have a shard of one and the same attempt of `part`.
pub fn count_shards(world: &World, upload: UploadRef, part: &ListedPart) -> usize {
    let mut paths: BTreeSet<_> = world.drives.iter().flat_map(list_nested_files).collect();
    paths.retain(|path| {
        parse_shard_path(upload, path)
            .is_some_and(|shard| (shard.number, shard.md5) == (part.number, part.md5))
    });
    paths.iter().map(|path| count_copies(world, path)).max().unwrap_or(0)
}

fn parse_shard_path(upload: UploadRef, path: &str) -> Option<PartInfo> {
    let mut names = path.rsplit('/');
    let UploadFile::Shard(part) = UploadFile::parse_name(names.next()?)? else { return None };
    (parse_upload_name(names.next()?)? == upload).then_some(part)
}

/// Checks that the directories of every drive contain exactly the `expected` paths.
pub fn check_files(world: &World, expected: &BTreeSet<String>) -> Result<()> {
    for (member, drive) in world.drives.iter().enumerate() {
        let actual = list_nested_files(drive);
        let missing: Vec<_> = expected.difference(&actual).collect();
        ensure!(missing.is_empty(), "member {member} lacks {missing:#?}");
        let leaked: Vec<_> = actual.difference(expected).collect();
        ensure!(leaked.is_empty(), "member {member} has leaked {leaked:#?}");
    }
    Ok(())
}

/// Returns the number of drives that have the file at `path`.
pub fn count_copies(world: &World, path: &str) -> usize {
    world.drives.iter().filter(|drive| list_nested_files(drive).contains(path)).count()
}

/// Omits the label and the other files of the root directory.
fn list_nested_files(drive: &Drive) -> BTreeSet<String> {
    let paths = drive.take_snapshot(1.0).list_files();
    let paths = paths.iter().map(|path| path.trim_start_matches('/'));
    paths.filter(|path| path.contains('/')).map(String::from).collect()
}
