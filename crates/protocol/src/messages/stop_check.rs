//! What `barrow admin can-stop` asks each set.

use std::time::Duration;

use barrow_types::MemberSet;
use serde::{Deserialize, Serialize};

use crate::envelope::DiskCall;

/// Counts what would have too few shards without the members `stopping`.
#[derive(Serialize, Deserialize)]
pub struct AssessStop {
    /// The members to wait for. The others do not count as live.
    pub members: MemberSet,
    pub stopping: MemberSet,
    /// The live holders that every object and part must keep.
    pub min_holders: usize,
}

#[derive(Serialize, Deserialize)]
pub struct StopImpact {
    /// The other members that complete I/O and know which objects they lack.
    pub audited_count: usize,
    /// Whether an object or an upload that has changed recently may be omitted.
    pub has_pending_checks: bool,
    /// The objects that are known to lack holders, and would have too few.
    pub object_count: usize,
    /// The open uploads with a part that is not known to keep enough shards.
    pub upload_count: usize,
    /// The fewest live holders that an object or part would keep, unless it is lost.
    pub fewest_holders: Option<usize>,
}

impl DiskCall for AssessStop {
    const METHOD: &str = "status.stop_impact";
    const TIMEOUT: Duration = Duration::from_secs(30);
    type Reply = StopImpact;
}
