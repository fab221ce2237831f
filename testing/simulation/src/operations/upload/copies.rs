//! CopyObject and UploadPartCopy: a write whose body is a read of another object.

use anyhow::Result;

use super::Upload;
use crate::client::{CopySource, Payload};
use crate::model::Key;
use crate::operations::choose_key;
use crate::operations::get::{ReadOutcome, head_version};
use crate::operations::put::send_payload;
use crate::workload::Workload;

pub async fn copy_object(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let Some(payload) = choose_source(workload).await? else { return Ok(()) };
    send_payload(workload, key, payload, Default::default(), None).await.map(drop)
}

pub async fn copy_part(workload: &Workload<'_>, key: &Key) -> Result<bool> {
    let Some(payload) = choose_source(workload).await? else { return Ok(false) };
    let Some(upload) = Upload::create(workload, key).await? else { return Ok(false) };
    let parts = [payload, workload.generate_payload()];
    Ok(upload.store_parts((1..).zip(&parts)).await? && upload.complete(&parts, false).await?)
}

/// The model identifies a body by its MD5, so this selects a range that no other request copies.
async fn choose_source(workload: &Workload<'_>) -> Result<Option<Payload>> {
    let (key, random) = (choose_key(workload), &workload.world.random);
    let ReadOutcome::Found(object) = head_version(workload, key, None).await? else {
        return Ok(None);
    };
    let content = workload.contents.find_content(object.etag)?;
    let bytes = content.to_bytes();
    let length = random.generate_in(Payload::MIN_SIZE..=bytes.len());
    let offset = random.generate_in(..=bytes.len() - length);
    let mut payload = Payload::from_bytes(bytes[offset..][..length].to_vec());
    payload.source =
        Some(CopySource { key: key.name.clone(), etag: object.etag, offset: offset as u64 });
    let mut copied_md5s = workload.copied_md5s.borrow_mut();
    copied_md5s.extend(content.parts.iter().map(|part| part.md5));
    Ok(copied_md5s.insert(payload.md5).then_some(payload))
}
