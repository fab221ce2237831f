//! Sends admin calls to the nodes of a cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use barrow_client::{Client, ClientOptions, Error, Request};
use barrow_s3::admin::calls::{AdminCall, GetNodeReport, PATH_PREFIX};
use barrow_topology::{ClusterMap, Config};
use barrow_types::NodeId;
use bytes::Bytes;
use futures::TryFutureExt;
use tokio::time::timeout;

use super::probe::race_probes;

pub struct AdminClient {
    pub map: Arc<ClusterMap>,
    /// Indexed by `NodeId`.
    node_clients: Vec<Client>,
}

impl AdminClient {
    pub fn new(config: &Config) -> Result<Self> {
        let mut options = ClientOptions::from_config(config)?;
        options.max_attempts = 1;
        // Each call has a timeout of its own.
        options.timeout = Duration::from_hours(24);
        let node_clients = std::mem::take(&mut options.endpoints)
            .into_iter()
            .map(|endpoint| {
                Client::new(ClientOptions { endpoints: vec![endpoint], ..options.clone() })
            })
            .collect::<Result<_, _>>()?;
        Ok(Self { map: config.map.clone(), node_clients })
    }

    /// Sends `call` to a node that answers, which executes it for the whole cluster.
    pub async fn call_cluster<C: AdminCall>(&self, call: &C) -> Result<C::Reply> {
        self.send_call(self.find_live_node().await?, call).await
    }

    pub async fn call_node<C: AdminCall>(&self, node: NodeId, call: &C) -> Result<C::Reply> {
        self.send_call(node, call).await.with_context(|| self.map.get_node(node).name.clone())
    }

    async fn find_live_node(&self) -> Result<NodeId> {
        let probe_node = |node| self.call_node(node, &GetNodeReport).map_ok(move |_| node);
        race_probes(self.map.list_nodes().map(probe_node))
            .await
            .context("no node accepts admin calls")
    }

    async fn send_call<C: AdminCall>(&self, node: NodeId, call: &C) -> Result<C::Reply> {
        let request = Request::new(C::METHOD, format!("{PATH_PREFIX}{}", C::NAME))
            .with_body(Bytes::from(serde_json::to_vec(call)?));
        match timeout(C::TIMEOUT, self.node_clients[node.0 as usize].send(&request)).await {
            Ok(Ok(response)) => serde_json::from_slice(&response.body).context("invalid reply"),
            Ok(Err(Error::Service { message, .. })) if !message.is_empty() => Err(anyhow!(message)),
            Ok(Err(error)) => Err(anyhow!(error.to_string())),
            Err(_) => Err(anyhow!("no reply within {:?}", C::TIMEOUT)),
        }
    }
}
