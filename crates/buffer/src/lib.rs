//! Pooled, page-aligned buffers for shard data.
//!
//! Fresh memory costs a page fault and a kernel zero fill per page, which is more than encoding and
//! checksumming that page. An [`AlignedBuffer`] therefore returns to a process-wide pool when it,
//! or the last [`Bytes`] that refers to it, is dropped. The pool acts as an allocator: it never
//! blocks, and it bounds only idle memory. Callers bound the memory that they hold.
//!
//! [`FileBytes`] needs no buffer at all: it carries pages from the page cache to a socket.

mod file_bytes;
mod pool;
mod slab;

use std::fmt;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;

pub use crate::file_bytes::{FileBytes, PipedPages};
use crate::pool::Pool;
use crate::slab::Slot;

/// Alignment of every buffer's address. It satisfies `O_DIRECT`.
pub const ALIGNMENT: usize = 4096;

/// The most memory that the process keeps in slabs that no buffer uses.
pub const MAX_IDLE_BYTES: usize = 128 << 20;

static POOL: Pool = Pool::new(MAX_IDLE_BYTES);

/// A mutable byte slice whose address is a multiple of [`ALIGNMENT`].
pub struct AlignedBuffer {
    /// `None` only during `drop`.
    slot: Option<Slot>,
    length: usize,
}

impl AlignedBuffer {
    /// Returns a buffer of `length` bytes. It holds data from its previous use, so the caller must
    /// overwrite or truncate every byte.
    pub fn allocate(length: usize) -> Self {
        Self { slot: Some(POOL.acquire_slot(length)), length }
    }

    /// Returns a buffer that holds the concatenation of `chunks`.
    pub fn from_chunks(chunks: &[impl AsRef<[u8]>]) -> Self {
        let mut buffer = Self::allocate(chunks.iter().map(|chunk| chunk.as_ref().len()).sum());
        let mut offset = 0;
        for chunk in chunks.iter().map(AsRef::as_ref) {
            buffer[offset..offset + chunk.len()].copy_from_slice(chunk);
            offset += chunk.len();
        }
        buffer
    }

    /// Shortens the buffer to at most `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Converts the buffer without copying it. Any slice of the result retains the whole buffer.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.slot.as_deref().unwrap_or_default()[..self.length]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.slot.as_deref_mut().unwrap_or_default()[..self.length]
    }
}

impl AsRef<[u8]> for AlignedBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for AlignedBuffer {
    fn drop(&mut self) {
        if let Some(slot) = self.slot.take() {
            POOL.release_slot(slot);
        }
    }
}

impl fmt::Debug for AlignedBuffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AlignedBuffer").field("length", &self.length).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_aligned_and_have_the_requested_length() {
        for length in [0, 1, 4096, 4097, 1 << 20] {
            let buffer = AlignedBuffer::allocate(length);
            assert_eq!(buffer.len(), length);
            assert_eq!(buffer.as_ptr().addr() % ALIGNMENT, 0);
        }
    }

    #[test]
    fn freezing_keeps_the_address_and_the_content() {
        let mut buffer = AlignedBuffer::from_chunks(&["abc", "", "def"]);
        buffer.truncate(5);
        let address = buffer.as_ptr();
        let bytes = buffer.freeze();
        assert_eq!((bytes.as_ptr(), &bytes[..]), (address, &b"abcde"[..]));
    }
}
