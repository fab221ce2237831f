//! One test for each case in `docs/known-issues.md`. Each asserts the promised behavior and is expected to
//! fail.
//!
//! A test has `#[should_panic(expected = "known issue")]`, and only its last assertion has that text.
//! It therefore fails once the bug is fixed, and also if anything else goes wrong.

mod clocks;
mod disks;
mod keys;
mod old_disks;
mod parts;
mod reports;
