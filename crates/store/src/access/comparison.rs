//! Compares the configurations that the nodes run with. Digests stay between the nodes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use barrow_topology::{ConfigSummary, SectionDigest};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::routing::NodeCall;
use crate::status::STALL_THRESHOLD;

/// Covers the nodes that answered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConfigurationStatus {
    pub differences: Vec<ConfigurationDifference>,
    pub revoked_keys: Vec<RevokedKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigurationDifference {
    /// A top-level key of the file, such as `access_keys`.
    pub section: String,
    /// The nodes that agree with each other, largest group first.
    pub node_groups: Vec<Vec<String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokedKey {
    pub id: String,
    /// The nodes whose configuration still has the key.
    pub configured_on: Vec<String>,
}

/// The summary of each node that answered, with its name.
type NodeSummaries = Vec<(String, ConfigSummary)>;

impl Store {
    /// Sets what this node tells others about the configuration that it runs with.
    pub fn set_config_summary(&self, summary: ConfigSummary) {
        *self.access.summary.lock() = summary;
    }

    pub(crate) async fn get_configuration_status(&self) -> ConfigurationStatus {
        let summaries = self.fetch_config_summaries().await;
        let describe_key =
            |id: String| RevokedKey { configured_on: list_nodes_with_key(&summaries, &id), id };
        ConfigurationStatus {
            differences: find_differences(&summaries),
            revoked_keys: self.list_revoked_keys().into_iter().map(describe_key).collect(),
        }
    }

    /// Returns whether a node that answers has the access key `key_id` in its configuration.
    pub async fn is_key_configured(&self, key_id: &str) -> bool {
        !list_nodes_with_key(&self.fetch_config_summaries().await, key_id).is_empty()
    }

    async fn fetch_config_summaries(&self) -> NodeSummaries {
        let fetch_summary = |node| async move {
            let summary = self.call_node(node, &GetConfigSummary).await.ok()?;
            Some((self.map.get_node(node).name.clone(), summary))
        };
        join_all(self.map.list_nodes().map(fetch_summary)).await.into_iter().flatten().collect()
    }
}

fn list_nodes_with_key(summaries: &NodeSummaries, key_id: &str) -> Vec<String> {
    let with_key = summaries.iter().filter(|(_, summary)| summary.key_ids.contains(key_id));
    with_key.map(|(name, _)| name.clone()).collect()
}

fn find_differences(summaries: &NodeSummaries) -> Vec<ConfigurationDifference> {
    let mut groups_by_section = BTreeMap::<_, Vec<(&SectionDigest, Vec<String>)>>::new();
    for (name, summary) in summaries {
        for (section, digest) in &summary.sections {
            let groups = groups_by_section.entry(section).or_default();
            match groups.iter_mut().find(|(first, _)| first.is_equivalent(digest)) {
                Some((_, names)) => names.push(name.clone()),
                None => groups.push((digest, vec![name.clone()])),
            }
        }
    }
    let differing = groups_by_section.into_iter().filter(|(_, groups)| groups.len() > 1);
    let describe_difference = |(section, groups): (&String, Vec<(_, Vec<String>)>)| {
        let mut node_groups: Vec<_> = groups.into_iter().map(|(_, names)| names).collect();
        node_groups.sort_by_key(|names| Reverse(names.len()));
        ConfigurationDifference { section: section.clone(), node_groups }
    };
    differing.map(describe_difference).collect()
}

#[derive(Serialize, Deserialize)]
pub(super) struct GetConfigSummary;

impl NodeCall for GetConfigSummary {
    const METHOD: &str = "access.configuration";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = ConfigSummary;

    async fn execute(self, store: &Store) -> ConfigSummary {
        store.access.summary.lock().clone()
    }
}
