//! The outgoing connections to one node.
//!
//! After an attempt to connect fails other than by a refusal, the peer is in an outage: callers fail
//! at once, and one background probe reconnects. The outage ends when the probe succeeds, when the
//! peer connects to this node, or when nobody has asked for the peer during a probe. So an idle
//! cluster sends nothing, and no caller fails because of an old failure.

use std::io::ErrorKind::ConnectionRefused;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::io::AsyncBufReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::connection::{Connection, ConnectionKind};
use super::control::{CallDriver, CallQueue, PendingReply};
use super::credentials::Authentication;
use super::directory::Endpoint;
use super::handshake::{Authenticator, HandshakeError};
use super::stream::create_stream;
use crate::{RpcError, Stream};

/// A connection that was unused for this long is closed. The number of streams to a peer varies by
/// chance, and each of its peaks that are further apart opens connections again.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
const PROBE_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Peer {
    pub(super) endpoint: Endpoint,
    authenticator: Arc<Authenticator>,
    /// One permit per idle stream connection, shared by all peers.
    pool_capacity: Arc<Semaphore>,
    state: Mutex<PeerState>,
}

#[derive(Default)]
struct PeerState {
    /// The peer's process at the latest handshake in either direction.
    instance_id: Option<u64>,
    /// The newest cluster version of that process.
    newest_version: Option<u16>,
    control: Option<ControlConnection>,
    /// Control connections with an outdated secret, which take no further calls.
    draining_queues: Vec<CallQueue>,
    /// Ordered by release time, oldest first.
    idle_connections: Vec<IdleConnection>,
    outage: Option<Outage>,
    /// Keeps a dead peer from being logged once per outage.
    logged_failure: Option<String>,
}

struct ControlConnection {
    queue: CallQueue,
    /// Absent until the connection is established.
    authentication: Option<Authentication>,
    used_at: Instant,
}

struct IdleConnection {
    connection: Connection,
    released_at: Instant,
    _pool_permit: OwnedSemaphorePermit,
}

impl IdleConnection {
    /// An idle connection becomes readable only by closing. Tokio tracks readiness, so this check
    /// normally makes no system call.
    fn is_open(&mut self) -> bool {
        unconstrained(self.connection.socket.fill_buf()).now_or_never().is_none()
    }
}

struct Outage {
    error: RpcError,
    has_refused_caller: bool,
    _probe: AbortOnDropHandle<()>,
}

impl PeerState {
    fn close_connections(&mut self) {
        self.idle_connections.clear();
        self.control.take_if(|control| control.authentication.is_some());
        self.draining_queues.clear();
    }

    fn check_outage(&mut self) -> Result<(), RpcError> {
        let Some(outage) = &mut self.outage else { return Ok(()) };
        outage.has_refused_caller = true;
        Err(outage.error.clone())
    }
}

impl Peer {
    pub(super) fn new(
        endpoint: Endpoint,
        authenticator: Arc<Authenticator>,
        pool_capacity: Arc<Semaphore>,
    ) -> Self {
        Self { endpoint, authenticator, pool_capacity, state: Mutex::default() }
    }

    pub(super) fn start_call(self: &Arc<Self>, request: Bytes) -> Result<PendingReply, RpcError> {
        let used_at = Instant::now();
        let mut state = self.lock_usable_state();
        if let Some(control) = state.control.as_mut().filter(|control| !control.queue.is_closed()) {
            control.used_at = used_at;
            return control.queue.start_call(request);
        }
        state.check_outage()?;
        let (mut queue, driver) = CallQueue::new();
        let reply = queue.start_call(request);
        state.control = Some(ControlConnection { queue, authentication: None, used_at });
        tokio::spawn(self.clone().run_control_connection(driver));
        reply
    }

