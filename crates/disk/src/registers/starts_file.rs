//! The start numbers of a frozen database. They are the name of a file that needs no block.

use barrow_consensus::StartVector;
use barrow_types::encoding::{decode_value, encode_value};

use crate::files::{create_name_file, remove_if_present};
use crate::{DiskResult, FileSystem};

const NAME_PREFIX: &str = "registers.redb.starts-";

/// Returns the names of the files, and their merged starts.
pub(super) fn read_starts(file_system: &dyn FileSystem) -> DiskResult<(Vec<String>, StartVector)> {
    let (mut names, mut merged) = (file_system.list_directory("")?, StartVector::default());
    names.retain(|name| parse_name(name).inspect(|starts| merged.merge(starts)).is_some());
    Ok((names, merged))
}

/// Durably stores `starts`, which include those that are stored.
pub(super) fn store_starts(file_system: &dyn FileSystem, starts: &StartVector) -> DiskResult<()> {
    let name = format!("{NAME_PREFIX}{}", hex::encode(encode_value(starts)));
    let (mut previous_names, _) = read_starts(file_system)?;
    if !previous_names.contains(&name) {
        create_name_file(file_system, &name)?;
    }
    previous_names.retain(|previous| *previous != name);
    file_system.sync_directory("")?;
    remove_files(file_system, &previous_names)
}

pub(super) fn remove_files(file_system: &dyn FileSystem, names: &[String]) -> DiskResult<()> {
    Ok(names.iter().try_for_each(|name| remove_if_present(file_system, name))?)
}

fn parse_name(name: &str) -> Option<StartVector> {
    decode_value("start vector", &hex::decode(name.strip_prefix(NAME_PREFIX)?).ok()?).ok()
}
