//! Clients with large parts, whose shards span many frames and extents, and which faults interrupt.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_types::ObjectKey;
use fastrand::Rng;
use tokio_util::sync::CancellationToken;

use super::session::{ANSWER_TIMEOUT, Session};
use super::workload::{LoadClient, run_clients_during};
use crate::history::{BUCKET, Body, Request};

const CLIENT_COUNT: usize = 2;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Masters<'a> {
    session: &'a Arc<Session>,
    max_part_size: u64,
}

impl<'a> Masters<'a> {
    pub fn new(session: &'a Arc<Session>, max_part_size: u64) -> Self {
        Self { session, max_part_size }
    }

    /// Publishes an object with two parts of the largest size, which every recovery then reads.
    pub async fn upload_largest_parts(&self, random: &mut Rng) -> Result<()> {
        let key = ObjectKey::new(BUCKET, "largest-parts");
        let mut client = LoadClient::new(self.session, random.fork(), ANSWER_TIMEOUT);
        let (upload_id, _) =
            client.prepare_upload(&key, 0).await.context("cannot create an upload")?;
        let parts: Vec<_> = (0..2).map(|_| Body::new(random.u64(..), self.max_part_size)).collect();
        for (body, number) in parts.iter().cloned().zip(1..) {
            let request = Request::UploadPart { upload_id: upload_id.clone(), number, body };
            client.send_with_retries(&key, request).await;
        }
        let request = Request::Complete { upload_id, parts, condition: None };
        let call = client.send_with_retries(&key, request).await;
        ensure!(call.is_success(), "cannot complete {key}: {:?}", call.reply.error);
        Ok(())
    }

    /// Writes and reads one key until `future` ends, and returns its output. The key belongs to
    /// `round`, so that the disks keep one large object for each.
    pub async fn run_during<T>(
        &self,
        round: usize,
        mut random: Rng,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        let run_client = |stop: CancellationToken| {
            let key = ObjectKey::new(BUCKET, format!("masters/{round}"));
            let mut client = LoadClient::new(self.session, random.fork(), CLIENT_TIMEOUT);
            client.max_body_size = Some(self.max_part_size);
            async move {
                while !stop.is_cancelled() {
                    match client.random.u8(..8) {
                        0..2 => _ = client.send_call(&key, Request::GET_WHOLE).await,
                        2 => client.read_range(&key).await,
                        3 => client.put_object(&key).await,
                        _ => _ = client.run_upload(&key).await,
                    }
                }
            }
        };
        run_clients_during(CLIENT_COUNT, run_client, future).await
    }
}
