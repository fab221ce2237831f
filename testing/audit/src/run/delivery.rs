//! Clients write to a bucket with replication and events, while nodes and both targets fail.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_client::{Client, Content, ListedVersion, Method, Request};
use barrow_testkit::{Cluster, ClusterBuilder, wait_until_within};
use fastrand::Rng;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::RunOptions;
use super::faults::choose_nodes;
use super::recorder::Recorder;
use super::session::{ANSWER_TIMEOUT, Session};
use super::webhook::Webhook;
use crate::SHARD_COUNT;
use crate::history::{BUCKET, Event, KeyDeliveries};

const CLIENT_COUNT: usize = 4;
const KEY_COUNT: usize = 24;
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const PART_SIZE: u64 = 100_000;
const REMOTE_NODE_COUNT: usize = 3;
/// A queue that has failed for a while is retried only once a minute.
const DELIVERY_TIMEOUT: Duration = Duration::from_mins(5);
const NOTIFICATION: &str = "<NotificationConfiguration><QueueConfiguration>\
    <Queue>arn:barrow:sqs::pipeline:webhook</Queue><Event>s3:ObjectCreated:*</Event>\
    </QueueConfiguration></NotificationConfiguration>";
const REPLICATION: &str = "<ReplicationConfiguration><Role/><Rule><Status>Enabled</Status><Filter/>\
    <Destination><Bucket>arn:barrow:replication::dr:masters</Bucket></Destination>\
    </Rule></ReplicationConfiguration>";

struct DeliveryRound {
    session: Arc<Session>,
    remote: Cluster,
    webhook: Arc<Webhook>,
    /// The key and size of each version that a HEAD has shown as `COMPLETED`, by its id.
    completed: Mutex<BTreeMap<String, (String, u64)>>,
}

pub async fn run_delivery_round(
    builder: ClusterBuilder,
    recorder: &Arc<Recorder>,
    options: &RunOptions,
    mut random: Rng,
) -> Result<()> {
    let remote = builder.clone().with_nodes(REMOTE_NODE_COUNT);
    let remote = remote.with_disks_per_node(SHARD_COUNT / REMOTE_NODE_COUNT).start().await?;
    let secret_path = remote.get_directory().join("remote.key");
    std::fs::write(&secret_path, &remote.credentials.secret_key)?;
    let (webhook, listener) = (Arc::<Webhook>::default(), TcpListener::bind("127.0.0.1:0").await?);
    let builder = builder
        .with_setting("webhooks.pipeline.url", format!("http://{}/", listener.local_addr()?))
        .with_setting("webhooks.pipeline.buckets", BUCKET)
        .with_setting("remotes.dr.endpoint", remote.nodes[0].get_endpoint())
        .with_setting("remotes.dr.access_key", &remote.credentials.access_key)
        .with_setting("remotes.dr.secret.file", secret_path.display())
        .with_setting("remotes.dr.buckets.masters", BUCKET);
    let _server = AbortOnDropHandle::new(tokio::spawn(webhook.clone().serve_connections(listener)));
    let session = Session::start(builder, recorder.clone()).await?;
    let (client, remote_client) = (session.cluster.create_client(), remote.create_client());
    remote_client.create_bucket(BUCKET).await?;
    for client in [&client, &remote_client] {
        client.set_versioning(BUCKET, "Enabled").await?;
    }
    client.configure_bucket(BUCKET, "notification", NOTIFICATION).await?;
    client.configure_bucket(BUCKET, "replication", REPLICATION).await?;

    let round = DeliveryRound { session, remote, webhook, completed: Mutex::default() };
    let duration = options.max_fault_duration / 2;
    let load = join_all((0..CLIENT_COUNT).map(|_| round.run_client(random.fork(), duration)));
    tokio::select! {
        _ = load => {}
        result = round.inject_faults(&mut random, duration) => result?,
    }
    round.record_completed_versions().await?;
    round.session.cluster.start_nodes(0..SHARD_COUNT).await?;
    round.record_deliveries().await?;
    round.session.record_panics()
}

impl DeliveryRound {
    /// Ends with all nodes of the first site killed.
    async fn inject_faults(&self, random: &mut Rng, duration: Duration) -> Result<()> {
        let Session { cluster, network, recorder, .. } = &*self.session;
        wait_until_within(ANSWER_TIMEOUT, "a version is COMPLETED", async || {
            Ok(!self.completed.lock().is_empty())
        })
        .await?;
        let nodes = choose_nodes(random, 3);
        recorder.record_fault(format!("pause, and then kill, the nodes {nodes:?}"));
        nodes.iter().for_each(|&node| cluster.pause_node(node));
        sleep(duration).await;
        nodes.iter().for_each(|&node| cluster.resume_node(node));
        sleep(duration / 2).await;
        self.session.kill_nodes(&nodes).await?;
        sleep(duration / 2).await;
        cluster.start_nodes(nodes).await?;

        let first = random.usize(..SHARD_COUNT - 2);
        recorder.record_fault(format!("cut off 3 nodes from node {first} on"));
        network.isolate_nodes(first..first + 3);
        sleep(duration).await;
        network.set_blocked_links([]);
        sleep(duration / 2).await;

        recorder.record_fault("fail the webhook, and kill the second site".into());
        self.webhook.is_failing.store(true, Relaxed);
        self.remote.kill_nodes(0..REMOTE_NODE_COUNT).await?;
        sleep(duration).await;
        self.remote.start_nodes(0..REMOTE_NODE_COUNT).await?;
        self.webhook.is_failing.store(false, Relaxed);
        sleep(2 * duration).await;
        recorder.record_fault("kill the first site".into());
        self.session.kill_nodes(&(0..SHARD_COUNT).collect()).await
    }

