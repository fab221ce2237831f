//! `barrow admin revoke-key`, and what `status` says about keys and configurations.

use anyhow::{Context, Result, ensure};
use barrow_admin::RevokeKey;
use barrow_protocol::reports::{ConfigurationDifference, ConfigurationStatus};
use clap::Args;

use super::AdminClient;
use super::output::escape_name;
use crate::ConfigArgument;

/// A longer list of nodes ends with a count.
const MAX_NAMED_NODES: usize = 24;

#[derive(Args)]
pub struct RevokeKeyArguments {
    /// The access key's id, which can never be used again
    #[arg(value_name = "ID", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key_id: String,
    /// Revoke the key even if neither this file nor a reachable node has it
    #[arg(long)]
    unknown_key: bool,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn revoke_key(arguments: RevokeKeyArguments) -> Result<()> {
    let RevokeKeyArguments { key_id, unknown_key, config } = arguments;
    let mut config = config.load_config()?;
    // A key cannot revoke itself, so the call's signature proves that an admin key remains.
    let is_in_file = config.remove_access_key(&key_id);
    ensure!(
        config.has_admin_key(),
        "{key_id} is the last admin key in {}; add another and reload the nodes first",
        config.path.display()
    );
    let call = RevokeKey { key_id, allows_unknown_key: unknown_key || is_in_file };
    AdminClient::new(&config)?
        .call_cluster(&call)
        .await
        .with_context(|| format!("cannot revoke {}", call.key_id))?;
    let next_step = if is_in_file { " Remove it from the configuration." } else { "" };
    println!("The key {} is revoked on every node.{next_step}", call.key_id);
    Ok(())
}

pub fn list_configuration_differences(status: &ConfigurationStatus) -> Vec<String> {
    let describe_difference = |ConfigurationDifference { section, node_groups }: &_| {
        let groups: Vec<_> = node_groups.iter().map(|nodes| format_node_list(nodes)).collect();
        format!("{section}: {}", groups.join(" differ from "))
    };
    status.differences.iter().map(describe_difference).collect()
}

pub fn list_configured_revoked_keys(status: &ConfigurationStatus) -> Vec<String> {
    let keys = status.revoked_keys.iter().filter(|key| !key.configured_on.is_empty());
    keys.map(|key| format!("{}: {}", escape_name(&key.id), format_node_list(&key.configured_on)))
        .collect()
}

fn format_node_list(nodes: &[String]) -> String {
    match nodes.split_at_checked(MAX_NAMED_NODES) {
        Some((named, others)) if !others.is_empty() => {
            format!("{} and {} more", named.join(", "), others.len())
        }
        _ => nodes.join(", "),
    }
}
