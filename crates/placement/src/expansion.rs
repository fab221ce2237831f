//! The nodes that join a running cluster together.

use serde::{Deserialize, Serialize};

use crate::planner::NodeLayout;

/// Counts from 1. Expansion `n` leads from epoch `n` of the map to epoch `n + 1`.
pub type ExpansionNumber = u32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expansion {
    pub nodes: Vec<AddedNode>,
}

/// The address serves the nodes whose configuration files do not have this node yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AddedNode {
    pub layout: NodeLayout,
    pub host: String,
    pub rpc_port: u16,
}

impl Expansion {
    pub fn list_layouts(&self) -> Vec<NodeLayout> {
        self.nodes.iter().map(|node| node.layout.clone()).collect()
    }
}
