//! A simulated network that delays, reorders and loses messages, and cuts links one way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_node::Node;
use barrow_rpc::{Frame, FrameReceiver, FrameSender, RpcError, Service, Stream, Transport};
use barrow_runtime::Host;
use barrow_types::NodeId;
use barrow_types::version::{ClusterVersion, NodeVersions};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::message_rules::{Message, MessageRules};
use super::process::TaskType;
use super::publications::Publications;
use super::{Process, Random};
use crate::world::admission::CheckedAdmission;

const MAX_HEALTHY_DELAY: Duration = Duration::from_millis(4);
const MAX_LONG_DELAY: Duration = Duration::from_secs(20);
/// The longest time until a connection notices that a message was lost.
const MAX_RESET_DELAY: Duration = Duration::from_secs(30);
const STREAM_WINDOW_FRAMES: usize = 2;

/// The default value is a healthy network.
#[derive(Default)]
pub struct NetworkFaults {
    pub loss_rate: f64,
    pub long_delay_rate: f64,
    /// (source, destination) pairs that lose every message.
    pub cut_links: BTreeSet<(NodeId, NodeId)>,
}

/// The latest process of a node, which may be dead.
#[derive(Clone)]
pub struct Endpoint {
    pub process: Process,
    pub node: Arc<Node>,
    pub service: Arc<dyn Service>,
    pub admission: Arc<CheckedAdmission>,
}

pub struct Network {
    random: Random,
    pub faults: Mutex<NetworkFaults>,
    pub endpoints: Mutex<BTreeMap<NodeId, Endpoint>>,
    pub rules: MessageRules,
    pub publications: Arc<Publications>,
}

impl Network {
    pub fn new(random: Random) -> Arc<Self> {
        Arc::new(Self {
            rules: MessageRules::new(random.clone()),
            random,
            faults: Mutex::default(),
            endpoints: Mutex::default(),
            publications: Arc::default(),
        })
    }

    pub fn create_transport(
        self: &Arc<Self>,
        node: NodeId,
        process: Process,
        versions: NodeVersions,
    ) -> Arc<dyn Transport> {
        Arc::new(NodeTransport { network: self.clone(), node, process, versions })
    }
}

/// One direction between two nodes.
#[derive(Clone)]
struct Link {
    network: Arc<Network>,
    source: NodeId,
    destination: NodeId,
}

impl Link {
    fn to_reverse(&self) -> Self {
        Self { network: self.network.clone(), source: self.destination, destination: self.source }
    }

    /// Waits for as long as one message travels, or until its loss is noticed.
    async fn carry_message(&self) -> Result<(), RpcError> {
        if self.source == self.destination {
            return Ok(());
        }
        let random = &self.network.random;
        let (max_delay, result) = {
            let faults = self.network.faults.lock();
            let is_cut = faults.cut_links.contains(&(self.source, self.destination));
            if is_cut || random.generate_bool(faults.loss_rate) {
                (MAX_RESET_DELAY, Err(RpcError::Disconnected))
            } else if random.generate_bool(faults.long_delay_rate) {
                (MAX_LONG_DELAY, Ok(()))
            } else {
                (MAX_HEALTHY_DELAY, Ok(()))
            }
        };
        sleep(random.generate_delay(max_delay)).await;
        result
    }

    fn observe_message(&self, request: &Bytes, task_type: TaskType) -> Message {
        let message = Message::new(self.source, self.destination, request.clone(), task_type);
        self.network.rules.observe_message(&message);
        message
    }

    /// Returns the two ends of an ordered channel whose sender is in `source_process`. With the
    /// `task_type` of a stream's opener, the first frame is a request.
    fn open_channel(
        self,
        source_process: Process,
        mut task_type: Option<TaskType>,
    ) -> (Box<ChannelSender>, Box<ChannelReceiver>) {
        let (sender, mut sent_frames) = mpsc::channel::<Frame>(STREAM_WINDOW_FRAMES);
        let (delivery, receiver) = mpsc::channel(STREAM_WINDOW_FRAMES);
        tokio::spawn(async move {
            while let Some(frame) = sent_frames.recv().await {
                let message = task_type.take().map(|it| self.observe_message(&frame.header, it));
                let transfer = async {
                    self.carry_message().await?;
                    let Some(message) = message else { return Ok(()) };
                    self.network.rules.find_disruptions(&message).request.apply().await
                };
                if transfer.await.is_err() || delivery.send(Some(frame)).await.is_err() {
                    return;
                }
            }
            if source_process.is_alive() && self.carry_message().await.is_ok() {
                _ = delivery.send(None).await;
            }
        });
        (Box::new(ChannelSender(sender)), Box::new(ChannelReceiver(receiver)))
    }
}

