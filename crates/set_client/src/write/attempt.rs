//! The gateway's steps for one attempt to write a part.

use std::mem::take;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use barrow_admission::Permit;
use barrow_erasure::{PartEncoder, PartIdentity, PartLayout, ShardSegments};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Command, Record, ShardTarget};
use barrow_protocol::versions::{
    OpeningStates, PUT_OBJECT_COUNTER, ResolvedPart, choose_marker, get_next_counter, may_commit,
    needs_markers,
};
use barrow_types::{
    MemberSet, PartInfo, PartVersion, Timestamp, UploadRef, WRITE_QUORUM, mark_rare_branch,
};
use metrics::counter;
use tokio::time::{Instant, sleep};

use super::body::{Body, VerifiedDigests, report_memory_error};
use super::commit::{Commit, finish_commit};
use super::fanout::Fanout;
use super::request::PartRequest;
use crate::client::SetClient;
use crate::retry::Retry;

/// Shard bytes in a frame. Larger frames need fewer system calls, and smaller ones stay in the CPU
/// cache between the encoder and the socket.
const FRAME_SIZE: usize = 256 << 10;
/// How long an attempt races against others of the same part for the highest version.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an attempt waits for the commit of an overlapping one, whose gateway may have died.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers the truncation of a signing time to seconds, the transmission of the headers, and the lag
/// of a cached reading of the set's clock.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);
/// How long the refusal of a stale request waits. Its retry is then signed in a later second, and
/// an abandoned request is cancelled before it can make another one look like a retry.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

impl SetClient {
    /// Stores `body` as a new attempt, and returns once 9 members have it, and it or an attempt that
    /// overlaps it has won. The caller checks the upload's state before and after.
    /// `earliest_states` holds the first states of the part that were read since `request` arrived.
    pub async fn write_part(
        &self,
        upload: UploadRef,
        request: PartRequest,
        earliest_states: &OnceLock<OpeningStates>,
        permit: &Arc<Permit>,
        body: &mut dyn Body,
    ) -> Result<PartInfo, StoreError> {
        let (mut fanout, opening) =
            self.open_attempt(self.create_target(upload, request, body)).await?;
        let earliest = earliest_states.get_or_init(|| opening.clone());
        fanout.confirm_permit(permit)?;
        let (info, segments) = self.send_body(&mut fanout, body).await?;
        // A stale attempt never wins. It is refused unless it became stale in the queue.
        let is_stale =
            request.signed_at.is_some() && self.is_stale(&info, &opening, permit).await?;
        let commit = if !needs_markers(info.version) {
            permit.record_commit();
            fanout.queue_frames(Command::StageAndCommit(info.clone()), segments);
            self.finish_first_commit(fanout, permit.clone()).await?
        } else if is_stale && earliest.is_stale(&info, Timestamp(u64::MAX)) {
            drop((fanout, segments));
            sleep(REFUSAL_DELAY).await;
            self.store_record(upload, Record::Refusal(info), WRITE_QUORUM, None).await?;
            return Err(StoreError::StalePart { number: request.number });
        } else {
            // Until 9 shards are staged, a failure is still definite.
            fanout.queue_frames(Command::Stage(info.clone()), segments);
            fanout.wait_for_quorum(|fanout| fanout.states.staged).await?;
            permit.record_commit();
            fanout.queue_frames(Command::Commit, ShardSegments::default());
            finish_commit(fanout).await?
        };
        let has_overlap = request.signed_at.is_some()
            && (commit.is_overtaken || opening.has_later_overlap(&info));
        let marker = match has_overlap {
            _ if is_stale => self.order_overlapping_attempts(upload, &info, earliest).await?,
            true => self.order_overlapping_attempts(upload, &info, &opening).await?,
            false => info.clone(),
        };
        if marker.version < info.version {
            mark_rare_branch!("a part is ordered before an overlapping one that was signed later");
        } else if is_stale {
            return Err(StoreError::StalePart { number: request.number });
        } else if marker.version > info.version {
            mark_rare_branch!("a part outranks an overlapping one that was signed earlier");
        }
        if needs_markers(info.version) || marker != info {
            let markers = Record::Markers(vec![marker]);
            self.store_record(upload, markers, WRITE_QUORUM, Some(commit.receipts)).await?;
        }
        Ok(info)
    }

