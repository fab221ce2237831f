//! HAProxy in front of a cluster, with the configuration that `barrow cluster haproxy` prints.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use barrow_client::Endpoint;
use tokio::net::TcpStream;

use crate::ports::{PortReservation, reserve_ports};
use crate::process::Process;
use crate::{Cluster, wait_until};

/// Dropping it ends the process.
pub struct LoadBalancer {
    pub endpoint: Endpoint,
    _process: Process,
    _ports: PortReservation,
}

impl LoadBalancer {
    /// Starts `haproxy` from `PATH` for a cluster that serves plain HTTP.
    pub async fn start(cluster: &Cluster) -> Result<Self> {
        let ports = reserve_ports(1)?;
        let address = format!("127.0.0.1:{}", ports.base_port);
        let arguments = ["cluster", "haproxy", "--instance=0", "--bind", &address];
        let config_path = cluster.get_directory().join("haproxy.cfg");
        fs::write(&config_path, cluster.run_command(&arguments).await?)?;
        let log_path = config_path.with_extension("log");
        let process = Process::spawn(Command::new("haproxy").arg("-f").arg(config_path), &log_path)
            .context("HAProxy must be installed")?;
        let is_settled =
            || async { Ok(process.has_exited() || TcpStream::connect(&address).await.is_ok()) };
        wait_until("HAProxy listens", is_settled).await?;
        ensure!(!process.has_exited(), "HAProxy exited:\n{}", fs::read_to_string(log_path)?);
        Ok(Self {
            endpoint: format!("http://{address}").parse()?,
            _process: process,
            _ports: ports,
        })
    }
}
