//! Checks that look at the drives, or that need a phase of their own. `run` calls the latter.

pub mod addressing;
pub mod all_drives;
pub mod cluster_records;
pub mod convergence;
pub mod damaged_stripes;
pub mod deliveries;
pub mod expiry;
pub mod failed_syncs;
pub mod files;
pub mod full_sets;
pub mod holders;
pub mod isolated_set;
pub mod lifetimes;
pub mod lost_objects;
pub mod open_uploads;
pub mod redundancy;
pub mod reports;
pub mod survivors;
pub mod write_delay;
pub mod wrong_shards;
