//! Disks that return with old or empty state.
