//! What nodes tell each other about the map.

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
