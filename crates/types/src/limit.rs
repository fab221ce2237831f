//! Limits that the simulation shrinks, so that its few keys reach the code beyond them.

use std::cell::Cell;
use std::panic::Location;

thread_local! {
    static SHRINK_MASK: Cell<u64> = const { Cell::new(0) };
}

/// Shrinks the limits that the bits of `mask` select, on this thread. Only tests call this.
pub fn shrink_limits(mask: u64) {
    SHRINK_MASK.set(mask);
}

/// A page size, log length or threshold on which no promise depends.
#[derive(Clone, Copy)]
pub struct Limit<T> {
    normal: T,
    small: T,
    /// The line of the definition selects the limit's bit in the mask.
    line: u32,
}

impl<T: Copy> Limit<T> {
    /// A server always uses `normal`. Some seeds of the simulation use `small`, on all nodes.
    #[track_caller]
    pub const fn new(normal: T, small: T) -> Self {
        Self { normal, small, line: Location::caller().line() }
    }

    pub fn get(self) -> T {
        if SHRINK_MASK.get().rotate_right(self.line) & 1 == 0 { self.normal } else { self.small }
    }
}
