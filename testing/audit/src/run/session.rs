//! The cluster under audit, and the recording of each call to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use barrow_client::Client;
use barrow_testkit::{Cluster, ClusterBuilder, Network};
use barrow_types::ObjectKey;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::files::DiskReader;
use super::recorder::Recorder;
use super::requests::send_request;
use crate::SHARD_COUNT;
use crate::history::{BUCKET, Call, Event, Failure, GRACE_PERIOD, Nodes, Reply, Request};

/// How long a store that must answer may take. Only failing runs wait it out.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub struct Session {
    pub cluster: Cluster,
    pub network: Network,
    pub recorder: Arc<Recorder>,
    pub disks: DiskReader,
    /// Every key that a client has tried to write.
    pub written_keys: Mutex<BTreeSet<ObjectKey>>,
    /// Those requests, by the ETag of their object.
    pub writes: Mutex<BTreeMap<String, Request>>,
    clients: Vec<Client>,
}

impl Session {
    pub async fn start(builder: ClusterBuilder, recorder: Arc<Recorder>) -> Result<Arc<Self>> {
        let builder = builder
            .with_nodes(SHARD_COUNT)
            .with_setting("garbage.grace_period", format!("{GRACE_PERIOD}us"))
            .with_setting("garbage.sweep_interval", "5s");
        let mut cluster = builder.start().await?;
        cluster.create_client().create_bucket(BUCKET).await?;
        let network = Network::install_relays(&mut cluster).await?;
        Ok(Arc::new(Self {
            clients: (0..SHARD_COUNT).map(|node| cluster.create_node_client(node)).collect(),
            disks: DiskReader::new(&cluster, recorder.clone()),
            written_keys: Mutex::default(),
            writes: Mutex::default(),
            cluster,
            network,
            recorder,
        }))
    }

    /// Sends `request` once, and closes the connection after `time_limit`.
    pub async fn send_call(
        &self,
        node: usize,
        key: &ObjectKey,
        request: Request,
        time_limit: Duration,
    ) -> Call {
        self.record_call(self.execute_call(node, key, request, time_limit).await)
    }

    /// Repeats `request` until the answer is definite, which the store owes within the timeout.
    pub async fn require_answer(&self, node: usize, key: &ObjectKey, request: Request) -> Call {
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        loop {
            let call = self.execute_call(node, key, request.clone(), ANSWER_TIMEOUT).await;
            let needs_answer = !call.is_retryable() || Instant::now() > deadline;
            let call = self.record_call(Call { needs_answer, ..call });
            if needs_answer {
                return call;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Kills `nodes`, which are expected to be running.
    pub async fn kill_nodes(&self, nodes: &Nodes) -> Result<()> {
        for &node in nodes.iter().filter(|&&node| !self.cluster.is_node_running(node)) {
            let log = self.cluster.nodes[node].read_log()?;
            let message = log.lines().last().unwrap_or_default().to_owned();
            self.recorder.record_event(&Event::Crash { node, message });
        }
        self.cluster.kill_nodes(nodes.clone()).await
    }

    pub fn record_panics(&self) -> Result<()> {
        for (node, description) in self.cluster.nodes.iter().enumerate() {
            for line in description.read_log()?.lines().filter(|line| line.contains("panicked")) {
                self.recorder.record_event(&Event::Crash { node, message: line.to_owned() });
            }
        }
        Ok(())
    }

    pub fn record_call(&self, call: Call) -> Call {
        self.recorder.record_event(&Event::Call(call.clone().into()));
        call
    }

    /// The caller must pass the result to [`Self::record_call`].
    pub async fn execute_call(
        &self,
        node: usize,
        key: &ObjectKey,
        request: Request,
        time_limit: Duration,
    ) -> Call {
        if let Some(etag) = request.compute_object_etag() {
            self.written_keys.lock().insert(key.clone());
            self.writes.lock().insert(etag, request.clone());
        }
        let mut reply = Reply::default();
        let start = self.recorder.get_time();
        let exchange = Box::pin(send_request(&self.clients[node], key, &request, &mut reply));
        let result = timeout(time_limit, exchange).await;
        let end = self.recorder.get_time();
        if let Err(error) = result.unwrap_or(Err(barrow_client::Error::Timeout(time_limit))) {
            reply.error =
                Some(Failure { code: error.get_code().into(), message: error.to_string() });
        }
        let mut call = Call {
            start,
            end,
            node,
            key: key.clone(),
            request,
            reply,
            needs_answer: false,
            files: None,
        };
        if matches!(call.get_code(), "OK" | "InvalidPart") {
            call.files = self.disks.find_files(key, &call.request).await;
        }
        call
    }
}
