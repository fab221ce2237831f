//! A simulated client: it picks gateways, times out, disconnects and retries.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use barrow_gateway::PutRequest;
use barrow_node::Node;
use barrow_protocol::StoreError;
use barrow_protocol::records::PublishedObject;
use barrow_set_client::{Body, BodyError, Crc64, VerifiedDigests};
use barrow_types::{Md5Digest, NodeId, ObjectKey, PartInfo, PartNumber, UploadId};
use bytes::Bytes;
use md5::{Digest, Md5};
use tokio::time::{sleep, timeout};

use crate::world::admission::CheckedAdmission;
use crate::world::{Endpoint, Random, World};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const EARLY_DISCONNECT_RATE: f64 = 0.05;
const MAX_ATTEMPT_COUNT: u32 = 8;

/// Random bytes that no other request sends.
#[derive(Clone)]
pub struct Payload {
    pub bytes: Bytes,
    pub md5: Md5Digest,
}

impl Payload {
    /// Sizes range from inline objects to several stripes.
    pub fn generate(random: &Random) -> Self {
        let max_size = match random.generate_in(..40) {
            0 => 2_500_000,
            1..20 => 40_000,
            _ => 100,
        };
        let bytes = Bytes::from(random.generate_bytes(random.generate_in(16..max_size)));
        Self { md5: Md5::digest(&bytes).into(), bytes }
    }
}

/// The gateway's side of one request.
pub struct Connection {
    pub node: Arc<Node>,
    admission: Arc<CheckedAdmission>,
    random: Random,
    /// Dangles once the client has stopped waiting.
    client: Weak<()>,
}

impl Connection {
    pub async fn create_upload(&self, key: &ObjectKey) -> Result<UploadId, StoreError> {
        let gateway = &self.node.gateway;
        gateway.create_upload(key, Default::default(), None, "client").await
    }

    /// `attempt` counts the client's attempts from 1.
    pub async fn upload_part(
        &self,
        key: &ObjectKey,
        (id, number): (UploadId, PartNumber),
        attempt: u32,
        body: impl Body,
    ) -> Result<PartInfo, StoreError> {
        let mut source = self.admission.create_source(body);
        let body = source.create_request(attempt);
        let result = self.node.gateway.upload_part(key, (id, number), None, body).await;
        result.map_err(|error| source.convert_error(error))
    }

    pub async fn put_object(
        &self,
        request: PutRequest,
        payload: Payload,
    ) -> Result<PublishedObject, StoreError> {
        let mut source = self.admission.create_source(self.open_body(payload, true));
        let result = self.node.gateway.put_object(request, source.create_request(1)).await;
        result.map_err(|error| source.convert_error(error))
    }

    /// A body that is not `is_valid` fails its checksum after the last byte.
    pub fn open_body(&self, payload: Payload, is_valid: bool) -> impl Body + use<> {
        let length = payload.bytes.len();
        let (random, client) = (self.random.clone(), self.client.clone());
        ClientBody {
            crc64: Crc64::from_bytes(&payload.bytes),
            length,
            payload,
            is_valid,
            random,
            client,
        }
    }
}

struct ClientBody {
    length: usize,
    payload: Payload,
    crc64: Crc64,
    is_valid: bool,
    random: Random,
    client: Weak<()>,
}

#[async_trait]
impl Body for ClientBody {
    fn get_length(&self) -> u64 {
        self.length as u64
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        sleep(self.random.generate_delay(Duration::from_millis(100))).await;
        self.client.upgrade().ok_or(BodyError)?;
        let length = self.random.generate_in(1..=self.length).min(self.payload.bytes.len());
        Ok((length > 0).then(|| self.payload.bytes.split_to(length)))
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        self.client.upgrade().filter(|_| self.is_valid).ok_or(BodyError)?;
        Ok(VerifiedDigests { md5: self.payload.md5, checksum: None, crc64: self.crc64 })
    }
}

/// Returns whether an S3 client gets a 5xx status, which says nothing about the outcome.
pub fn is_retryable(error: &StoreError) -> bool {
    use StoreError::{Contended, NoQuorum, OutcomeUnknown, RetryTimeout};
    matches!(error, NoQuorum { .. } | Contended | OutcomeUnknown | RetryTimeout { .. })
}

/// Runs `request` on a random gateway.
pub async fn send_request<T, F>(world: &World, request: impl FnOnce(Connection) -> F) -> F::Output
where
    T: Send,
    F: Future<Output = Result<T, StoreError>> + Send + 'static,
{
    send_request_to(world, world.random.choose_item(&world.nodes), request).await
}

pub async fn send_request_to<T, F>(
    world: &World,
    node: NodeId,
    request: impl FnOnce(Connection) -> F,
) -> F::Output
where
    T: Send,
    F: Future<Output = Result<T, StoreError>> + Send + 'static,
{
    let random = &world.random;
    let Endpoint { process, node, admission, .. } = world.get_endpoint(node);
    let client = Arc::new(());
    let handling = request(Connection {
        node,
        admission,
        random: random.clone(),
        client: Arc::downgrade(&client),
    });
    let client_timeout = match random.generate_bool(EARLY_DISCONNECT_RATE) {
        true => random.generate_delay(REQUEST_TIMEOUT),
        false => REQUEST_TIMEOUT,
    };
    // A gateway that notices the disconnection cancels the request; otherwise it carries on.
    let gateway_timeout = client_timeout + REQUEST_TIMEOUT * random.choose_item(&[0, 1]);
    match timeout(client_timeout, process.run_task(timeout(gateway_timeout, handling))).await {
        Ok(Some(Ok(result))) => result,
        _ => Err(StoreError::OutcomeUnknown),
    }
}

/// Repeats `attempt` with backoff while it fails with a retryable error. It gets its number, from 1.
pub async fn retry_request<T>(
    attempt: impl AsyncFn(u32) -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    for index in 1..MAX_ATTEMPT_COUNT {
        match attempt(index).await {
            Err(error) if is_retryable(&error) => sleep(Duration::from_millis(25 << index)).await,
            result => return result,
        }
    }
    attempt(MAX_ATTEMPT_COUNT).await
}
