//! Encodes a lost part again from its bytes, which come from outside the cluster.

use barrow_disk_types::IoClass;
use barrow_protocol::StoreError;
use barrow_protocol::messages::WriteRebuiltShard;
use barrow_types::{MemberSet, PartInfo, UploadRef};
use futures::TryStreamExt;
use futures::future::join_all;

use super::recoder::PartRecoder;
use super::salvage::send_blocks;
use super::shard_call::RebuiltShardWriter;
use crate::client::SetClient;
use crate::read::ObjectStream;

impl SetClient {
    /// Returns the `targets` that have committed their shard of `part`. None does unless `body` has
    /// the part's size and MD5.
    pub async fn refill_part(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        targets: MemberSet,
        mut body: ObjectStream,
    ) -> Result<MemberSet, StoreError> {
        let create_mismatch = || StoreError::UnreadableRecord {
            reason: format!("the copy does not have the size and MD5 of part {}", part.number),
        };
        let call = WriteRebuiltShard { upload, part: part.clone(), class: IoClass::Repair };
        let open_stream = |member| RebuiltShardWriter::open_stream(self, member, call.clone());
        let mut writers = join_all(targets.iter().map(open_stream)).await;
        let (mut recoder, mut remaining) = (PartRecoder::new(self, upload, part), part.size);
        let mut unsent = Vec::new();
        while remaining > 0 {
            send_blocks(&mut writers, &unsent).await;
            let chunk = body.try_next().await?.ok_or_else(create_mismatch)?;
            remaining = remaining.checked_sub(chunk.len() as u64).ok_or_else(create_mismatch)?;
            let segments = recoder.encode_chunks(vec![chunk], remaining == 0).await;
            let get_segment = |member| segments[part.version.get_shard_index(member)].clone();
            unsent = targets.iter().map(get_segment).collect();
        }
        if !recoder.verify_digest().await {
            return Err(create_mismatch());
        }
        // A disk commits its shard when the last byte arrives.
        send_blocks(&mut writers, &unsent).await;
        Ok(RebuiltShardWriter::wait_for_commits(writers).await)
    }
}
