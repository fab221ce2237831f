//! Turns the bad sectors of the label, the register database and its log into zeros, so that their
//! readers treat them like any other wrong bytes.
//!
//! A device that fails as a whole or at random may recover with all of its data. A page therefore
//! counts as bad only if it keeps failing while other reads succeed.

use std::io::{self, ErrorKind};

use barrow_buffer::ALIGNMENT;

use crate::format::{DATABASE_PATH, LABEL_FILE};
use crate::registers::LOG_PATH;
use crate::{File, FileSystem, OpenMode};

/// How often a page must fail, each time followed by a read that succeeds.
const CONFIRMATION_COUNT: usize = 16;
const EXTENT_SIZE: usize = 1 << 20;

/// Reads up to `max_length` bytes from the start of the file, with zeros for its bad sectors.
pub fn read_around_bad_sectors(
    file_system: &dyn FileSystem,
    path: &str,
    max_length: u64,
) -> io::Result<Vec<u8>> {
    let file = file_system.open_file(path, OpenMode::Read)?;
    let mut contents = vec![0; file.get_size()?.min(max_length) as usize];
    read_extent(file_system, path, &*file, &mut contents, 0)?;
    Ok(contents)
}

/// Reads all of `file`, which is open at `path`, into the page cache. Its bad sectors are
/// overwritten, which makes the device remap them. `record_loss` precedes each such write.
pub fn zero_bad_sectors(
    file_system: &dyn FileSystem,
    path: &str,
    file: &dyn File,
    record_loss: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let file_size = file.get_size()?;
    let get_length = |offset: u64, max_length: usize| max_length.min((file_size - offset) as usize);
    let mut buffer = vec![0; get_length(0, EXTENT_SIZE)];
    for start in (0..file_size).step_by(EXTENT_SIZE) {
        let extent = &mut buffer[..get_length(start, EXTENT_SIZE)];
        for offset in read_extent(file_system, path, file, extent, start)? {
            tracing::error!(path, offset, "overwriting a bad sector with zeros");
            record_loss()?;
            file.write_all_at(&vec![0; get_length(offset, ALIGNMENT)], offset)?;
            file.sync_data()?;
        }
    }
    Ok(())
}

/// Returns the offsets of the bad pages, which are zeros in `extent`.
fn read_extent(
    file_system: &dyn FileSystem,
    path: &str,
    file: &dyn File,
    extent: &mut [u8],
    start: u64,
) -> io::Result<Vec<u64>> {
    let mut bad_offsets = Vec::new();
    if file.read_exact_at(extent, start).is_ok() {
        return Ok(bad_offsets);
    }
    let file = file_system.open_file(path, OpenMode::Read)?;
    for (page, offset) in extent.chunks_mut(ALIGNMENT).zip((start..).step_by(ALIGNMENT)) {
        if !read_page(file_system, &*file, page, offset)? {
            page.fill(0);
            bad_offsets.push(offset);
        }
    }
    Ok(bad_offsets)
}

/// Returns `false` if the page is bad, and fails if the device does.
fn read_page(
    file_system: &dyn FileSystem,
    file: &dyn File,
    page: &mut [u8],
    offset: u64,
) -> io::Result<bool> {
    let read_first_byte =
        |path| file_system.open_file(path, OpenMode::Read)?.read_from_device(0, 1);
    for _ in 0..CONFIRMATION_COUNT {
        let result = file.read_from_device(offset, page.len());
        let Err(error) = result.map(|bytes| page.copy_from_slice(&bytes)) else { return Ok(true) };
        let mut paths = [LABEL_FILE, DATABASE_PATH, LOG_PATH].into_iter();
        if error.kind() == ErrorKind::UnexpectedEof || paths.all(|it| read_first_byte(it).is_err())
        {
            return Err(error);
        }
    }
    Ok(false)
}
