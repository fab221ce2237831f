//! What the drives really hold, whatever the store believes.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use barrow_disk::{UploadFile, parse_upload_name};
use barrow_store::namespace::ListedPart;
use barrow_types::{MemberSet, UploadRef};

use crate::world::{Drive, World};

/// Returns the members that have, at some time, held a durable shard of each of `parts`.
pub fn find_durable_holders(world: &World, upload: UploadRef, parts: &[ListedPart]) -> MemberSet {
    let parse_shard = |path: &String| {
        let mut names = path.rsplit('/');
        let UploadFile::Shard(part) = UploadFile::parse_name(names.next()?)? else { return None };
        (parse_upload_name(names.next()?)? == upload).then_some((part.number, part.md5))
    };
    let has_all_parts = |&member: &usize| {
        let paths = world.drives[member].list_synced_paths();
        let shards: BTreeSet<_> = paths.iter().filter_map(parse_shard).collect();
        parts.iter().all(|part| shards.contains(&(part.number, part.md5)))
    };
    MemberSet::ALL.iter().filter(has_all_parts).collect()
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
