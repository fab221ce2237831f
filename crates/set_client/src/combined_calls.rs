//! Sends the independent calls of one step of a request as one message per disk.
//!
//! A part reads up to three things from each member at a time. Each read keeps its own quorum, retries
//! and timeout, and only the first requests share a message. That saves tasks and system calls on both
//! nodes.

use std::cell::RefCell;
use std::future::poll_fn;
use std::mem::take;
use std::pin::pin;

use barrow_protocol::envelope::{
    CombinedCalls, Envelope, MemberAddress, Rejection, Response, encode_request,
};
use barrow_types::NodeId;
use barrow_types::encoding::decode_value;
use barrow_types::version::Feature;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, Shared};
use futures::{FutureExt, TryFutureExt};

use crate::client::SetClient;
use crate::error::CallError;
use crate::nodes::NodeClient;

type PendingReplies = BoxFuture<'static, Result<Vec<Bytes>, CallError>>;

tokio::task_local! {
    /// Is set only during the first poll of [`SetClient::combine_calls`].
    static MESSAGES: RefCell<Vec<Message>>;
}

/// The unsent requests for one disk. Those for different disks of a node must not wait for each other.
struct Message {
    recipient: (NodeId, MemberAddress),
    requests: Vec<Bytes>,
    replies: Shared<PendingReplies>,
    /// Gives `replies` the call, once it has been sent.
    call_sender: oneshot::Sender<PendingReplies>,
}

impl Message {
    fn new(recipient: (NodeId, MemberAddress)) -> Self {
        let (call_sender, call) = oneshot::channel::<PendingReplies>();
        let replies = async { call.await.expect("the poll that creates a message sends it").await };
        Self { recipient, requests: Vec::new(), replies: replies.boxed().shared(), call_sender }
    }

    fn send_requests(self, nodes: &NodeClient) {
        let Self { recipient: (node, address), mut requests, call_sender, .. } = self;
        let call = if requests.len() == 1 {
            let reply = nodes.transport.call(node, requests.remove(0));
            reply.map_ok(|reply| vec![reply]).err_into().boxed()
        } else {
            let request =
                encode_request(CombinedCalls::METHOD, Some(address), &CombinedCalls(requests));
            let reply = nodes.transport.call(node, request);
            async { Ok(decode_value::<Response<_>>("combined replies", &reply.await?)??) }.boxed()
        };
        _ = call_sender.send(call);
    }
}

impl SetClient {
    /// Runs `step`. The calls that it sends to one disk before it first waits share a message, which
    /// is answered when the slowest of them is.
    pub async fn combine_calls<F: Future>(&self, step: F) -> F::Output {
        let (mut step, mut is_combining) = (pin!(step), self.has_feature(Feature::COMBINED_CALLS));
        poll_fn(|context| {
            if !take(&mut is_combining) {
                return step.as_mut().poll(context);
            }
            let (poll, messages) = MESSAGES.sync_scope(RefCell::default(), || {
                (step.as_mut().poll(context), MESSAGES.with(RefCell::take))
            });
            messages.into_iter().for_each(|message| message.send_requests(&self.nodes));
            poll
        })
        .await
    }
}

impl NodeClient {
    /// Sends `request` at once, or when the running [`SetClient::combine_calls`] has collected all.
    pub(crate) fn send_or_combine(
        &self,
        node: NodeId,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes, CallError>> + Send + use<> {
        let add_request = |messages: &RefCell<Vec<Message>>| {
            let recipient = (node, Envelope::from_bytes(&request).ok()?.address?);
            let mut messages = messages.borrow_mut();
            if messages.iter().all(|message| message.recipient != recipient) {
                messages.push(Message::new(recipient));
            }
            let message = messages.iter_mut().find(|message| message.recipient == recipient)?;
            message.requests.push(request.clone());
            Some((message.replies.clone(), message.requests.len() - 1))
        };
        match MESSAGES.try_with(add_request).ok().flatten() {
            Some((replies, index)) => Either::Left(replies.map(move |replies| {
                Ok(replies?.into_iter().nth(index).ok_or(Rejection::Unsupported)?)
            })),
            None => Either::Right(self.transport.call(node, request).err_into()),
        }
    }
}
