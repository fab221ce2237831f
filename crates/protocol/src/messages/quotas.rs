//! How the nodes learn which buckets have exceeded their quotas.

use std::collections::BTreeMap;

use barrow_types::SetId;
use serde::{Deserialize, Serialize};

use crate::envelope::NodeCall;
use crate::usage::QuotaUsage;

/// The coordinator of `set` sends this to every node periodically, while any bucket has a quota.
#[derive(Serialize, Deserialize)]
pub struct ReportQuotaUsage {
    pub set: SetId,
    /// Every bucket with a quota, and its bytes in `set`.
    pub buckets: BTreeMap<String, QuotaUsage>,
}

impl NodeCall for ReportQuotaUsage {
    const METHOD: &str = "quota.report";
    type Reply = ();
}
