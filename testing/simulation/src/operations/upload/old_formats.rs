//! Uploads that a release before 0.4.0 has left open, and the objects that they become.
//!
//! The product no longer writes such parts, but must still list, publish, read and repair them. This
//! module therefore sends their shards to the disks, as a gateway of those releases did.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use barrow_erasure::{PartEncoder, PartIdentity, PartLayout, ShardSegment};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{
    Command, CommitReceipts, Progress, ShardReply, ShardTarget, WriteShard,
};
use barrow_rpc::Stream;
use barrow_set_client::SetClient;
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{
    MemberIndex, MemberSet, PartInfo, PartNumber, PartVersion, UploadRef, mark_rare_branch,
};
use futures::future::join_all;
use tokio::time::timeout;

use super::{Upload, abort_upload};
use crate::client::Payload;
use crate::model::Key;
use crate::wait::wait_until;
use crate::workload::Workload;

/// The version counter of a first attempt whose committed shards are its votes. It has no markers.
const UNMARKED_COUNTER: u32 = 0;
const SHARD_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Release {
    /// Its parts have no markers, and its blocks have no cross-checksums.
    V0_2,
    /// Its parts have no markers.
    V0_3,
}

/// Stores parts in an old format, replaces some in today's, and completes or abandons the upload.
pub async fn resume_old_upload(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    let random = &workload.world.random;
    let release = random.choose_item(&[Release::V0_2, Release::V0_3]);
    let Some((upload, mut parts)) = Upload::create_with_old_parts(workload, key, release).await?
    else {
        return Ok(false);
    };
    upload.pause_and_check_parts(&parts).await?;
    for (number, part) in (1..).zip(&mut parts).filter(|_| random.generate_bool(0.2)) {
        mark_rare_branch!("a part without markers is replaced");
        *part = workload.generate_payload();
        if !upload.store_part(number, part).await? {
            return Ok(false);
        }
    }
    Ok(random.generate_bool(0.8) && upload.complete(&parts, false).await?)
}

/// Returns whether an object with the parts of `release` was published.
pub async fn upload_old_master(
    workload: &Workload<'_>,
    key: &Key,
    release: Release,
) -> Result<bool> {
    match Upload::create_with_old_parts(workload, key, release).await? {
        Some((upload, parts)) => upload.complete(&parts, false).await,
        None => Ok(false),
    }
}

/// Repeats the aborts that faults have prevented. Without markers, an unacknowledged part cannot be
/// told from one that has lost shards, so it keeps its set's failed and vacated disks.
pub async fn abort_interrupted_uploads(workload: &Workload<'_>) -> Result<()> {
    for (name, id) in workload.interrupted_old_uploads.take() {
        let key = workload.find_key(&name)?;
        wait_until("an upload with an interrupted part is aborted", async || {
            Ok(match abort_upload(workload, key, id).await.result {
                Ok(()) | Err(StoreError::NoSuchUpload | StoreError::NoSuchBucket) => Ok(()),
                Err(error) => Err(error.into()),
            })
        })
        .await?;
    }
    Ok(())
}

impl<'a> Upload<'a> {
    /// Returns an upload and its parts, if all were acknowledged. Otherwise it aborts the upload.
    async fn create_with_old_parts(
        workload: &'a Workload<'a>,
        key: &'a Key,
        release: Release,
    ) -> Result<Option<(Self, Vec<Payload>)>> {
        let Some(upload) = Self::create(workload, key).await? else { return Ok(None) };
        let parts = upload.generate_parts();
        let entry = (key.name.clone(), upload.id);
        workload.interrupted_old_uploads.borrow_mut().insert(entry.clone());
        let writes =
            (1..).zip(&parts).map(|(number, part)| upload.store_old_part(number, part, release));
        if join_all(writes).await.contains(&false) {
            let has_had_faults = workload.world.has_had_faults.get();
            ensure!(has_had_faults, "a part of upload {} has failed without any fault", upload.id);
            abort_upload(workload, key, upload.id).await;
            return Ok(None);
        }
        workload.interrupted_old_uploads.borrow_mut().remove(&entry);
        Ok(Some((upload, parts)))
    }

    /// Makes the first attempt of part `number` on a random node, and returns whether 9 members have
    /// committed it.
    async fn store_old_part(
        &self,
        number: PartNumber,
        payload: &Payload,
        release: Release,
    ) -> bool {
        let (world, name, id) = (self.workload.world, self.key.name.clone(), self.id);
        let attempt_id = world.random.generate_u64();
        let part = PartInfo {
            number,
            version: PartVersion { counter: UNMARKED_COUNTER, attempt_id },
            size: payload.bytes.len() as u64,
            md5: payload.md5,
            checksum: None,
            modified: world.get_timestamp(),
            optional: Default::default(),
        };
        let mut encoder = PartEncoder::new(PartIdentity::new(id, number, part.version))
            .with_cross_checksums(release != Release::V0_2);
        encoder.push_chunk(payload.bytes.clone());
        let endpoint = world.get_endpoint(world.choose_node());
        let write = endpoint.process.run_task(async move {
            let set = endpoint.node.gateway.locate_upload(&name, id).await.ok()?.set;
            let writes = encoder.finish().into_iter().enumerate().map(|(index, shard)| {
                let (member, upload) = (part.version.get_member(index), UploadRef::new(&name, id));
                timeout(SHARD_TIMEOUT, write_shard(&set, member, upload, &part, shard))
            });
            let receipts = join_all(writes).await.into_iter().flatten().flatten();
            receipts.reduce(|mut merged, receipt| {
                merged.merge_receipts(&receipt);
                merged
            })
        });
        let receipts = write.await.flatten();
        let is_stored = receipts.is_some_and(|receipts| receipts.has_quorum(&receipts.starts));
        tracing::info!(%id, number, ?release, is_stored, "part in an old format");
        if is_stored {
            let (contents, part) = (&self.workload.contents, Some((id, number)));
            contents.record_acknowledgement(&self.key.name, payload, part, false);
        }
        is_stored
    }
}

async fn write_shard(
    set: &SetClient,
    member: MemberIndex,
    upload: UploadRef,
    part: &PartInfo,
    shard: ShardSegment,
) -> Result<CommitReceipts> {
    let (number, version) = (part.number, part.version);
    let length = PartLayout::new(part.size).get_shard_length();
    let target = ShardTarget { upload, number, version, length, signed_at: None };
    let mut stream =
        set.open_stream(member, WriteShard { target, command: Command::Open }, &[]).await?;
    receive_progress(&mut stream).await?;
    stream.sender.send_frame(encode_value(&Command::StageAndCommit(part.clone())), &shard).await?;
    match receive_progress(&mut stream).await? {
        Progress::Committed { starts, .. } => {
            Ok(CommitReceipts { members: MemberSet::from_iter([member]), starts })
        }
        progress => bail!("expected a commit, but got {progress:?}"),
    }
}

async fn receive_progress(stream: &mut Stream) -> Result<Progress> {
    let frame = stream.receiver.receive_frame().await?.context("the stream has ended")?;
    let (_, progress): ShardReply = decode_value("shard reply", &frame.header)?;
    Ok(progress?)
}
