//! The gateway's steps for one attempt to write a part.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Permit;
use barrow_consensus::StartVector;
use barrow_erasure::{PartEncoder, PartIdentity, PartLayout, ShardSegments};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Command, CommitReceipts, Record, ShardTarget};
use barrow_protocol::versions::{
    PUT_OBJECT_COUNTER, ResolvedPart, get_next_counter, may_commit, needs_markers,
};
use barrow_types::{MemberSet, PartInfo, PartVersion, UploadRef, WRITE_QUORUM};
use metrics::counter;
use tokio::time::sleep;

use super::body::{Body, VerifiedDigests, report_memory_error};
use super::fanout::Fanout;
use super::request::PartRequest;
use crate::client::SetClient;

/// Shard bytes in a frame. Larger frames need fewer system calls, and smaller ones stay in the CPU
/// cache between the encoder and the socket.
const FRAME_SIZE: usize = 256 << 10;
/// Each round after the second lost a race against another attempt of the same part.
const MAX_OPEN_ROUNDS: usize = 8;
/// How long the refusal of a stale request waits. Its retry is then signed in a later second, and
/// an abandoned request is cancelled before it can make another one look like a retry.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

impl SetClient {
    /// Stores `body` as a new attempt, and returns once it wins on 9 members, if no higher version
    /// with other content is committed. The caller checks the upload's state before and after.
    pub async fn write_part(
        &self,
        upload: UploadRef,
        request: PartRequest,
        permit: &Arc<Permit>,
        body: &mut dyn Body,
    ) -> Result<PartInfo, StoreError> {
        let mut fanout = self.open_attempt(self.create_target(upload, request, body)).await?;
        fanout.confirm_permit(permit)?;
        let (info, segments) = self.send_body(&mut fanout, body).await?;
        if !needs_markers(info.version) {
            permit.record_commit();
            fanout.queue_frames(Command::StageAndCommit(info.clone()), segments);
            return Ok(finish_commit(fanout, info).await?.0.info);
        }
        if request.signed_at.is_some() && fanout.states.is_stale(&info) {
            drop((fanout, segments));
            sleep(REFUSAL_DELAY).await;
            self.store_record(upload, Record::Refusal(info), WRITE_QUORUM, None).await?;
            return Err(StoreError::StalePart { number: request.number });
        }
        // Until 9 shards are staged, a failure is still definite.
        fanout.queue_frames(Command::Stage(info.clone()), segments);
        fanout.wait_for_quorum(|fanout| fanout.states.staged).await?;
        permit.record_commit();
        fanout.queue_frames(Command::Commit, ShardSegments::default());
        let (ResolvedPart { info, holders, .. }, starts) = finish_commit(fanout, info).await?;
        let markers = Record::Markers(vec![info.clone()]);
        let commits = CommitReceipts { members: holders, starts };
        self.store_record(upload, markers, WRITE_QUORUM, Some(commits)).await?;
        Ok(info)
    }

    /// Stores `body` as part 1 of an upload that no other request writes to. There is no version
    /// to outrank, so a shard that fits in one frame is sent without an Open step.
    pub async fn write_only_part(
        &self,
        upload: UploadRef,
        permit: &Permit,
        body: &mut dyn Body,
    ) -> Result<ResolvedPart, StoreError> {
        let mut target =
            self.create_target(upload, PartRequest { number: 1, signed_at: None }, body);
        target.version.counter = PUT_OBJECT_COUNTER;
        let mut fanout = if target.length > FRAME_SIZE as u64 {
            let mut fanout = self.open_attempt(target).await?;
            fanout.confirm_permit(permit)?;
            fanout
        } else {
            permit.record_announcement();
            Fanout::new(self, target, self.select_members(upload))
        };
        let (info, segments) = self.send_body(&mut fanout, body).await?;
        fanout.queue_frames(Command::StageAndCommit(info.clone()), segments);
        Ok(finish_commit(fanout, info).await?.0)
    }

    fn create_target(
        &self,
        upload: UploadRef,
        request: PartRequest,
        body: &dyn Body,
    ) -> ShardTarget {
        let PartRequest { number, signed_at } = request;
        let counter = get_next_counter(None);
        let version = PartVersion { counter, attempt_id: self.environment.generate_u64() };
        let length = PartLayout::new(body.get_length()).get_shard_length();
        ShardTarget { upload, number, version, length, signed_at }
    }

    fn select_members(&self, upload: UploadRef) -> MemberSet {
        let members = self.get_load().select_members(MemberSet::ALL, upload.id);
        if members == MemberSet::ALL {
            return members;
        }
        // Trying a disk that refuses at once costs little, and no shard misses its return.
        let members = members | self.get_refusing_members();
        counter!("barrow_write_skipped_shards_total").increment((!members).len() as u64);
        members
    }

    /// Opens at least 9 streams under a version that is higher than any other on their disks.
    ///
    /// The first round assumes that the part is new, so that reading the versions and opening the
    /// streams usually share one round trip.
    async fn open_attempt(&self, mut target: ShardTarget) -> Result<Fanout, StoreError> {
        let mut members = self.select_members(target.upload);
        for _ in 0..MAX_OPEN_ROUNDS {
            let mut fanout = Fanout::new(self, target, members);
            match fanout.open_streams().await {
                Ok(()) if may_commit(target.version, fanout.states.highest_other) => {
                    return Ok(fanout);
                }
                Ok(()) => target.version.counter = get_next_counter(fanout.states.highest_other),
                // The quorum may need a member that was skipped as slow.
                Err(_) if members != MemberSet::ALL => members = MemberSet::ALL,
                Err(error) => return Err(error),
            }
        }
        Err(StoreError::Contended)
    }

    /// Sends and verifies `body`, and returns the last segments, which go with the next command.
    async fn send_body(
        &self,
        fanout: &mut Fanout,
        body: &mut dyn Body,
    ) -> Result<(PartInfo, ShardSegments), StoreError> {
        let ShardTarget { upload, number, version, signed_at, .. } = fanout.states.target;
        let mut encoder = PartEncoder::new(PartIdentity::new(upload.id, number, version));
        let mut size = 0;
        while let Some(chunk) = fanout.run_alongside(body.read_chunk()).await?? {
            size += chunk.len() as u64;
            encoder.push_chunk(chunk);
            if encoder.get_segment_length() >= FRAME_SIZE && size < body.get_length() {
                fanout.queue_frames(Command::Append, encoder.take_segments());
                fanout.wait_for_capacity().await?;
            }
        }
        let VerifiedDigests { md5, checksum, crc64 } =
            fanout.run_alongside(body.finish()).await??;
        let (segments, data_crc) = encoder.finish_with_crc();
        if !data_crc.matches_body(crc64) {
            return Err(report_memory_error());
        }
        let modified = signed_at.unwrap_or_else(|| self.environment.get_timestamp());
        Ok((PartInfo { number, version, size, md5, checksum, modified }, segments))
    }
}

/// Waits for 9 commits, and lets the other streams finish in the background. Also returns the
/// starts that the commits have reported.
async fn finish_commit(
    mut fanout: Fanout,
    info: PartInfo,
) -> Result<(ResolvedPart, StartVector), StoreError> {
    fanout.wait_for_quorum(|fanout| fanout.states.committed).await?;
    if fanout.states.is_overtaken {
        return Err(StoreError::Contended);
    }
    let starts = fanout.states.starts.clone();
    let (holders, pending) = fanout.release_stragglers().await;
    Ok((ResolvedPart { info, holders, pending }, starts))
}
