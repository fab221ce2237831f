//! Uploads with slow, stalled and dead disks.
