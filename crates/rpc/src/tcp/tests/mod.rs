//! Tests of the transport on loopback sockets, and their fixture.

mod authentication;
mod calls;
mod parsers;
mod replies;
mod rotation;
mod streams;

use std::fs;
use std::net::Ipv4Addr;

use barrow_config::Secret;
use barrow_types::ClusterId;
use tokio::runtime::Builder;
use tokio::sync::{Mutex, mpsc, oneshot};

use super::*;

const CLIENT: NodeId = NodeId(0);
const SERVER: NodeId = NodeId(1);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Echoes calls, and passes streams to the test.
struct TestService(mpsc::UnboundedSender<Stream>);

#[async_trait]
impl Service for TestService {
    async fn handle_call(&self, request: Bytes) -> Bytes {
        match &request[..] {
            b"stall" => future::pending().await,
            b"oversized reply" => vec![0; MAX_MESSAGE_SIZE + 1].into(),
            _ => request,
        }
    }

    async fn handle_stream(&self, stream: Stream) {
        _ = self.0.send(stream);
    }
}

/// Blocks the server's thread.
type ServerJob = Box<dyn FnOnce() + Send>;

/// A node on a runtime of its own, which can be paused and killed like a process.
struct TestServer {
    transport: Arc<TcpTransport>,
    streams: Mutex<mpsc::UnboundedReceiver<Stream>>,
    jobs: mpsc::UnboundedSender<ServerJob>,
    thread: std::thread::JoinHandle<()>,
}

impl TestServer {
    /// Listens on the port in `options`, or on a free one if that is 0.
    fn start(mut options: TcpOptions) -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let context = runtime.enter();
        let address = &mut options.addresses[SERVER.0 as usize];
        let listener = bind_listener((Ipv4Addr::LOCALHOST, address.port).into()).unwrap();
        address.port = listener.local_addr().unwrap().port();
        let transport = TcpTransport::new(options);
        let (stream_sender, streams) = mpsc::unbounded_channel();
        transport.start_server(listener, Arc::new(TestService(stream_sender)), &Default::default());
        drop(context);
        let (jobs, mut job_receiver) = mpsc::unbounded_channel::<ServerJob>();
        let thread = std::thread::spawn(move || {
            while let Some(job) = runtime.block_on(job_receiver.recv()) {
                job();
            }
        });
        Self { transport, streams: Mutex::new(streams), jobs, thread }
    }

    fn get_options(&self, local_node: NodeId) -> TcpOptions {
        TcpOptions { local_node, ..self.transport.authenticator.options.clone() }
    }

    fn create_client(&self) -> Arc<TcpTransport> {
        TcpTransport::new(self.get_options(CLIENT))
    }

    /// The server resumes when the result is dropped.
    async fn pause_runtime(&self) -> impl Sized + use<> {
        let (paused_sender, paused) = oneshot::channel();
        let (guard, resumed) = std::sync::mpsc::channel::<()>();
        self.jobs.send(Box::new(move || _ = (paused_sender.send(()), resumed.recv()))).unwrap();
        paused.await.unwrap();
        guard
    }

    /// Closes every socket, and returns the options that restart the server.
    fn kill_runtime(self) -> TcpOptions {
        let options = self.get_options(SERVER);
        drop(self.jobs);
        self.thread.join().unwrap();
        options
    }
}

fn create_options() -> TcpOptions {
    TcpOptions {
        local_node: SERVER,
        map: create_map(1, 4),
        addresses: vec![NodeAddress { host: Ipv4Addr::LOCALHOST.to_string(), port: 0 }; 3],
        secrets: Secret::new("the cluster secret").into(),
        tls: None,
        versions: NodeVersions::default(),
    }
}

fn create_map(cluster_number: u8, disks_per_node: usize) -> Arc<ClusterMap> {
    Arc::new(ClusterMap::new_uniform(ClusterId([cluster_number; 16]), 3, disks_per_node).unwrap())
}

/// Returns an identity for `host` that trusts only its own certificate.
fn create_identity(host: &str) -> TlsIdentity {
    let directory = tempfile::tempdir().unwrap();
    let [certificate, key] = ["node.crt", "node.key"].map(|name| directory.path().join(name));
    let generated = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    fs::write(&certificate, generated.cert.pem()).unwrap();
    fs::write(&key, generated.signing_key.serialize_pem()).unwrap();
    TlsIdentity::load_files(&certificate, &certificate, &key, host).unwrap()
}

/// Returns a server and its client over plain TCP, and another pair over TLS.
fn start_remote_pairs() -> [(TestServer, Arc<TcpTransport>); 2] {
    [None, Some(create_identity("127.0.0.1"))].map(|tls| {
        let server = TestServer::start(TcpOptions { tls, ..create_options() });
        let client = server.create_client();
        (server, client)
    })
}

/// Adds a node that is its own client.
fn start_all_pairs() -> impl Iterator<Item = (TestServer, Arc<TcpTransport>)> {
    let server = TestServer::start(create_options());
    let client = server.transport.clone();
    start_remote_pairs().into_iter().chain([(server, client)])
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition is still false after {TEST_TIMEOUT:?}");
        sleep(Duration::from_millis(2)).await;
    }
}

fn create_content(size: usize) -> Bytes {
    (0..size).map(|index| (index % 251) as u8).collect()
}
