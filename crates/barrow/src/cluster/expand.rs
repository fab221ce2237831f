//! `barrow cluster expand`: adds nodes to the configuration. They join by themselves once they run.

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use barrow_admin::calls::{GetLayout, Layout};
use barrow_config::{ClusterDescription, Config, NodeConfig};
use barrow_types::NodeId;
use clap::Args;
use tokio::time::{Instant, sleep};
use toml_edit::DocumentMut;

use super::check::{check_extension, check_near_misses};
use super::document::{append_nodes, append_set_expansions, append_spares, raise_kept_spares};
use super::files::{FileMode, read_file, write_file};
use super::init::print_node_steps;
use super::nodes::NodeArguments;
use super::tls_files::add_certificates;
use super::tolerance::{check_tolerance, describe_layout};
use crate::ConfigArgument;
use crate::admin::AdminClient;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
#[command(
    after_help = "The added disks form sets of 12 among themselves, so they need as many nodes and \
                        racks as an existing set spans. Repeat the command to wait for \
                        an expansion that has not finished.\n\n\
                        barrow cluster expand --hosts 'store{49..60}' --disks '/mnt/disk{1..12}' --hosts-per-rack 3\n\n\
                        With --as-spares, any number of nodes can join:\n\n\
                        barrow cluster expand --hosts store49 --disks '/mnt/disk{1..12}' --rack rack1 --as-spares\n\n\
                        While `barrow cluster up` runs, it starts the nodes, and --hosts only names them:\n\n\
                        barrow cluster expand --hosts 'node{12..23}' --disks disk0"
)]
pub struct ExpandArguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    nodes: NodeArguments,
    /// Add all disks as spares, which forms no set and so works with any number of nodes. Hosts that
    /// are in the cluster get the disks in addition to theirs, and `create-sets` keeps those as spares
    #[arg(long)]
    as_spares: bool,
    /// Add the nodes even if the loss of one node or rack then costs a set more disks than now
    #[arg(long)]
    accept_lower_tolerance: bool,
    /// How long to wait for the nodes to join. They keep trying after that
    #[arg(long, value_name = "DURATION", default_value = "2m")]
    timeout: humantime::Duration,
}

pub async fn run_expansion(arguments: ExpandArguments) -> Result<()> {
    let mut config = arguments.config.load_config()?;
    let layout = AdminClient::new(&config)?.call_cluster(&GetLayout).await?;
    check_extension(&config, &layout.map)?;
    let is_local = config.path.with_file_name(ClusterDescription::FILE_NAME).exists();
    let build_nodes = |existing_nodes: &[NodeConfig]| match is_local {
        true => arguments.nodes.build_local_nodes(existing_nodes),
        false => arguments.nodes.build_nodes(existing_nodes),
    };
    let mut nodes = build_nodes(&config.nodes)?;
    // The disks of --as-spares on added nodes are meant for new sets.
    let kept_spare_count = nodes.iter().map(|node| node.spares.len()).sum();
    if arguments.as_spares {
        for node in &mut nodes {
            node.spares =
                [std::mem::take(&mut node.disks), std::mem::take(&mut node.spares)].concat();
        }
        if extend_existing_nodes(&config, &nodes)? {
            return Ok(());
        }
    }

    if is_last_expansion(&config, &nodes) {
        // The numbers of racks continue after those of the earlier nodes.
        let (earlier, added) = config.nodes.split_at(config.nodes.len() - nodes.len());
        check_repetition(&config, added, &build_nodes(earlier)?)?;
    } else {
        check_racks(&config, &nodes, arguments.as_spares)?;
        check_settled(&config, &layout)?;
        nodes.iter_mut().for_each(|node| node.expansion = layout.map.get_next_expansion());
        config = extend_config(
            &config,
            &nodes,
            kept_spare_count,
            is_local,
            arguments.accept_lower_tolerance,
        )?;
        println!("Added {} nodes to {}.", nodes.len(), config.path.display());
        println!("{}", describe_layout(&config.map));
        if !is_local {
            print_node_steps(&config, &nodes);
            println!("They join once all of them run. Repeat this command to wait for that.");
            return Ok(());
        }
    }
    let first_node = NodeId((config.nodes.len() - nodes.len()) as u32);
    wait_for_join(&config, first_node, *arguments.timeout).await?;
    match arguments.as_spares {
        true => println!(
            "The nodes have joined as spares. `barrow admin create-sets` forms sets from them."
        ),
        false => println!("The nodes have joined, and their sets take new masters."),
    }
    Ok(())
}

