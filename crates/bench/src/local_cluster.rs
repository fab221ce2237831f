//! What the demo and the scenarios need to run a cluster of this executable and to clean it up.

use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use barrow_testkit::ClusterBuilder;
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};

#[derive(Args, Debug)]
pub(crate) struct LocalClusterArguments {
    /// Where to create the cluster's temporary directory [default: $TMPDIR or /tmp]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Override a configuration key of the cluster
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_setting)]
    settings: Vec<(String, String)>,
}

fn parse_setting(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

impl LocalClusterArguments {
    /// Returns the command-line arguments that parse to `self`.
    pub fn list_arguments(&self) -> impl Iterator<Item = OsString> {
        let directory = self.dir.iter().flat_map(|path| ["--dir".into(), path.into()]);
        let settings = self.settings.iter().map(|(key, value)| format!("--set={key}={value}"));
        directory.chain(settings.map(OsString::from))
    }

    /// Describes a cluster with default settings, except that it accepts scaled-down parts.
    pub fn configure_cluster(&self) -> Result<ClusterBuilder> {
        self.configure_cluster_with(|builder| builder)
    }

    /// As [`Self::configure_cluster`]. `--set` overrides the settings that `configure` adds.
    pub fn configure_cluster_with(
        &self,
        configure: impl FnOnce(ClusterBuilder) -> ClusterBuilder,
    ) -> Result<ClusterBuilder> {
        let builder = ClusterBuilder::new(std::env::current_exe()?)
            .with_parent_directory(self.dir.clone().unwrap_or_else(std::env::temp_dir))
            .with_setting("s3.min_part_size", "64KiB");
        Ok(self
            .settings
            .iter()
            .fold(configure(builder), |builder, (key, value)| builder.with_setting(key, value)))
    }
}

pub(crate) async fn wait_for_interrupt() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = tokio::signal::ctrl_c() => Ok(result?),
        _ = terminate.recv() => Ok(()),
    }
}

/// Drops `task` on SIGINT or SIGTERM, so that its destructors remove the cluster.
pub(crate) async fn run_until_interrupt<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        result = wait_for_interrupt() => result.and(Err(anyhow!("interrupted"))),
        result = task => result,
    }
}
