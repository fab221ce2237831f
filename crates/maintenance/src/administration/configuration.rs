//! Compares the configurations that the nodes run with. Digests stay between the nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use barrow_config::{ConfigSummary, SectionDigest};
use barrow_protocol::messages::GetConfigSummary;
use barrow_protocol::reports::{ConfigurationDifference, ConfigurationStatus, RevokedKey};
use futures::future::join_all;

use super::Administration;

/// The summary of each node that answered, with its name.
type NodeSummaries = Vec<(String, ConfigSummary)>;

impl Administration {
    pub(crate) async fn get_configuration_status(&self) -> ConfigurationStatus {
        let summaries = self.fetch_config_summaries().await;
        let describe_key =
            |id: String| RevokedKey { configured_on: list_nodes_with_key(&summaries, &id), id };
        let revocations = self.gateway.get_known_revocations();
        let mut suspended_keys: BTreeSet<_> =
            summaries.iter().flat_map(|(_, summary)| summary.key_ids.clone()).collect();
        suspended_keys
            .retain(|id| revocations.is_key_suspended(id) && !revocations.key_ids.contains(id));
        ConfigurationStatus {
            has_unconfirmed_records: revocations.has_open_gap(),
            suspended_keys: suspended_keys.into_iter().collect(),
            differences: find_differences(&summaries),
            revoked_keys: revocations.key_ids.into_iter().map(describe_key).collect(),
        }
    }

    /// Returns whether a node that answers has the access key `key_id` in its configuration.
    pub async fn is_key_configured(&self, key_id: &str) -> bool {
        !list_nodes_with_key(&self.fetch_config_summaries().await, key_id).is_empty()
    }

    async fn fetch_config_summaries(&self) -> NodeSummaries {
        let fetch_summary = |node| async move {
            let summary = self.cluster.call_node(node, &GetConfigSummary).await.ok()?;
            Some((self.cluster.get_map().get_node_name(node), summary))
        };
        join_all(self.cluster.get_map().list_nodes().map(fetch_summary))
            .await
            .into_iter()
            .flatten()
            .collect()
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
