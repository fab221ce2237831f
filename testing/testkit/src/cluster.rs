//! A running cluster, its clients, and faults of whole nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, ClientOptions, Credentials, Endpoint, Method, Request};
use barrow_config::{DiskDescription, NodeDescription};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::ports::PortReservation;
use crate::process::Process;
use crate::{ResourceUsage, wait_until};

/// If this environment variable is set, the directory with its logs and disks outlives the cluster.
const KEEP_DIRECTORY_VARIABLE: &str = "BARROW_KEEP_CLUSTER";
const INITIAL_BACKOFF: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct Node {
    pub name: String,
    /// The URL of the S3 API.
    pub endpoint: String,
    pub disks: Vec<Disk>,
    pub spares: Vec<Disk>,
    pub log_path: PathBuf,
    /// The program and arguments that [`Cluster::start_node`] runs.
    pub command: Vec<String>,
}

impl Node {
    pub(crate) fn new(index: usize, description: NodeDescription, directory: &Path) -> Self {
        let NodeDescription { name, endpoint, command, disks, spares, .. } = description;
        let build_disk = |DiskDescription { id, path }| Disk { id, path, node_index: index };
        let [disks, spares] =
            [disks, spares].map(|list| list.into_iter().map(build_disk).collect());
        let log_path = directory.join(format!("node{index}/server.log"));
        Self { name, endpoint, disks, spares, log_path, command }
    }

    pub fn get_endpoint(&self) -> Endpoint {
        self.endpoint.parse().expect("cluster.json has valid endpoints")
    }

    pub fn read_log(&self) -> Result<String> {
        fs::read_to_string(&self.log_path)
            .with_context(|| format!("cannot read {:?}", self.log_path))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disk {
    pub id: String,
    pub path: PathBuf,
    /// Index into [`Cluster::nodes`].
    pub node_index: usize,
}

/// Node processes on loopback. Methods name a node by its index in `nodes`.
pub struct Cluster {
    pub nodes: Vec<Node>,
    /// The administrator's key.
    pub credentials: Credentials,
    pub config_path: PathBuf,
    /// The authority that signed the nodes' certificates, if they serve HTTPS.
    pub ca_certificate: Option<PathBuf>,
    pub(crate) trusted_proxies: Vec<barrow_config::Network>,
    /// The executable that runs the commands.
    pub binary: PathBuf,
    // Fields drop in order: the processes end before their directory and ports are released.
    pub(crate) _launcher: Process,
    pub(crate) processes: Vec<Mutex<Process>>,
    pub(crate) directory: TempDir,
    pub(crate) ports: Vec<PortReservation>,
}

impl Cluster {
    /// Returns a directory for the caller's own files, which is removed with the cluster.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the options of a stock client that uses the nodes at `node_indexes` in turn.
    pub fn get_client_options(
        &self,
        node_indexes: impl IntoIterator<Item = usize>,
    ) -> ClientOptions {
        let endpoints = node_indexes.into_iter().map(|index| self.nodes[index].get_endpoint());
        let options = ClientOptions::new(endpoints.collect(), self.credentials.clone());
        ClientOptions {
            ca_certificate: self.ca_certificate.clone(),
            trusted_proxies: self.trusted_proxies.clone(),
            ..options
        }
    }

    /// Returns a client with 3 attempts that uses the nodes that are running now.
    pub fn create_client(&self) -> Client {
        let options = self.get_client_options(self.list_running_nodes());
        Client::new(ClientOptions { initial_backoff: INITIAL_BACKOFF, ..options })
            .expect("at least one node is running")
    }

    /// Returns a client of one node that never retries.
    pub fn create_node_client(&self, index: usize) -> Client {
        Client::new(ClientOptions { max_attempts: 1, ..self.get_client_options([index]) })
            .expect("the cluster's client options are valid")
    }

    /// Returns the nodes whose process exists, paused ones included.
    pub fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.is_node_running(index)).collect()
    }

    pub fn is_node_running(&self, index: usize) -> bool {
        !self.processes[index].lock().has_exited()
    }

