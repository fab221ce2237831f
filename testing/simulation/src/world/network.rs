//! A simulated network that delays, reorders and loses messages, and cuts links one way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_node::Node;
use barrow_protocol::envelope::Envelope;
use barrow_rpc::{Frame, FrameReceiver, FrameSender, RpcError, Service, Stream, Transport};
use barrow_runtime::Host;
use barrow_types::NodeId;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use super::publications::Publications;
use super::{Process, Random};
use crate::world::admission::CheckedAdmission;

const MAX_HEALTHY_DELAY: Duration = Duration::from_millis(4);
const MAX_LONG_DELAY: Duration = Duration::from_secs(20);
/// The longest time until a connection notices that a message was lost.
const MAX_RESET_DELAY: Duration = Duration::from_secs(30);
/// A request starts with the length and the name of its method.
const STORE_MANIFEST_PREFIX: &[u8] = b"\x17complete.store_manifest";
const STREAM_WINDOW_FRAMES: usize = 2;

/// Returns how much longer a call of the node takes to arrive, if it is delayed.
type DelayRule = Box<dyn Fn(NodeId, &Envelope) -> Option<Duration> + Send>;

/// The default value is a healthy network.
#[derive(Default)]
pub struct NetworkFaults {
    pub loss_rate: f64,
    pub long_delay_rate: f64,
    /// (source, destination) pairs that lose every message.
    pub cut_links: BTreeSet<(NodeId, NodeId)>,
    /// The calls of this node with this method fail.
    pub failing_method: Option<(NodeId, &'static str)>,
    /// Every call of these methods takes this much longer to arrive.
    pub method_delays: BTreeMap<&'static str, Duration>,
    pub delay_rule: Option<DelayRule>,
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
    /// The node that last sent a manifest to a disk.
    pub manifest_sender: watch::Sender<NodeId>,
    pub publications: Arc<Publications>,
}

impl Network {
    pub fn new(random: Random) -> Arc<Self> {
        Arc::new(Self {
            random,
            faults: Mutex::default(),
            endpoints: Mutex::default(),
            manifest_sender: watch::Sender::new(NodeId(0)),
            publications: Arc::default(),
        })
    }

    pub fn create_transport(
        self: &Arc<Self>,
        node: NodeId,
        process: Process,
    ) -> Arc<dyn Transport> {
        Arc::new(NodeTransport { network: self.clone(), node, process })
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

    /// Returns the two ends of an ordered channel whose sender is in `source_process`.
    fn open_channel(self, source_process: Process) -> (Box<ChannelSender>, Box<ChannelReceiver>) {
        let (sender, mut sent_frames) = mpsc::channel(STREAM_WINDOW_FRAMES);
        let (delivery, receiver) = mpsc::channel(STREAM_WINDOW_FRAMES);
        tokio::spawn(async move {
            while let Some(frame) = sent_frames.recv().await {
                if self.carry_message().await.is_err() || delivery.send(Some(frame)).await.is_err()
                {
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
}

impl NodeTransport {
    fn connect_to(&self, destination: NodeId) -> Result<(Link, Endpoint), RpcError> {
        let peer = self.network.endpoints.lock().get(&destination).cloned();
        let peer = peer
            .filter(|peer| peer.process.is_alive() && self.process.is_alive())
            .ok_or_else(|| RpcError::Unreachable { reason: "connection refused".to_owned() })?;
        Ok((Link { network: self.network.clone(), source: self.node, destination }, peer))
    }
}

#[async_trait]
impl Transport for NodeTransport {
    fn call(&self, node: NodeId, request: Bytes) -> BoxFuture<'static, Result<Bytes, RpcError>> {
        if request.starts_with(STORE_MANIFEST_PREFIX) {
            self.network.manifest_sender.send_replace(self.node);
        }
        let has_method =
            |method| Envelope::from_bytes(&request).is_ok_and(|it| it.method == method);
        let faults = self.network.faults.lock();
        if faults.failing_method.is_some_and(|(caller, it)| caller == self.node && has_method(it)) {
            return std::future::ready(Err(RpcError::Disconnected)).boxed();
        }
        let delay = faults.method_delays.iter().find(|(it, _)| has_method(it)).map(|(_, &it)| it);
        let apply_rule = |rule: &DelayRule| rule(self.node, &Envelope::from_bytes(&request).ok()?);
        let delay = delay.or(faults.delay_rule.as_ref().and_then(apply_rule));
        drop(faults);
        let publication = self.network.publications.observe_request(self.node, &request);
        let connection = self.connect_to(node);
        // The exchange is not a task of the caller: a message in flight outlives its sender.
        let exchange = tokio::spawn(async move {
            let (link, Endpoint { process, service, .. }) = connection?;
            if let Some(delay) = delay.or(publication.as_ref().map(|it| it.delay)) {
                sleep(delay).await;
            }
            link.carry_message().await?;
            let reply = process.run_task(async move { service.handle_call(request).await }).await;
            if let Some((publication, reply)) = publication.zip(reply.as_ref()) {
                link.network.publications.observe_reply(publication, reply);
            }
            link.to_reverse().carry_message().await?;
            reply.ok_or(RpcError::Disconnected)
        });
        exchange.map(|result| result.unwrap_or(Err(RpcError::Disconnected))).boxed()
    }

    async fn open_stream(&self, node: NodeId) -> Result<Stream, RpcError> {
        let (link, Endpoint { process, service, .. }) = self.connect_to(node)?;
        let (peer_sender, receiver) = link.to_reverse().open_channel(process.clone());
        let (sender, peer_receiver) = link.open_channel(self.process.clone());
        let peer_stream = Stream { sender: peer_sender, receiver: peer_receiver };
        process.spawn_task(async move { service.handle_stream(peer_stream).await }.boxed());
        Ok(Stream { sender, receiver })
    }
}
