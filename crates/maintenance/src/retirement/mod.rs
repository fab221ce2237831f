//! Replaces a set that has lost 5 or more disks, and recovers its objects.
//!
//! | Step | Module | Effect |
//! |---|---|---|
//! | 1 | `predecessor` | A reset refuses unless a live set or 4 old databases have the cluster records |
//! | | `space` | Unless the operator accepts an omission, it also needs 4 old databases of each set, and space for their keys |
//! | 2 | `fence` | The 12 disks move their files aside, and form an empty, *pending* successor |
//! | 3 | `reset`, `import` | It gets the cluster records, its forwards and, from 4 old databases, its keys |
//! | 4 | `reset` | It becomes active, and serves. Its imported objects are lost |
//! | 5 | `salvage`, `refill`, `files` | On request, old disks or copies at a remote give those objects their shards back |
//! | 6 | `export` | On request, every other version is copied to a separate bucket |
//! | 7 | `erasure` | On request, the old data is deleted, unless step 5 still needs it |
//!
//! Step 2 ends the old generation for good. Only step 3 writes old records, so no salvage changes
//! the history of a key. Steps 1 to 6 only read the old disks, through `old_set`.

mod erasure;
pub(crate) mod export;
mod fence;
mod files;
mod import;
mod old_files;
mod old_member;
pub(crate) mod old_set;
mod predecessor;
mod refill;
pub(crate) mod reset;
pub(crate) mod salvage;
mod search;
mod space;

use barrow_protocol::StoreError;
use barrow_protocol::messages::OldDisk;
use barrow_set_client::UpgradeError;

const SPACE_ADVICE: &str = "mount the full disks at other paths and empty disks in their place, and \
                            reset the set with --from for each. With --omit-keys, it starts without \
                            the keys that do not fit";

#[derive(Debug, thiserror::Error)]
pub enum RetirementError {
    #[error("set {set} does not exist")]
    UnknownSet { set: u32 },
    #[error("set {set} has {formatted_count} formatted disks, so it recovers without a reset")]
    SetNotLost { set: u32, formatted_count: usize },
    #[error("the command needs every node to run this release, but {0}")]
    UpgradeUnfinished(#[from] UpgradeError),
    #[error(
        "the command needs all 12 disks of set {set}; repeat it once these work: {}",
        failures.join("; ")
    )]
    DisksUnavailable { set: u32, failures: Vec<String> },
    #[error(
        "these disks are from before the last reset of set {set}, and may have displaced disks with \
         later data; mount those again, or else empty ones: {}",
        disks.join(", ")
    )]
    OldDisksReturned { set: u32, disks: Vec<String> },
    #[error(
        "nothing was changed, because these disks of set {set} have no space for its successor; \
         free some, or mount them at other paths and empty disks in their place: {}",
        disks.join(", ")
    )]
    DisksFull { set: u32, disks: Vec<String> },
    #[error(
        "no set serves, and none has 4 old disks with complete records, so the reset cannot know \
         the cluster's sets, buckets and revoked keys; start every node, or name further old disks \
         with --from. Without those, format a cluster with a new id, and export the objects to it \
         with `barrow admin salvage --export`"
    )]
    ClusterRecordsUnknown,
    #[error(
        "{}, because set {set} has {database_count} old disks with the complete records of its last \
         generation, and its keys need 4; name further disks with --from, or reset it with \
         --omit-keys and without --from to start it without its keys. A disk that a release before \
         0.4.0 has formatted counts only at its position{}",
        if *is_pending { "the reset has not finished" } else { "nothing was changed" },
        list_causes(failures)
    )]
    TooFewDatabases { set: u32, is_pending: bool, database_count: usize, failures: Vec<String> },
    #[error(
        "nothing was changed, because the keys of set {set} need at least {required_bytes} bytes on \
         each disk, which these lack: {}; {SPACE_ADVICE}",
        disks.join(", ")
    )]
    KeysTooLarge { set: u32, required_bytes: u64, disks: Vec<String> },
    #[error(
        "the reset has not finished, because set {set} has no space for its keys from \
         {first_key:?} on; {SPACE_ADVICE}"
    )]
    ImportOutOfSpace { set: u32, first_key: String },
    #[error(
        "nothing was changed, because set {set} is lost too; only the last reset reads the disks of \
         --from, so name all lost sets in this command"
    )]
    OtherSetLost { set: u32 },
    #[error(
        "the reset of set {set} needs records that it cannot read; repeat the command, and if the error \
         stays, mount those disks at other paths for a salvage, and empty disks in their place: {}",
        failures.join("; ")
    )]
    SurvivorsUnreadable { set: u32, failures: Vec<String> },
    #[error(
        "set {set} does not serve yet, because an interrupted reset had old disks with its keys; reset \
         it again with that --from. If those disks are gone, reset it with --abandon-import, and it \
         starts without the keys that it has not imported yet"
    )]
    ImportUnfinished { set: u32 },
    #[error("another reset of set {set} is running, or a node has restarted; repeat the command")]
    LockLost { set: u32 },
    #[error(
        "the reset needs set {set} to accept writes or to be reset too, because any set may own the \
         keys of another; repeat the command then: {source}"
    )]
    OwnersUnknown { set: u32, source: StoreError },
    #[error("the reset has not finished; repeat the command: {0}")]
    Unfinished(StoreError),
    #[error("nothing was erased, because the reset of set {set} has not finished")]
    ResetPending { set: u32 },
    #[error(
        "nothing was erased, because {name:?} needs the old data of set {set}: {reason}. Restore or \
         delete the lost objects first, or give them up with --abandon-lost-objects"
    )]
    OldDataNeeded { set: u32, name: String, reason: String },
    #[error(
        "some disks may still have old data of set {set}; repeat the command once these work: {}",
        failures.join("; ")
    )]
    ErasureUnfinished { set: u32, failures: Vec<String> },
    #[error("no node has an old disk in {path:?}{}", list_causes(failures))]
    NoOldDisk { path: String, failures: Vec<String> },
    #[error("the cluster has no position for {0:?}")]
    InvalidOldDisk(Box<OldDisk>),
    #[error(transparent)]
    Store(#[from] StoreError),
}

fn list_causes(failures: &[String]) -> String {
    failures.iter().map(|failure| format!("; {failure}")).collect()
}
