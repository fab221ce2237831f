//! Rebuilds shards from sources outside the set.

use std::ops::Range;

use barrow_disk::IoClass;
use barrow_protocol::StoreError;
use barrow_protocol::messages::WriteRebuiltShard;
use barrow_types::{MemberIndex, MemberSet, PartInfo, READ_QUORUM, UploadRef};
use bytes::Bytes;
use futures::future::join_all;

use super::LARGE_WINDOW_BYTES;
use super::diagnosis::{create_undecodable_error, find_difference};
use super::recoder::PartRecoder;
use super::shard_call::RebuiltShardWriter;
use crate::client::SetClient;
use crate::read::window::{Window, WindowShards};

pub struct SalvagedPart {
    /// The targets that have committed their shard.
    pub committed: MemberSet,
    /// The members whose source has the whole correct shard.
    pub intact: MemberSet,
}

impl SetClient {
    /// Decodes `part`, checks its MD5, and commits its shards on `targets`. `read_range` returns a
    /// range of a member's shard, or `None` to have that read from the member. Each stripe needs 8
    /// intact blocks.
    pub async fn salvage_part<F: Future<Output = Option<Bytes>>>(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        targets: MemberSet,
        read_range: impl Fn(MemberIndex, Range<u64>) -> F,
    ) -> Result<SalvagedPart, StoreError> {
        let call = WriteRebuiltShard { upload, part: part.clone(), class: IoClass::Repair };
        let open_stream = |member| RebuiltShardWriter::open_stream(self, member, call.clone());
        let mut writers = join_all(targets.iter().map(open_stream)).await;
        let mut recoder = PartRecoder::new(self, upload, part);
        let (mut intact, mut unsent) = (MemberSet::ALL, Vec::new());
        let mut remainder = Some(Window { upload, part: part.clone(), range: 0..part.size });
        while let Some(mut window) = remainder.filter(|window| !window.range.is_empty()) {
            remainder = window.split_off(LARGE_WINDOW_BYTES);
            let (window, read_range) = (&window, &read_range);
            let read_shard = |member| async move {
                match read_range(member, window.get_shard_range()).await {
                    None => self.read_verified_shard(member, window, IoClass::Repair).await.ok(),
                    bytes => bytes.filter(|bytes| bytes.len() == window.get_shard_length()),
                }
            };
            let shards = join_all(MemberSet::ALL.iter().map(read_shard)).await;
            for stripe in Vec::from_iter(window.split_stripes()) {
                send_blocks(&mut writers, &unsent).await;
                let blocks = extract_intact_blocks(window, &shards, &stripe)?;
                let mut data_blocks = blocks.clone();
                stripe.reconstruct_missing(&mut data_blocks);
                let segments = recoder.recode_window(&stripe, &data_blocks).await;
                let get_segment = |member| &segments[part.version.get_shard_index(member)];
                let is_correct = |&member: &MemberIndex| {
                    blocks[member].as_ref().is_some_and(|block| {
                        find_difference(&stripe, block, get_segment(member)).is_none()
                    })
                };
                intact = intact.iter().filter(is_correct).collect();
                unsent = targets.iter().map(|member| get_segment(member).clone()).collect();
            }
        }
        if !recoder.verify_md5().await {
            return Err(create_undecodable_error(part));
        }
        // A disk commits its shard when the last byte arrives.
        send_blocks(&mut writers, &unsent).await;
        Ok(SalvagedPart { committed: RebuiltShardWriter::wait_for_commits(writers).await, intact })
    }
}

async fn send_blocks(writers: &mut [RebuiltShardWriter<'_>], segments: &[Vec<Bytes>]) {
    for (writer, segment) in writers.iter_mut().zip(segments) {
        writer.send_blocks(segment).await;
    }
}

/// Returns the blocks of `stripe` that match their checksums. `shards` are those of `window`.
fn extract_intact_blocks(
    window: &Window,
    shards: &[Option<Bytes>],
    stripe: &Window,
) -> Result<WindowShards, StoreError> {
    let (part, stripe_index) = (&window.part, stripe.get_stripes().start);
    let offset = (stripe.get_shard_range().start - window.get_shard_range().start) as usize;
    let blocks: WindowShards = std::array::from_fn(|member| {
        let block = shards[member].as_ref()?.slice(offset..offset + stripe.get_shard_length());
        let shard_index = part.version.get_shard_index(member);
        window.get_identity().verify_blocks(shard_index, stripe_index, &block).ok().map(|()| block)
    });
    match blocks.iter().flatten().count() {
        READ_QUORUM.. => Ok(blocks),
        count => Err(StoreError::UnreadableRecord {
            reason: format!(
                "only {count} disks return an intact block of stripe {stripe_index} of part {}",
                part.number
            ),
        }),
    }
}
