//! Clients that send every kind of request to random nodes, mostly for a few keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use barrow_types::ObjectKey;
use fastrand::Rng;
use futures::future::try_join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::session::Session;
use crate::SHARD_COUNT;
use crate::history::{BUCKET, Body, Call, Competitor, Condition, Request};

/// Starts the keys that all clients read and write.
pub const SHARED_PREFIX: &str = "shared/";
/// The shared keys change after this many operations. That keeps each key's history short enough
/// to check, and leaves their last objects to be verified after all later faults.
const OPERATIONS_PER_GENERATION: u64 = 300;
const SHARED_KEY_COUNT: f64 = 8.0;
/// Long enough to be unique.
const MIN_BODY_SIZE: u64 = 16;
const MAX_ATTEMPTS: usize = 3;
const FAILURE_BACKOFF: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Workload {
    session: Arc<Session>,
    client_timeout: Duration,
    operation_count: Arc<AtomicU64>,
}

impl Workload {
    pub fn new(session: &Arc<Session>, client_timeout: Duration) -> Self {
        Self { session: session.clone(), client_timeout, operation_count: Arc::default() }
    }

    /// Runs `client_count` clients until `future` ends, and returns its output.
    pub async fn run_during<T>(
        &self,
        client_count: usize,
        mut random: Rng,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        let run_client = |stop: CancellationToken| {
            let mut client = LoadClient::new(&self.session, random.fork(), self.client_timeout);
            let count = self.operation_count.clone();
            async move {
                while !stop.is_cancelled() {
                    client.run_operation(count.fetch_add(1, Ordering::Relaxed)).await;
                }
            }
        };
        run_clients_during(client_count, run_client, future).await
    }
}

/// Spawns `client_count` clients, cancels their token when `future` ends, and waits for them.
pub async fn run_clients_during<T, F: Future<Output = ()> + Send + 'static>(
    client_count: usize,
    run_client: impl FnMut(CancellationToken) -> F,
    future: impl Future<Output = T>,
) -> Result<T> {
    let stop = CancellationToken::new();
    let tokens = std::iter::repeat_n(stop.clone(), client_count);
    let clients: Vec<_> = tokens.map(run_client).map(tokio::spawn).collect();
    let output = future.await;
    stop.cancel();
    try_join_all(clients).await?;
    Ok(output)
}

pub struct LoadClient {
    pub session: Arc<Session>,
    pub random: Rng,
    /// If `Some`, the size of each body is uniformly distributed up to this.
    pub max_body_size: Option<u64>,
    timeout: Duration,
}

impl LoadClient {
    pub fn new(session: &Arc<Session>, random: Rng, timeout: Duration) -> Self {
        Self { session: session.clone(), random, max_body_size: None, timeout }
    }

    pub fn fork_client(&mut self) -> Self {
        Self { session: self.session.clone(), random: self.random.fork(), ..*self }
    }

    pub async fn send_call(&mut self, key: &ObjectKey, request: Request) -> Call {
        let node = self.random.usize(..SHARD_COUNT);
        let call = self.session.send_call(node, key, request, self.timeout).await;
        if call.is_retryable() {
            sleep(FAILURE_BACKOFF).await;
        }
        call
    }

    /// Returns the last attempt.
    pub async fn send_with_retries(&mut self, key: &ObjectKey, request: Request) -> Call {
        for _ in 1..MAX_ATTEMPTS {
            let call = self.send_call(key, request.clone()).await;
            if !call.is_retryable() {
                return call;
            }
        }
        self.send_call(key, request).await
    }

    /// Returns a unique body that fits in a register, in one stripe or in several stripes.
    pub fn generate_body(&mut self) -> Body {
        let max_size = self.max_body_size.unwrap_or(match self.random.u8(..20) {
            0..6 => 12 << 10,
            6..19 => 64 << 10,
            _ => 1200 << 10,
        });
        Body::new(self.random.u64(..), self.random.u64(MIN_BODY_SIZE..=max_size.max(MIN_BODY_SIZE)))
    }

