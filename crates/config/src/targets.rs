//! The `[webhooks.NAME]` and `[remotes.NAME]` sections: the only addresses that a bucket's rules can
//! make a node call.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::Deserialize;

use crate::access::check_bucket_pattern;
use crate::error::{InvalidValue, check_identifier, check_range};
use crate::secret::{Secret, SecretSource};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    pub url: String,
    /// Signs each body.
    secret: Option<SecretSource>,
    /// PEM file of the authorities to trust, in place of the system's.
    pub ca_certificate: Option<PathBuf>,
    buckets: BucketPatterns,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected a pattern such as \"show-*\", or a list of patterns")]
enum BucketPatterns {
    One(String),
    Several(Vec<String>),
}

impl WebhookConfig {
    /// Returns the patterns of the buckets that may use the webhook.
    pub fn get_bucket_patterns(&self) -> &[String] {
        match &self.buckets {
            BucketPatterns::One(pattern) => std::slice::from_ref(pattern),
            BucketPatterns::Several(patterns) => patterns,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteConfig {
    pub endpoint: String,
    pub access_key: String,
    secret: SecretSource,
    /// PEM file of the authorities to trust, in place of the system's.
    pub ca_certificate: Option<PathBuf>,
    #[serde(default = "get_default_region")]
    pub region: String,
    /// The remote's bucket for each bucket that may use it.
    pub buckets: BTreeMap<String, String>,
    /// The parts and large objects that each node sends at a time. They share 32 MiB of memory for each.
    #[serde(default = "get_default_transfers")]
    pub transfers_per_node: usize,
}

fn get_default_region() -> String {
    "us-east-1".to_owned()
}

fn get_default_transfers() -> usize {
    64
}

/// Both sections, by name.
#[derive(Clone, Debug, Default)]
pub struct TargetsConfig {
    pub webhooks: BTreeMap<String, WebhookConfig>,
    pub remotes: BTreeMap<String, RemoteConfig>,
}

/// The targets with their secrets loaded.
#[derive(Clone, Debug, Default)]
pub struct LoadedTargets {
    pub webhooks: BTreeMap<String, (WebhookConfig, Option<Secret>)>,
    pub remotes: BTreeMap<String, (RemoteConfig, Secret)>,
}

impl TargetsConfig {
    pub(crate) fn validate_values(&self) -> Result<(), InvalidValue> {
        for (name, webhook) in &self.webhooks {
            check_identifier("webhooks", name)?;
            let key = format!("webhooks.{name}.buckets");
            webhook
                .get_bucket_patterns()
                .iter()
                .try_for_each(|it| check_bucket_pattern(&key, it))?;
        }
        for (name, remote) in &self.remotes {
            check_identifier("remotes", name)?;
            check_identifier(&format!("remotes.{name}.region"), &remote.region)?;
            let key = format!("remotes.{name}.transfers_per_node");
            check_range(&key, remote.transfers_per_node, 1..=256)?;
            for bucket in remote.buckets.iter().flat_map(|(source, target)| [source, target]) {
                check_identifier(&format!("remotes.{name}.buckets"), bucket)?;
            }
        }
        Ok(())
    }

    pub(crate) fn list_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let webhooks =
            self.webhooks.values_mut().map(|it| (it.secret.as_mut(), &mut it.ca_certificate));
        let remotes =
            self.remotes.values_mut().map(|it| (Some(&mut it.secret), &mut it.ca_certificate));
        webhooks.chain(remotes).flat_map(|(secret, ca_certificate)| {
            secret.and_then(SecretSource::get_path_mut).into_iter().chain(ca_certificate)
        })
    }

    /// Returns each secret with its key in the file.
    pub(crate) fn list_secrets(&self) -> impl Iterator<Item = (String, &SecretSource)> {
        let webhooks = (self.webhooks.iter()).filter_map(|(name, it)| {
            Some((format!("webhooks.{name}.secret"), it.secret.as_ref()?))
        });
        let remotes = self.remotes.iter();
        webhooks.chain(remotes.map(|(name, it)| (format!("remotes.{name}.secret"), &it.secret)))
    }

    pub(crate) fn load_secrets(&self) -> Result<LoadedTargets, InvalidValue> {
        let mut loaded = LoadedTargets::default();
        for (name, webhook) in &self.webhooks {
            let key = format!("webhooks.{name}.secret");
            let secret =
                webhook.secret.as_ref().map(|it| it.read_foreign_secret(&key)).transpose()?;
            loaded.webhooks.insert(name.clone(), (webhook.clone(), secret));
        }
        for (name, remote) in &self.remotes {
            let secret = remote.secret.read_foreign_secret(&format!("remotes.{name}.secret"))?;
            loaded.remotes.insert(name.clone(), (remote.clone(), secret));
        }
        Ok(loaded)
    }
}

impl LoadedTargets {
    /// Returns a text that differs between two nodes if their targets do. It has the secrets, and no path.
    pub(crate) fn format_values(&self) -> String {
        let webhooks = self.webhooks.iter().map(|(name, (it, secret))| {
            (name, &it.url, it.get_bucket_patterns(), secret.as_ref().map(Secret::expose_value))
        });
        let remotes = self.remotes.iter().map(|(name, (it, secret))| {
            (name, &it.endpoint, &it.region, &it.access_key, secret.expose_value(), &it.buckets)
        });
        format!("targets {:?} {:?}", Vec::from_iter(webhooks), Vec::from_iter(remotes))
    }
}
