//! Changes to a file that exist only in memory.

use std::collections::BTreeMap;
use std::io;

use crate::File;

const PAGE_SIZE: u64 = 4096;

pub(super) struct Overlay {
    /// The pages that were written, by offset.
    pages: BTreeMap<u64, Vec<u8>>,
    size: u64,
    /// Other bytes come from the file up to this offset, and are zero from there on.
    stored_size: u64,
}

impl Overlay {
    pub fn new(file: &dyn File) -> io::Result<Self> {
        let size = file.get_size()?;
        Ok(Self { pages: BTreeMap::new(), size, stored_size: size })
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn set_size(&mut self, size: u64) {
        self.pages.split_off(&size);
        if let Some(page) = self.pages.get_mut(&(size - size % PAGE_SIZE)) {
            page[(size % PAGE_SIZE) as usize..].fill(0);
        }
        (self.size, self.stored_size) = (size, size.min(self.stored_size));
    }

    pub fn read_exact_at(&self, file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        if end > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.read_stored_bytes(file, buffer, offset)?;
        for (&page_offset, page) in self.pages.range(offset - offset % PAGE_SIZE..end) {
            copy_overlap(page, page_offset, buffer, offset);
        }
        Ok(())
    }

    pub fn write_all_at(&mut self, file: &dyn File, data: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + data.len() as u64;
        for page_offset in (offset - offset % PAGE_SIZE..end).step_by(PAGE_SIZE as usize) {
            let mut page = self.pages.remove(&page_offset).unwrap_or_default();
            let is_partial = page_offset < offset || end < page_offset + PAGE_SIZE;
            let needs_read = is_partial && page.is_empty();
            page.resize(PAGE_SIZE as usize, 0);
            if needs_read {
                self.read_stored_bytes(file, &mut page, page_offset)?;
            }
            copy_overlap(data, offset, &mut page, page_offset);
            self.pages.insert(page_offset, page);
        }
        self.size = self.size.max(end);
        Ok(())
    }

    fn read_stored_bytes(&self, file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let length = buffer.len().min(self.stored_size.saturating_sub(offset) as usize);
        let (stored, rest) = buffer.split_at_mut(length);
        rest.fill(0);
        if stored.is_empty() { Ok(()) } else { file.read_exact_at(stored, offset) }
    }
}

/// Copies the bytes that two overlapping ranges of the file have in common.
fn copy_overlap(source: &[u8], source_offset: u64, target: &mut [u8], target_offset: u64) {
    let source = &source[target_offset.saturating_sub(source_offset) as usize..];
    let target = &mut target[source_offset.saturating_sub(target_offset) as usize..];
    let length = source.len().min(target.len());
    target[..length].copy_from_slice(&source[..length]);
}
