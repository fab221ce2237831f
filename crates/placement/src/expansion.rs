//! One step by which a running cluster grows.

use serde::{Deserialize, Serialize};

use crate::planner::NodeLayout;

/// Counts from 1. Expansion `n` leads from epoch `n` of the map to epoch `n + 1`.
pub type ExpansionNumber = u32;

/// The nodes that join together. An expansion without nodes adds one *created set*, whose members
/// get spares of the existing nodes by moves.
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
    pub const CREATED_SET: Self = Self { nodes: Vec::new() };

    pub fn is_created_set(&self) -> bool {
        self.nodes.is_empty()
    }

    pub fn list_layouts(&self) -> Vec<NodeLayout> {
        self.nodes.iter().map(|node| node.layout.clone()).collect()
    }
}