    /// Returns whether the signed `part` is stale. If its signing time agrees with the set's clock,
    /// then it was not delayed, and a predecessor's time in the future is from a wrong client clock.
    async fn is_stale(
        &self,
        part: &PartInfo,
        opening: &OpeningStates,
        permit: &Permit,
    ) -> Result<bool, StoreError> {
        if !opening.is_stale(part, Timestamp(u64::MAX)) {
            return Ok(false);
        }
        let requested_at = Instant::now();
        let now = self.read_clock().await?;
        // The reading is as old as its replies, which can precede a predecessor's correct signature.
        let latest = now.add_duration(requested_at.elapsed() + CLOCK_TOLERANCE);
        let arrival_ms = now.0.saturating_sub(permit.get_request_age().as_millis() as u64);
        let is_delayed =
            Duration::from_millis(arrival_ms.abs_diff(part.modified.0)) >= CLOCK_TOLERANCE;
        Ok(is_delayed || opening.is_stale(part, latest))
    }

    /// Returns the result of [`choose_marker`], or `own` if that stays open for too long.
    async fn order_overlapping_attempts(
        &self,
        upload: UploadRef,
        own: &PartInfo,
        opening: &OpeningStates,
    ) -> Result<PartInfo, StoreError> {
        let mut retry = Retry::new(&self.environment, "ordering the attempts", OVERLAP_TIMEOUT);
        loop {
            let inventories = self.read_inventories(upload, true).await?;
            let marker =
                choose_marker(own, opening.find_last_predecessor(), &inventories.list_replies());
            if marker.is_some() || retry.wait_for_next_attempt(StoreError::Contended).await.is_err()
            {
                return Ok(marker.unwrap_or_else(|| own.clone()));
            }
        }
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
            let (mut fanout, _) = self.open_attempt(target).await?;
            fanout.confirm_permit(permit)?;
            fanout
        } else {
            permit.record_announcement();
            Fanout::new(self, target, self.select_members(upload))
        };
        let (info, segments) = self.send_body(&mut fanout, body).await?;
        fanout.queue_frames(Command::StageAndCommit(info.clone()), segments);
        let Commit { receipts, pending, .. } = finish_commit(fanout).await?;
        Ok(ResolvedPart { info, holders: receipts.members, pending })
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
    /// streams usually share one round trip. Also returns what that round found.
    async fn open_attempt(
        &self,
        mut target: ShardTarget,
    ) -> Result<(Fanout, OpeningStates), StoreError> {
        let (mut members, mut first_states) = (self.select_members(target.upload), None);
        let mut retry = Retry::new(&self.environment, "choosing the part's version", OPEN_TIMEOUT);
        loop {
            let mut fanout = Fanout::new(self, target, members);
            match fanout.open_streams().await {
                Ok(()) => {
                    let states =
                        first_states.unwrap_or_else(|| take(&mut fanout.states.part_states));
                    if may_commit(target.version, fanout.states.highest_other) {
                        return Ok((fanout, states));
                    }
                    first_states = Some(states);
                    target.version.counter = get_next_counter(fanout.states.highest_other);
                    drop(fanout);
                    retry.wait_for_next_attempt(StoreError::Contended).await?;
                }
                // The quorum may need a member that was skipped as slow. Those whose streams have
                // failed may store a refusal of this version, so the next round has another.
                Err(_) if members != MemberSet::ALL => {
                    members = MemberSet::ALL;
                    target.version.attempt_id = self.environment.generate_u64();
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Sends and verifies `body`, and returns the last segments, which go with the next command.
    async fn send_body(
        &self,
        fanout: &mut Fanout,
        body: &mut dyn Body,
    ) -> Result<(PartInfo, ShardSegments), StoreError> {
        let ShardTarget { upload, number, version, signed_at, .. } = fanout.states.target;
        let mut encoder = PartEncoder::new(PartIdentity::new(upload.id, number, version))
            .with_cluster_version(self.get_write_version());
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
        let modified = match signed_at {
            Some(time) => time,
            None => fanout.run_alongside(self.read_clock()).await??,
        };
        Ok((PartInfo { number, version, size, md5, checksum, modified }, segments))
    }
}
