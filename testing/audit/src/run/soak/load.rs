//! Clients that write, verify and delete objects under their own prefixes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, ClientOptions, Content, Method, Request, StatusCode, Upload};
use barrow_testkit::Cluster;
use fastrand::Rng;
use futures::future::try_join_all;
use serde::Deserialize;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::RECOVERY_TIMEOUT;
use crate::SHARD_COUNT;

const BUCKET: &str = "plain";
const VERSIONED_BUCKET: &str = "versioned";
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Limits the write rate, and with it the space that garbage takes during its grace period.
const OPERATION_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PART_SIZE: u64 = 8 << 20;
const MAX_PART_COUNT: u64 = 6;

pub struct Load {
    client: Client,
    verified_bytes: AtomicU64,
    operation_count: AtomicU64,
    failure_count: AtomicU64,
}

#[derive(Deserialize)]
struct UploadPage {
    #[serde(default, rename = "Upload")]
    uploads: Vec<ListedUpload>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedUpload {
    key: String,
    upload_id: String,
}

impl Load {
    pub async fn create_buckets(cluster: &Cluster) -> Result<Self> {
        let client = cluster.create_client();
        client.create_bucket(BUCKET).await?;
        client.create_bucket(VERSIONED_BUCKET).await?;
        client.set_versioning(VERSIONED_BUCKET, "Enabled").await?;
        let options = cluster.get_client_options(0..SHARD_COUNT);
        let options = ClientOptions { max_attempts: 1, timeout: CLIENT_TIMEOUT, ..options };
        Ok(Self {
            client: Client::new(options)?,
            verified_bytes: AtomicU64::default(),
            operation_count: AtomicU64::default(),
            failure_count: AtomicU64::default(),
        })
    }

    pub async fn run_client(self: Arc<Self>, mut random: Rng, stop: CancellationToken) {
        let prefix = format!("{:016x}/", random.u64(..));
        let mut key_index = 0;
        while !stop.is_cancelled() {
            let operation = Operation::new(&self, format!("{prefix}{key_index}"));
            let (result, ()) =
                tokio::join!(operation.run_steps(&prefix, &mut random), sleep(OPERATION_INTERVAL));
            self.operation_count.fetch_add(1, Relaxed);
            if let Err(error) = &result {
                self.failure_count.fetch_add(1, Relaxed);
                eprintln!("FAILED: key {}: {error:#}", operation.key);
            }
            // Keys are reused where possible, because each deleted one leaves a register.
            key_index += u64::from(result.is_err() || !operation.is_key_settled());
        }
    }

    /// Returns the bytes that were read back since the previous call.
    pub fn take_verified_bytes(&self) -> u64 {
        self.verified_bytes.swap(0, Relaxed)
    }

    /// Prints the counts of requests, and fails if an operation has.
    pub fn check_answers(&self) -> Result<()> {
        let (count, statistics) =
            (self.operation_count.load(Relaxed), self.client.get_statistics());
        let (requests, errors) = (statistics.attempt_count, statistics.error_counts);
        println!("{count} operations, {requests} requests, errors by code: {errors:?}");
        let failure_count = self.failure_count.load(Relaxed);
        ensure!(failure_count == 0, "{failure_count} operations failed; see the standard error");
        Ok(())
    }

    pub async fn delete_everything(&self) -> Result<()> {
        let operation = Operation::new(self, String::new());
        operation.abort_uploads("").await?;
        operation.delete_objects("").await?;
        operation.delete_versions("").await?;
        for bucket in [BUCKET, VERSIONED_BUCKET] {
            operation.send_write(|| self.client.delete_bucket(bucket)).await?;
        }
        Ok(())
    }
}

/// The requests from the first write of a key to its deletion.
struct Operation<'a> {
    load: &'a Load,
    client: &'a Client,
    key: String,
    /// A failed write may take effect at any later time.
    has_failed_write: AtomicBool,
}

impl<'a> Operation<'a> {
    fn new(load: &'a Load, key: String) -> Self {
        Self { load, client: &load.client, key, has_failed_write: AtomicBool::new(false) }
    }

    fn is_key_settled(&self) -> bool {
        !self.has_failed_write.load(Relaxed)
    }

    /// Ends with the deletion of everything under `prefix`, including the results of failed writes.
    async fn run_steps(&self, prefix: &str, random: &mut Rng) -> Result<()> {
        match random.u8(..10) {
            0..3 => self.upload_master(random).await.context("master")?,
            3..9 => self.overwrite_object(random).await.context("small object")?,
            _ => {
                self.add_versions(random).await.context("versions")?;
                return self.delete_versions(prefix).await.context("deletion of versions");
            }
        }
        self.abort_uploads(prefix).await.context("abort")?;
        self.delete_objects(prefix).await.context("deletion")?;
        let result = send_with_retries(|| self.client.get_object(BUCKET, &self.key)).await;
        let code = result.as_ref().map_or_else(|error| error.get_code(), |_| "OK");
        ensure!(code == "NoSuchKey" || !self.is_key_settled(), "GET after DELETE returned {code}");
        Ok(())
    }

