//! Orders the proposers of contended registers. The order affects only how soon they commit.

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{PollProposerQueue, TICKET_LIFETIME};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::handler::DiskHandler;
use crate::replica::Replica;

/// Further proposers wait for those that have tickets, but not for each other.
const MAX_TICKET_COUNT: usize = 4096;

/// The last poll of each ticket and its time. Those of one register are in the order of its queue.
#[derive(Default)]
pub struct ProposerQueues(Mutex<Vec<(PollProposerQueue, Instant)>>);

impl DiskHandler<PollProposerQueue> for Replica {
    async fn handle_call(self: &Arc<Self>, call: PollProposerQueue) -> DiskResult<u32> {
        let (mut polls, now) = (self.proposer_queues.0.lock(), Instant::now());
        polls.retain(|&(_, polled_at)| now < polled_at + TICKET_LIFETIME);
        let previous_index = polls.iter().position(|(poll, _)| poll.ticket == call.ticket);
        let mut index = previous_index.inspect(|&it| _ = polls.remove(it)).unwrap_or(polls.len());
        if call.is_urgent {
            let mut waiting = (0..index).filter(|&it| polls[it].0.id == call.id).skip(1);
            index = waiting.find(|&it| !polls[it].0.is_urgent).unwrap_or(index);
        }
        let position = polls[..index].iter().filter(|(poll, _)| poll.id == call.id).count();
        if !call.is_finished && polls.len() < MAX_TICKET_COUNT {
            polls.insert(index, (call, now));
        }
        Ok(position as u32)
    }
}