    /// Creates an upload, and returns its id and its acknowledged parts.
    pub async fn prepare_upload(
        &mut self,
        key: &ObjectKey,
        part_count: u32,
    ) -> Option<(String, Vec<Body>)> {
        let upload_id = self.send_with_retries(key, Request::CreateUpload).await.reply.upload_id?;
        let mut parts = Vec::new();
        for number in 1..=part_count {
            parts.push(self.upload_part(key, &upload_id, number).await?);
        }
        Some((upload_id, parts))
    }

    /// Retries with the same or another body, and returns the body that was acknowledged.
    async fn upload_part(&mut self, key: &ObjectKey, upload_id: &str, number: u32) -> Option<Body> {
        let mut body = self.generate_body();
        for _ in 0..2 * MAX_ATTEMPTS {
            let request =
                Request::UploadPart { upload_id: upload_id.into(), number, body: body.clone() };
            let call = self.send_call(key, request).await;
            if !call.is_retryable() {
                return call.is_success().then_some(body);
            }
            if self.random.bool() {
                body = self.generate_body();
            }
        }
        None
    }

    async fn run_operation(&mut self, index: u64) {
        let generation = index / OPERATIONS_PER_GENERATION;
        let prefix = format!("{SHARED_PREFIX}{generation:06}/");
        // The first key gets half of the traffic.
        let rank = (self.random.f64().powi(3) * SHARED_KEY_COUNT) as u8;
        let key = ObjectKey::new(BUCKET, format!("{prefix}{rank}"));
        match self.random.u8(..100) {
            0..25 => _ = self.send_call(&key, Request::GET_WHOLE).await,
            25..30 => self.read_range(&key).await,
            30..38 => _ = self.send_call(&ObjectKey::new(BUCKET, prefix), Request::List).await,
            38..55 => self.put_object(&key).await,
            55..61 => _ = self.send_call(&key, Request::Delete).await,
            61..70 => _ = self.run_upload(&key).await,
            70..78 => {
                _ = self.run_upload(&ObjectKey::new(BUCKET, format!("unique/{index:09}"))).await
            }
            _ => self.use_bucket(&ObjectKey::new(format!("temporary-{generation}"), "key")).await,
        }
    }

    pub async fn read_range(&mut self, key: &ObjectKey) {
        if let Some(size @ 1..) = self.send_call(key, Request::Head).await.reply.size {
            let start = self.random.u64(..size);
            let range = Some(start..self.random.u64(start + 1..=size));
            self.send_call(key, Request::Get { range }).await;
        }
    }

    pub async fn put_object(&mut self, key: &ObjectKey) {
        let (body, condition) = (self.generate_body(), self.choose_condition(key).await);
        self.send_call(key, Request::Put { body, condition }).await;
    }

    async fn choose_condition(&mut self, key: &ObjectKey) -> Option<Condition> {
        match self.random.u8(..6) {
            0 => Some(Condition::IfNoneMatch),
            1 | 2 => self.send_call(key, Request::Head).await.reply.etag.map(Condition::IfMatch),
            _ => None,
        }
    }

    pub async fn run_upload(&mut self, key: &ObjectKey) -> Option<()> {
        let part_count = self.random.u32(2..=4);
        let (upload_id, mut parts) = self.prepare_upload(key, part_count).await?;
        if self.random.bool() {
            parts[0] = self.upload_part(key, &upload_id, 1).await?;
        }
        if self.random.u8(..10) == 0 {
            // Lets a fault begin or end while the upload is open.
            sleep(self.timeout.mul_f64(self.random.f64())).await;
        }
        self.send_call(key, Request::ListParts { upload_id: upload_id.clone() }).await;
        if self.random.bool() {
            let competitor = self.random.choice(Competitor::ALL)?;
            self.race_complete(key, upload_id, parts, competitor, Duration::from_millis(20)).await;
        } else {
            let condition = self.choose_condition(key).await;
            self.send_with_retries(key, Request::Complete { upload_id, parts, condition }).await;
        }
        Some(())
    }

    /// Races writes of `key` against the deletion and creation of its bucket.
    async fn use_bucket(&mut self, key: &ObjectKey) {
        let request = match self.random.u8(..12) {
            0..2 => return self.put_object(key).await,
            2 => return self.run_upload(key).await.unwrap_or_default(),
            3..5 => Request::GET_WHOLE,
            5..8 => Request::Delete,
            8..10 => Request::DeleteBucket,
            _ => Request::CreateBucket,
        };
        self.send_call(key, request).await;
    }
}
