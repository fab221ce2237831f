//! Stores the markers and refusals of part attempts on a quorum of members.

use barrow_consensus::{StartVector, Tally};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Record, StoreRecord};
use barrow_types::{MemberSet, UploadRef};
use futures::StreamExt;

use crate::client::SetClient;

impl SetClient {
    /// Sends `record` to all members, and returns once `quorum_size` of them have stored it since
    /// their latest start. A member that has started after `known_starts` does not count: it may
    /// have forgotten a start that voids another member's reply.
    pub(crate) async fn store_record(
        &self,
        upload: UploadRef,
        record: Record,
        quorum_size: usize,
        known_starts: Option<&StartVector>,
    ) -> Result<(), StoreError> {
        let call = StoreRecord { upload, record, quorum_size };
        let mut replies = self.call_members(MemberSet::ALL, &call);
        let mut tally = Tally::default();
        while let Some((member, result)) = replies.next().await {
            if let Ok(reply) = result
                && known_starts.is_none_or(|known| {
                    reply.value.get_start_number(member) <= known.get_start_number(member)
                })
            {
                tally.add_reply(member, &reply.value, ());
            }
            if tally.count_replies(&()) >= quorum_size {
                return Ok(());
            }
        }
        let available_count = tally.count_replies(&());
        Err(StoreError::NoQuorum { set: self.id, available_count, required_count: quorum_size })
    }
}
