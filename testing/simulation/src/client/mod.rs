//! A simulated client: it picks gateways, times out, disconnects and retries.

mod body;
mod calls;
mod signatures;

use std::sync::Arc;
use std::time::Duration;

use barrow_gateway::{OutageDeadlines, PutRequest};
use barrow_node::Node;
use barrow_protocol::StoreError;
use barrow_protocol::records::PublishedObject;
pub use barrow_protocol::records::SIGNING_RESOLUTION;
use barrow_protocol::versions::SigningTime;
use barrow_set_client::{Body, PartRequest};
use barrow_types::{NodeId, ObjectKey, PartInfo, PartNumber, Timestamp, UploadId};
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

pub use self::body::{CopySource, Payload};
pub use self::calls::{Invocations, Reply};
use crate::world::admission::CheckedAdmission;
use crate::world::{Endpoint, Random, World};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a Create waits for a set, as in the S3 API.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(25);
const EARLY_DISCONNECT_RATE: f64 = 0.05;
const MAX_STALL: Duration = Duration::from_secs(15);
const MAX_ATTEMPT_COUNT: u32 = 8;

/// The gateway's side of one request.
pub struct Connection {
    pub node: Arc<Node>,
    admission: Arc<CheckedAdmission>,
    random: Random,
    /// Is cancelled once the client has stopped waiting.
    disconnection: CancellationToken,
    /// `None` stands for a presigned request.
    pub signed_at: Option<Timestamp>,
}

impl Connection {
    pub async fn create_upload(&self, key: &ObjectKey) -> Result<UploadId, StoreError> {
        let gateway = &self.node.gateway;
        gateway
            .create_upload(
                key,
                Default::default(),
                None,
                "client",
                create_deadlines(OUTAGE_TIMEOUT),
                None,
            )
            .await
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
        let signing_time = self.signed_at.map_or(SigningTime::Unknown, SigningTime::Header);
        let request = PartRequest { number, signing_time };
        let result = self.node.gateway.upload_part(key, id, request, None, body).await;
        result.map_err(|error| source.convert_error(error))
    }

    pub async fn put_object(
        &self,
        request: PutRequest,
        payload: Payload,
    ) -> Result<PublishedObject, StoreError> {
        let request = PutRequest { arrival: tokio::time::Instant::now(), ..request };
        self.write_payload(payload, true, |body| async {
            let mut source = self.admission.create_source(body);
            let result = self.node.gateway.put_object(request, source.create_request(1)).await;
            result.map_err(|error| source.convert_error(error))
        })
        .await
    }
}

/// Returns whether an S3 client gets 500 or 503.
pub fn is_retryable(error: &StoreError) -> bool {
    use StoreError::{OutcomeUnknown, StalePart, StaleRequest};
    error.is_transient() || matches!(error, OutcomeUnknown | StalePart { .. } | StaleRequest)
}

/// Runs `request` on a random running node, and seldom on a paused one, as a load balancer does.
pub async fn send_request<T, F>(world: &World, request: impl FnOnce(Connection) -> F) -> F::Output
where
    T: Send,
    F: Future<Output = Result<T, StoreError>> + Send + 'static,
{
    let nodes = world.list_installed_nodes().iter().map(|&node| {
        let process = &world.network.endpoints.lock()[&node].process;
        // A node that has just started has the fewest connections.
        let is_new = process.start.elapsed() < Duration::from_millis(100);
        let weight = if is_new || world.favoured_node.get() == Some(node) { 200 } else { 8 };
        (node, usize::from(process.is_alive()) * if process.is_paused() { 1 } else { weight })
    });
    let node = world.random.choose_weighted(nodes).unwrap_or(world.nodes[0]);
    tracing::debug!(node = node.0, "a request is sent");
    send_request_to(world, node, request).await
}

/// Dropping the future closes the connection, as a client that crashes does.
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
    let disconnection = CancellationToken::new();
    let _open_connection = disconnection.clone().drop_guard();
    let handling = request(Connection {
        node,
        admission,
        random: random.clone(),
        disconnection: disconnection.clone(),
        signed_at: None,
    });
    let client_timeout =
        match world.has_unreliable_clients.get() && random.generate_bool(EARLY_DISCONNECT_RATE) {
            true => random.generate_delay(REQUEST_TIMEOUT),
            false => REQUEST_TIMEOUT,
        };
    // A gateway that notices the disconnection cancels the request; otherwise it carries on.
    let cancellation_delay = REQUEST_TIMEOUT * random.choose_item(&[0, 1]);
    let (is_stalled, max_count) =
        (random.generate_bool(world.stall_rate.get()), random.choose_item(&[4, 16, 64]));
    let wakeup_count = if is_stalled { random.generate_in(..max_count) } else { usize::MAX };
    let stall_duration = random.generate_delay(MAX_STALL / 30) * 30;
    let handling = process.clone().stall_task(handling, wakeup_count, stall_duration);
    let handling = process.run_task(async move {
        tokio::select! {
            biased;
            () = disconnection.cancelled().then(|()| sleep(cancellation_delay)) => None,
            result = handling => Some(result),
        }
    });
    match timeout(client_timeout, handling).await {
        Ok(Some(Some(result))) => result,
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

/// Returns the deadlines of a Create that arrives now. The S3 server cancels one after the same time.
pub fn create_deadlines(retry_timeout: Duration) -> OutageDeadlines {
    let now = Instant::now();
    OutageDeadlines { retry: now + retry_timeout, cancellation: now + Duration::from_secs(25) }
}
