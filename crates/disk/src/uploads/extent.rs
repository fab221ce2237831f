//! Collects appended chunks into writes that are aligned for `O_DIRECT`.

use barrow_buffer::{ALIGNMENT, AlignedBuffer};
use bytes::Bytes;

#[derive(Default)]
pub struct ExtentBuffer {
    chunks: Vec<Bytes>,
    size: u64,
}

impl ExtentBuffer {
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn push_chunk(&mut self, chunk: Bytes) {
        if !chunk.is_empty() {
            self.size += chunk.len() as u64;
            self.chunks.push(chunk);
        }
    }

    /// Removes all whole pages, as chunks with aligned addresses and lengths. Bytes are copied only
    /// from the first misalignment onward.
    pub fn take_pages(&mut self) -> Vec<Bytes> {
        let (mut pages, mut unaligned) = (Vec::new(), Vec::new());
        for mut chunk in std::mem::take(self).chunks {
            if unaligned.is_empty() && chunk.as_ptr().addr().is_multiple_of(ALIGNMENT) {
                pages.push(split_pages(&mut chunk));
            }
            if !chunk.is_empty() {
                unaligned.push(chunk);
            }
        }
        if !unaligned.is_empty() {
            let mut copy = AlignedBuffer::from_chunks(&unaligned).freeze();
            pages.push(split_pages(&mut copy));
            self.push_chunk(copy);
        }
        pages.retain(|chunk| !chunk.is_empty());
        pages
    }
}

fn split_pages(chunk: &mut Bytes) -> Bytes {
    chunk.split_to(chunk.len() - chunk.len() % ALIGNMENT)
}
