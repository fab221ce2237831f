//! Starting a cluster with `barrow cluster up`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use barrow_client::Credentials;
use barrow_config::{ClusterDescription, Config, NodeDescription};
use parking_lot::Mutex;

use crate::ports::reserve_ports;
use crate::process::Process;
use crate::{Cluster, Node, wait_until};

pub(crate) const PORTS_PER_NODE: usize = 2;

/// The shape and settings of a [`Cluster`]. The default is 12 nodes with one disk each.
#[derive(Clone, Debug)]
pub struct ClusterBuilder {
    binary: PathBuf,
    parent_directory: PathBuf,
    node_count: usize,
    disks_per_node: usize,
    settings: BTreeMap<String, String>,
    extra_arguments: Vec<String>,
}

impl ClusterBuilder {
    /// Describes a cluster of the `barrow` executable at `binary`.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            parent_directory: std::env::temp_dir(),
            node_count: 12,
            disks_per_node: 1,
            settings: BTreeMap::new(),
            extra_arguments: Vec::new(),
        }
    }

    pub fn with_nodes(self, node_count: usize) -> Self {
        Self { node_count, ..self }
    }

    pub fn with_disks_per_node(self, disks_per_node: usize) -> Self {
        Self { disks_per_node, ..self }
    }

    /// Overrides a configuration key, as `--set KEY=VALUE` does.
    pub fn with_setting(mut self, key: &str, value: impl ToString) -> Self {
        self.settings.insert(key.to_owned(), value.to_string());
        self
    }

    /// Passes another argument to `barrow cluster up`.
    pub fn with_argument(mut self, argument: &str) -> Self {
        self.extra_arguments.push(argument.to_owned());
        self
    }

    /// Sets where the cluster's temporary directory is created.
    pub fn with_parent_directory(self, directory: impl Into<PathBuf>) -> Self {
        Self { parent_directory: directory.into(), ..self }
    }

    /// Returns once the cluster accepts writes.
    pub async fn start(self) -> Result<Cluster> {
        let directory = tempfile::Builder::new()
            .prefix("barrow-cluster-")
            .tempdir_in(&self.parent_directory)
            .with_context(|| format!("cannot create a directory in {:?}", self.parent_directory))?;
        let ports = reserve_ports(PORTS_PER_NODE * self.node_count)?;
        let cluster_directory = directory.path().join("cluster");
        let mut command = Command::new(&self.binary);
        command
            .args(["cluster", "up", "--dir"])
            .arg(&cluster_directory)
            .arg(format!("--nodes={}", self.node_count))
            .arg(format!("--disks-per-node={}", self.disks_per_node))
            .arg(format!("--base-port={}", ports.base_port))
            .args(self.settings.iter().map(|(key, value)| format!("--set={key}={value}")))
            .args(&self.extra_arguments);
        let log_path = directory.path().join("launcher.log");
        let launcher = Process::spawn(&mut command, &log_path)?;

        let description_path = cluster_directory.join(ClusterDescription::FILE_NAME);
        let is_settled = || async { Ok(description_path.exists() || launcher.has_exited()) };
        let outcome = wait_until("the cluster accepts writes", is_settled).await;
        let log = fs::read_to_string(log_path)?;
        outcome.with_context(|| format!("{command:?} printed:\n{log}"))?;
        ensure!(!launcher.has_exited(), "{command:?} failed:\n{log}");

        let ClusterDescription { config, access_key, secret_key, ca_certificate, nodes } =
            serde_json::from_slice(&fs::read(description_path)?)?;
        let open_process =
            |node: &NodeDescription| Process::from_pid(node.pid as i32).map(Mutex::new);
        let build_node = |(index, node)| Node::new(index, node, &cluster_directory);
        Ok(Cluster {
            processes: nodes.iter().map(open_process).collect::<Result<_>>()?,
            nodes: nodes.into_iter().enumerate().map(build_node).collect(),
            credentials: Credentials { access_key, secret_key, region: "us-east-1".to_owned() },
            trusted_proxies: Config::load_file(&config)?.s3.trusted_proxies,
            config_path: config,
            ca_certificate,
            binary: self.binary,
            _launcher: launcher,
            directory,
            ports: vec![ports],
        })
    }
}
