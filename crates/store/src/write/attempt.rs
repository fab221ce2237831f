//! The gateway's steps for one attempt to write a part.

use barrow_erasure::{PartEncoder, PartIdentity, PartLayout, ShardSegments};
use barrow_types::{MemberSet, PartInfo, PartNumber, PartVersion, UploadRef};
use metrics::counter;

use super::fanout::Fanout;
use super::messages::{Command, ShardTarget};
use super::{Body, BodyDigests, ResolvedPart, versions};
use crate::{Store, StoreError};

/// Shard bytes in a frame. Larger frames need fewer system calls, and smaller ones stay in the CPU
/// cache between the encoder and the socket.
const FRAME_SIZE: usize = 256 << 10;
/// Each round after the second lost a race against another attempt of the same part.
const MAX_OPEN_ROUNDS: usize = 8;

impl Store {
    /// Stores `body` as a new attempt, and returns at 9 commits if no higher version with other
    /// content is committed. The caller checks the upload's state before and after.
    pub(crate) async fn write_part(
        &self,
        upload: UploadRef,
        number: PartNumber,
        body: &mut dyn Body,
    ) -> Result<ResolvedPart, StoreError> {
        let fanout = self.open_attempt(self.create_target(upload, number, body)).await?;
        self.send_body(fanout, body).await
    }

    /// Stores `body` as part 1 of an upload that no other request writes to. There is no version
    /// to outrank, so the first frame of each stream already carries data.
    pub(crate) async fn write_only_part(
        &self,
        upload: UploadRef,
        body: &mut dyn Body,
    ) -> Result<ResolvedPart, StoreError> {
        let target = self.create_target(upload, 1, body);
        self.send_body(Fanout::new(self, target, self.select_members(upload)), body).await
    }

    fn create_target(&self, upload: UploadRef, number: PartNumber, body: &dyn Body) -> ShardTarget {
        let version = PartVersion { counter: 1, attempt_id: self.environment.generate_u64() };
        let length = PartLayout::new(body.get_length()).get_shard_length();
        ShardTarget { upload, number, version, length }
    }

    fn select_members(&self, upload: UploadRef) -> MemberSet {
        let set = self.map.get_set(upload.register);
        let members = self.get_set_health(set).select_write_members(MemberSet::ALL, upload.id);
        if members == MemberSet::ALL {
            return members;
        }
        // Trying a disk that refuses at once costs little, and no shard misses its return.
        let members = members | self.get_refusing_members(set);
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
                Ok(()) if fanout.highest_other < Some(target.version) => return Ok(fanout),
                Ok(()) => target.version.counter = versions::get_next_counter(fanout.highest_other),
                // The quorum may need a member that was skipped as slow.
                Err(_) if members != MemberSet::ALL => members = MemberSet::ALL,
                Err(error) => return Err(error),
            }
        }
        Err(StoreError::Contended)
    }

    async fn send_body(
        &self,
        mut fanout: Fanout,
        body: &mut dyn Body,
    ) -> Result<ResolvedPart, StoreError> {
        let ShardTarget { upload, number, version, .. } = fanout.target;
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
        let BodyDigests { md5, checksum } = fanout.run_alongside(body.finish()).await??;
        let info =
            PartInfo { number, version, size, md5, checksum, modified: self.get_timestamp() };

        // Waiting for 9 staged shards keeps an unreadable attempt from hiding an earlier one. The
        // first attempt of a part has none to hide, so each disk commits as soon as it has staged.
        if fanout.highest_other.is_none() {
            fanout.queue_frames(Command::StageAndCommit(info.clone()), encoder.finish());
        } else {
            fanout.queue_frames(Command::Stage(info.clone()), encoder.finish());
            fanout.wait_for_quorum(|fanout| fanout.staged).await?;
            fanout.queue_frames(Command::Commit, ShardSegments::default());
        }
        fanout.wait_for_quorum(|fanout| fanout.committed).await?;
        if fanout.is_overtaken {
            return Err(StoreError::Contended);
        }
        let (holders, pending) = fanout.release_stragglers().await;
        Ok(ResolvedPart { info, holders, pending })
    }
}
