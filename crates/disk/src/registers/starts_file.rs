//! The start numbers of a frozen database. They are the name of a file that needs no block.

use barrow_consensus::StartVector;
use barrow_types::encoding::{decode_value, encode_value};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

use crate::files::{create_name_file, remove_if_present};
use crate::{DiskResult, FileSystem};

const NAME_PREFIX: &str = "registers.redb.starts-";
/// Numbers with epochs are in Base64, because 12 of them exceed the 255 bytes of a name in hex.
const EPOCH_NAME_PREFIX: &str = "registers.redb.epochs-";

/// Returns the names of the files, and their merged starts.
pub(super) fn read_starts(file_system: &dyn FileSystem) -> DiskResult<(Vec<String>, StartVector)> {
    let (mut names, mut merged) = (file_system.list_directory("")?, StartVector::default());
    names.retain(|name| parse_name(name).inspect(|starts| merged.merge(starts)).is_some());
    Ok((names, merged))
}

/// Durably stores `starts`, which include those that are stored.
pub(super) fn store_starts(file_system: &dyn FileSystem, starts: &StartVector) -> DiskResult<()> {
    let name = format_name(starts);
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

fn format_name(starts: &StartVector) -> String {
    let bytes = encode_value(starts);
    match starts.get_set_epoch() {
        0 => format!("{NAME_PREFIX}{}", hex::encode(bytes)),
        _ => format!("{EPOCH_NAME_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)),
    }
}

fn parse_name(name: &str) -> Option<StartVector> {
    let bytes = match name.strip_prefix(EPOCH_NAME_PREFIX) {
        Some(text) => BASE64_URL_SAFE_NO_PAD.decode(text).ok()?,
        None => hex::decode(name.strip_prefix(NAME_PREFIX)?).ok()?,
    };
    decode_value("start vector", &bytes).ok()
}

#[cfg(test)]
mod tests {
    use barrow_types::SET_SIZE;

    use super::*;

    #[test]
    fn highest_epochs_fit_in_a_file_name() {
        let mut starts = StartVector::default();
        for member in 0..SET_SIZE {
            starts.enter_epoch(member, u32::MAX);
            starts.record_start(member, u32::MAX);
        }
        let name = format_name(&starts);
        assert!(name.len() <= 255, "{name}");
        assert_eq!(parse_name(&name), Some(starts));
    }
}