    /// The versions of the bucket are listed in the end, so the outcome of a request does not matter.
    async fn run_client(&self, mut random: Rng, time_limit: Duration) {
        loop {
            let client = self.session.cluster.create_node_client(random.usize(..SHARD_COUNT));
            _ = timeout(time_limit, self.replace_object(&client, &mut random)).await;
            sleep(REQUEST_INTERVAL).await;
        }
    }

    async fn replace_object(&self, client: &Client, random: &mut Rng) -> Result<()> {
        let key = format!("reel{}", random.usize(..KEY_COUNT));
        if let Ok(head) = client.send(&Request::for_object(Method::HEAD, BUCKET, &key)).await
            && head.get_header("x-amz-replication-status") == Some("COMPLETED")
        {
            let get_header = |name| head.get_header(name).context(name);
            let size = get_header("content-length")?.parse()?;
            self.completed
                .lock()
                .insert(get_header("x-amz-version-id")?.into(), (key.clone(), size));
        }
        let content = create_content(random.u64(1..4 * PART_SIZE));
        match random.bool() {
            true => client.put_version(BUCKET, &key, content).await?,
            false => client.upload_object(BUCKET, &key, content, PART_SIZE).await?,
        };
        Ok(())
    }

    async fn record_completed_versions(&self) -> Result<()> {
        let (client, copies) = (self.remote.create_client(), self.list_copies().await?);
        let completed = std::mem::take(&mut *self.completed.lock());
        for (version_id, (key, size)) in completed {
            let defect = match copies.iter().find(|(_, source_id)| *source_id == version_id) {
                Some((copy, _)) => {
                    let read =
                        client.verify_version(BUCKET, &key, &copy.version_id, create_content(size));
                    read.await.err().map(|error| error.to_string())
                }
                None => Some("it has no copy".to_owned()),
            };
            self.session.recorder.record_event(&Event::CompletedVersion {
                key,
                version_id,
                defect,
            });
        }
        Ok(())
    }

    /// After a timeout, the history shows what is missing.
    async fn record_deliveries(&self) -> Result<()> {
        let client = self.session.cluster.create_client();
        let is_delivered = async || {
            let Ok(versions) = client.list_versions(BUCKET, 1000).await else { return Ok(false) };
            let has_event = |version: &ListedVersion| {
                let events = self.webhook.events.lock();
                let mut events = events.get(&version.key).into_iter().flatten();
                events.any(|event| event.version_id == version.version_id)
            };
            for version in versions.iter().filter(|version| version.is_latest) {
                let status = read_header(&client, version, "x-amz-replication-status").await;
                if !has_event(version) || !status.is_ok_and(|status| status == "COMPLETED") {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        _ = wait_until_within(DELIVERY_TIMEOUT, "everything is delivered", is_delivered).await;
        let (versions, copies) =
            (client.list_versions(BUCKET, 1000).await?, self.list_copies().await?);
        for key in (0..KEY_COUNT).map(|index| format!("reel{index}")) {
            let versions = versions.iter().rev().filter(|version| version.key == key);
            let copies = copies.iter().rev().filter(|(copy, _)| copy.key == key);
            self.session.recorder.record_event(&Event::Deliveries(KeyDeliveries {
                versions: versions.map(|version| version.version_id.clone()).collect(),
                copies: copies.map(|(_, source_id)| source_id.clone()).collect(),
                events: self.webhook.events.lock().remove(&key).unwrap_or_default(),
                key,
            }));
        }
        Ok(())
    }

    /// Returns each object of the second site with the id of its source, the newest of a key first.
    async fn list_copies(&self) -> Result<Vec<(ListedVersion, String)>> {
        let client = &self.remote.create_client();
        let add_source_id = async |copy| {
            let source_id = read_header(client, &copy, "x-amz-meta-barrow-source-version").await?;
            Ok((copy, source_id))
        };
        let copies = stream::iter(client.list_versions(BUCKET, 1000).await?);
        copies.map(add_source_id).buffered(CLIENT_COUNT).try_collect().await
    }
}

/// The size of a version identifies its content.
fn create_content(size: u64) -> Content {
    Content::new(size, size)
}

async fn read_header(client: &Client, version: &ListedVersion, name: &str) -> Result<String> {
    let request = Request::for_object(Method::HEAD, BUCKET, &version.key);
    let head = client.send(&request.with_query("versionId", &version.version_id)).await?;
    Ok(head.get_header(name).with_context(|| format!("{version:?} lacks {name}"))?.to_owned())
}