struct ChannelSender(mpsc::Sender<Frame>);

#[async_trait]
impl FrameSender for ChannelSender {
    async fn send_frame(&mut self, header: Bytes, payload: &[Bytes]) -> Result<(), RpcError> {
        let frame = Frame { header, payload: payload.concat().into() };
        self.0.send(frame).await.map_err(|_| RpcError::Disconnected)
    }
}

/// Receives `None` at a clean end. A channel that closes without it was reset.
struct ChannelReceiver(mpsc::Receiver<Option<Frame>>);

#[async_trait]
impl FrameReceiver for ChannelReceiver {
    async fn receive_frame(&mut self) -> Result<Option<Frame>, RpcError> {
        self.0.recv().await.ok_or(RpcError::Disconnected)
    }
}

struct NodeTransport {
    network: Arc<Network>,
    node: NodeId,
    process: Process,
    versions: NodeVersions,
}

impl NodeTransport {
    fn connect_to(&self, destination: NodeId) -> Result<(Link, Endpoint), RpcError> {
        let peer = self.network.endpoints.lock().get(&destination).cloned();
        let peer = peer
            .filter(|peer| peer.process.is_alive() && self.process.is_alive())
            .ok_or_else(|| RpcError::Unreachable { reason: "connection refused".to_owned() })?;
        if !self.network.faults.lock().cut_links.contains(&(self.node, destination)) {
            exchange_versions(&self.versions, &peer.node.cluster.versions)?;
            peer.node.cluster.versions.record_call(self.versions.get_newest_version());
        }
        Ok((Link { network: self.network.clone(), source: self.node, destination }, peer))
    }
}

/// As in the TCP handshake, a node refuses a peer that is too old, and adopts its write version.
fn exchange_versions(first: &NodeVersions, second: &NodeVersions) -> Result<(), RpcError> {
    for (own, peer) in [(first, second), (second, first)] {
        let write = peer.get_write_version();
        if !own.accepts_peer(peer.get_newest_version())
            || own.merge_version(ClusterVersion { required: write, write }).is_err()
        {
            return Err(RpcError::Unreachable { reason: "no common version".to_owned() });
        }
    }
    Ok(())
}

#[async_trait]
impl Transport for NodeTransport {
    fn call(&self, node: NodeId, request: Bytes) -> BoxFuture<'static, Result<Bytes, RpcError>> {
        let publication = self.network.publications.observe_request(self.node, &request);
        let (link, Endpoint { process, service, .. }) = match self.connect_to(node) {
            Ok(connection) => connection,
            Err(error) => return std::future::ready(Err(error)).boxed(),
        };
        let message = link.observe_message(&request, self.process.get_task_type());
        // The exchange is not a task of the caller: a message in flight outlives its sender.
        let exchange = tokio::spawn(async move {
            if let Some(publication) = &publication {
                sleep(publication.delay).await;
            }
            link.carry_message().await?;
            let disruptions = link.network.rules.find_disruptions(&message);
            disruptions.request.apply().await?;
            let reply = process.run_task(async move { service.handle_call(request).await }).await;
            if let Some((publication, reply)) = publication.zip(reply.as_ref()) {
                link.network.publications.observe_reply(publication, reply);
            }
            disruptions.reply.apply().await?;
            link.to_reverse().carry_message().await?;
            reply.ok_or(RpcError::Disconnected)
        });
        exchange.map(|result| result.unwrap_or(Err(RpcError::Disconnected))).boxed()
    }

    async fn open_stream(&self, node: NodeId) -> Result<Stream, RpcError> {
        let (link, Endpoint { process, service, .. }) = self.connect_to(node)?;
        let (peer_sender, receiver) = link.to_reverse().open_channel(process.clone(), None);
        let (sender, peer_receiver) =
            link.open_channel(self.process.clone(), Some(self.process.get_task_type()));
        let peer_stream = Stream { sender: peer_sender, receiver: peer_receiver };
        process.spawn_task(async move { service.handle_stream(peer_stream).await }.boxed());
        Ok(Stream { sender, receiver })
    }

    fn get_versions(&self) -> NodeVersions {
        self.versions.clone()
    }
}
