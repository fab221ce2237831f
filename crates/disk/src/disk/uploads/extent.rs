//! Collects appended chunks into writes that are aligned for `O_DIRECT`.

use barrow_buffer::{ALIGNMENT, AlignedBuffer};
use bytes::Bytes;

use crate::budget::{Account, Charge};

pub struct ExtentBuffer {
    chunks: Vec<Bytes>,
    /// Its amount is the size of `chunks`.
    charge: Charge,
}

impl ExtentBuffer {
    pub fn new(memory: &Account) -> Self {
        Self { chunks: Vec::new(), charge: memory.charge(0) }
    }

    pub fn get_size(&self) -> u64 {
        self.charge.get_amount()
    }

    pub fn get_chunks(&self) -> Vec<&[u8]> {
        self.chunks.iter().map(Bytes::as_ref).collect()
    }

    pub fn push_chunk(&mut self, chunk: Bytes) {
        if !chunk.is_empty() {
            self.charge.set_amount(self.get_size() + chunk.len() as u64);
            self.chunks.push(chunk);
        }
    }

    /// Removes all whole pages, as chunks with aligned addresses and lengths. Bytes are copied only
    /// from the first misalignment onward.
    pub fn take_pages(&mut self) -> Self {
        let (mut pages, mut unaligned) = (Self::new(self.charge.get_account()), Vec::new());
        self.charge.set_amount(0);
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

fn split_pages(chunk: &mut Bytes) -> Bytes {
    chunk.split_to(chunk.len() - chunk.len() % ALIGNMENT)
}
