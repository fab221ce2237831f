//! Calls to whole nodes.
//!
//! A call is sent when it is made, not when its future is polled, and dropping the future does not
//! recall it. A caller can therefore stop at a quorum while the other members still get the message.

use std::sync::Arc;
use std::time::Duration;

use barrow_protocol::envelope::{Message, NodeCall, Response, encode_request};
use barrow_rpc::Transport;
use barrow_types::NodeId;
use barrow_types::encoding::decode_value;
use bytes::Bytes;
use tokio::time::Instant;

use crate::error::CallError;
use crate::liveness::Liveness;

#[derive(Clone)]
pub struct NodeClient {
    pub local_node: NodeId,
    pub transport: Arc<dyn Transport>,
    pub liveness: Arc<Liveness>,
}

impl NodeClient {
    pub fn call_node<C: NodeCall>(
        &self,
        node: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + Send + use<C> {
        self.send_request(node, encode_request(C::METHOD, None, call), C::TIMEOUT)
    }

    pub fn send_request<T: Message>(
        &self,
        node: NodeId,
        request: Bytes,
        timeout: Duration,
    ) -> impl Future<Output = Result<T, CallError>> + Send + use<T> {
        let reply = tokio::time::timeout(timeout, self.send_or_combine(node, request));
        let (liveness, sent_at) = (self.liveness.clone(), Instant::now());
        async move {
            let result = reply.await.unwrap_or(Err(CallError::Timeout));
            let bytes = result.inspect_err(|_| liveness.record_failure(node, sent_at))?;
            liveness.record_reply(node);
            Ok(decode_value::<Response<T>>("reply", &bytes)??)
        }
    }
}
