//! Stores the markers and refusals of part attempts on a quorum of members.

use barrow_consensus::Tally;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CommitReceipts, Record, StoreRecord};
use barrow_types::UploadRef;
use futures::StreamExt;

use crate::client::SetClient;

impl SetClient {
    /// Sends `record` to all members, and returns once `quorum_size` of them have stored it since
    /// their latest start. A member refuses it if it knows that `commits` have lost their quorum.
    pub(crate) async fn store_record(
        &self,
        upload: UploadRef,
        record: Record,
        quorum_size: usize,
        commits: Option<CommitReceipts>,
    ) -> Result<(), StoreError> {
        let mut deferred = self.select_deferred_members(commits.is_some());
        let call = StoreRecord { upload, record, quorum_size, commits };
        let mut replies = self.call_members(!deferred, &call);
        let mut tally = Tally::default();
        while let Some((member, result)) = replies.next().await {
            if let Some(starts) = result.ok().and_then(|reply| reply.value) {
                replies.extend(self.call_members(std::mem::take(&mut deferred), &call));
                tally.add_reply(member, &starts, ());
            }
            if tally.count_replies(&()) >= quorum_size {
                return Ok(());
            }
        }
        let available_count = tally.count_replies(&());
        Err(StoreError::NoQuorum { set: self.id, available_count, required_count: quorum_size })
    }
}
