//! The buffer for ciphertext. All connections of a thread share one, so it stays in the CPU cache
//! and an idle connection has none.

use std::cell::Cell;

use barrow_buffer::AlignedBuffer;

/// The most ciphertext in one system call.
const SCRATCH_SIZE: usize = 256 << 10;

thread_local! {
    static SCRATCH: Cell<Option<AlignedBuffer>> = const { Cell::new(None) };
}

pub(crate) fn take_scratch() -> AlignedBuffer {
    SCRATCH.take().unwrap_or_else(|| AlignedBuffer::allocate(SCRATCH_SIZE))
}

pub(crate) fn return_scratch(buffer: AlignedBuffer) {
    SCRATCH.set(Some(buffer));
}
