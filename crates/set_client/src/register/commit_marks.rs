//! Marks a register's value as committed, so that members which cannot store it count in its reads.

use barrow_consensus::{Request, Vote};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Propose, ReadVote};
use barrow_types::{MemberSet, READ_QUORUM, RegisterId, WRITE_QUORUM, mark_rare_branch};
use futures::StreamExt;

use super::OPERATION_TIMEOUT;
use crate::client::SetClient;
use crate::retry::Retry;

impl SetClient {
    /// Writes the value of `id` back and sends its commit mark, unless the highest vote is one.
    pub async fn mark_commit(&self, id: RegisterId) -> Result<(), StoreError> {
        let replies = self.poll_members(&ReadVote { id, quorum: READ_QUORUM }, |_| false).await;
        let ballots = replies.iter().filter_map(|(_, reply)| match &reply.value.0 {
            Vote::Accepted(proposal) => Some(proposal.ballot),
            Vote::Abstained => None,
        });
        if ballots.max().is_some_and(|ballot| ballot.is_commit_mark()) {
            return Ok(());
        }
        let retry = Retry::new(&self.environment, "marking a commit", OPERATION_TIMEOUT);
        let commit =
            self.run_proposer(id, WRITE_QUORUM, None, None, retry, &mut |_, _| (None, 0)).await?;
        mark_rare_branch!("a commit is marked for a disk that cannot store it");
        let request = Request::Accept(commit.proposal.into_commit_mark());
        let call = Propose { id, quorum: WRITE_QUORUM, request, fence: None };
        // Anti-entropy copies the mark to the members that miss it.
        self.call_members(MemberSet::ALL, &call).take(WRITE_QUORUM).count().await;
        Ok(())
    }
}
