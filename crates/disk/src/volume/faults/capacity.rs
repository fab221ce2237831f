//! The space accounting of [`Faults::capacity`](super::Faults::capacity).
//!
//! It follows a real file system: extending a file takes no space until the new pages are written,
//! and writes into preallocated blocks never fail. Those lie beyond the end of the file, not in its holes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use rustix::io::Errno;

use crate::volume::PREALLOCATED_BYTES;

const PAGE_SIZE: u64 = 4096;

#[derive(Default)]
pub struct Usage {
    /// The last measurement, plus the bytes written since.
    pub used_bytes: u64,
    /// By path, the files that have been resized.
    resized_files: BTreeMap<String, ResizedFile>,
}

struct ResizedFile {
    /// The indexes of the pages that were added but never written.
    holes: BTreeSet<u64>,
    /// How much more the file may take on a disk without free space.
    preallocated_bytes: u64,
    /// Whether `preallocated_bytes` have been released, so that writes into `holes` can take them.
    is_released: bool,
}

impl Default for ResizedFile {
    fn default() -> Self {
        Self { holes: BTreeSet::new(), preallocated_bytes: PREALLOCATED_BYTES, is_released: false }
    }
}

impl Usage {
    pub fn count_hole_bytes(&self, path: &str) -> u64 {
        self.resized_files.get(path).map_or(0, |file| file.holes.len() as u64 * PAGE_SIZE)
    }

    pub fn record_resize(&mut self, path: &str, old_size: u64, new_size: u64) {
        let file = self.resized_files.entry(path.to_owned()).or_default();
        file.holes.retain(|page| page * PAGE_SIZE < old_size.min(new_size));
        file.holes.extend(old_size.div_ceil(PAGE_SIZE)..new_size / PAGE_SIZE);
        if new_size < old_size {
            (file.preallocated_bytes, file.is_released) = (PREALLOCATED_BYTES, false);
        }
    }

    /// A sparse file keeps the released bytes for its holes. Otherwise they are free until the next
    /// measurement, as if another program then took them.
    pub fn release_preallocation(&mut self, path: &str) {
        let file = self.resized_files.entry(path.to_owned()).or_default();
        file.is_released = true;
        if file.holes.is_empty() {
            self.used_bytes =
                self.used_bytes.saturating_sub(std::mem::take(&mut file.preallocated_bytes));
        }
    }

    /// Accounts for a write to `range` of a file that has `file_size` bytes.
    pub fn charge_write(
        &mut self,
        capacity: u64,
        path: &str,
        is_preallocated: bool,
        file_size: u64,
        range: Range<u64>,
    ) -> io::Result<()> {
        let mut plain_file = ResizedFile { preallocated_bytes: 0, ..ResizedFile::default() };
        let file = match is_preallocated {
            true => self.resized_files.entry(path.to_owned()).or_default(),
            false => &mut plain_file,
        };
        let pages = range.start / PAGE_SIZE..range.end.div_ceil(PAGE_SIZE);
        let hole_count = file.holes.range(pages.clone()).count() as u64;
        let size = hole_count * PAGE_SIZE + range.end.saturating_sub(file_size);
        if self.used_bytes + size > capacity {
            if hole_count > 0 && !file.is_released {
                return Err(Errno::NOSPC.into());
            }
            file.preallocated_bytes =
                file.preallocated_bytes.checked_sub(size).ok_or(Errno::NOSPC)?;
        }
        pages.for_each(|page| _ = file.holes.remove(&page));
        self.used_bytes += size;
        Ok(())
    }
}
