//! Permit pool and wait queue.
