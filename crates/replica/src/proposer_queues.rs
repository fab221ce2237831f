//! Orders the proposers of contended registers. The order affects only how soon they commit.

use std::sync::Arc;

use barrow_disk::DiskResult;
use barrow_protocol::messages::{PollProposerQueue, TICKET_LIFETIME};
use barrow_types::RegisterId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::handler::DiskHandler;
use crate::replica::Replica;

/// Further proposers wait for those that have tickets, but not for each other.
const MAX_TICKET_COUNT: usize = 4096;

/// The tickets of all registers in order of arrival, each with the time of its last poll.
#[derive(Default)]
pub struct ProposerQueues(Mutex<Vec<(RegisterId, u64, Instant)>>);

impl DiskHandler<PollProposerQueue> for Replica {
    async fn handle_call(self: &Arc<Self>, call: PollProposerQueue) -> DiskResult<u32> {
        let (mut tickets, now) = (self.proposer_queues.0.lock(), Instant::now());
        tickets.retain(|&(.., polled_at)| now < polled_at + TICKET_LIFETIME);
        let index = tickets.iter().position(|&(_, ticket, _)| ticket == call.ticket);
        let earlier = &tickets[..index.unwrap_or(tickets.len())];
        let position = earlier.iter().filter(|(id, ..)| *id == call.id).count();
        match index {
            Some(index) if call.is_finished => _ = tickets.remove(index),
            Some(index) => tickets[index].2 = now,
            None if call.is_finished || tickets.len() >= MAX_TICKET_COUNT => {}
            None => tickets.push((call.id, call.ticket, now)),
        }
        Ok(position as u32)
    }
}
