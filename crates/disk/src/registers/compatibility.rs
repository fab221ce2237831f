//! Recognizes register files of another format before redb opens them, which writes to them.

use std::io::ErrorKind;

use super::format::LOG_PATH;
use super::log::LogFrame;
use crate::bad_sectors::read_around_bad_sectors;
use crate::files::{MAX_RECORD_FILE_SIZE, ignore_error};
use crate::format::DATABASE_PATH;
use crate::{DiskError, DiskResult, FileSystem};

const REDB_MAGIC: &[u8] = b"redb\x1a\x0a\xa9\x0d\x0a";
/// The only file format that the linked redb opens. Another one needs a new cluster version.
const REDB_FORMAT_VERSION: u8 = 3;
/// Each of the two commit slots in redb's header starts with the format version.
const REDB_VERSION_OFFSETS: [usize; 2] = [64, 192];

/// Fails with [`DiskError::UnsupportedFormat`] if the database or a log frame has an unknown
/// version. Missing and corrupt files pass. Changes nothing.
pub(crate) fn check_register_formats(file_system: &dyn FileSystem) -> DiskResult<()> {
    // redb itself reports a newer format as corruption.
    if let Some(version) = read_redb_version(file_system)?
        && version != REDB_FORMAT_VERSION
    {
        return Err(DiskError::UnsupportedFormat(format!(
            "{DATABASE_PATH} has redb format version {version}, but this program reads version \
             {REDB_FORMAT_VERSION}"
        )));
    }
    let log = read_around_bad_sectors(file_system, LOG_PATH, MAX_RECORD_FILE_SIZE);
    let log = ignore_error(ErrorKind::NotFound, log)?;
    match LogFrame::decode_log(&log.unwrap_or_default()).map_err(DiskError::from) {
        Err(error @ DiskError::UnsupportedFormat(_)) => Err(error),
        _ => Ok(()),
    }
}

/// Returns `None` unless both commit slots name the same version. Anything else is damage.
fn read_redb_version(file_system: &dyn FileSystem) -> DiskResult<Option<u8>> {
    let length = REDB_VERSION_OFFSETS[1] + 1;
    let header = read_around_bad_sectors(file_system, DATABASE_PATH, length as u64);
    let Some(mut header) = ignore_error(ErrorKind::NotFound, header)? else { return Ok(None) };
    // What a short file lacks is zero, which is no version.
    header.resize(length, 0);
    let [first, second] = REDB_VERSION_OFFSETS.map(|offset| header[offset]);
    Ok((header.starts_with(REDB_MAGIC) && first == second && first != 0).then_some(first))
}
