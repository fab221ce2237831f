//! The client side of node-to-node messages.
//!
//! A call is sent when it is made, not when its future is polled, and dropping the future does not
//! recall it. A caller can therefore stop at a quorum while the other members still get the message.

use std::time::Duration;

use barrow_disk::DiskReport;
use barrow_rpc::Stream;
use barrow_types::encoding::decode_value;
use barrow_types::{DiskId, MemberIndex, MemberSet, NodeId, SetId};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use crate::routing::{
    DEFAULT_CALL_TIMEOUT, DiskCall, DiskOutcome, Message, NodeCall, Response, StreamCall,
    encode_request,
};
use crate::{CallError, Store};

pub(crate) struct DiskReply<T> {
    pub value: T,
    /// The disk's state when it replied, including its incarnation.
    pub report: DiskReport,
}

pub(crate) type DiskResult<T> = Result<DiskReply<T>, CallError>;

/// The replies of several members, in order of arrival.
pub(crate) type MemberReplies<T> =
    FuturesUnordered<BoxFuture<'static, (MemberIndex, DiskResult<T>)>>;

impl Store {
    /// Calls one disk, and tells disk health what happened.
    pub(crate) fn call_disk<C: DiskCall>(
        &self,
        disk: DiskId,
        call: &C,
    ) -> impl Future<Output = DiskResult<C::Reply>> + Send + use<C> {
        let request = encode_request(C::METHOD, disk.index, call);
        let response = self.send_request::<DiskOutcome<C::Reply>>(disk.node, request, C::TIMEOUT);
        let (store, sent_at) = (self.clone(), Instant::now());
        async move {
            let result = response.await.and_then(|(report, result)| {
                // A call with a longer timeout, such as a rebuild, is slow on a healthy node too.
                if C::TIMEOUT <= DEFAULT_CALL_TIMEOUT {
                    store.record_reply_time(disk, sent_at);
                }
                store.record_disk_report(disk, &report);
                Ok(DiskReply { value: result?, report })
            });
            result.inspect_err(|error| store.record_disk_error(disk, error))
        }
    }

    /// Sends the same call to `members` of `set`.
    pub(crate) fn call_members<C: DiskCall>(
        &self,
        set: SetId,
        members: MemberSet,
        call: &C,
    ) -> MemberReplies<C::Reply> {
        let disks = self.map.get_members(set);
        let call_member =
            |member| self.call_disk(disks[member], call).map(move |result| (member, result));
        members.iter().map(|member: MemberIndex| call_member(member).boxed()).collect()
    }

    pub(crate) fn call_node<C: NodeCall>(
        &self,
        node: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + Send + use<C> {
        self.send_request(node, encode_request(C::METHOD, 0, call), C::TIMEOUT)
    }

    /// Opens a stream to `disk`, and sends `call` and `payload` as its first frame.
    pub(crate) async fn open_disk_stream<C: StreamCall>(
        &self,
        disk: DiskId,
        call: C,
        payload: &[Bytes],
    ) -> Result<Stream, CallError> {
        let header = encode_request(C::METHOD, disk.index, &call);
        let opening = async {
            let mut stream = self.transport.open_stream(disk.node).await?;
            stream.sender.send_frame(header, payload).await?;
            Ok(stream)
        };
        opening.await.inspect_err(|error| self.record_disk_error(disk, error))
    }

    fn send_request<T: Message>(
        &self,
        node: NodeId,
        request: Bytes,
        timeout: Duration,
    ) -> impl Future<Output = Result<T, CallError>> + Send + use<T> {
        let reply = tokio::time::timeout(timeout, self.transport.call(node, request));
        async move {
            let bytes = reply.await.map_err(|_| CallError::Timeout)??;
            Ok(decode_value::<Response<T>>("reply", &bytes)??)
        }
    }
}
