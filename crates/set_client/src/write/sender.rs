//! The gateway's end of one shard stream.
//!
//! A sender has no task of its own. The part's task polls all 12, so that each frame is written to
//! its socket while it is still in the CPU cache, and without waking another thread.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use barrow_buffer::AlignedBuffer;
use barrow_erasure::{SHARD_COUNT, ShardSegment};
use barrow_protocol::envelope::Rejection;
use barrow_protocol::messages::{
    Command, KEEP_ALIVE_INTERVAL, Progress, ShardReply, ShardTarget, WriteShard,
};
use barrow_rpc::{Frame, FrameReceiver, FrameSender, RpcError};
use barrow_types::MemberIndex;
use barrow_types::encoding::{decode_value, encode_value};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

use crate::client::SetClient;
use crate::error::CallError;
use crate::resources::straggler_budget::{Reservation, StragglerBudget};

struct QueuedFrame {
    command: Command,
    payload: ShardSegment,
    /// Present once `payload` is a copy that shares no memory with the other shards.
    reservation: Option<Reservation>,
}

impl QueuedFrame {
    fn get_length(&self) -> u64 {
        self.payload.iter().map(|chunk| chunk.len() as u64).sum()
    }
}

/// The sender after a frame, and the receiver if that frame opened the stream.
type SendOutcome = Result<(Box<dyn FrameSender>, Option<Box<dyn FrameReceiver>>), CallError>;

pub struct ShardSender {
    member: MemberIndex,
    queue: VecDeque<QueuedFrame>,
    /// `None` before the first frame and during a send.
    idle_sender: Option<Box<dyn FrameSender>>,
    sending: Option<BoxFuture<'static, SendOutcome>>,
    /// Memory that the frame being sent retains without a reservation.
    retained_bytes: u64,
    replies: Option<BoxStream<'static, Result<Frame, RpcError>>>,
    stream_reservation: Option<Reservation>,
    /// When the latest frame was queued, if the disk accepts an `Append` after it.
    appendable_since: Option<Instant>,
}

impl ShardSender {
    /// The stream opens with the first frame.
    pub fn new(member: MemberIndex) -> Self {
        Self {
            member,
            queue: VecDeque::new(),
            idle_sender: None,
            sending: None,
            retained_bytes: 0,
            replies: None,
            stream_reservation: None,
            appendable_since: None,
        }
    }

    pub(crate) fn queue_frame(&mut self, command: Command, payload: ShardSegment) {
        self.appendable_since =
            matches!(command, Command::Open | Command::Append).then(Instant::now);
        self.queue.push_back(QueuedFrame { command, payload, reservation: None });
    }

    /// Queues an empty frame if the disk has waited long for the next one, as for a slow client.
    pub(crate) fn queue_keep_alive(&mut self) {
        let is_due = self.appendable_since.is_some_and(|it| it.elapsed() >= KEEP_ALIVE_INTERVAL);
        if is_due && self.idle_sender.is_some() && self.is_caught_up() {
            self.queue_frame(Command::Append, ShardSegment::default());
        }
    }

    /// Returns whether every frame is sent or being sent.
    pub fn is_caught_up(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns whether the part has proceeded without one of the queued frames.
    pub(crate) fn has_reserved_frame(&self) -> bool {
        self.queue.front().is_some_and(|frame| frame.reservation.is_some())
    }

    /// Moves the queued frames under `budget`, so that the part can proceed without this stream.
    /// Returns false if they do not fit.
    pub(crate) fn reserve_queue(&mut self, budget: &StragglerBudget) -> bool {
        let first_shared = self.queue.partition_point(|frame| frame.reservation.is_some());
        self.queue.range_mut(first_shared..).all(|frame| {
            frame.reservation = budget.reserve_bytes(frame.get_length());
            if frame.reservation.is_some() && !frame.payload.is_empty() {
                frame.payload = vec![AlignedBuffer::from_chunks(&frame.payload).freeze()];
            }
            frame.reservation.is_some()
        })
    }

    /// Moves the whole stream under `budget`, so that it can outlive the request's permit.
    /// Returns false if it does not fit.
    pub(crate) fn reserve_stream(&mut self, budget: &StragglerBudget) -> bool {
        if self.stream_reservation.is_none() && self.reserve_queue(budget) {
            self.stream_reservation =
                budget.reserve_bytes(budget.get_stream_cost() + self.retained_bytes);
        }
        self.stream_reservation.is_some()
    }

    /// Sends queued frames, and returns the disk's next reply.
    pub(crate) fn poll_progress(
        &mut self,
        context: &mut Context,
        set: &SetClient,
        target: &ShardTarget,
    ) -> Poll<Result<Progress, CallError>> {
        let sent = self.poll_sends(context, set, target);
        // A reply takes precedence over a failed send, because it names the cause.
        match (self.replies.as_mut().map(|replies| replies.poll_next_unpin(context)), sent) {
            (Some(Poll::Ready(frame)), _) => {
                let frame = frame.ok_or(Rejection::DiskUnavailable)??;
                let (report, progress): ShardReply = decode_value("shard reply", &frame.header)?;
                set.record_disk_report(self.member, &report);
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
            let Some(frame) = self.queue.pop_front() else { return Poll::Ready(Ok(())) };
            if frame.reservation.is_none() {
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
    frame: QueuedFrame,
) -> SendOutcome {
    let call = WriteShard { target, command: frame.command };
    let stream = set.open_stream(member, call, &frame.payload).await?;
    Ok((stream.sender, Some(stream.receiver)))
}

async fn send_next_frame(mut sender: Box<dyn FrameSender>, frame: QueuedFrame) -> SendOutcome {
    sender.send_frame(encode_value(&frame.command), &frame.payload).await?;
    Ok((sender, None))
}

fn stream_frames(receiver: Box<dyn FrameReceiver>) -> BoxStream<'static, Result<Frame, RpcError>> {
    let frames = stream::try_unfold(receiver, |mut receiver| async move {
        Ok(receiver.receive_frame().await?.map(|frame| (frame, receiver)))
    });
    frames.boxed()
}
