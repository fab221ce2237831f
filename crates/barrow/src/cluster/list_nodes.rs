//! `barrow cluster list-nodes`: lets scripts follow expansions and changed addresses.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use clap::Args;

use super::name_list::{NameList, flatten_lists, parse_name_list};
use crate::ConfigArgument;

#[derive(Args)]
pub struct ListArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Names of nodes to omit, such as those that are down
    #[arg(long, env = "BARROW_SKIP_NODES", value_name = "LIST", value_parser = parse_name_list)]
    skip: Vec<NameList>,
}

pub fn print_nodes(arguments: ListArguments) -> Result<()> {
    let (config, skipped) = (arguments.config.load_config()?, flatten_lists(&arguments.skip));
    for name in &skipped {
        let path = config.path.display();
        ensure!(config.map.find_node(name).is_some(), "--skip: {path} has no node {name:?}");
    }
    for node in config.list_present_entries().filter(|node| !skipped.contains(&&*node.name)) {
        writeln!(io::stdout(), "{} {}", node.name, node.host)?;
    }
    Ok(())
}
