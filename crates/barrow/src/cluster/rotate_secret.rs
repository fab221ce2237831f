//! `barrow cluster rotate-secret`: replaces the cluster secret in two steps, between which every
//! node has both secrets.

use anyhow::{Context, Result, ensure};
use barrow_admin::calls::{GetLayout, GetNodeReport};
use barrow_admin::{EncryptKeys, GetSecretDigests};
use barrow_config::{ClusterSecrets, Config};
use clap::Args;
use futures::future::join_all;

use super::files::{FileMode, generate_secret, has_generated_form, write_file};
use crate::ConfigArgument;
use crate::admin::AdminClient;

#[derive(Args)]
#[command(after_help = "Run it without and then with --finish. After each run, copy the file of \
                        cluster.secret to every node and send SIGHUP, in any order.")]
pub struct RotationArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Remove the old secret, if every node has the new one
    #[arg(long)]
    finish: bool,
    /// Finish although nodes do not answer. They then need the file and a restart
    #[arg(long, requires = "finish")]
    skip_unreachable: bool,
}

pub async fn run_rotation(arguments: RotationArguments) -> Result<()> {
    let config = arguments.config.load_config()?;
    let path = config.get_cluster_secret_path().context(
        "cluster.secret is an environment variable; append an empty line and the new secret to \
         it, restart each node in turn, and do that again with only the new secret",
    )?;
    let mut secrets = config.load_cluster_secrets()?;
    let next_step = if arguments.finish {
        secrets = secrets.next.context("no rotation has begun; run it without --finish")?.into();
        check_nodes(&config, &secrets, arguments.skip_unreachable).await?;
        let encryption = AdminClient::new(&config)?.call_cluster(&EncryptKeys).await;
        encryption.context("the created access keys still need the old secret")?;
        "has only the new secret. Copy it to each node and reload the node."
    } else {
        ensure!(
            has_generated_form(secrets.next.get_or_insert_with(generate_secret)),
            "{} has a second secret that this command has not generated; remove the text after its \
             empty line, or copy the file to each node and continue with --finish",
            path.display()
        );
        "has the old and a new secret. Copy it to each node and reload the node.\n\
         Then repeat this command with --finish."
    };
    write_file(path, &secrets.to_file_text(), FileMode::Secret)?;
    println!("{} {next_step}", path.display());
    Ok(())
}

/// Fails unless each node of the cluster runs with one of `secrets`.
async fn check_nodes(
    config: &Config,
    secrets: &ClusterSecrets,
    skips_unreachable: bool,
) -> Result<()> {
    let client = AdminClient::new(config)?;
    check_node_list(&client, config).await?;
    let (client, expected) = (&client, &secrets.compute_digests());
    let find_problem = |node| async move {
        match client.call_node(node, &GetSecretDigests).await {
            Ok(digests) if !digests.is_disjoint(expected) => None,
            Ok(_) => {
                Some(format!("{}: it has not loaded the new secret", config.get_node(node).name))
            }
            // A node that only refuses this call is not unreachable.
            Err(error) if client.call_node(node, &GetNodeReport).await.is_ok() => {
                Some(format!("{error:#}"))
            }
            Err(error) => {
                (!skips_unreachable).then(|| format!("{error:#} (--skip-unreachable omits it)"))
            }
        }
    };
    let problems = join_all(client.list_nodes().map(find_problem)).await;
    let problems: Vec<_> = problems.into_iter().flatten().collect();
    ensure!(problems.is_empty(), "the old secret is still needed:\n  {}", problems.join("\n  "));
    Ok(())
}

/// Fails unless `config` has every node of the cluster.
pub(super) async fn check_node_list(client: &AdminClient, config: &Config) -> Result<()> {
    let layout = client.call_cluster(&GetLayout).await?;
    ensure!(
        layout.map.list_nodes().len() <= config.nodes.len(),
        "{} lacks nodes of the cluster; use the file of its last expansion",
        config.path.display()
    );
    Ok(())
}
