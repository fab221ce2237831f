//! `barrow cluster init`: writes everything that the nodes of a new cluster need.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use barrow_config::{Config, DEFAULT_S3_PORT, NodeConfig};
use barrow_placement::{ClusterMap, NodeLayout};
use barrow_types::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};
use clap::{Args, value_parser};

use super::document::{ADMIN_SECRET_PATH, Setting, apply_settings, assign_ports, create_document};
use super::files::{CONFIG_FILE_NAME, FileMode, write_certificates, write_file, write_secrets};
use super::name_list::{NameList, flatten_lists, parse_name_list};

#[derive(Args)]
#[command(after_help = "A LIST is separated by commas or spaces and may contain ranges:\n  \
                        barrow cluster init --hosts 'store{1..48}' --disks '/mnt/disk{1..12}'")]
pub struct InitArguments {
    /// Host names or IP addresses of the machines
    #[arg(long, required = true, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    hosts: Vec<NameList>,
    /// Mount points of each node's disks. {node} stands for the node's name
    #[arg(long, required = true, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    disks: Vec<NameList>,
    /// Directory to write the files to
    #[arg(long = "dir", value_name = "DIR", default_value = ".")]
    output_directory: PathBuf,
    /// Assign each COUNT consecutive hosts to one rack, so that sets span the racks evenly
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..))]
    hosts_per_rack: Option<u16>,
    /// Run several nodes on each host, to test a large cluster on few machines
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u16).range(1..=128))]
    nodes_per_host: u16,
    /// A host's first S3 port. Its node-to-node ports follow its S3 ports
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_S3_PORT)]
    base_port: u16,
    /// Other names by which clients reach the nodes, such as the load balancer's
    #[arg(long, num_args = 1.., value_name = "LIST", value_parser = parse_name_list)]
    tls_names: Vec<NameList>,
    /// Send S3 and node-to-node traffic in plaintext
    #[arg(long, conflicts_with = "tls_names")]
    no_tls: bool,
    /// Set a configuration key, such as admission.permits=64. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = Setting::parse_argument)]
    settings: Vec<Setting>,
}

pub fn initialize_cluster(arguments: InitArguments) -> Result<()> {
    let directory = &arguments.output_directory;
    let config_path = directory.join(CONFIG_FILE_NAME);
    for path in [&config_path, &directory.join("secrets"), &directory.join("tls")] {
        ensure!(!path.exists(), "{} exists already; choose another --dir", path.display());
    }
    let nodes = build_nodes(&arguments)?;
    let has_ipv6_host = nodes.iter().any(|node| node.host.parse::<Ipv6Addr>().is_ok());
    let listen_address =
        if has_ipv6_host { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let mut document = create_document(&nodes, listen_address, !arguments.no_tls);
    apply_settings(&mut document, &arguments.settings)?;
    let text = document.to_string();
    let config = Config::parse_text(&text, &config_path)?;

    write_certificates(&config, &flatten_lists(&arguments.tls_names))?;
    write_secrets(directory)?;
    write_file(&config_path, &text, FileMode::Public)?;

    let (config_path, secret_path) = (config_path.display(), directory.join(ADMIN_SECRET_PATH));
    let tls_files =
        if config.tls.is_some() { ", tls/ca.crt, tls/nodes/NAME.{crt,key}" } else { "" };
    println!("Wrote {config_path}.\n{}", describe_layout(&config.map));
    println!(
        "The admin key is {}; its secret is in {}.",
        config.load_admin_key()?.id,
        secret_path.display()
    );
    println!("\nNext, for each node NAME ({} to {}):", nodes[0].name, nodes[nodes.len() - 1].name);
    println!("  1. Copy to its /etc/barrow: {CONFIG_FILE_NAME}, secrets/{tls_files}");
    println!("  2. Start it: barrow server --config /etc/barrow/{CONFIG_FILE_NAME} --node NAME");
    println!("Then, once: barrow cluster format --config {config_path}");
    Ok(())
}

fn build_nodes(arguments: &InitArguments) -> Result<Vec<NodeConfig>> {
    let disks = flatten_lists(&arguments.disks);
    let ports = assign_ports(arguments.base_port, arguments.nodes_per_host)?;
    let is_host_shared = arguments.nodes_per_host > 1;
    ensure!(
        !is_host_shared || disks.iter().all(|disk| disk.contains("{node}")),
        "with --nodes-per-host, each path of --disks must contain {{node}}"
    );
    // Nodes that share a host fail together, so the host is then the default failure domain.
    let hosts_per_rack = arguments.hosts_per_rack.or(is_host_shared.then_some(1));
    let mut nodes = Vec::new();
    for (host_index, host) in flatten_lists(&arguments.hosts).into_iter().enumerate() {
        let rack =
            hosts_per_rack.map(|count| format!("rack{}", host_index / usize::from(count) + 1));
        for (node_index, (s3_port, rpc_port)) in ports.clone().enumerate() {
            let suffix = if is_host_shared { format!("-{node_index}") } else { String::new() };
            let name = host.trim_start_matches(':').replace(':', "-") + &suffix;
            let disks = disks.iter().map(|disk| disk.replace("{node}", &name).into()).collect();
            nodes.push(NodeConfig {
                name,
                host: host.to_owned(),
                s3_port,
                rpc_port,
                rack: rack.clone(),
                disks,
            });
        }
    }
    Ok(nodes)
}

/// States the size of the cluster and what the loss of one node or rack does.
pub fn describe_layout(map: &ClusterMap) -> String {
    let (node_count, set_count) = (map.list_nodes().len(), map.list_sets().len());
    let mut text =
        format!("Nodes: {node_count}. Disks: {}. Sets: {set_count}.", set_count * SET_SIZE);
    let node_loss = count_max_members(map, |node| Some(&node.name));
    let rack_loss = count_max_members(map, |node| node.rack.as_ref());
    for (domain, lost_count) in [("node", node_loss), ("rack", rack_loss)] {
        let consequence = match SET_SIZE - lost_count {
            SET_SIZE => continue,
            WRITE_QUORUM.. => "reads and writes continue",
            READ_QUORUM => "reads continue, but writes stop",
            _ => "reads and writes stop",
        };
        text += &format!(
            "\nWith one {domain} down, a set loses up to {lost_count} of its {SET_SIZE} disks: {consequence}."
        );
    }
    text
}

/// Returns the most disks that any set has in one failure domain.
fn count_max_members(map: &ClusterMap, get_domain: fn(&NodeLayout) -> Option<&String>) -> usize {
    let mut member_counts = BTreeMap::new();
    for set in map.list_sets() {
        for domain in
            map.get_members(set).iter().filter_map(|disk| get_domain(map.get_node(disk.node)))
        {
            *member_counts.entry((set, domain)).or_insert(0) += 1;
        }
    }
    member_counts.into_values().max().unwrap_or(0)
}