    /// Leaves a quarter of the uploads open.
    async fn upload_master(&self, random: &mut Rng) -> Result<()> {
        let client = self.client;
        let part_size = random.u64(1 << 20..=MAX_PART_SIZE);
        let content = Content::new(random.u64(..), random.u64(1..=MAX_PART_COUNT * part_size));
        let upload = &self.send_write(|| client.create_upload(BUCKET, &self.key)).await?;
        let upload_part = |(part, number): (Content, u32)| {
            send_with_retries(move || client.upload_part(upload, number, part))
        };
        let parts = try_join_all(content.split_parts(part_size).zip(1..).map(upload_part)).await?;
        let listed = send_with_retries(|| client.list_parts(upload)).await?;
        let is_equal = listed.iter().map(|it| &it.etag).eq(parts.iter().map(|it| &it.etag));
        ensure!(is_equal, "ListParts returned {listed:?}, expected {parts:?}");
        if random.u8(..4) == 0 {
            return Ok(());
        }
        self.send_write(|| client.complete_upload(upload, &parts)).await.context("Complete")?;
        self.verify_object(content, random).await
    }

    async fn overwrite_object(&self, random: &mut Rng) -> Result<()> {
        for _ in 0..random.u8(1..=3) {
            let content = generate_small_content(random);
            self.send_write(|| self.client.put_object(BUCKET, &self.key, content)).await?;
            self.verify_object(content, random).await?;
            if !self.is_key_settled() {
                break;
            }
        }
        Ok(())
    }

    async fn verify_object(&self, content: Content, random: &mut Rng) -> Result<()> {
        let (client, key) = (self.client, &self.key);
        send_with_retries(|| client.verify_object(BUCKET, key, content)).await.context("GET")?;
        self.load.verified_bytes.fetch_add(content.len(), Relaxed);
        let start = random.u64(..content.len());
        let end = random.u64(start + 1..=content.len());
        let read_range = || client.verify_range(BUCKET, key, content, start..end);
        send_with_retries(read_range).await.context("GET of a range")?;
        let listing = send_with_retries(|| client.list_objects(BUCKET, key)).await?;
        let is_listed = listing.iter().any(|it| it.key == *key && it.size == content.len());
        ensure!(is_listed, "the object of {} bytes is not in {listing:?}", content.len());
        Ok(())
    }

    async fn add_versions(&self, random: &mut Rng) -> Result<()> {
        let (client, key) = (self.client, &self.key);
        let mut versions = Vec::new();
        for content in [generate_small_content(random), generate_small_content(random)] {
            let id = self.send_write(|| client.put_version(VERSIONED_BUCKET, key, content)).await?;
            versions.push((id, content));
        }
        self.send_write(|| client.add_delete_marker(VERSIONED_BUCKET, key)).await?;
        for (id, content) in versions {
            send_with_retries(|| client.verify_version(VERSIONED_BUCKET, key, &id, content))
                .await?;
            self.load.verified_bytes.fetch_add(content.len(), Relaxed);
        }
        Ok(())
    }

    async fn abort_uploads(&self, prefix: &str) -> Result<()> {
        let request = Request::new(Method::GET, format!("/{BUCKET}"));
        let request = request.with_query("uploads", "").with_query("prefix", prefix);
        let page: UploadPage =
            send_with_retries(|| self.client.send(&request)).await?.parse_xml()?;
        for ListedUpload { key, upload_id } in page.uploads {
            let upload = Upload { bucket: BUCKET.to_owned(), key, id: upload_id };
            match send_with_retries(|| self.client.abort_upload(&upload)).await {
                Err(error) if error.get_code() == "NoSuchUpload" => {}
                result => result?,
            }
        }
        Ok(())
    }

    async fn delete_objects(&self, prefix: &str) -> Result<()> {
        for object in send_with_retries(|| self.client.list_objects(BUCKET, prefix)).await? {
            self.send_write(|| self.client.delete_object(BUCKET, &object.key)).await?;
        }
        Ok(())
    }

    async fn delete_versions(&self, prefix: &str) -> Result<()> {
        let versions =
            send_with_retries(|| self.client.list_versions(VERSIONED_BUCKET, 50)).await?;
        for version in versions.iter().filter(|version| version.key.starts_with(prefix)) {
            let (key, id) = (&version.key, &version.version_id);
            self.send_write(|| self.client.delete_version(VERSIONED_BUCKET, key, id)).await?;
        }
        Ok(())
    }

    async fn send_write<T, F: Future<Output = barrow_client::Result<T>>>(
        &self,
        send: impl Fn() -> F,
    ) -> barrow_client::Result<T> {
        let record_failure = |_: &_| self.has_failed_write.store(true, Relaxed);
        send_with_retries(|| async { send().await.inspect_err(record_failure) }).await
    }
}

/// Repeats `send` for up to [`RECOVERY_TIMEOUT`] while it returns an error that faults explain.
async fn send_with_retries<T, F: Future<Output = barrow_client::Result<T>>>(
    send: impl Fn() -> F,
) -> barrow_client::Result<T> {
    let start = Instant::now();
    loop {
        let result = send().await;
        let is_transient = result.as_ref().is_err_and(|error| {
            error.is_retryable() || error.get_status() == Some(StatusCode::INSUFFICIENT_STORAGE)
        });
        if !is_transient || start.elapsed() > RECOVERY_TIMEOUT {
            return result;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns content that fits in a register, in one stripe or in several stripes.
fn generate_small_content(random: &mut Rng) -> Content {
    let max_size = [12 << 10, 64 << 10, 1200 << 10][random.usize(..3)];
    Content::new(random.u64(..), random.u64(1..=max_size))
}
