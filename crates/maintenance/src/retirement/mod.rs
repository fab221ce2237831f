//! Replaces a set that has lost 5 or more disks, and recovers its objects.
//!
//! | Step | Module | Effect |
//! |---|---|---|
//! | 1 | `fence` | The 12 disks move their files aside, and form an empty, *pending* successor |
//! | 2 | `reset` | It gets the cluster records, its forwards, and the versions that survivors know |
//! | 3 | `reset` | It becomes active, and serves. Its restored objects are lost |
//! | 4 | `salvage`, `files` | On request, old disks give the objects their shards back |
//!
//! Step 1 ends the old generation for good. All later steps use ordinary consensus on the successor,
//! and only read the old disks, through `old_set`.

mod fence;
mod files;
mod old_files;
mod old_member;
mod old_set;
mod outdated;
mod overlooked;
mod records;
pub(crate) mod reset;
pub(crate) mod salvage;
mod space;

use barrow_protocol::StoreError;
use barrow_protocol::messages::OldDisk;
use barrow_set_client::UpgradeError;

#[derive(Debug, thiserror::Error)]
pub enum RetirementError {
    #[error("set {set} does not exist")]
    UnknownSet { set: u32 },
    #[error("set {set} has {formatted_count} formatted disks, so it recovers without a reset")]
    SetNotLost { set: u32, formatted_count: usize },
    #[error("the command needs the newest cluster version, but {0}")]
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
        "the reset of set {set} needs records that it cannot read; repeat the command, and if the error \
         stays, mount those disks at other paths for a salvage, and empty disks in their place: {}",
        failures.join("; ")
    )]
    SurvivorsUnreadable { set: u32, failures: Vec<String> },
    #[error("another reset of set {set} is running, or a node has restarted; repeat the command")]
    LockLost { set: u32 },
    #[error(
        "set {set} cannot serve until every other set accepts writes or is reset too, because they \
         may own its keys; repeat the command then: {source}"
    )]
    OwnersUnknown { set: u32, source: StoreError },
    #[error("the reset of set {set} has not finished; repeat the command: {source}")]
    Unfinished { set: u32, source: StoreError },
    #[error("no node has a disk of this cluster in {path:?}{}", failures.iter().map(|it| format!("; {it}")).collect::<String>())]
    NoOldDisk { path: String, failures: Vec<String> },
    #[error(
        "{location} cannot be salvaged, because it has a higher generation than set {set}; the \
         clocks were earlier at the last format or reset than at the one before, or a release before \
         0.4.0 has formatted the cluster again"
    )]
    HigherGeneration { location: String, set: u32 },
    #[error("the cluster has no position for {0:?}")]
    InvalidOldDisk(Box<OldDisk>),
    #[error(transparent)]
    Store(#[from] StoreError),
}
