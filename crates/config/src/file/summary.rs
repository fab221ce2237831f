//! What nodes exchange to find out whether they run with the same configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Config, ConfigFile};
use crate::{AccessKey, Secret};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConfigSummary {
    /// By top-level key of the file.
    pub sections: BTreeMap<String, SectionDigest>,
    pub key_ids: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SectionDigest {
    /// Of the section as TOML without comments, order or layout. It matches across releases, which
    /// may add settings or change defaults.
    written: [u8; 32],
    /// Of the values in effect. It matches across spellings, such as `1m` and `60s`.
    effective: [u8; 32],
}

impl SectionDigest {
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.written == other.written || self.effective == other.effective
    }

    fn from_digest(digest: impl Into<[u8; 32]>) -> Self {
        let digest = digest.into();
        Self { written: digest, effective: digest }
    }
}

impl ConfigFile {
    /// Leaves out what may differ between nodes: the ports at which a node reaches its peers, its
    /// listen address, and the paths of disks and secrets. `document` is this file as TOML.
    pub(crate) fn compute_section_digests(
        &self,
        document: &toml::Table,
    ) -> BTreeMap<String, SectionDigest> {
        let Self { cluster, nodes, access_keys: _, tls, admission, s3, faults, .. } = self;
        let Self { placement, write, read, repair, scrub, garbage, storage, .. } = self;
        let settings: [(&str, &dyn Debug); _] = [
            ("tls", tls),
            ("admission", admission),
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
            let [written, effective] =
                [written, format!("{values:?}")].map(|text| Sha256::digest(text).into());
            (section, SectionDigest { written, effective })
        });
        // The handshake between nodes compares the cluster's id, secret and layout.
        let mut texts = vec![("cluster".to_owned(), format!("{:?}", cluster.drain_timeout))];
        // A file from before an expansion lacks its section, and so does not differ in it.
        for group in nodes.chunk_by(|left, right| left.expansion == right.expansion) {
            let addresses: Vec<_> = group.iter().map(|node| (&node.host, node.s3_port)).collect();
            let section = match group[0].expansion {
                0 => "nodes".to_owned(),
                number => format!("nodes of expansion {number}"),
            };
            texts.push((section, format!("{addresses:?}")));
        }
        let other_digests = texts
            .into_iter()
            .map(|(section, text)| (section, SectionDigest::from_digest(Sha256::digest(text))));
        let digests = digests.map(|(section, digest)| (section.to_owned(), digest));
        digests.into_iter().chain(other_digests).collect()
    }
}

impl Config {
    /// Summarizes this configuration with `access_keys`, which may have been reloaded since.
    /// `cluster_secret` keys their digest, so that nobody else can test guesses of a secret on it.
    pub fn create_summary(
        &self,
        access_keys: &[AccessKey],
        cluster_secret: &Secret,
    ) -> ConfigSummary {
        let keys_by_id: BTreeMap<_, _> = access_keys
            .iter()
            .map(|key| {
                (key.id.clone(), (key.secret.expose_value(), key.admin, key.monitor, &key.buckets))
            })
            .collect();
        let mac = Hmac::<Sha256>::new_from_slice(cluster_secret.expose_value().as_bytes())
            .expect("HMAC accepts a key of any length")
            .chain_update(format!("access_keys {keys_by_id:?}"));
        let mut sections = self.section_digests.clone();
        let digest = SectionDigest::from_digest(mac.finalize().into_bytes());
        sections.insert("access_keys".to_owned(), digest);
        ConfigSummary { sections, key_ids: keys_by_id.into_keys().collect() }
    }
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
