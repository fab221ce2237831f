//! The state of a part while a request for it waits in the queue.
//!
//! A request also overlaps every attempt that wins while it waits. Its opening cannot tell those
//! from its predecessors, and no clock may decide that, so a waiting request reads the part early.

use std::future::ready;
use std::sync::OnceLock;
use std::time::Duration;

use barrow_protocol::messages::ReadPartInventory;
use barrow_protocol::versions::{OpeningStates, PartState};
use barrow_types::{MemberSet, PartNumber, UploadRef, WRITE_QUORUM};
use futures::StreamExt;
use tokio::time::sleep;

use crate::client::SetClient;

/// A request that opens its streams within this time needs no earlier read.
const READ_DELAY: Duration = Duration::from_millis(100);

impl SetClient {
    /// Sets `earliest_states`, unless [`Self::write_part`] does so first or under 9 members answer.
    pub async fn read_earliest_states(
        &self,
        upload: UploadRef,
        number: PartNumber,
        earliest_states: &OnceLock<OpeningStates>,
    ) {
        sleep(READ_DELAY).await;
        if earliest_states.get().is_some() || self.get_write_version() < 3 {
            return;
        }
        let replies = self.call_members(MemberSet::ALL, &ReadPartInventory { upload, number });
        let states = replies.filter_map(|(member, reply)| {
            let inventory = reply.ok().map(|reply| reply.value);
            ready(
                inventory.map(|inventory| (member, PartState { inventory, signing_times: vec![] })),
            )
        });
        let states: Vec<_> = states.take(WRITE_QUORUM).collect().await;
        if states.len() == WRITE_QUORUM {
            earliest_states.get_or_init(|| OpeningStates(states));
        }
    }
}
