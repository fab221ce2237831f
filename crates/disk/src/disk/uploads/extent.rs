//! Collects appended chunks into writes that are aligned for `O_DIRECT`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use barrow_buffer::{ALIGNMENT, AlignedBuffer};
use bytes::Bytes;

/// The size of all buffers of a disk.
#[derive(Clone, Default)]
pub struct BufferedBytes(Arc<AtomicU64>);

impl BufferedBytes {
    pub fn get_total(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

pub struct ExtentBuffer {
    chunks: Vec<Bytes>,
    size: u64,
    total_size: BufferedBytes,
}

impl ExtentBuffer {
    pub fn new(total_size: BufferedBytes) -> Self {
        Self { chunks: Vec::new(), size: 0, total_size }
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_chunks(&self) -> Vec<&[u8]> {
        self.chunks.iter().map(Bytes::as_ref).collect()
    }

    pub fn push_chunk(&mut self, chunk: Bytes) {
        if !chunk.is_empty() {
            self.size += chunk.len() as u64;
            self.total_size.0.fetch_add(chunk.len() as u64, Ordering::Relaxed);
            self.chunks.push(chunk);
        }
    }

    /// Removes all whole pages, as chunks with aligned addresses and lengths. Bytes are copied only
    /// from the first misalignment onward.
    pub fn take_pages(&mut self) -> Self {
        let (mut pages, mut unaligned) = (Self::new(self.total_size.clone()), Vec::new());
        self.total_size.0.fetch_sub(std::mem::take(&mut self.size), Ordering::Relaxed);
        for mut chunk in std::mem::take(&mut self.chunks) {
            if unaligned.is_empty() && chunk.as_ptr().addr().is_multiple_of(ALIGNMENT) {
                pages.push_chunk(split_pages(&mut chunk));
            }
            if !chunk.is_empty() {
                unaligned.push(chunk);
            }
        }
        if !unaligned.is_empty() {
            let mut copy = AlignedBuffer::from_chunks(&unaligned).freeze();
            pages.push_chunk(split_pages(&mut copy));
            self.push_chunk(copy);
        }
        pages
    }
}

impl Drop for ExtentBuffer {
    fn drop(&mut self) {
        self.total_size.0.fetch_sub(self.size, Ordering::Relaxed);
    }
}

fn split_pages(chunk: &mut Bytes) -> Bytes {
    chunk.split_to(chunk.len() - chunk.len() % ALIGNMENT)
}
