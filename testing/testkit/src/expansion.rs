//! Adding nodes with `barrow cluster expand`.

use std::fs;

use anyhow::{Result, ensure};
use barrow_config::{ClusterDescription, Config};

use crate::builder::PORTS_PER_NODE;
use crate::ports::reserve_ports;
use crate::process::Process;
use crate::{Cluster, Node, wait_until};

impl Cluster {
    /// Adds `node_count` nodes like the first, and returns once their sets take keys.
    pub async fn expand_cluster(&mut self, node_count: usize) -> Result<()> {
        self.expand_cluster_with(node_count, &[]).await
    }

    /// Like [`Self::expand_cluster`], with further `options` of the command.
    pub async fn expand_cluster_with(&mut self, node_count: usize, options: &[&str]) -> Result<()> {
        let arguments = self.start_expansion_with(node_count, options).await?;
        self.run_command(&arguments.iter().map(String::as_str).collect::<Vec<_>>()).await.map(drop)
    }

    /// Returns once the processes of the added nodes exist, with the command that waits for them.
    pub async fn start_expansion(&mut self, node_count: usize) -> Result<Vec<String>> {
        self.start_expansion_with(node_count, &[]).await
    }

    /// Adds one node whose disks are all spares, and returns once it has joined.
    pub async fn add_spare_node(&mut self) -> Result<()> {
        self.expand_cluster_with(1, &["--as-spares"]).await
    }

    async fn start_expansion_with(
        &mut self,
        node_count: usize,
        options: &[&str],
    ) -> Result<Vec<String>> {
        let (first_index, total_count) = (self.nodes.len(), self.nodes.len() + node_count);
        let ports = reserve_ports(PORTS_PER_NODE * node_count)?;
        let mut arguments = vec![
            "cluster".to_owned(),
            "expand".to_owned(),
            format!("--hosts=node{{{first_index}..{}}}", total_count - 1),
            format!("--disks=disk{{0..{}}}", self.nodes[0].disks.len() - 1),
            format!("--base-port={}", ports.base_port),
        ];
        arguments.extend(options.iter().map(ToString::to_string));
        self.ports.push(ports);
        let command: Vec<_> =
            arguments.iter().map(String::as_str).chain(["--timeout=0s"]).collect();
        let output = self.try_command(&command).await?;
        let is_added = Config::load_file(&self.config_path)?.nodes.len() == total_count;
        ensure!(is_added, "barrow cluster expand failed: {output:?}");

        let path = self.config_path.with_file_name(ClusterDescription::FILE_NAME);
        let read_nodes = || -> Result<_> {
            Ok(serde_json::from_slice::<ClusterDescription>(&fs::read(&path)?)?.nodes)
        };
        wait_until("the nodes run", || async { Ok(read_nodes()?.len() == total_count) }).await?;
        for (index, node) in read_nodes()?.into_iter().enumerate().skip(first_index) {
            self.processes.push(Process::from_pid(node.pid as i32)?.into());
            self.nodes.push(Node::new(index, node, &path.with_file_name("")));
        }
        Ok(arguments)
    }
}