    pub fn get_resource_usage(&self, index: usize) -> Result<ResourceUsage> {
        self.processes[index].lock().get_resource_usage()
    }

    pub fn get_process_id(&self, index: usize) -> i32 {
        self.processes[index].lock().pid
    }

    pub fn send_signal(&self, index: usize, signal: Signal) {
        self.processes[index].lock().send_signal(signal);
    }

    /// Returns once the node can neither read a request nor change a file.
    pub fn pause_node(&self, index: usize) {
        self.processes[index].lock().pause();
    }

    pub fn resume_node(&self, index: usize) {
        self.send_signal(index, Signal::CONT);
    }

    /// Sends SIGKILL and waits until the process has exited.
    pub async fn kill_node(&self, index: usize) -> Result<()> {
        self.end_node(index, Signal::KILL).await
    }

    pub async fn kill_nodes(&self, indexes: impl IntoIterator<Item = usize>) -> Result<()> {
        try_join_all(indexes.into_iter().map(|index| self.kill_node(index))).await.map(drop)
    }

    /// Sends SIGTERM and waits until the node has drained and exited.
    pub async fn stop_node(&self, index: usize) -> Result<()> {
        self.end_node(index, Signal::TERM).await
    }

    /// Starts a node that has exited, and waits until it answers HTTP. Its disks may still be
    /// catching up; see [`Self::wait_until_healthy`].
    pub async fn start_node(&self, index: usize) -> Result<()> {
        let node = &self.nodes[index];
        ensure!(!self.is_node_running(index), "{} is already running", node.name);
        let mut command = Command::new(&node.command[0]);
        let process = Process::spawn(command.args(&node.command[1..]), &node.log_path)?;
        *self.processes[index].lock() = process;

        let client = self.create_node_client(index);
        let request = Request::new(Method::GET, "/_barrow/health");
        wait_until(&format!("{} answers", node.name), || async {
            Ok(!self.is_node_running(index) || client.send_once(&request).await.map(|_| true)?)
        })
        .await?;
        ensure!(self.is_node_running(index), "{} exited:\n{}", node.name, node.read_log()?);
        Ok(())
    }

    pub async fn start_nodes(&self, indexes: impl IntoIterator<Item = usize>) -> Result<()> {
        try_join_all(indexes.into_iter().map(|index| self.start_node(index))).await.map(drop)
    }

    /// Kills the nodes, empties all their disks and starts them again.
    pub async fn wipe_nodes(&self, indexes: impl IntoIterator<Item = usize> + Clone) -> Result<()> {
        self.kill_nodes(indexes.clone()).await?;
        let mut disks = indexes.clone().into_iter().flat_map(|index| &self.nodes[index].disks);
        disks.try_for_each(Disk::wipe_files)?;
        self.start_nodes(indexes).await
    }

    /// Returns the files with `extension`, in the order of the disks.
    pub fn find_files(&self, extension: &str) -> Vec<PathBuf> {
        self.list_disks().into_iter().flat_map(|disk| disk.find_files(extension)).collect()
    }

    async fn end_node(&self, index: usize, signal: Signal) -> Result<()> {
        self.send_signal(index, signal);
        let description = format!("{} exits", self.nodes[index].name);
        wait_until(&description, || async { Ok(!self.is_node_running(index)) }).await
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.send_signal(index, Signal::KILL));
        // A panic ends only one task of a debug build, but the whole process of a release build.
        let mut has_panicked = false;
        for node in &self.nodes {
            let log = node.read_log().unwrap_or_default();
            for line in log.lines().skip_while(|line| !line.contains("panicked at")).take(4) {
                eprintln!("{}: {line}", node.name);
                has_panicked = true;
            }
        }
        if std::env::var_os(KEEP_DIRECTORY_VARIABLE).is_some() {
            self.directory.disable_cleanup(true);
            eprintln!("kept the cluster's directory {:?}", self.directory.path());
        }
        assert!(!has_panicked || std::thread::panicking(), "a node has panicked");
    }
}
