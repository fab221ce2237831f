//! Loads the access keys, and again at each SIGHUP.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use barrow_config::{AccessKey, Config};
use barrow_node::Node;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

type AccessKeys = watch::Receiver<Vec<AccessKey>>;

pub fn watch_access_keys(config: &Config) -> Result<AccessKeys> {
    let (sender, receiver) = watch::channel(config.load_access_keys()?);
    let mut hangups = signal(SignalKind::hangup())?;
    let path = config.path.clone();
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            let result = reload_access_keys(path.clone()).await;
            metrics::gauge!("barrow_config_reload_failed").set(u8::from(result.is_err()));
            match result {
                Ok(keys) => {
                    let key_count = keys.len();
                    sender.send_replace(keys);
                    tracing::info!(key_count, "reloaded the access keys");
                }
                Err(error) => tracing::error!(%error, "kept the previous access keys"),
            }
        }
    });
    Ok(receiver)
}

/// Keeps `node` informed of what this node runs with: `config`, and the latest `access_keys`.
pub fn publish_config_summary(
    config: &Config,
    mut access_keys: AccessKeys,
    node: &Arc<Node>,
) -> Result<()> {
    let (cluster_secret, config, node) =
        (config.load_cluster_secret()?, config.clone(), node.clone());
    tokio::spawn(async move {
        access_keys.mark_changed();
        while access_keys.changed().await.is_ok() {
            let summary = config.create_summary(&access_keys.borrow_and_update(), &cluster_secret);
            *node.config_summary.lock() = summary;
        }
    });
    Ok(())
}

async fn reload_access_keys(path: PathBuf) -> Result<Vec<AccessKey>> {
    Ok(tokio::task::spawn_blocking(move || Config::load_file(&path)?.load_access_keys()).await??)
}
