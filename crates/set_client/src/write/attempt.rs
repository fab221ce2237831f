//! The gateway's steps for one attempt to write a part.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Permit;
use barrow_erasure::{PartEncoder, PartIdentity, PartLayout, ShardSegments};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Command, ShardTarget};
use barrow_protocol::versions::{
    MARKED_FIRST_COUNTER, OpeningStates, PUT_OBJECT_COUNTER, ResolvedPart, SigningTime,
    get_next_counter, is_first, may_commit,
};
use barrow_types::{EncodedPartFields, MemberSet, PartFields, PartInfo, PartVersion, UploadRef};
use futures::TryFutureExt;
use futures::future::try_join;
use metrics::counter;

use super::body::{Body, VerifiedDigests, report_memory_error};
use super::commit::{Commit, finish_commit};
use super::fanout::{Fanout, HintTrigger};
use super::ordering::{AttemptOrdering, StoredAttempt};
use super::request::PartRequest;
use crate::client::SetClient;
use crate::retry::Retry;

/// Shard bytes in a frame. Larger frames need fewer system calls, and smaller ones stay in the CPU
/// cache between the encoder and the socket.
const FRAME_SIZE: usize = 256 << 10;
/// How long an attempt races against others of the same part for the highest version.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

impl SetClient {
    /// Stores `body` as a new attempt, and returns once 9 members have it and its vote. The caller
    /// checks the upload's state before, and gives that check to each [`StoredAttempt::confirm_winner`].
    pub async fn write_part(
        &self,
        upload: UploadRef,
        request: PartRequest,
        permit: &Arc<Permit>,
        body: &mut dyn Body,
    ) -> Result<StoredAttempt, StoreError> {
        let PartRequest { number, signing_time } = request;
        let target = self.create_target(upload, request, body);
        let (mut fanout, opening) = self.open_attempt(target, signing_time).await?;
        fanout.confirm_permit(permit)?;
        let is_replacement = !is_first(fanout.states.target.version);
        let encoder = self.send_chunks(&mut fanout, body).await?;
        let reads = try_join(self.read_part_inventories(upload, number), body.finish().err_into());
        let (at_body_end, digests) = fanout.run_alongside(self.combine_calls(reads)).await??;
        let (part, segments) = self.finish_encoding(&mut fanout, body, digests, encoder).await?;
        let mut ordering = AttemptOrdering {
            set: self.clone(),
            target: fanout.states.target,
            part: part.clone(),
            signing_time,
            permit: permit.clone(),
            opening,
            highest_known: at_body_end.find_highest_version(&part),
            delay: Duration::ZERO,
        };
        if !fanout.run_alongside(ordering.check_before_commit(&at_body_end)).await?? {
            drop((fanout, segments));
            return Err(ordering.refuse_attempt().await);
        }
        if is_replacement {
            // Until 9 shards are staged, a failure is still definite.
            fanout.queue_frames(Command::Stage(part.clone()), segments);
            fanout.wait_for_quorum(|fanout| fanout.states.staged).await?;
            permit.record_commit();
            fanout.queue_frames(Command::Commit, ShardSegments::default());
            let Commit { receipts, hint_trigger, .. } = finish_commit(fanout).await?;
            let attempt = ordering.mark_attempt(receipts).await?;
            hint_trigger.create_hints(part);
            Ok(attempt)
        } else {
            permit.record_commit();
            fanout.queue_frames(Command::StageAndCommit(part.clone()), segments);
            let receipts = self.finish_first_commit(fanout, part, permit.clone()).await?;
            ordering.mark_attempt(receipts).await
        }
    }

    /// Stores `body` as part 1 of an upload that no other request writes to. There is no version
    /// to outrank, so a shard that fits in one frame is sent without an Open step.
    pub async fn write_only_part(
        &self,
        upload: UploadRef,
        permit: &Permit,
        body: &mut dyn Body,
    ) -> Result<(ResolvedPart, HintTrigger), StoreError> {
        let signing_time = SigningTime::Unknown;
        let mut target = self.create_target(upload, PartRequest { number: 1, signing_time }, body);
        target.version.counter = PUT_OBJECT_COUNTER;
        let mut fanout = if target.length > FRAME_SIZE as u64 {
            let (mut fanout, _) = self.open_attempt(target, signing_time).await?;
            fanout.confirm_permit(permit)?;
            fanout
        } else {
            permit.record_announcement();
            let mut fanout = Fanout::new(self, target, self.select_members(upload));
            fanout.retain_shards(permit.is_retry(), self.get_health());
            fanout
        };
        let encoder = self.send_chunks(&mut fanout, body).await?;
        let digests = fanout.run_alongside(body.finish()).await??;
        let (info, segments) = self.finish_encoding(&mut fanout, body, digests, encoder).await?;
        fanout.queue_frames(Command::StageAndCommit(info.clone()), segments);
        let Commit { receipts, pending, hint_trigger } = finish_commit(fanout).await?;
        Ok((ResolvedPart::new(info, receipts.members, pending), hint_trigger))
    }

    fn create_target(
        &self,
        upload: UploadRef,
        request: PartRequest,
        body: &dyn Body,
    ) -> ShardTarget {
        let PartRequest { number, signing_time } = request;
        let attempt_id = signing_time.build_attempt_id(self.environment.generate_u64());
        let version = PartVersion { counter: MARKED_FIRST_COUNTER, attempt_id };
        let length = PartLayout::new(body.get_length()).get_shard_length();
        ShardTarget { upload, number, version, length, signed_at: signing_time.get_header_time() }
    }

    fn select_members(&self, upload: UploadRef) -> MemberSet {
        let members =
            self.get_load().mark_lagging_members().select_members(MemberSet::ALL, upload.id);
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
        signing_time: SigningTime,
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
                    target.version.attempt_id =
                        signing_time.build_attempt_id(self.environment.generate_u64());
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Sends `body` except for the last segments, which remain in the returned encoder.
    async fn send_chunks(
        &self,
        fanout: &mut Fanout,
        body: &mut dyn Body,
    ) -> Result<PartEncoder, StoreError> {
        let ShardTarget { upload, number, version, .. } = fanout.states.target;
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
        Ok(encoder)
    }

    /// Returns the last segments of the verified `body`, which go with the next command.
    async fn finish_encoding(
        &self,
        fanout: &mut Fanout,
        body: &mut dyn Body,
        VerifiedDigests { md5, checksum, crc64 }: VerifiedDigests,
        encoder: PartEncoder,
    ) -> Result<(PartInfo, ShardSegments), StoreError> {
        let ShardTarget { number, version, signed_at, .. } = fanout.states.target;
        let size = body.get_length();
        let (segments, data_crc) = encoder.finish_with_crc();
        if !data_crc.matches_body(crc64) {
            return Err(report_memory_error());
        }
        let modified = match signed_at {
            Some(time) => time,
            None => fanout.run_alongside(self.read_clock()).await??,
        };
        let fields = PartFields { crc64: Some(crc64.0) };
        let optional = EncodedPartFields::from_fields(&fields);
        Ok((PartInfo { number, version, size, md5, checksum, modified, optional }, segments))
    }
}
