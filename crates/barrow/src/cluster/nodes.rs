//! The options with which `cluster init` and `cluster expand` describe nodes.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use barrow_config::{DEFAULT_S3_PORT, NodeConfig};
use clap::{Args, value_parser};

use super::document::assign_ports;
use super::name_list::{NameList, flatten_lists, parse_name_list};

#[derive(Args)]
pub struct NodeArguments {
    /// Host names or IP addresses of the machines
    #[arg(long, required = true, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    hosts: Vec<NameList>,
    /// Mount points of each node's disks. {node} stands for the node's name
    #[arg(long, required = true, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    disks: Vec<NameList>,
    /// Mount points of each node's spares: empty disks that take over from failed ones
    #[arg(long, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    spares: Vec<NameList>,
    /// Assign each COUNT consecutive hosts to one rack, so that sets span the racks evenly
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..))]
    hosts_per_rack: Option<u16>,
    /// Assign all hosts to the rack with this name, which other nodes may be in
    #[arg(long, value_name = "NAME", conflicts_with = "hosts_per_rack")]
    rack: Option<String>,
    /// Run several nodes on each host, to test a large cluster on few machines
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u16).range(1..=128))]
    nodes_per_host: u16,
    /// A host's first S3 port. Its node-to-node ports follow its S3 ports [default: 9000, or as on the cluster's other hosts]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

impl NodeArguments {
    /// Returns the nodes that follow `existing_nodes`.
    pub fn build_nodes(&self, existing_nodes: &[NodeConfig]) -> Result<Vec<NodeConfig>> {
        let paths = [&self.disks, &self.spares].map(|lists| flatten_lists(lists)).concat();
        ensure!(
            self.nodes_per_host == 1 || paths.iter().all(|path| path.contains("{node}")),
            "with --nodes-per-host, each path of --disks and --spares must contain {{node}}"
        );
        self.build_host_nodes(existing_nodes, str::to_owned)
    }

    /// Like [`Self::build_nodes`], for `cluster up`. The hosts only name the nodes, which get the
    /// next ports on loopback, and a directory each for their disks.
    pub fn build_local_nodes(&self, existing_nodes: &[NodeConfig]) -> Result<Vec<NodeConfig>> {
        let get_template = |disk: &str| {
            let directory = if disk.contains("{node}") { "" } else { "{node}" };
            Path::new(directory).join(disk).display().to_string()
        };
        let mut nodes = self.build_host_nodes(existing_nodes, get_template)?;
        let used_ports = existing_nodes.iter().flat_map(|node| [node.s3_port, node.rpc_port]);
        let next_port = used_ports.max().unwrap_or_default().saturating_add(1);
        let ports = assign_ports(self.base_port.unwrap_or(next_port), nodes.len().try_into()?)?;
        for (node, ports) in nodes.iter_mut().zip(ports) {
            node.host.clone_from(&existing_nodes[0].host);
            (node.s3_port, node.rpc_port) = ports;
            node.rack.take_if(|_| self.hosts_per_rack.is_none() && self.rack.is_none());
        }
        Ok(nodes)
    }

    /// `get_template` converts a path of the options to one in which `{node}` stands for a name.
    fn build_host_nodes(
        &self,
        existing_nodes: &[NodeConfig],
        get_template: impl Fn(&str) -> String,
    ) -> Result<Vec<NodeConfig>> {
        let default_port = existing_nodes.first().map_or(DEFAULT_S3_PORT, |node| node.s3_port);
        let ports = assign_ports(self.base_port.unwrap_or(default_port), self.nodes_per_host)?;
        let expansion = existing_nodes.last().map_or(0, |node| node.expansion + 1);
        let racks: BTreeSet<_> = existing_nodes.iter().flat_map(|node| &node.rack).collect();
        let is_host_shared = self.nodes_per_host > 1;
        // Nodes that share a host fail together, so the host is then the default failure domain.
        let hosts_per_rack = self.hosts_per_rack.or(is_host_shared.then_some(1));
        let mut nodes = Vec::new();
        for (host_index, host) in flatten_lists(&self.hosts).into_iter().enumerate() {
            let rack = hosts_per_rack
                .map(|count| format!("rack{}", racks.len() + host_index / usize::from(count) + 1));
            let rack = self.rack.clone().or(rack);
            for (node_index, (s3_port, rpc_port)) in ports.clone().enumerate() {
                let suffix = if is_host_shared { format!("-{node_index}") } else { String::new() };
                let name = host.trim_start_matches(':').replace(':', "-") + &suffix;
                let [disks, spares] = [&self.disks, &self.spares].map(|lists| {
                    let templates = flatten_lists(lists).into_iter().map(&get_template);
                    templates.map(|template| template.replace("{node}", &name).into()).collect()
                });
                let (host, rack) = (host.to_owned(), rack.clone());
                nodes.push(NodeConfig {
                    name,
                    host,
                    s3_port,
                    rpc_port,
                    rack,
                    disks,
                    spares,
                    expansion,
                    removed: false,
                });
            }
        }
        Ok(nodes)
    }
}
