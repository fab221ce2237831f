//! `barrow cluster remove-node`: ends the membership of nodes that have been drained and stopped.

use anyhow::{Context, Result};
use barrow_admin::RemoveNodes;
use clap::Args;
use toml_edit::{DocumentMut, value};

use super::files::{FileMode, read_file, write_file};
use crate::ConfigArgument;
use crate::admin::AdminClient;

#[derive(Args)]
pub struct RemovalArguments {
    /// Nodes that have no members and are stopped. They can never return under these names
    #[arg(value_name = "NODE", required = true)]
    names: Vec<String>,
    #[command(flatten)]
    config: ConfigArgument,
}

/// Changes the file only once the cluster has agreed, so a repetition finishes an interrupted run.
pub async fn remove_nodes(RemovalArguments { names, config }: RemovalArguments) -> Result<()> {
    let config = config.load_config()?;
    let path = config.path.display();
    let mut document: DocumentMut = read_file(&config.path)?.parse()?;
    for name in &names {
        let node = config.map.find_node(name);
        let node = node.with_context(|| format!("{path} has no node named {name:?}"))?;
        document["nodes"][node.0 as usize]["removed"] = value(true);
    }
    AdminClient::new(&config)?.call_cluster(&RemoveNodes { names: names.clone() }).await?;
    write_file(&config.path, &document.to_string(), FileMode::Public)?;
    println!("Removed {}, and marked that in {path}.", names.join(", "));
    println!("Copy the file to the other nodes, and update the load balancers and Prometheus.");
    Ok(())
}
