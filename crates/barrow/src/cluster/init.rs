//! `barrow cluster init`: writes everything that the nodes of a new cluster need.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use barrow_config::{Config, NodeConfig};
use clap::Args;

use super::check::check_near_misses;
use super::document::{
    ADMIN_SECRET_PATH, Setting, apply_settings, create_document, raise_kept_spares,
};
use super::files::{CONFIG_FILE_NAME, FileMode, write_file, write_secrets};
use super::name_list::{NameList, flatten_lists, parse_name_list};
use super::nodes::NodeArguments;
use super::tls_files::write_certificates;
use super::tolerance::describe_layout;

#[derive(Args)]
#[command(after_help = "A LIST is separated by commas or spaces and may contain ranges:\n  \
                        barrow cluster init --hosts 'store{1..48}' --disks '/mnt/disk{1..12}'")]
pub struct InitArguments {
    #[command(flatten)]
    nodes: NodeArguments,
    /// Directory to write the files to
    #[arg(long = "dir", value_name = "DIR", default_value = ".")]
    output_directory: PathBuf,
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
    let nodes = arguments.nodes.build_nodes(&[])?;
    let has_ipv6_host = nodes.iter().any(|node| node.host.parse::<Ipv6Addr>().is_ok());
    let listen_address =
        if has_ipv6_host { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let mut document = create_document(&nodes, listen_address, !arguments.no_tls);
    raise_kept_spares(&mut document, nodes.iter().map(|node| node.spares.len()).sum())?;
    apply_settings(&mut document, &arguments.settings)?;
    let text = document.to_string();
    let config = Config::parse_text(&text, &config_path)?;
    check_near_misses(&config, 0)?;

    write_certificates(&config, &flatten_lists(&arguments.tls_names))?;
    write_secrets(directory)?;
    write_file(&config_path, &text, FileMode::Public)?;

    let (config_path, secret_path) = (config_path.display(), directory.join(ADMIN_SECRET_PATH));
    println!("Wrote {config_path}.\n{}", describe_layout(&config.map));
    println!(
        "The admin key is {}; its secret is in {}.",
        config.load_admin_key()?.id,
        secret_path.display()
    );
    print_node_steps(&config, &config.nodes);
    println!("Then, once: barrow cluster format --config {config_path}");
    Ok(())
}

/// Tells the operator how to start `nodes`.
pub fn print_node_steps(config: &Config, nodes: &[NodeConfig]) {
    let tls_files =
        if config.tls.is_some() { ", tls/ca.crt, tls/nodes/NAME.{crt,key}" } else { "" };
    println!("\nNext, for each node NAME ({} to {}):", nodes[0].name, nodes[nodes.len() - 1].name);
    println!("  1. Copy to its /etc/barrow: {CONFIG_FILE_NAME}, secrets/{tls_files}");
    println!("  2. Start it: barrow server --config /etc/barrow/{CONFIG_FILE_NAME} --node NAME");
}