/// If the cluster has all of `nodes`, adds the spares that they lack. Returns whether there were any.
fn extend_existing_nodes(config: &Config, nodes: &[NodeConfig]) -> Result<bool> {
    let mut document: DocumentMut = read_file(&config.path)?.parse()?;
    let mut added_count = 0;
    for node in nodes {
        let Some(id) = config.map.find_node(&node.name) else { return Ok(false) };
        let existing = config.get_node(id);
        ensure!(!existing.removed, "{} has been removed; choose another name", node.name);
        let is_new = |path: &&PathBuf| {
            let path = config.path.with_file_name("").join(path);
            existing.list_directories().all(|directory| *directory != path)
        };
        let paths = Vec::from_iter(node.spares.iter().filter(is_new));
        added_count += paths.len();
        append_spares(
            &mut document,
            id.0 as usize,
            paths.iter().map(|path| path.display().to_string()),
        );
    }
    if added_count > 0 {
        raise_kept_spares(&mut document, added_count)?;
        let text = document.to_string();
        check_near_misses(&Config::parse_text(&text, &config.path)?, config.nodes.len())?;
        write_file(&config.path, &text, FileMode::Public)?;
        println!("Added {added_count} spares to {}.", config.path.display());
        println!("Copy it to all nodes, and restart them one at a time.");
    }
    Ok(added_count > 0)
}

/// Returns whether an earlier run has already added `nodes` to `config`.
fn is_last_expansion(config: &Config, nodes: &[NodeConfig]) -> bool {
    let number = config.epochs.len() as u32 - 1;
    let added = config.get_expansion(number).list_layouts().into_iter();
    let requested = nodes.iter().map(|node| (node.name.clone(), node.disks.len()));
    number > 0 && added.map(|layout| (layout.name, layout.disk_count)).eq(requested)
}

/// Fails if a node of `requested_nodes` has another rack than its entry in `added_nodes`. The rack cannot
/// be changed once the node has joined.
fn check_repetition(
    config: &Config,
    added_nodes: &[NodeConfig],
    requested_nodes: &[NodeConfig],
) -> Result<()> {
    for (stored, requested) in added_nodes.iter().zip(requested_nodes) {
        let describe_rack = |node: &NodeConfig| node.rack.clone().unwrap_or("none".to_owned());
        ensure!(
            requested.rack.is_none() || requested.rack == stored.rack,
            "{} has the rack {} in {}, and this command gives it {}. Unless the node has started, \
             correct its `rack` in that file, and copy the file to the nodes again",
            stored.name,
            describe_rack(stored),
            config.path.display(),
            describe_rack(requested)
        );
    }
    Ok(())
}

/// Fails if nodes of spares have no rack, although the cluster has racks. They would count as a rack of
/// their own, and no set of theirs lets [`check_tolerance`] see that.
fn check_racks(config: &Config, nodes: &[NodeConfig], has_only_spares: bool) -> Result<()> {
    let has_racks = config.list_present_entries().any(|node| node.rack.is_some());
    ensure!(
        !has_only_spares || !has_racks || nodes.iter().all(|node| node.rack.is_some()),
        "the cluster has racks, so name the rack of the added nodes with --rack; the loss of that \
         rack could otherwise stop writes"
    );
    Ok(())
}

fn has_joined(config: &Config, layout: &Layout) -> bool {
    layout.map.epoch >= config.map.epoch && layout.active_set_count >= config.map.list_sets().len()
}

/// Fails unless `config` has exactly the cluster's nodes, and all of them have joined.
fn check_settled(config: &Config, layout: &Layout) -> Result<()> {
    let path = config.path.display();
    ensure!(
        layout.map.list_nodes().len() <= config.nodes.len(),
        "{path} has {} nodes, but the cluster has grown to {}; use the file of its last expansion",
        config.nodes.len(),
        layout.map.list_nodes().len()
    );
    ensure!(
        has_joined(config, layout),
        "the nodes of expansion {} in {path} have not joined; `barrow cluster expand` with their \
         --hosts and --disks shows why",
        config.epochs.len() - 1
    );
    ensure!(
        layout.pending_set_count == 0,
        "the cluster is creating sets; wait with `barrow admin create-sets --wait`, or end that with --cancel"
    );
    Ok(())
}

