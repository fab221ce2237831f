//! Partitions and flipped bits: a loopback relay for each ordered pair of nodes.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::{fs, io};

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use toml_edit::DocumentMut;

use crate::Cluster;

/// The sending and the receiving node.
pub type Link = (usize, usize);
type BlockedLinks = watch::Receiver<BTreeSet<Link>>;
/// Byte sequences whose next occurrence on any link is damaged.
type DamagePatterns = Arc<Mutex<Vec<Vec<u8>>>>;

/// The descriptors that the relays leave to the rest of the process.
const RESERVED_DESCRIPTOR_COUNT: u64 = 2000;

pub struct Network {
    node_count: usize,
    blocked_links: watch::Sender<BTreeSet<Link>>,
    /// The node whose outbound connections are closed.
    refused_node: watch::Sender<Option<usize>>,
    damage_patterns: DamagePatterns,
    _relays: JoinSet<()>,
}

impl Network {
    /// Restarts each node with a configuration file in which its peers' ports are those of relays.
    pub async fn install_relays(cluster: &mut Cluster) -> Result<Self> {
        // The relays need two descriptors for each connection between nodes.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let descriptor_count = maximum.unwrap_or(u32::MAX.into());
        let connection_limit = descriptor_count.saturating_sub(RESERVED_DESCRIPTOR_COUNT) / 2;
        let permits = Arc::new(Semaphore::new(connection_limit.try_into()?));
        let (blocked_links, refused_node) = (watch::Sender::default(), watch::Sender::default());
        let damage_patterns = DamagePatterns::default();
        let mut relays = JoinSet::new();
        let original: DocumentMut = fs::read_to_string(&cluster.config_path)?.parse()?;
        let node_count = cluster.nodes.len();
        for (source, node) in cluster.nodes.iter_mut().enumerate() {
            let mut document = original.clone();
            for target in (0..node_count).filter(|&target| target != source) {
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
                let item = &mut document["nodes"][target]["rpc_port"];
                let port = item.as_integer().context("rpc_port is missing")?.try_into()?;
                *item = i64::from(listener.local_addr()?.port()).into();
                relays.spawn(run_relay(
                    listener,
                    permits.clone(),
                    port,
                    (source, target),
                    blocked_links.subscribe(),
                    refused_node.subscribe(),
                    damage_patterns.clone(),
                ));
            }
            let path = cluster.config_path.with_file_name(format!("{}.toml", node.name));
            fs::write(&path, document.to_string())?;
            let argument = node.command.iter_mut().find(|it| it.starts_with("--config="));
            *argument.context("the node's command has no --config")? =
                format!("--config={}", path.display());
        }
        cluster.kill_nodes(0..node_count).await?;
        cluster.start_nodes(0..node_count).await?;
        cluster.wait_until_healthy().await?;
        Ok(Self { node_count, blocked_links, refused_node, damage_patterns, _relays: relays })
    }

    /// Flips one bit of `pattern` the next time that a relay receives it within one read.
    pub fn damage_next_occurrence(&self, pattern: &[u8]) {
        self.damage_patterns.lock().expect("no relay panics").push(pattern.to_vec());
    }

    /// Blocks both directions between `nodes` and all other nodes.
    pub fn isolate_nodes(&self, nodes: Range<usize>) {
        let others = (0..self.node_count).filter(|other| !nodes.contains(other));
        let list_links = |other| nodes.clone().flat_map(move |node| [(node, other), (other, node)]);
        self.set_blocked_links(others.flat_map(list_links));
    }

    /// Closes every connection that `node` opens, as a firewall would. It still answers its peers.
    pub fn set_refused_node(&self, node: Option<usize>) {
        self.refused_node.send_replace(node);
    }

    /// Blocks exactly `links`. As with TCP, what was sent on a link arrives once it is unblocked.
    pub fn set_blocked_links(&self, links: impl IntoIterator<Item = Link>) {
        self.blocked_links.send_replace(links.into_iter().collect());
    }
}

/// Without a permit, a new connection waits in the listener's backlog, as on a congested network.
async fn run_relay(
    listener: TcpListener,
    permits: Arc<Semaphore>,
    port: u16,
    link: Link,
    blocked: BlockedLinks,
    refused_node: watch::Receiver<Option<usize>>,
    patterns: DamagePatterns,
) {
    loop {
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (socket, _) = listener.accept().await.expect("the relay can accept connections");
        let relay = relay_connection(socket, port, link, blocked.clone(), patterns.clone());
        let mut refused_node = refused_node.clone();
        tokio::spawn(async move {
            let _permit = permit;
            tokio::select! {
                biased;
                _ = refused_node.wait_for(|&node| node == Some(link.0)) => {}
                _ = relay => {}
            }
        });
    }
}

async fn relay_connection(
    mut source: TcpStream,
    port: u16,
    link: Link,
    blocked: BlockedLinks,
    patterns: DamagePatterns,
) -> io::Result<()> {
    let mut target = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?;
    source.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (source, target) = (source.split(), target.split());
    let requests = forward_bytes(source.0, target.1, link, blocked.clone(), &patterns);
    let replies = forward_bytes(target.0, source.1, (link.1, link.0), blocked, &patterns);
    tokio::try_join!(requests, replies).map(drop)
}

async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    link: Link,
    mut blocked: BlockedLinks,
    patterns: &DamagePatterns,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(64 << 10);
    loop {
        buffer.clear();
        reader.read_buf(&mut buffer).await?;
        blocked.wait_for(|links| !links.contains(&link)).await.map_err(io::Error::other)?;
        if buffer.is_empty() {
            return writer.shutdown().await;
        }
        patterns.lock().expect("no relay panics").retain(|pattern| {
            let offset = buffer.windows(pattern.len()).position(|bytes| bytes == pattern);
            offset.inspect(|&offset| buffer[offset] ^= 1).is_none()
        });
        writer.write_all(&buffer).await?;
    }
}
