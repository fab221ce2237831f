//! Parts whose requests or inventories take long.

use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use barrow_protocol::versions::SigningTime;
use barrow_set_client::{Body, BodyError, PartRequest, VerifiedDigests};
use barrow_types::UploadId;
use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::{ONE_SET, run_test};
use crate::client::{Payload, send_request_to};
use crate::workload::Workload;

async fn create_upload(workload: &Workload<'_>) -> Result<UploadId> {
    let (world, key) = (workload.world, workload.keys[0].name.clone());
    Ok(send_request_to(world, world.nodes[0], async move |it| it.create_upload(&key).await).await?)
}

/// Yields one byte a minute.
struct SlowBody(Payload, usize);

#[async_trait]
impl Body for SlowBody {
    fn get_length(&self) -> u64 {
        self.0.bytes.len() as u64
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        sleep(Duration::from_mins(1)).await;
        let Self(Payload { bytes, .. }, sent_count) = self;
        *sent_count += 1;
        Ok((*sent_count <= bytes.len()).then(|| bytes.slice(*sent_count - 1..*sent_count)))
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        let crc64 = barrow_set_client::Crc64::from_bytes(&self.0.bytes);
        Ok(VerifiedDigests { md5: self.0.md5, checksum: None, crc64 })
    }
}

#[test]
fn part_that_fills_no_frame_in_a_quarter_of_an_hour_is_stored() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0].name);
        let (id, start) = (create_upload(workload).await?, Instant::now());
        let endpoint = world.get_endpoint(world.nodes[0]);
        let body = SlowBody(Payload::generate_with_size(&world.random, 16), 0);
        let mut source = endpoint.admission.create_source(body);
        let request = PartRequest { number: 1, signing_time: SigningTime::Unknown };
        endpoint.node.gateway.upload_part(key, id, request, None, source.create_request(1)).await?;
        ensure!(start.elapsed() > Duration::from_mins(15));
        Ok(())
    })
}
