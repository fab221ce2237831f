//! What nodes tell each other about the map.

use std::time::Duration;

use barrow_placement::Expansion;
use barrow_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::envelope::NodeCall;
use crate::records::ExpansionRecord;

/// The expansions that the sender knows of, from number 1 on. It reaches a node whose known sets
/// are all lost.
#[derive(Serialize, Deserialize)]
pub struct AnnounceExpansions(pub Vec<ExpansionRecord>);

impl NodeCall for AnnounceExpansions {
    const METHOD: &str = "map.announce_expansions";
    type Reply = ();
}

/// Asks a node of the cluster to call the nodes of `expansion`, whose ids start at `first_node`.
#[derive(Serialize, Deserialize)]
pub struct ProbeAddedNodes {
    pub first_node: NodeId,
    pub expansion: Expansion,
}

impl ProbeAddedNodes {
    /// Leaves time for the reply, because the sender takes a silent node for one that is down.
    pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
}

impl NodeCall for ProbeAddedNodes {
    const METHOD: &str = "map.probe_added_nodes";
    /// The error names one node that does not answer, and the reason.
    type Reply = Result<(), String>;
}
