//! Stores the markers and refusals of part attempts on the members.

use std::time::Duration;

use barrow_consensus::Tally;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{CommitReceipts, Record, StoreRecord};
use barrow_protocol::versions::MissingMarkers;
use barrow_types::{MemberSet, READ_QUORUM, UploadRef};
use futures::StreamExt;
use futures::future::join_all;
use tokio::time::timeout;

use crate::client::SetClient;

/// Limits how long one member that cannot write delays the backfill of the others.
const MARKER_COPY_TIMEOUT: Duration = Duration::from_secs(1);

impl SetClient {
    /// Sends each member the markers that it lacks, and returns the members that have stored them.
    pub async fn copy_markers(&self, upload: UploadRef, missing: &MissingMarkers) -> MemberSet {
        let copy_to_member = |member| async move {
            let entries = missing.values().filter(|(_, members)| members.contains(member));
            let markers = Vec::from_iter(entries.map(|(marker, _)| marker.clone()));
            if markers.is_empty() {
                return None;
            }
            let record = Record::Markers(markers);
            let call = StoreRecord { upload, record, quorum_size: READ_QUORUM, commits: None };
            let reply = timeout(MARKER_COPY_TIMEOUT, self.call_member(member, &call)).await;
            reply.ok()?.ok()?.value.map(|_| member)
        };
        join_all(MemberSet::ALL.iter().map(copy_to_member)).await.into_iter().flatten().collect()
    }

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
