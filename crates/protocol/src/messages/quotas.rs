//! How the nodes learn which buckets have exceeded their quotas.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_types::{SetId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::envelope::NodeCall;
use crate::usage::QuotaUsage;

/// The coordinator of `set` sends this to every node periodically, while any bucket has a quota.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReportQuotaUsage {
    pub set: SetId,
    /// The counted time of `set`. It orders the reports that nodes have stored before a restart.
    pub time: Timestamp,
    /// Every bucket with a quota, and its bytes in `set`.
    pub buckets: BTreeMap<String, QuotaUsage>,
}

impl NodeCall for ReportQuotaUsage {
    const METHOD: &str = "quota.report";
    type Reply = ();
}

/// Replies with the last report of each set that the node has received, and the age of that report.
#[derive(Serialize, Deserialize)]
pub struct ListQuotaReports;

impl NodeCall for ListQuotaReports {
    const METHOD: &str = "quota.list_reports";
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Reply = Vec<(ReportQuotaUsage, Duration)>;
}
