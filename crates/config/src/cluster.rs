//! The `[cluster]` section and the `[[nodes]]` list.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::time::Duration;

use barrow_types::ClusterId;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use crate::error::{InvalidValue, UniqueValues, check_identifier, check_range};
use crate::secret::SecretSource;
use barrow_placement::{AddedNode, ExpansionNumber, NodeLayout};

pub const DEFAULT_S3_PORT: u16 = 9000;
pub const DEFAULT_RPC_PORT: u16 = 9001;
const MAX_SPARES_PER_NODE: usize = 120;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    #[serde(deserialize_with = "deserialize_cluster_id")]
    pub id: ClusterId,
    /// The key with which nodes authenticate each other.
    pub(crate) secret: SecretSource,
    /// The local address on which a node opens both of its ports.
    #[serde(default = "get_default_listen_address")]
    pub listen_address: IpAddr,
    /// How long a node lets its requests other than GetObject finish after SIGTERM.
    #[serde(default = "get_default_drain_timeout", with = "humantime_serde")]
    pub drain_timeout: Duration,
    /// The same for GetObject. It is unlimited by default, because some clients take a truncated
    /// response for a complete one. Set it if a restart must not wait for slow readers
    /// (journal/drain.md).
    #[serde(default, with = "humantime_serde")]
    pub download_drain_timeout: Option<Duration>,
    /// The spares that `barrow admin create-sets` leaves.
    #[serde(default)]
    pub kept_spares: usize,
    /// The numbers of the expansions that have added a created set instead of nodes. Only a file
    /// with later nodes needs them, so `barrow cluster expand` appends them.
    #[serde(default)]
    pub set_expansions: BTreeSet<ExpansionNumber>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: String,
    /// The host name or IP address at which other nodes and admin commands reach this node.
    pub host: String,
    #[serde(default = "get_default_port::<DEFAULT_S3_PORT>")]
    pub s3_port: u16,
    #[serde(default = "get_default_port::<DEFAULT_RPC_PORT>")]
    pub rpc_port: u16,
    pub rack: Option<String>,
    /// The directory of each disk, in the order of `DiskId::index`. An added node may have only spares.
    pub disks: Vec<PathBuf>,
    /// The directories of empty disks that take over from failed ones. They follow `disks` in the
    /// order of `DiskId::index`.
    #[serde(default)]
    pub spares: Vec<PathBuf>,
    /// The expansion that added this node, or 0 if the cluster was formatted with it.
    #[serde(default)]
    pub expansion: ExpansionNumber,
    /// Set by `barrow cluster remove-node`. The entry stays, because the order of all nodes is fixed.
    #[serde(default)]
    pub removed: bool,
}

impl NodeConfig {
    /// Returns the directories of the disks and then of the spares, in the order of `DiskId::index`.
    pub fn list_directories(&self) -> impl Iterator<Item = &PathBuf> + Clone {
        self.disks.iter().chain(&self.spares)
    }

    /// Like [`Self::list_directories`], each with its key in the node's table, such as `spares[0]`.
    pub(crate) fn list_keyed_directories(&self) -> impl Iterator<Item = (String, &PathBuf)> {
        let lists = [("disks", &self.disks), ("spares", &self.spares)];
        lists.into_iter().flat_map(|(key, paths)| {
            paths.iter().enumerate().map(move |(index, path)| (format!("{key}[{index}]"), path))
        })
    }

    pub(crate) fn to_layout(&self) -> NodeLayout {
        NodeLayout {
            name: self.name.clone(),
            rack: self.rack.clone(),
            disk_count: self.disks.len(),
        }
    }

    pub(crate) fn to_added_node(&self) -> AddedNode {
        AddedNode { layout: self.to_layout(), host: self.host.clone(), rpc_port: self.rpc_port }
    }
}

pub(crate) fn validate_nodes(
    nodes: &[NodeConfig],
    set_expansions: &BTreeSet<ExpansionNumber>,
) -> Result<(), InvalidValue> {
    let mut names = UniqueValues::new();
    let mut ports = UniqueValues::new();
    let mut directories = UniqueValues::new();
    for (index, node) in nodes.iter().enumerate() {
        let format_key = |field: &str| format!("nodes[{index}].{field}");
        check_identifier(&format_key("name"), &node.name)?;
        names.insert_value(format_key("name"), "", &node.name)?;
        let previous = index.checked_sub(1).map(|index| nodes[index].expansion);
        let find_next = |previous| (previous + 1..).find(|number| !set_expansions.contains(number));
        let expected_numbers = previous.map_or([Some(0); 2], |last| [Some(last), find_next(last)]);
        if !expected_numbers.contains(&Some(node.expansion)) {
            let reason = "must be 0 for the first nodes, and rise by 1 with each group of added \
                          nodes, skipping cluster.set_expansions; the entry of a removed node must stay";
            return Err(InvalidValue::new(format_key("expansion"), node.expansion, reason));
        }
        if node.host.parse::<IpAddr>().is_err() {
            check_identifier(&format_key("host"), &node.host)?;
        }
        // Another node may have taken over its address and its paths.
        if node.removed {
            continue;
        }
        if node.expansion > 0 && node.list_directories().next().is_none() {
            let reason = "must not be empty, unless the node has spares";
            return Err(InvalidValue::new(format_key("disks"), &node.disks, reason));
        }
        for (field, port) in [("s3_port", node.s3_port), ("rpc_port", node.rpc_port)] {
            check_range(&format_key(field), port, 1..=u16::MAX)?;
            ports.insert_value(format_key(field), &node.host, port)?;
        }
        check_range(&format_key("spares"), node.spares.len(), 0..=MAX_SPARES_PER_NODE)?;
        for (field, directory) in node.list_keyed_directories() {
            let key = format_key(&field);
            if directory.as_os_str().is_empty() {
                return Err(InvalidValue::new(key, directory, "must name a directory"));
            }
            directories.insert_value(key, &node.host, directory)?;
        }
    }
    if !nodes.is_empty() && nodes.iter().all(|node| node.removed) {
        return Err(InvalidValue::new("nodes[0].removed", true, "leaves the cluster no node"));
    }
    Ok(())
}

fn deserialize_cluster_id<'de, D: Deserializer<'de>>(input: D) -> Result<ClusterId, D::Error> {
    let mut bytes = [0; 16];
    hex::decode_to_slice(String::deserialize(input)?, &mut bytes)
        .map_err(|_| D::Error::custom("expected 32 hexadecimal digits"))?;
    Ok(ClusterId(bytes))
}

fn get_default_listen_address() -> IpAddr {
    Ipv4Addr::UNSPECIFIED.into()
}

fn get_default_drain_timeout() -> Duration {
    Duration::from_secs(60)
}

fn get_default_port<const PORT: u16>() -> u16 {
    PORT
}