/// Writes the configuration file last, so that an interrupted run has added nothing.
fn extend_config(
    config: &Config,
    nodes: &[NodeConfig],
    kept_spare_count: usize,
    is_local: bool,
    accepts_lower_tolerance: bool,
) -> Result<Config> {
    let mut document: DocumentMut = read_file(&config.path)?.parse()?;
    append_nodes(&mut document, nodes);
    append_set_expansions(&mut document, config.map.get_next_expansion()..nodes[0].expansion);
    raise_kept_spares(&mut document, kept_spare_count)?;
    let text = document.to_string();
    let extended = Config::parse_text(&text, &config.path)?;
    check_near_misses(&extended, config.nodes.len())?;
    if !accepts_lower_tolerance {
        check_tolerance(&config.map, &extended.map)?;
    }
    for NodeConfig { host, s3_port, rpc_port, .. } in nodes.iter().filter(|_| is_local) {
        for port in [*s3_port, *rpc_port] {
            TcpListener::bind((host.as_str(), port))
                .with_context(|| format!("cannot use port {port}; choose another --base-port"))?;
        }
    }
    add_certificates(&extended, nodes)?;
    write_file(&config.path, &text, FileMode::Public)?;
    Ok(extended)
}

async fn wait_for_join(config: &Config, first_node: NodeId, timeout: Duration) -> Result<()> {
    let (client, deadline) = (AdminClient::new(config)?, Instant::now() + timeout);
    loop {
        let layout = client.call_cluster(&GetLayout).await?;
        check_extension(config, &layout.map)?;
        if has_joined(config, &layout) {
            return Ok(());
        } else if Instant::now() >= deadline {
            let reason = match client.call_node(first_node, &GetLayout).await {
                Ok(layout) => layout.join_error.unwrap_or("they are still joining".to_owned()),
                Err(error) => format!("{error:#}"),
            };
            bail!("the nodes have not joined after {timeout:?}: {reason}");
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::path::Path;

    use clap::Parser;

    use super::*;
    use crate::cluster::document::create_document;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        nodes: NodeArguments,
    }

    fn build_nodes(options: &str, existing_nodes: &[NodeConfig]) -> Vec<NodeConfig> {
        let command = Command::parse_from(["expand"].into_iter().chain(options.split(' ')));
        command.nodes.build_nodes(existing_nodes).unwrap()
    }

    fn create_config(options: &str) -> Config {
        let nodes = build_nodes(&format!("--hosts store{{1..12}} --disks /mnt/a{options}"), &[]);
        let document = create_document(&nodes, Ipv4Addr::LOCALHOST.into(), false);
        Config::parse_text(&document.to_string(), Path::new("/site/cluster.toml")).unwrap()
    }

    #[test]
    fn nodes_of_spares_need_a_rack_if_the_cluster_has_racks() {
        for (cluster_options, options, is_accepted) in [
            ("", "", true),
            (" --hosts-per-rack 3", "", false),
            (" --hosts-per-rack 3", " --rack rack1", true),
        ] {
            let config = create_config(cluster_options);
            let nodes =
                build_nodes(&format!("--hosts store13 --disks /mnt/a{options}"), &config.nodes);
            assert_eq!(check_racks(&config, &nodes, true).is_ok(), is_accepted, "{options}");
        }
    }

    #[test]
    fn repetition_with_another_rack_is_refused() {
        let config = create_config(" --hosts-per-rack 3");
        let build = |options| {
            build_nodes(&format!("--hosts store13 --disks /mnt/a{options}"), &config.nodes)
        };
        for (options, is_accepted) in [
            (" --rack rack5", true),
            (" --hosts-per-rack 1", true),
            ("", true),
            (" --rack rack1", false),
        ] {
            let result = check_repetition(&config, &build(" --rack rack5"), &build(options));
            assert_eq!(result.is_ok(), is_accepted, "{options}");
        }
    }
}
