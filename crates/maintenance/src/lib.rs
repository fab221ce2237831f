//! Repair, backfill, scrub, garbage collection and status.
//!
//! A [`MaintainedReplica`] is an open disk together with the state of its maintenance. `opening`
//! lists the named workers that run on it, each of which reports its last run and error to status.
//! [`Administration`] runs an operator's commands, which concern the whole cluster.

mod administration;
mod backfill;
mod confirmation;
mod garbage;
mod gauges;
mod idle_times;
mod live_holders;
mod maintained;
mod moves;
mod opening;
mod repair;
mod repair_queue;
mod retirement;
mod scan_pace;
mod scrub;
mod scrub_state;
mod set_scan;
mod set_summary;
mod suspects;
mod undecodable;
mod upload_tracker;

pub use administration::Administration;
pub use administration::formatting::{FormatError, FormatReport};
pub use administration::risks::{LostObjectDeletion, RiskListing};
pub use administration::stop_check::StopCheck;
pub use gauges::export_gauges;
pub use maintained::MaintainedReplica;
pub use moves::commands::{DrainSelection, MoveError};
pub use moves::coverage::list_uncovered_nodes;
pub use opening::get_disk_status;
pub use retirement::RetirementError;
pub use retirement::export::ExportIndexEntry;
pub use retirement::old_set::RecordSource;
pub use retirement::reset::{ResetReport, ResetRequest};
pub use retirement::salvage::{
    SalvageEntry, SalvagePage, SalvageSource, SalvageSources, SalvageState,
};
