//! Decodes a request, finds the disk that it addresses, and calls its handler.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use barrow_maintenance::MaintainedReplica;
use barrow_protocol::envelope::{DiskCall, Envelope, NodeCall, Rejection, Response, StreamCall};
use barrow_replica::{DiskHandler, NodeHandler, Replica, StreamHandler};
use barrow_rpc::{Service, Stream};
use barrow_types::encoding::encode_value;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;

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
    calls: BTreeMap<&'static str, CallRoute>,
    streams: BTreeMap<&'static str, StreamRoute>,
}

impl Router {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, calls: BTreeMap::new(), streams: BTreeMap::new() }
    }
}

impl RouteTable for Router {
    fn add_disk_call<H: DiskRole + DiskHandler<C>, C: DiskCall>(&mut self) {
        insert_route(&mut self.calls, C::METHOD, |node, envelope| {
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
        insert_route(&mut self.calls, C::METHOD, |node, envelope| {
            let reply = NodeHandler::handle_call(node, envelope.decode_message::<C>()?);
            Ok(reply.map(|reply| encode_value(&Response::Ok(reply))).boxed())
        });
    }

    fn add_stream_call<H: DiskRole + StreamHandler<C>, C: StreamCall>(&mut self) {
        insert_route(&mut self.streams, C::METHOD, |node, envelope, payload, stream| {
            let call: C = envelope.decode_message()?;
            let opening = find_addressee(node, envelope, C::ALLOWS_CATCHING_UP)?;
            Ok(Box::pin(async move {
                H::select_role(&opening).serve_stream(call, payload, stream).await;
            }))
        });
    }
}

fn insert_route<R>(routes: &mut BTreeMap<&'static str, R>, method: &'static str, route: R) {
    assert!(routes.insert(method, route).is_none(), "method {method} has two handlers");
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
        let handling = Envelope::from_bytes(&request).and_then(|envelope| {
            self.calls.get(envelope.method).ok_or(Rejection::Unsupported)?(&self.node, &envelope)
        });
        match handling {
            Ok(response) => response.await,
            Err(rejection) => encode_value(&Response::<()>::Err(rejection)),
        }
    }

    async fn handle_stream(&self, mut stream: Stream) {
        let Ok(Some(frame)) = stream.receiver.receive_frame().await else { return };
        let handling = Envelope::from_bytes(&frame.header).and_then(|envelope| {
            let route = self.streams.get(envelope.method).ok_or(Rejection::Unsupported)?;
            route(&self.node, &envelope, frame.payload, stream)
        });
        if let Ok(serving) = handling {
            serving.await;
        }
    }
}
