//! What the loss of one node or rack does to a layout.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use barrow_config::normalize_rack_name;
use barrow_placement::ClusterMap;
use barrow_types::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

#[derive(Clone, Copy)]
enum FailureDomain {
    Node,
    /// Nodes without a rack count as one rack, because they may be in one. So do the spellings of
    /// one name.
    Rack,
}

impl FailureDomain {
    fn get_name(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Rack => "rack",
        }
    }

    /// Returns the most disks that any set has in one such domain.
    fn count_max_members(self, map: &ClusterMap) -> usize {
        let mut member_counts = BTreeMap::new();
        for set in map.list_sets() {
            for node in map.get_members(set).iter().map(|disk| map.get_node(disk.node)) {
                let name = match self {
                    Self::Node => Some(node.name.clone()),
                    Self::Rack => node
                        .rack
                        .as_deref()
                        .map(normalize_rack_name)
                        .filter(|name| !name.is_empty()),
                };
                *member_counts.entry((set, name)).or_insert(0) += 1;
            }
        }
        member_counts.into_values().max().expect("a map has a set")
    }

    fn describe_loss(self, map: &ClusterMap) -> String {
        let (name, lost_count) = (self.get_name(), self.count_max_members(map));
        let consequence = match SET_SIZE - lost_count {
            WRITE_QUORUM.. => "reads and writes continue",
            READ_QUORUM => "reads continue, but writes stop",
            _ => "reads and writes stop",
        };
        format!(
            "With one {name} down, a set loses up to {lost_count} of its {SET_SIZE} disks: \
             {consequence}."
        )
    }
}

/// States the size of the cluster and what the loss of one node or rack does.
pub fn describe_layout(map: &ClusterMap) -> String {
    let (node_count, set_count) = (map.list_nodes().len(), map.list_sets().count());
    let mut lines = vec![
        format!("Nodes: {node_count}. Disks: {}. Sets: {set_count}.", set_count * SET_SIZE),
        FailureDomain::Node.describe_loss(map),
    ];
    let rackless_count = map.list_nodes().filter(|&node| map.get_node(node).rack.is_none()).count();
    if rackless_count < node_count {
        lines.push(FailureDomain::Rack.describe_loss(map));
        if rackless_count > 0 {
            lines.push(format!("That counts the {rackless_count} nodes without a rack as one."));
        }
    }
    lines.join("\n")
}

/// Fails if one node or rack has more disks of a set in `extended` than any has in `current`.
pub fn check_tolerance(current: &ClusterMap, extended: &ClusterMap) -> Result<()> {
    for (domain, option) in
        [(FailureDomain::Node, "--hosts"), (FailureDomain::Rack, "--hosts-per-rack")]
    {
        let current_count = domain.count_max_members(current);
        ensure!(
            domain.count_max_members(extended) <= current_count,
            "these nodes would lower the tolerance permanently. {} Now it loses up to \
             {current_count}. Use at least {} {}s of equal size ({option}), or add \
             --accept-lower-tolerance",
            domain.describe_loss(extended),
            SET_SIZE.div_ceil(current_count),
            domain.get_name()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use barrow_placement::NodeLayout;
    use barrow_types::ClusterId;

    use super::*;

    fn create_nodes(indexes: Range<usize>, hosts_per_rack: Option<usize>) -> Vec<NodeLayout> {
        let create_node = |index| NodeLayout {
            name: format!("node{index}"),
            rack: hosts_per_rack.map(|count| format!("rack{}", index / count)),
            disk_count: 12,
        };
        indexes.map(create_node).collect()
    }

    #[test]
    fn spellings_of_one_rack_count_as_one() {
        let mut nodes = create_nodes(0..3, Some(1));
        nodes[2].rack = Some("Rack1 ".to_owned());
        let text = describe_layout(&ClusterMap::new(ClusterId([0; 16]), nodes).unwrap());
        assert!(text.contains("one rack down, a set loses up to 8"), "{text}");
    }

    #[test]
    fn an_expansion_keeps_the_tolerance_for_nodes_and_for_racks() {
        for (rack_size, added_nodes, expected_error) in [
            (None, create_nodes(12..24, None), None),
            (None, create_nodes(12..24, Some(12)), None),
            (Some(3), create_nodes(12..24, Some(3)), None),
            (None, create_nodes(12..15, None), Some("at least 12 nodes")),
            (None, create_nodes(12..23, None), Some("one node down, a set loses up to 2")),
            (Some(3), create_nodes(12..24, None), Some("one rack down, a set loses up to 12")),
            (Some(3), create_nodes(12..24, Some(4)), Some("at least 4 racks")),
        ] {
            let current =
                ClusterMap::new(ClusterId([0; 16]), create_nodes(0..12, rack_size)).unwrap();
            let result = check_tolerance(&current, &current.add_nodes(added_nodes).unwrap());
            match expected_error {
                Some(expected) => {
                    assert!(result.unwrap_err().to_string().contains(expected), "{expected}")
                }
                None => result.unwrap(),
            }
        }
    }
}
