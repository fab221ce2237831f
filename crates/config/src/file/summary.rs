//! What nodes exchange to find out whether they run with the same configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Config, ConfigFile};
use crate::{AccessKey, ClusterSecrets, LoadedTargets, Secret};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConfigSummary {
    /// By top-level key of the file.
    pub sections: BTreeMap<String, SectionDigest>,
    pub key_ids: BTreeSet<String>,
    pub secret_digests: SecretDigests,
}

/// Identifies each cluster secret of a node.
pub type SecretDigests = BTreeSet<[u8; 32]>;

impl ClusterSecrets {
    pub fn compute_digests(&self) -> SecretDigests {
        self.to_array().map(|secret| compute_keyed_digest(secret, "cluster.secret")).into()
    }

    /// Returns a short text that changes with `secret`. Without the cluster secret, nobody can test
    /// guesses on it.
    pub fn compute_fingerprint(&self, secret: &Secret) -> String {
        let text = format!("fingerprint {}", secret.expose_value());
        let [a, b, c, d, ..] = compute_keyed_digest(&self.current, &text);
        format!("{:08x}", u32::from_be_bytes([a, b, c, d]))
    }
}

impl LoadedTargets {
    /// The digest covers the secrets, so each of `cluster_secrets` keys it.
    pub fn compute_digest(&self, cluster_secrets: &ClusterSecrets) -> SectionDigest {
        let text = self.format_values();
        SectionDigest(cluster_secrets.to_array().map(|key| compute_keyed_digest(key, &text)))
    }
}

/// Digests of two forms of a section, of which an equivalent section shares at least one.
///
/// Settings have their TOML without comments, order or layout, which matches across releases that
/// change defaults, and their values in effect, which match across spellings such as `1m` and `60s`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SectionDigest([[u8; 32]; 2]);

impl SectionDigest {
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.0.iter().any(|digest| other.0.contains(digest))
    }

    pub fn from_bytes(bytes: impl AsRef<[u8]>) -> Self {
        Self([Sha256::digest(bytes).into(); 2])
    }
}

impl ConfigFile {
    /// Leaves out what may differ between nodes: the ports at which a node reaches its peers, its
    /// listen address, and the paths of disks and secrets. `document` is this file as TOML.
    pub(crate) fn compute_section_digests(
        &self,
        document: &toml::Table,
    ) -> BTreeMap<String, SectionDigest> {
        let Self { cluster, nodes, access_keys: _, tls, admission, memory, s3, faults, .. } = self;
        let Self { placement, write, read, repair, scrub, garbage, storage, .. } = self;
        let settings: [(&str, &dyn Debug); _] = [
            ("tls", tls),
            ("admission", admission),
            ("memory", memory),
            ("s3", s3),
            ("faults", faults),
            ("placement", placement),
            ("write", write),
            ("read", read),
            ("repair", repair),
            ("scrub", scrub),
            ("garbage", garbage),
            ("storage", storage),
        ];
        let digests = settings.map(|(section, values)| {
            let written = document.get(section).map(format_canonically).unwrap_or_default();
            let forms = [written, format!("{values:?}")];
            (section, SectionDigest(forms.map(|text| Sha256::digest(text).into())))
        });
        // The handshake between nodes compares the cluster's id and layout.
        let timeouts = [Some(cluster.drain_timeout), cluster.download_drain_timeout];
        let timeouts = Vec::from_iter(timeouts.iter().flatten().map(|value| format!("{value:?}")));
        let mut texts = vec![("cluster".to_owned(), timeouts.join(" "))];
        // A file from before an expansion lacks its section, and so does not differ in it.
        for group in nodes.chunk_by(|left, right| left.expansion == right.expansion) {
            let addresses: Vec<_> = group.iter().map(|node| (&node.host, node.s3_port)).collect();
            let section = match group[0].expansion {
                0 => "nodes".to_owned(),
                number => format!("nodes of expansion {number}"),
            };
            let spare_counts: Vec<_> = group.iter().map(|node| node.spares.len()).collect();
            texts.push((format!("spares of the {section}"), format!("{spare_counts:?}")));
            texts.push((section, format!("{addresses:?}")));
        }
        let other_digests =
            texts.into_iter().map(|(section, text)| (section, SectionDigest::from_bytes(text)));
        let digests = digests.map(|(section, digest)| (section.to_owned(), digest));
        digests.into_iter().chain(other_digests).collect()
    }
}

impl Config {
    /// Summarizes this configuration with `access_keys`, which may have been reloaded since.
    /// Each of `cluster_secrets` keys a digest of them, so that nobody else can test guesses on it.
    pub fn create_summary(
        &self,
        access_keys: &[AccessKey],
        cluster_secrets: &ClusterSecrets,
    ) -> ConfigSummary {
        let keys_by_id: BTreeMap<_, _> = access_keys
            .iter()
            .map(|key| {
                (key.id.clone(), (key.secret.expose_value(), key.admin, key.monitor, &key.buckets))
            })
            .collect();
        let text = format!("access_keys {keys_by_id:?}");
        let key_digests = cluster_secrets.to_array().map(|key| compute_keyed_digest(key, &text));
        let secret_digests = cluster_secrets.compute_digests();
        let mut sections = self.section_digests.clone();
        sections.insert("access_keys".to_owned(), SectionDigest(key_digests));
        let digest = SectionDigest::from_bytes(format!("{secret_digests:?}"));
        sections.insert("cluster.secret".to_owned(), digest);
        ConfigSummary { sections, key_ids: keys_by_id.into_keys().collect(), secret_digests }
    }

    /// Takes the nodes' addresses from `other`, whose layout must not contradict this one.
    pub fn copy_addresses(&mut self, other: &Self) {
        for (node, other) in self.nodes.iter_mut().zip(&other.nodes) {
            node.host.clone_from(&other.host);
            (node.s3_port, node.rpc_port) = (other.s3_port, other.rpc_port);
        }
        let digests = other.section_digests.clone().into_iter();
        self.section_digests.extend(digests.filter(|(section, _)| section.starts_with("nodes")));
    }

    /// Returns the sections, other than the access keys, to which `other` gives other values.
    pub fn list_changed_sections(&self, other: &Self) -> Vec<&str> {
        let changed = self.section_digests.iter().filter(|&(section, digest)| {
            other.section_digests.get(section).is_some_and(|other| !other.is_equivalent(digest))
        });
        changed.map(|(section, _)| section.as_str()).collect()
    }
}

fn compute_keyed_digest(key: &Secret, text: &str) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(key.expose_value().as_bytes())
        .expect("HMAC accepts a key of any length");
    mac.chain_update(text).finalize().into_bytes().into()
}

/// Sorts the keys of tables and the elements of arrays.
fn format_canonically(value: &toml::Value) -> String {
    let items: BTreeSet<_> = match value {
        toml::Value::Table(table) => table
            .iter()
            .map(|(key, value)| format!("{key}={}", format_canonically(value)))
            .collect(),
        toml::Value::Array(array) => array.iter().map(format_canonically).collect(),
        scalar => return scalar.to_string(),
    };
    format!("{items:?}")
}
