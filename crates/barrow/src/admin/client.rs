//! Sends admin calls to the nodes of a cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use barrow_admin::calls::{AdminCall, GetNodeReport, NodeReport, PATH_PREFIX};
use barrow_admin::{KEY_PROOFS_HEADER, format_key_proofs};
use barrow_client::{Client, ClientOptions, Error, Request, Response};
use barrow_config::{AccessKey, Config};
use barrow_placement::ClusterMap;
use barrow_types::NodeId;
use barrow_types::version::NEWEST_VERSION;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use http::Method;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::probe::race_probes;

/// How often a node is probed while it runs a call.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A node that reaches its peers passes its health check in one round trip.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CALL_RETRIES: usize = 2;
/// The last attempt of a call with a longer timeout fails once its node stops answering.
const MAX_UNWATCHED_TIMEOUT: Duration = Duration::from_mins(5);
const MAX_COMPARED_NODES: usize = 12;
const COMPARISON_TIMEOUT: Duration = Duration::from_millis(500);

pub struct AdminClient {
    pub map: Arc<ClusterMap>,
    /// The `host:port` on which each node serves its peers, by its name.
    pub rpc_addresses: BTreeMap<String, String>,
    /// The nodes before the last expansion that still has one.
    older_node_count: usize,
    /// It lacks the removed nodes.
    node_clients: BTreeMap<NodeId, Client>,
    /// Tried in turn if a node does not accept the first key, which may be revoked.
    keys: Vec<AccessKey>,
}

impl AdminClient {
    pub fn new(config: &Config) -> Result<Self> {
        let keys = config.load_operator_keys()?;
        let mut options = ClientOptions::from_config_with_key(config, keys[0].clone())?;
        options.max_attempts = 1;
        // Each call has a timeout of its own.
        options.timeout = Duration::from_hours(24);
        let node_clients = config
            .list_present_nodes()
            .zip(std::mem::take(&mut options.endpoints))
            .map(|(node, endpoint)| {
                Ok((
                    node,
                    Client::new(ClientOptions { endpoints: vec![endpoint], ..options.clone() })?,
                ))
            })
            .collect::<Result<_>>()?;
        let last_expansion = config.list_present_entries().last().map_or(0, |node| node.expansion);
        let older_node_count = config.nodes.partition_point(|node| node.expansion < last_expansion);
        let rpc_addresses = config
            .list_present_entries()
            .map(|node| (node.name.clone(), format!("{}:{}", node.host, node.rpc_port)))
            .collect();
        Ok(Self { map: config.map.clone(), rpc_addresses, older_node_count, node_clients, keys })
    }

    /// Returns the nodes that have not been removed.
    pub fn list_nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + Clone {
        self.node_clients.keys().copied()
    }

    /// Sends `call` to a node that answers, which executes it for the whole cluster. A repeatable
    /// call moves to another node if that one stops answering.
    pub async fn call_cluster<C: AdminCall>(&self, call: &C) -> Result<C::Reply> {
        self.call_any_node(call, 0).await
    }

    /// Like [`Self::call_cluster`], on a node of the last expansion. Only such a node is sure to
    /// know of every set while the first sets are lost.
    pub async fn call_newest_node<C: AdminCall>(&self, call: &C) -> Result<C::Reply> {
        self.call_any_node(call, self.older_node_count).await
    }

    /// A call other than a GET goes to a node from `first_index` on.
    async fn call_any_node<C: AdminCall>(&self, call: &C, first_index: usize) -> Result<C::Reply> {
        let find_node = || async move {
            match C::METHOD {
                Method::GET => self.find_reporting_node().await,
                _ => Ok(self.find_live_node(first_index).await?.0),
            }
        };
        let is_repeatable = C::IS_REPEATABLE || C::METHOD == Method::GET;
        for _ in 0..if is_repeatable { MAX_CALL_RETRIES } else { 0 } {
            let node = find_node().await?;
            tokio::select! {
                reply = self.send_call(node, call) => return reply,
                () = self.wait_until_unresponsive(node) => {}
            }
        }
        let node = find_node().await?;
        tokio::select! {
            reply = self.send_call(node, call) => reply,
            () = self.wait_until_unresponsive(node), if C::TIMEOUT > MAX_UNWATCHED_TIMEOUT => {
                Err(anyhow!("{} has stopped answering", self.map.get_node(node).name))
            }
        }
    }

