//! Decodes a request, finds the disk that it addresses, and calls its handler.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use barrow_maintenance::MaintainedReplica;
use barrow_protocol::envelope::{
    CombinedCalls, DiskCall, Envelope, NodeCall, Rejection, Response, StreamCall,
};
use barrow_replica::{DiskHandler, NodeHandler, Replica, StreamHandler};
use barrow_rpc::{Service, Stream};
use barrow_types::encoding::encode_value;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use metrics::{Counter, counter};

use crate::node::Node;

/// A role of an open disk.
pub trait DiskRole {
    fn select_role(opening: &Arc<MaintainedReplica>) -> &Arc<Self>;
}

impl DiskRole for Replica {
    fn select_role(opening: &Arc<MaintainedReplica>) -> &Arc<Self> {
        &opening.replica
    }
}

impl DiskRole for MaintainedReplica {
    fn select_role(opening: &Arc<MaintainedReplica>) -> &Arc<Self> {
        opening
    }
}

type CallRoute = for<'a> fn(&'a Arc<Node>, &Envelope) -> Response<BoxFuture<'a, Bytes>>;
type StreamRoute = fn(&Node, &Envelope, Bytes, Stream) -> Response<BoxFuture<'static, ()>>;

/// Receives each message with the role `H` that handles it.
pub(crate) trait RouteTable {
    fn add_disk_call<H: DiskRole + DiskHandler<C>, C: DiskCall>(&mut self);

    fn add_node_call<C: NodeCall>(&mut self)
    where
        Node: NodeHandler<C>;

    fn add_stream_call<H: DiskRole + StreamHandler<C>, C: StreamCall>(&mut self);
}

/// The [`Service`] of a node.
pub struct Router {
    node: Arc<Node>,
    calls: Routes<CallRoute>,
    streams: Routes<StreamRoute>,
}

/// The route of each method, and the count of its requests.
struct Routes<R>(BTreeMap<&'static str, (R, Counter)>);

impl<R> Routes<R> {
    fn insert_route(&mut self, method: &'static str, route: R) {
        let request_count = counter!("barrow_rpc_served_requests_total", "method" => method);
        let previous = self.0.insert(method, (route, request_count));
        assert!(previous.is_none(), "method {method} has two handlers");
    }

    /// Counts the request `envelope`, and returns its route.
    fn route_request(&self, envelope: &Envelope) -> Response<&R> {
        let (route, request_count) = self.0.get(envelope.method).ok_or(Rejection::Unsupported)?;
        request_count.increment(1);
        Ok(route)
    }
}

impl Router {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, calls: Routes(BTreeMap::new()), streams: Routes(BTreeMap::new()) }
    }

    async fn handle_single_call(&self, envelope: Response<Envelope<'_>>) -> Bytes {
        match envelope.and_then(|it| self.calls.route_request(&it)?(&self.node, &it)) {
            Ok(response) => response.await,
            Err(rejection) => encode_rejection(rejection),
        }
    }

    async fn handle_combined_calls(&self, envelope: Envelope<'_>) -> Response<Bytes> {
        let CombinedCalls(requests) = envelope.decode_message()?;
        let calls = requests.iter().map(|it| self.handle_single_call(Envelope::from_bytes(it)));
        Ok(encode_value(&Response::Ok(join_all(calls).await)))
    }
}

impl RouteTable for Router {
    fn add_disk_call<H: DiskRole + DiskHandler<C>, C: DiskCall>(&mut self) {
        self.calls.insert_route(C::METHOD, |node, envelope| {
            let call: C = envelope.decode_message()?;
            let opening = find_addressee(node, envelope, C::ALLOWS_CATCHING_UP)?;
            Ok(Box::pin(async move {
                let result = H::select_role(&opening).handle_call(call).await;
                encode_value(&Response::Ok((opening.disk.get_report(), result)))
            }))
        });
    }

    fn add_node_call<C: NodeCall>(&mut self)
    where
        Node: NodeHandler<C>,
    {
        self.calls.insert_route(C::METHOD, |node, envelope| {
            let reply = NodeHandler::handle_call(node, envelope.decode_message::<C>()?);
            Ok(reply.map(|reply| encode_value(&Response::Ok(reply))).boxed())
        });
    }

    fn add_stream_call<H: DiskRole + StreamHandler<C>, C: StreamCall>(&mut self) {
        self.streams.insert_route(C::METHOD, |node, envelope, payload, stream| {
            let call: C = envelope.decode_message()?;
            let opening = find_addressee(node, envelope, C::ALLOWS_CATCHING_UP)?;
            Ok(Box::pin(async move {
                H::select_role(&opening).serve_stream(call, payload, stream).await;
            }))
        });
    }
}

fn encode_rejection(rejection: Rejection) -> Bytes {
    encode_value(&Response::<()>::Err(rejection))
}

fn find_addressee(
    node: &Node,
    envelope: &Envelope,
    allows_catching_up: bool,
) -> Response<Arc<MaintainedReplica>> {
    let opening = node.find_opening(envelope.address.ok_or(Rejection::Unsupported)?)?;
    (allows_catching_up || opening.is_serving())
        .then_some(opening)
        .ok_or(Rejection::DiskUnavailable)
}

#[async_trait]
impl Service for Router {
    async fn handle_call(&self, request: Bytes) -> Bytes {
        match Envelope::from_bytes(&request) {
            Ok(envelope) if envelope.method == CombinedCalls::METHOD => {
                self.handle_combined_calls(envelope).await.unwrap_or_else(encode_rejection)
            }
            envelope => self.handle_single_call(envelope).await,
        }
    }

    async fn handle_stream(&self, mut stream: Stream) {
        let Ok(Some(frame)) = stream.receiver.receive_frame().await else { return };
        let handling = Envelope::from_bytes(&frame.header).and_then(|envelope| {
            self.streams.route_request(&envelope)?(&self.node, &envelope, frame.payload, stream)
        });
        if let Ok(serving) = handling {
            serving.await;
        }
    }
}
