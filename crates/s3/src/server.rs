//! Accepts connections, and drains them at shutdown.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Admission;
use barrow_config::{AccessKey, S3Config};
use barrow_delivery::Delivery;
use barrow_gateway::Gateway;
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::admin_handler::AdminHandler;
use crate::connection::{ConnectionSlots, ReceiveBuffer};
use crate::http_server::serve_client;
use crate::isolation::IsolationMonitor;
use crate::partial_isolation::PartialIsolation;
use crate::pools::Pools;
use crate::state::Service;
use crate::withdrawal::monitor_load;

/// Clients open their connections in bursts, and a dropped SYN costs a second.
const LISTEN_BACKLOG: i32 = 4096;
/// `accept` fails at once for as long as the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct ServerOptions {
    pub gateway: Arc<Gateway>,
    pub delivery: Arc<Delivery>,
    pub config: S3Config,
    /// Each new connection uses the latest value. `None` serves plain HTTP.
    pub tls: watch::Receiver<Option<Arc<rustls::ServerConfig>>>,
    /// Each request is checked against the latest value.
    pub access_keys: watch::Receiver<Vec<AccessKey>>,
    pub admission: Admission,
    pub admin: Arc<dyn AdminHandler>,
    /// Gets a token for each GetObject, until its response has been flushed or has failed.
    pub downloads: TaskTracker,
}

/// Returns a listener whose connections inherit the socket options that [`serve`] relies on.
pub fn bind_listener(address: SocketAddr, config: &S3Config) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    // The pacing timers of BBR slow a GET down. A host that does not allow CUBIC keeps its default.
    let _ = socket.set_tcp_congestion(b"cubic");
    ReceiveBuffer::Configured.configure_listener(&socket, config)?;
    // Ends a response whose client has stopped reading or is unreachable.
    socket.set_tcp_user_timeout(Some(config.idle_timeout))?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

/// Serves `listener` until `shutdown`, and returns when the requests in progress have finished.
pub async fn serve(listener: TcpListener, options: ServerOptions, shutdown: CancellationToken) {
    let ServerOptions { gateway, delivery, config, tls, access_keys, admission, admin, downloads } =
        options;
    let (pools, isolation) = (Pools::new(admission.clone()), Arc::<IsolationMonitor>::default());
    let load_monitor = monitor_load(gateway.clone(), admission.clone());
    let _load_monitor = AbortOnDropHandle::new(tokio::spawn(load_monitor));
    let probes = isolation.clone().run_probes(gateway.clone(), admission);
    let _probes = AbortOnDropHandle::new(tokio::spawn(probes));
    let slots = ConnectionSlots::new(config.max_connections);
    let partial_isolation = Arc::<PartialIsolation>::default();
    let set_probes = partial_isolation.clone().run_probes(gateway.clone(), slots.clone());
    let _set_probes = AbortOnDropHandle::new(tokio::spawn(set_probes));
    let tasks = TaskTracker::new();
    let service = Arc::new(Service {
        gateway,
        delivery,
        config,
        has_tls: tls.borrow().is_some(),
        cors_rules: Default::default(),
        access_keys,
        pools,
        isolation,
        partial_isolation,
        admin,
        tasks,
        downloads,
    });
    let worker = service.gateway.cluster.workers.register_worker("s3-accept");
    while let Some(accepted) = shutdown.run_until_cancelled(listener.accept()).await {
        let next_buffer = ReceiveBuffer::for_queue_depth(service.pools.get_queue_depth());
        if let Err(error) = next_buffer.configure_listener(&listener, &service.config) {
            tracing::warn!(%error, "cannot set SO_RCVBUF of the S3 listener");
        }
        worker.record_run(accepted.as_ref());
        match accepted {
            Ok((socket, peer)) => {
                if let Some(slot) = slots.acquire_slot().await {
                    let (service, tls, shutdown) =
                        (service.clone(), tls.borrow().clone(), shutdown.clone());
                    service.tasks.clone().spawn(slot.eviction.clone().run_until_cancelled_owned(
                        serve_client(service, socket, peer, slot, tls, shutdown),
                    ));
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
    drop(listener);
    service.tasks.close();
    service.tasks.wait().await;
}
