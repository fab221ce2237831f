//! Open uploads with a part that has fewer than 8 shards, which no repair can restore.

use anyhow::Result;
use barrow_types::ObjectKey;
use serde::Deserialize;

use super::session::Session;
use crate::history::{Event, Request};
use crate::{READ_QUORUM, SHARD_COUNT};

#[derive(Deserialize)]
struct SetStatus {
    live_disk_count: usize,
    uploads: UploadStatus,
}

#[derive(Deserialize)]
struct UploadStatus {
    named: Vec<NamedUpload>,
}

#[derive(Deserialize)]
struct NamedUpload {
    upload_id: String,
    object: NamedObject,
}

#[derive(Deserialize)]
struct NamedObject {
    name: String,
    live_holders: usize,
}

/// Aborts the uploads that the status names as lost, as their operator would. The check decides
/// whether the faults explain each loss.
pub async fn abort_lost_uploads(session: &Session) -> Result<()> {
    let status = session.cluster.get_status().await?;
    let sets = Option::<Vec<SetStatus>>::deserialize(&status["sets"])?.unwrap_or_default();
    let sets = sets.into_iter().filter(|set| set.live_disk_count == SHARD_COUNT);
    for NamedUpload { upload_id, object } in sets.flat_map(|set| set.uploads.named) {
        let Some((bucket, key)) = object.name.split_once('/') else { continue };
        if object.live_holders < READ_QUORUM {
            let (key, time) = (ObjectKey::new(bucket, key), session.recorder.get_time());
            session
                .recorder
                .record_event(&Event::UploadLoss { time, upload_id: upload_id.clone() });
            session.require_answer(0, &key, Request::Abort { upload_id }).await;
        }
    }
    Ok(())
}
