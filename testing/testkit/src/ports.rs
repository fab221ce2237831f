//! Reservation of consecutive loopback ports across processes.
//!
//! A probe alone is not enough, because the ports of a killed node look free until it restarts. So
//! each block of ports has an abstract Unix socket, which stays bound for the life of the cluster.

use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use anyhow::{Context, Result, ensure};
use tokio::net::TcpSocket;

/// Below the ephemeral ports, so that no outgoing connection takes one. Linux starts those at 32768,
/// but many hosts lower that limit.
const PORTS: Range<usize> = 4096..8960;
const BLOCK_SIZE: usize = 32;
const MAX_ATTEMPTS: usize = 1000;

pub(crate) struct PortReservation {
    pub base_port: u16,
    _locks: Vec<UnixListener>,
}

pub(crate) fn reserve_ports(port_count: usize) -> Result<PortReservation> {
    ensure!(port_count <= PORTS.len(), "{port_count} ports do not fit in {PORTS:?}");
    let lock_block = |port: usize| {
        let address = SocketAddr::from_abstract_name(format!("barrow-ports-{port}")).ok()?;
        UnixListener::bind_addr(&address).ok()
    };
    let is_free = |port: usize| probe_port(port as u16).is_ok();
    let try_random_range = |_| {
        let start = fastrand::usize(PORTS.start..=PORTS.end - port_count) / BLOCK_SIZE * BLOCK_SIZE;
        let mut ports = start..start + port_count;
        let locks = ports.clone().step_by(BLOCK_SIZE).map(lock_block).collect::<Option<_>>()?;
        ports.all(is_free).then_some(PortReservation { base_port: start as u16, _locks: locks })
    };
    (0..MAX_ATTEMPTS)
        .find_map(try_random_range)
        .with_context(|| format!("no {port_count} consecutive ports are free in {PORTS:?}"))
}

/// Fails if another socket listens on `port`. The probe itself must not listen: a process that another
/// test spawns meanwhile inherits the socket until its `exec`, and would keep a node from binding.
fn probe_port(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}
