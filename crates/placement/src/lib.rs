//! The cluster map, which groups the disks into sets of 12 and assigns each register to a set.
//!
//! The node list of the configuration determines the [`ClusterMap`]. Every disk stores the map that
//! it was formatted with. An [`Expansion`] appends nodes and sets, and moves nothing.

mod expansion;
mod map;
mod members;
mod planner;
mod spread;

pub use expansion::{AddedNode, Expansion, ExpansionNumber};
pub use map::ClusterMap;
pub use planner::{LayoutError, NodeLayout};
pub use spread::{Concentration, Fit};
