//! Stores the markers and refusals of part attempts on a quorum of members.

use barrow_consensus::{StartVector, Tally};
use barrow_disk::DiskError;
use barrow_types::{MemberSet, PartInfo, UploadRef};
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;
use crate::{Store, StoreError};

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Markers(Vec<PartInfo>),
    Refusal(PartInfo),
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoreRecord {
    upload: UploadRef,
    record: Record,
    quorum_size: usize,
}

impl DiskCall for StoreRecord {
    const METHOD: &str = "write.store_record";
    /// Read after the record is durable, so a catch-up that it does not reveal has seen the record.
    type Reply = StartVector;

    async fn execute(self, store: &Store, disk: &LocalDisk) -> Result<StartVector, DiskError> {
        match self.record {
            Record::Markers(parts) => disk.store_markers(self.upload, parts).await?,
            Record::Refusal(part) => disk.store_refusal(self.upload, part).await?,
        }
        store.extend_catch_up(disk, self.quorum_size).await?;
        disk.get_registers().get_starts()
    }
}

impl Store {
    /// Sends `record` to all members, and returns once `quorum_size` of them have stored it since
    /// their latest start. A member that has started after `known_starts` does not count: it may
    /// have forgotten a start that voids another member's reply.
    pub(super) async fn store_record(
        &self,
        upload: UploadRef,
        record: Record,
        quorum_size: usize,
        known_starts: Option<&StartVector>,
    ) -> Result<(), StoreError> {
        let set = self.map.get_set(upload.register);
        let call = StoreRecord { upload, record, quorum_size };
        let mut replies = self.call_members(set, MemberSet::ALL, &call);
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
        Err(StoreError::NoQuorum { set, available_count, required_count: quorum_size })
    }
}