    pub(super) async fn open_stream(self: &Arc<Self>) -> Result<Stream, RpcError> {
        let connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => self.open_stream_connection().await?,
        };
        let peer = self.clone();
        Ok(create_stream(connection, move |connection| peer.release_connection(connection)))
    }

    /// Records a successful handshake with the peer's process `instance_id`.
    pub(super) fn record_handshake(&self, instance_id: u64, newest_version: u16) {
        let mut state = self.state.lock();
        state.outage = None;
        if state.logged_failure.take().is_some() {
            tracing::info!(peer = self.get_name(), "the peer is reachable");
        }
        // A machine that lost power closed nothing, so its old connections still appear open.
        if state.instance_id.replace(instance_id) != Some(instance_id) {
            state.close_connections();
        }
        state.newest_version = Some(newest_version);
    }

    /// Closes the connections first if the cluster now requires a version that the peer lacks.
    fn lock_usable_state(&self) -> MutexGuard<'_, PeerState> {
        let (mut state, versions) = (self.state.lock(), &self.authenticator.options.versions);
        if state.newest_version.take_if(|version| !versions.accepts_peer(*version)).is_some() {
            state.close_connections();
        }
        state
    }

    pub(super) fn close_idle_connections(&self, now: Instant) {
        let is_expired = |used_at| now - used_at >= IDLE_TIMEOUT;
        let mut state = self.state.lock();
        state.idle_connections.retain_mut(|idle| !is_expired(idle.released_at) && idle.is_open());
        state
            .control
            .take_if(|control| is_expired(control.used_at) && !control.queue.has_pending_calls());
        let is_outdated = |it: &Authentication| self.authenticator.credentials.is_outdated(it, now);
        let outdated =
            state.control.take_if(|it| it.authentication.as_ref().is_some_and(is_outdated));
        state.draining_queues.extend(outdated.map(|control| control.queue));
        state.draining_queues.retain(CallQueue::has_pending_calls);
    }

    /// Counts the control connection and the idle stream connections.
    #[cfg(test)]
    pub(super) fn count_connections(&self) -> usize {
        let state = self.state.lock();
        usize::from(state.control.is_some()) + state.idle_connections.len()
    }

    #[cfg(test)]
    pub(super) fn has_closed_connection(&self) -> bool {
        self.state.lock().idle_connections.iter_mut().any(|idle| !idle.is_open())
    }

    fn get_name(&self) -> &str {
        &self.endpoint.name
    }

    async fn run_control_connection(self: Arc<Self>, mut driver: CallDriver) {
        let connection = match self.open_connection(ConnectionKind::Control).await {
            Ok(connection) => connection,
            Err(error) => return driver.fail_calls(&error),
        };
        if let Some(control) = &mut self.state.lock().control {
            control.authentication = Some(connection.authentication.clone());
        }
        if let Err(error) = driver.run_calls(connection).await {
            tracing::debug!(peer = self.get_name(), %error, "lost the control connection");
            // The same cause has probably broken the pooled connections.
            self.state.lock().idle_connections.clear();
        }
        driver.fail_calls(&RpcError::Disconnected);
    }

    /// The attempt outlives a cancelled caller. Otherwise callers with short timeouts would never
    /// detect an outage.
    async fn open_stream_connection(self: &Arc<Self>) -> Result<Connection, RpcError> {
        self.state.lock().check_outage()?;
        let (sender, receiver) = oneshot::channel();
        let peer = self.clone();
        tokio::spawn(async move {
            let result = peer.open_connection(ConnectionKind::Stream).await;
            if let Err(Ok(connection)) = sender.send(result) {
                peer.release_connection(connection);
            }
        });
        receiver.await.unwrap_or(Err(RpcError::Disconnected))
    }

    /// Takes the newest usable connection, so that surplus connections expire.
    fn take_idle_connection(&self) -> Option<Connection> {
        let (credentials, now) = (&self.authenticator.credentials, Instant::now());
        let mut state = self.lock_usable_state();
        std::iter::from_fn(|| state.idle_connections.pop())
            .filter(|idle| !credentials.is_outdated(&idle.connection.authentication, now))
            .find_map(|mut idle| idle.is_open().then_some(idle.connection))
    }

    fn release_connection(&self, connection: Connection) {
        if let Ok(permit) = self.pool_capacity.clone().try_acquire_owned() {
            let idle =
                IdleConnection { connection, released_at: Instant::now(), _pool_permit: permit };
            self.state.lock().idle_connections.push(idle);
        }
    }

    async fn open_connection(
        self: &Arc<Self>,
        kind: ConnectionKind,
    ) -> Result<Connection, RpcError> {
        let result = self.authenticator.open_connection(&self.endpoint, kind).await;
        let (connection, hello) = result.map_err(|error| self.record_failure(&error))?;
        self.record_handshake(hello.instance_id, hello.newest_version);
        Ok(connection)
    }

    fn record_failure(self: &Arc<Self>, failure: &HandshakeError) -> RpcError {
        let reason = format!("{} port {}: {failure}", self.endpoint.host, self.endpoint.port);
        metrics::counter!("barrow_rpc_connect_failures_total").increment(1);
        let mut state = self.state.lock();
        if state.logged_failure.replace(reason.clone()).as_ref() != Some(&reason) {
            tracing::warn!(peer = self.get_name(), reason, "cannot connect to the peer");
        }
        let error = RpcError::Unreachable { reason };
        // A refusal is immediate, so an outage would save no time and would hide a restart.
        if matches!(failure, HandshakeError::Io(cause) if cause.kind() == ConnectionRefused) {
            state.outage = None;
            return error;
        }
        state.outage.get_or_insert_with(|| Outage {
            error: error.clone(),
            has_refused_caller: false,
            _probe: AbortOnDropHandle::new(tokio::spawn(self.clone().run_probes())),
        });
        error
    }

    async fn run_probes(self: Arc<Self>) {
        loop {
            sleep(PROBE_DELAY).await;
            if let Ok(connection) = self.open_connection(ConnectionKind::Stream).await {
                return self.release_connection(connection);
            }
            let is_unused = |outage: &mut Outage| !std::mem::take(&mut outage.has_refused_caller);
            if self.state.lock().outage.take_if(is_unused).is_some() {
                return;
            }
        }
    }
}
