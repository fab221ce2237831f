//! Clients that add, lock, delete and read the versions of one key, while nodes fail.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use barrow_client::{Client, Content};
use barrow_linearizability::VersionLedger;
use fastrand::Rng;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::RunOptions;
use super::faults::choose_nodes;
use super::recovery::wait_for_repair;
use super::session::Session;
use crate::history::Event;
use crate::{SHARD_COUNT, TOLERATED_LOSSES};

const BUCKET: &str = "versions";
const KEY: &str = "master";
const CLIENT_COUNT: usize = 6;
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);

struct VersionClients<'a> {
    session: &'a Session,
    ledger: Mutex<VersionLedger<String>>,
    /// By version id.
    contents: Mutex<BTreeMap<String, Content>>,
}

/// Afterwards, 8 nodes must list and serve every version that has not been deleted.
pub async fn run_version_round(
    session: &Session,
    options: &RunOptions,
    random: &mut Rng,
) -> Result<()> {
    let client = session.cluster.create_client();
    client.create_bucket(BUCKET).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let clients = VersionClients { session, ledger: Mutex::default(), contents: Mutex::default() };
    let duration = options.max_fault_duration / 2;
    let load = join_all((0..CLIENT_COUNT).map(|_| clients.run_client(random.fork(), duration)));
    tokio::select! {
        _ = load => {}
        result = inject_faults(session, random, duration) => result?,
    }
    wait_for_repair(session).await?;

    let killed = choose_nodes(random, TOLERATED_LOSSES);
    session.kill_nodes(&killed).await?;
    let survivor = session.cluster.create_node_client(session.cluster.list_running_nodes()[0]);
    clients.record_check(clients.list_versions(&survivor).await);
    let ids = clients.ledger.lock().list_versions();
    for id in ids {
        clients.record_check(clients.read_version(&survivor, &id).await);
    }
    session.cluster.start_nodes(killed).await?;
    wait_for_repair(session).await
}

async fn inject_faults(session: &Session, random: &mut Rng, duration: Duration) -> Result<()> {
    for node_count in [1, 3, 2] {
        let nodes = choose_nodes(random, node_count);
        session.recorder.record_fault(format!("pause, and then kill, the nodes {nodes:?}"));
        nodes.iter().for_each(|&node| session.cluster.pause_node(node));
        sleep(duration).await;
        nodes.iter().for_each(|&node| session.cluster.resume_node(node));
        sleep(duration / 2).await;
        session.kill_nodes(&nodes).await?;
        sleep(duration / 2).await;
        session.cluster.start_nodes(nodes).await?;
    }
    Ok(())
}

impl VersionClients<'_> {
    async fn run_client(&self, mut random: Rng, time_limit: Duration) {
        loop {
            let client = self.session.cluster.create_node_client(random.usize(..SHARD_COUNT));
            let result = timeout(time_limit, self.run_operation(&client, &mut random)).await;
            let is_retryable = |error: &anyhow::Error| {
                error.downcast_ref().is_some_and(barrow_client::Error::is_retryable)
            };
            if let Ok(result) = result
                && !result.as_ref().is_err_and(is_retryable)
            {
                self.record_check(result);
            }
            sleep(REQUEST_INTERVAL).await;
        }
    }

    fn record_check(&self, result: Result<()>) {
        let violation = result.err().map(|error| format!("{error:#}"));
        self.session.recorder.record_event(&Event::VersionCheck { violation });
    }

    async fn run_operation(&self, client: &Client, random: &mut Rng) -> Result<()> {
        let (call, known) = {
            let mut ledger = self.ledger.lock();
            (ledger.advance_tick(), ledger.list_versions())
        };
        // Deleting the newest version races with the most.
        let recent = &known[known.len().saturating_sub([1, 4, usize::MAX][random.usize(..3)])..];
        match (random.u8(..10), random.choice(recent)) {
            (0..3, Some(id)) => self.delete_version(client, id).await,
            (3, Some(id)) => match client.set_legal_hold(BUCKET, KEY, id, true).await {
                Err(error) if ["NoSuchVersion", "MethodNotAllowed"].contains(&error.get_code()) => {
                    Ok(())
                }
                result => result.map(|()| self.ledger.lock().record_lock(id))?,
            },
            (4, Some(id)) => self.read_version(client, id).await,
            (5, _) => self.list_versions(client).await,
            (6, _) => {
                let id = client.add_delete_marker(BUCKET, KEY).await?;
                self.ledger.lock().record_creation(id, call)
            }
            _ => {
                let content = Content::new(random.u64(..), random.u64(1..50_000));
                let id = client.put_version(BUCKET, KEY, content).await?;
                self.contents.lock().insert(id.clone(), content);
                self.ledger.lock().record_creation(id, call)
            }
        }
    }

    async fn delete_version(&self, client: &Client, id: &String) -> Result<()> {
        self.ledger.lock().begin_deletion(id);
        match client.delete_version(BUCKET, KEY, id).await {
            Err(error) if error.get_code() == "AccessDenied" => Ok(()),
            result => result.map(|()| self.ledger.lock().record_deletion(id))?,
        }
    }

    async fn read_version(&self, client: &Client, id: &String) -> Result<()> {
        let Some(content) = self.contents.lock().get(id).copied() else { return Ok(()) };
        let call = self.ledger.lock().advance_tick();
        let exists = match client.verify_version(BUCKET, KEY, id, content).await {
            Err(error) if error.get_code() == "NoSuchVersion" => false,
            result => result.map(|()| true)?,
        };
        self.ledger.lock().check_read(id, exists, call)
    }

    async fn list_versions(&self, client: &Client) -> Result<()> {
        let call = self.ledger.lock().advance_tick();
        let versions = client.list_versions(BUCKET, 50).await?;
        let ids: Vec<_> = versions.into_iter().map(|version| version.version_id).collect();
        self.ledger.lock().check_listing(&ids, call)
    }
}
