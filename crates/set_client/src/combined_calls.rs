//! Sends the independent reads of one step of a request in as few messages as possible.
//!
//! A part reads up to three things from its set at a time, and each needs 8 replies. Every read keeps
//! its own quorum, retries and timeout, but their first requests share one message per disk. Only 9
//! healthy members get that at once. The others get it if a read still waits after [`HEDGE_DELAY`].

use std::cell::RefCell;
use std::future::poll_fn;
use std::mem::take;
use std::pin::pin;
use std::time::Duration;

use barrow_protocol::envelope::{
    CombinedCalls, Envelope, MemberAddress, Rejection, Response, encode_request,
};
use barrow_types::encoding::decode_value;
use barrow_types::{MemberSet, NodeId, READ_QUORUM, SET_SIZE};
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, Shared};
use futures::{FutureExt, TryFutureExt};
use tokio::time::sleep;

use crate::client::SetClient;
use crate::error::CallError;
use crate::nodes::NodeClient;

/// A step takes this much longer if two of its members fail without having been known as unhealthy.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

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

    fn send_requests(self, nodes: &NodeClient, is_hedge: bool) {
        let Self { recipient: (node, address), requests, call_sender, .. } = self;
        let transport = nodes.transport.clone();
        let send_call = move || {
            let request =
                encode_request(CombinedCalls::METHOD, Some(address), &CombinedCalls(requests));
            let reply = transport.call(node, request);
            async { Ok(decode_value::<Response<_>>("combined replies", &reply.await?)??) }
        };
        _ = call_sender.send(match is_hedge {
            true => sleep(HEDGE_DELAY).then(|()| send_call()).boxed(),
            false => send_call().boxed(),
        });
    }
}

impl SetClient {
    /// Runs `step`. The calls that it makes before it first waits must be reads that end at a quorum.
    /// Those to one disk share a message, which is answered when the slowest of them is.
    pub async fn combine_calls<F: Future>(&self, step: F) -> F::Output {
        let (mut step, mut is_combining) = (pin!(step), true);
        poll_fn(|context| {
            if !take(&mut is_combining) {
                return step.as_mut().poll(context);
            }
            let (poll, messages) = MESSAGES.sync_scope(RefCell::default(), || {
                (step.as_mut().poll(context), MESSAGES.with(RefCell::take))
            });
            let hedged = self.select_hedged_members();
            for message in messages {
                let MemberAddress { set, member, .. } = message.recipient.1;
                message.send_requests(&self.nodes, set == self.id && hedged.contains(member));
            }
            poll
        })
        .await
    }

    /// Returns the healthy members beyond a read quorum and one more. The unhealthy ones are always
    /// asked, because their replies show when they have recovered.
    fn select_hedged_members(&self) -> MemberSet {
        let (health, first) =
            (self.get_health(), self.environment.generate_u64() as usize % SET_SIZE);
        let members = (first..first + SET_SIZE).map(|index| index % SET_SIZE);
        members.filter(|&member| health.is_healthy(member)).skip(READ_QUORUM + 1).collect()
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
