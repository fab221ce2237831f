//! Verified range reads of a few objects of uneven popularity.

use std::sync::Arc;

use barrow_client::{Client, Content, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::LoadState;
use crate::recording::Operation;
use crate::workload::Workload;
use crate::zipf::Zipf;

const PARTS_PER_OBJECT: u64 = 4;
const UPLOADS_IN_FLIGHT: usize = 16;

/// Keys and contents, the most popular first.
pub(super) struct ReadObjects(Vec<(String, Content)>);

impl ReadObjects {
    pub async fn upload_objects(
        client: &Client,
        workload: &Workload,
        prefix: &str,
    ) -> Result<Self> {
        let Workload { bucket, part_size, reads, .. } = workload;
        let object_count = if reads.readers == 0 { 0 } else { reads.read_objects };
        let size = reads.range_size.max(PARTS_PER_OBJECT * part_size);
        let objects: Vec<_> = (0..object_count)
            .map(|index| (format!("{prefix}read-{index}"), Content::new(fastrand::u64(..), size)))
            .collect();
        stream::iter(&objects)
            .map(Ok)
            .try_for_each_concurrent(UPLOADS_IN_FLIGHT, |(key, content)| async move {
                client.upload_object(bucket, key, *content, *part_size).await.map(drop)
            })
            .await?;
        Ok(Self(objects))
    }

    pub fn list_keys(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(key, _)| key.as_str())
    }
}

impl LoadState {
    pub(super) async fn run_reader(self: Arc<Self>) {
        let Workload { bucket, reads, .. } = &self.workload;
        let zipf = Zipf::new(reads.read_objects, reads.read_skew);
        sleep(reads.read_interval.mul_f64(fastrand::f64())).await;
        loop {
            let start = Instant::now();
            let (key, content) = &self.read_objects.0[zipf.select_index(fastrand::f64())];
            let offset = fastrand::u64(..=content.len() - reads.range_size);
            let read =
                self.client.verify_range(bucket, key, *content, offset..offset + reads.range_size);
            if self.time_request(Operation::RangeRead, read).await.is_ok() {
                let mut recording = self.recording.lock();
                *recording.range_read_bytes.entry(self.get_second()).or_default() +=
                    reads.range_size;
            }
            if let Some(delay) = reads.read_interval.checked_sub(start.elapsed()) {
                sleep(delay).await;
            }
        }
    }
}
