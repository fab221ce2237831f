//! The data of the disk, stored so that a long run with mostly zeros fits in memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{FallocateFlags, fallocate};

const PAGE_SIZE: usize = 4096;
/// Divides the size of a sector, so that no request covers only a part of a fragment.
const FRAGMENT_SIZE: usize = 32;
/// A page with at most this many fragments that are not zeros stays a hole in the file. A checksum after
/// each block of zeros would otherwise take a whole page.
const MAX_FRAGMENT_COUNT: usize = 4;

pub struct Media {
    file: File,
    /// By their offsets. The file has zeros there.
    fragments: BTreeMap<u64, [u8; FRAGMENT_SIZE]>,
}

/// Copies the bytes that `source` and `target`, at their device offsets, have in common.
pub fn copy_overlap(source_offset: u64, source: &[u8], target_offset: u64, target: &mut [u8]) {
    let start = source_offset.max(target_offset);
    let end = (source_offset + source.len() as u64).min(target_offset + target.len() as u64);
    if start < end {
        let to_range = |base| Range { start: (start - base) as usize, end: (end - base) as usize };
        target[to_range(target_offset)].copy_from_slice(&source[to_range(source_offset)]);
    }
}

/// Returns the fragments of `page` that are not zeros, or `None` if the page belongs in the file.
fn find_fragments(offset: u64, page: &[u8]) -> Option<Vec<(u64, [u8; FRAGMENT_SIZE])>> {
    let (chunks, remainder) = page.as_chunks::<FRAGMENT_SIZE>();
    let fragments = (offset..).step_by(FRAGMENT_SIZE).zip(chunks.iter().copied());
    let fragments = fragments.filter(|(_, chunk)| *chunk != [0; FRAGMENT_SIZE]);
    let fragments = Vec::from_iter(fragments.take(MAX_FRAGMENT_COUNT + 1));
    (remainder.is_empty() && fragments.len() <= MAX_FRAGMENT_COUNT).then_some(fragments)
}

impl Media {
    pub fn new(file: File) -> Self {
        Self { file, fragments: BTreeMap::new() }
    }

    pub fn read_bytes(&self, offset: u64, size: usize) -> Vec<u8> {
        let mut buffer = vec![0; size];
        self.file.read_exact_at(&mut buffer, offset).expect("read of BACKING_FILE");
        for (&fragment_offset, fragment) in self.fragments.range(offset..offset + size as u64) {
            copy_overlap(fragment_offset, fragment, offset, &mut buffer);
        }
        buffer
    }

    pub fn write_bytes(&mut self, offset: u64, data: &[u8]) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.file, flags, offset, data.len() as u64).expect("hole in BACKING_FILE");
        self.fragments.extract_if(offset..offset + data.len() as u64, |_, _| true).for_each(drop);
        let pages = (offset..).step_by(PAGE_SIZE).zip(data.chunks(PAGE_SIZE));
        let pages = Vec::from_iter(pages.map(|(offset, page)| find_fragments(offset, page)));
        // Each run of dense pages takes one write.
        let mut start = 0;
        for run in pages.chunk_by(|left, right| left.is_some() == right.is_some()) {
            let end = data.len().min(start + run.len() * PAGE_SIZE);
            if run[0].is_none() {
                let result = self.file.write_all_at(&data[start..end], offset + start as u64);
                result.expect("write to BACKING_FILE");
            }
            self.fragments.extend(run.iter().flatten().flatten().copied());
            start = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    const SECTOR_SIZE: usize = 512;
    const SECTOR_COUNT: usize = 128;

    #[test]
    fn reads_return_the_latest_of_overlapping_sparse_and_dense_writes() {
        let mut expected = vec![0; SECTOR_COUNT * SECTOR_SIZE];
        let file = File::from(memfd_create("media", MemfdFlags::empty()).unwrap());
        file.set_len(expected.len() as u64).unwrap();
        let (mut media, mut generator) = (Media::new(file), fastrand::Rng::with_seed(1));
        for _ in 0..500 {
            let first_sector = generator.usize(..SECTOR_COUNT);
            let start = first_sector * SECTOR_SIZE;
            let end = generator.usize(first_sector + 1..=SECTOR_COUNT) * SECTOR_SIZE;
            assert!(media.read_bytes(start as u64, end - start) == expected[start..end]);
            expected[start..end].fill(0);
            for _ in 0..generator.usize(..60) {
                expected[generator.usize(start..end)] = generator.u8(1..);
            }
            media.write_bytes(start as u64, &expected[start..end]);
        }
        assert!(!media.fragments.is_empty());
    }
}