    /// Returns a node that answers.
    pub async fn select_node(&self) -> Result<NodeId> {
        Ok(self.find_live_node(0).await?.0)
    }

    pub async fn call_node<C: AdminCall>(&self, node: NodeId, call: &C) -> Result<C::Reply> {
        self.send_call(node, call).await.with_context(|| self.map.get_node(node).name.clone())
    }

    /// Prefers a node that passes its health check. One that is cut off takes all others for down.
    async fn find_live_node(&self, first_index: usize) -> Result<(NodeId, NodeReport)> {
        let nodes = self.list_nodes().filter(move |node| node.0 as usize >= first_index);
        let probes = nodes.clone().map(|node| self.probe_health(node));
        if let Ok(Ok(probe)) = timeout(HEALTH_TIMEOUT, race_probes(probes)).await {
            return Ok(probe);
        }
        let probes = nodes.map(|node| self.probe_node(node));
        race_probes(probes).await.context("no node accepts admin calls")
    }

    /// A node that misses disks may itself have the broken links, and an older program proves less.
    /// Either is compared with a sample of the other nodes.
    async fn find_reporting_node(&self) -> Result<NodeId> {
        let get_deficits = |report: &NodeReport| {
            (report.newest_version < NEWEST_VERSION, report.failed_disk_count)
        };
        let (mut best_node, report) = self.find_live_node(0).await?;
        let (mut deficits, nodes) = (get_deficits(&report), self.list_nodes());
        let sample = nodes.clone().step_by(nodes.len().div_ceil(MAX_COMPARED_NODES));
        let mut probes: FuturesUnordered<_> = sample.map(|node| self.probe_health(node)).collect();
        let deadline = Instant::now() + COMPARISON_TIMEOUT;
        while deficits != (false, 0)
            && let Ok(Some(probe)) = timeout_at(deadline, probes.next()).await
        {
            if let Ok((node, report)) = probe
                && get_deficits(&report) < deficits
            {
                (best_node, deficits) = (node, get_deficits(&report));
            }
        }
        Ok(best_node)
    }

    async fn probe_node(&self, node: NodeId) -> Result<(NodeId, NodeReport)> {
        Ok((node, self.call_node(node, &GetNodeReport).await?))
    }

    async fn probe_health(&self, node: NodeId) -> Result<(NodeId, NodeReport)> {
        let request = Request::new(Method::GET, "/_barrow/health");
        let health = self.send_request(node, &request).map_err(anyhow::Error::msg);
        Ok(tokio::try_join!(self.probe_node(node), health)?.0)
    }

    async fn wait_until_unresponsive(&self, node: NodeId) {
        sleep(PROBE_INTERVAL).await;
        while self.send_call(node, &GetNodeReport).await.is_ok() {
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Sends `request`, which may be an S3 request, once with an admin key.
    pub async fn send_request(&self, node: NodeId, request: &Request) -> Result<Response, Error> {
        let client = &self.node_clients[&node];
        let add_proofs = |signer: &AccessKey| {
            request
                .clone()
                .with_header(KEY_PROOFS_HEADER, format_key_proofs(&self.keys, &signer.id))
        };
        let mut result = client.send(&add_proofs(&self.keys[0])).await;
        for key in &self.keys[1..] {
            if !result.as_ref().is_err_and(|error| error.get_code() == "InvalidAccessKeyId") {
                break;
            }
            let client = client.with_options(|options| {
                options.credentials.access_key = key.id.clone();
                options.credentials.secret_key = key.secret.expose_value().to_owned();
            })?;
            result = client.send(&add_proofs(key)).await;
        }
        result
    }

    async fn send_call<C: AdminCall>(&self, node: NodeId, call: &C) -> Result<C::Reply> {
        let request = Request::new(C::METHOD, format!("{PATH_PREFIX}{}", C::NAME))
            .with_body(Bytes::from(serde_json::to_vec(call)?));
        match timeout(C::TIMEOUT, self.send_request(node, &request)).await {
            Ok(Ok(response)) => serde_json::from_slice(&response.body)
                .context("invalid reply; the node may run another version than this command"),
            Ok(Err(Error::Service { message, .. })) if !message.is_empty() => Err(anyhow!(message)),
            Ok(Err(error)) => Err(anyhow!(error.to_string())),
            Err(_) => Err(anyhow!("no reply within {:?}", C::TIMEOUT)),
        }
    }
}
