//! The gateway's end of one shard stream.
//!
//! A sender has no task of its own. The part's task polls all 12, so that each frame is written to
//! its socket while it is still in the CPU cache, and without waking another thread.

use std::task::{Context, Poll, ready};

use barrow_erasure::{SHARD_COUNT, ShardSegment};
use barrow_protocol::envelope::Rejection;
use barrow_protocol::messages::{
    Command, DeferralRequest, KEEP_ALIVE_INTERVAL, Progress, ShardReply, ShardTarget, WriteShard,
};
use barrow_rpc::{Frame, FrameReceiver, FrameSender, RpcError};
use barrow_types::MemberIndex;
use barrow_types::encoding::{decode_value, encode_value};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

use super::buffer::{BufferedFrame, ShardBuffer};
use crate::client::SetClient;
use crate::error::CallError;
use crate::hints::store::{HintStore, Reservation};

/// The sender after a frame, and the receiver if that frame opened the stream.
type SendOutcome = Result<(Box<dyn FrameSender>, Option<Box<dyn FrameReceiver>>), CallError>;

pub struct ShardSender {
    member: MemberIndex,
    /// A frame without payload that is not part of the shard. It precedes those of the buffer.
    control_frame: Option<Command>,
    /// `None` before the first frame and during a send.
    idle_sender: Option<Box<dyn FrameSender>>,
    sending: Option<BoxFuture<'static, SendOutcome>>,
    /// Memory that the frame being sent retains without a reservation.
    retained_bytes: u64,
    replies: Option<BoxStream<'static, Result<Frame, RpcError>>>,
    stream_reservation: Option<Reservation>,
    /// When the latest frame was sent, if the disk accepts an `Append` after it.
    appendable_since: Option<Instant>,
    /// From the latest reply.
    pub deferral_request: Option<DeferralRequest>,
}

impl ShardSender {
    /// The stream opens with the first frame.
    pub fn new(member: MemberIndex) -> Self {
        Self {
            member,
            control_frame: None,
            idle_sender: None,
            sending: None,
            retained_bytes: 0,
            replies: None,
            stream_reservation: None,
            appendable_since: None,
            deferral_request: None,
        }
    }

    /// Returns a stream that only asks the member to report its commit again.
    pub fn for_commit_report(member: MemberIndex) -> Self {
        Self { control_frame: Some(Command::Commit), ..Self::new(member) }
    }

    /// Queues an empty frame if the disk has waited long for the next one, as for a slow client.
    pub(crate) fn queue_keep_alive(&mut self) {
        let is_due = self.appendable_since.is_some_and(|it| it.elapsed() >= KEEP_ALIVE_INTERVAL);
        if is_due && self.idle_sender.is_some() {
            self.control_frame = Some(Command::Append);
        }
    }

    /// Charges the connection to `store`, so that it can outlive the request's permit. Returns false
    /// if it does not fit.
    pub(crate) fn reserve_stream(&mut self, store: &HintStore) -> bool {
        if self.stream_reservation.is_none() {
            self.stream_reservation = store.reserve_stream(self.retained_bytes);
        }
        self.stream_reservation.is_some()
    }

    /// Sends the frames of `buffer`, and returns the disk's next reply.
    pub(crate) fn poll_progress(
        &mut self,
        context: &mut Context,
        set: &SetClient,
        target: &ShardTarget,
        buffer: &mut ShardBuffer,
    ) -> Poll<Result<Progress, CallError>> {
        let sent = self.poll_sends(context, set, target, buffer);
        // A reply takes precedence over a failed send, because it names the cause.
        match (self.replies.as_mut().map(|replies| replies.poll_next_unpin(context)), sent) {
            (Some(Poll::Ready(frame)), _) => {
                let frame = frame.ok_or(Rejection::DiskUnavailable)??;
                let (report, progress): ShardReply = decode_value("shard reply", &frame.header)?;
                set.record_disk_report(self.member, &report);
                let payload = Some(frame.payload).filter(|payload| !payload.is_empty());
                self.deferral_request =
                    payload.map(|it| decode_value("deferral request", &it)).transpose()?;
                Poll::Ready(Ok(progress?))
            }
            (_, Poll::Ready(Err(error))) => Poll::Ready(Err(error)),
            _ => Poll::Pending,
        }
    }

    fn poll_sends(
        &mut self,
        context: &mut Context,
        set: &SetClient,
        target: &ShardTarget,
        buffer: &mut ShardBuffer,
    ) -> Poll<Result<(), CallError>> {
        loop {
            if let Some(sending) = &mut self.sending {
                let outcome = ready!(sending.poll_unpin(context));
                // The error stays in place, so that a later poll cannot open a second stream.
                self.sending = (outcome.as_ref().err())
                    .map(|error| std::future::ready(Err(error.clone())).boxed());
                let (sender, receiver) = outcome?;
                (self.idle_sender, self.retained_bytes) = (Some(sender), 0);
                if let Some(receiver) = receiver {
                    self.replies = Some(stream_frames(receiver));
                }
            }
            let control_frame = (self.control_frame.take())
                .map(|command| BufferedFrame::new(command, ShardSegment::default()));
            let Some(frame) = control_frame.or_else(|| buffer.take_frame()) else {
                return Poll::Ready(Ok(()));
            };
            self.appendable_since =
                matches!(frame.command, Command::Open | Command::Append).then(Instant::now);
            if frame.is_shared {
                self.retained_bytes = frame.get_length() * SHARD_COUNT as u64;
            }
            self.sending = Some(match self.idle_sender.take() {
                Some(sender) => send_next_frame(sender, frame).boxed(),
                None => send_first_frame(set.clone(), self.member, *target, frame).boxed(),
            });
        }
    }
}

async fn send_first_frame(
    set: SetClient,
    member: MemberIndex,
    target: ShardTarget,
    frame: BufferedFrame,
) -> SendOutcome {
    let call = WriteShard { target, command: frame.command };
    let stream = set.open_stream(member, call, &frame.payload).await?;
    Ok((stream.sender, Some(stream.receiver)))
}

async fn send_next_frame(mut sender: Box<dyn FrameSender>, frame: BufferedFrame) -> SendOutcome {
    sender.send_frame(encode_value(&frame.command), &frame.payload).await?;
    Ok((sender, None))
}

fn stream_frames(receiver: Box<dyn FrameReceiver>) -> BoxStream<'static, Result<Frame, RpcError>> {
    let frames = stream::try_unfold(receiver, |mut receiver| async move {
        Ok(receiver.receive_frame().await?.map(|frame| (frame, receiver)))
    });
    frames.boxed()
}
