//! Measures the CPU time of streams and calls, both ends together, on loopback.
//!
//! Usage: `cargo run --release -p barrow-rpc --example transport_cost [-- tls]`

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use async_trait::async_trait;
use barrow_config::Secret;
use barrow_placement::ClusterMap;
use barrow_rpc::{
    NodeAddress, Service, Stream, TcpOptions, TcpTransport, TlsIdentity, Transport, bind_listener,
};
use barrow_types::{ClusterId, NodeId};
use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

const SERVER: NodeId = NodeId(1);
const RUN_DURATION: Duration = Duration::from_secs(1);
const BLOCK_SIZE: usize = 64 << 10;
const SHARD_SIZE: usize = 8 << 20;

struct SinkService;

#[async_trait]
impl Service for SinkService {
    async fn handle_call(&self, request: Bytes) -> Bytes {
        request
    }

    async fn handle_stream(&self, mut stream: Stream) {
        while let Ok(Some(_)) = stream.receiver.receive_frame().await {}
    }
}

fn main() {
    let [client_runtime, server_runtime] = [(); 2]
        .map(|()| Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());
    let options = server_runtime.block_on(async { start_server() });
    let client = TcpTransport::new(TcpOptions { local_node: NodeId(0), ..options });

    for (frame_size, stream_size) in
        [(512, 512), (64 << 10, SHARD_SIZE), (256 << 10, SHARD_SIZE), (1 << 20, SHARD_SIZE)]
    {
        let frame: Arc<[Bytes]> =
            vec![1; frame_size].chunks(BLOCK_SIZE).map(Bytes::copy_from_slice).collect();
        let client = client.clone();
        let (rate, cost) = measure_operation(&client_runtime, 32, move || {
            send_stream(client.clone(), frame.clone(), stream_size / frame_size)
        });
        let gigabytes = stream_size as f64 / 1e9;
        println!(
            "{frame_size:>7} B frames: {:5.2} GB/s, {:6.3} CPU s/GB, {:5.0} CPU us/stream",
            rate * gigabytes,
            cost / gigabytes,
            cost * 1e6
        );
    }
    for task_count in [1, 8, 64] {
        let client = client.clone();
        let (rate, cost) = measure_operation(&client_runtime, task_count, move || {
            let reply = client.call(SERVER, Bytes::from_static(&[1; 200]));
            async { drop(reply.await.unwrap()) }
        });
        println!("{task_count:>7} callers: {rate:7.0} calls/s, {:5.1} CPU us/call", cost * 1e6);
    }
}

fn start_server() -> TcpOptions {
    let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let host = address.ip().to_string();
    let options = TcpOptions {
        local_node: SERVER,
        versions: Default::default(),
        map: Arc::new(ClusterMap::new_uniform(ClusterId([0; 16]), 3, 4).unwrap()),
        secrets: Secret::new(rand::random::<u128>().to_string()).into(),
        tls: env::args().any(|argument| argument == "tls").then(|| create_identity(&host)),
        addresses: vec![NodeAddress { host, port: address.port() }; 3],
    };
    TcpTransport::new(options.clone()).start_server(
        listener,
        Arc::new(SinkService),
        &Default::default(),
    );
    options
}

fn create_identity(host: &str) -> TlsIdentity {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let generated = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    fs::write(&path, generated.cert.pem() + &generated.signing_key.serialize_pem()).unwrap();
    TlsIdentity::load_files(&path, &path, &path, host).unwrap()
}

async fn send_stream(client: Arc<TcpTransport>, frame: Arc<[Bytes]>, frame_count: usize) {
    let Stream { mut sender, mut receiver } = client.open_stream(SERVER).await.unwrap();
    for _ in 0..frame_count {
        sender.send_frame(Bytes::from_static(b"data"), &frame).await.unwrap();
    }
    drop(sender);
    receiver.receive_frame().await.unwrap();
}

/// Returns the operations per second, and the CPU seconds of each.
fn measure_operation<F: Future<Output = ()> + Send>(
    runtime: &Runtime,
    task_count: usize,
    start_operation: impl Fn() -> F + Clone + Send + 'static,
) -> (f64, f64) {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (start, start_cpu_time) = (Instant::now(), get_cpu_time());
    let mut tasks = JoinSet::new();
    for start_operation in vec![start_operation; task_count] {
        let task = async move {
            let mut operation_count = 0.0;
            while start.elapsed() < RUN_DURATION {
                start_operation().await;
                operation_count += 1.0;
            }
            operation_count
        };
        tasks.spawn_on(task, runtime.handle());
    }
    let operation_count: f64 = runtime.block_on(tasks.join_all()).iter().sum();
    let cpu_seconds = (get_cpu_time() - start_cpu_time).as_secs_f64();
    (operation_count / start.elapsed().as_secs_f64(), cpu_seconds / operation_count)
}
