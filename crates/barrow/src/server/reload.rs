//! Gives a running node its credentials, and reloads them and its peers' addresses at each SIGHUP.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use barrow_config::{AccessKey, Config, SectionDigest};
use barrow_node::Node;
use barrow_rpc::{NodeAddress, TcpTransport};
use barrow_runtime::audit_layout_change;
use metrics::gauge;
use rustls::ServerConfig;
use tokio::signal::unix::Signal;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tracing::{error, info, warn};

use super::credential_audit::{audit_initial_credentials, audit_reloaded_credentials};
use super::preparation::{
    Credentials, find_node, is_port_in_use, load_targets, load_tls_identity, prepare_node,
};
use crate::certificate_expiry::list_expiries;
use crate::cluster::check_extension;

pub struct Reloader {
    /// What the node started with, except for the addresses.
    config: Config,
    credentials: Credentials,
    node: Arc<Node>,
    transport: Arc<TcpTransport>,
    pub access_keys: watch::Sender<Vec<AccessKey>>,
    pub s3_tls: watch::Sender<Option<Arc<ServerConfig>>>,
}

impl Reloader {
    pub fn new(
        config: Config,
        credentials: Credentials,
        node: Arc<Node>,
        transport: Arc<TcpTransport>,
    ) -> Self {
        audit_initial_credentials(&credentials);
        log_near_misses(&config);
        let (access_keys, s3_tls) = Default::default();
        let reloader = Self { config, credentials, node, transport, access_keys, s3_tls };
        reloader.publish_credentials();
        reloader
    }

    pub async fn run_reloads(mut self, mut hangups: Signal) {
        let worker = self.node.cluster.workers.register_worker("reload");
        while hangups.recv().await.is_some() {
            let reload = spawn_blocking(move || {
                let is_complete = self.reload_files();
                gauge!("barrow_config_reload_failed").set(u8::from(!is_complete));
                (self, is_complete)
            });
            let Ok((reloader, is_complete)) = worker.track_step(reload).await else { return };
            worker.record_run(is_complete.then_some(()).ok_or("a reloaded file is invalid"));
            self = reloader;
        }
    }

    /// A bad file keeps only its own previous value, so an expired certificate cannot delay the
    /// removal of an access key. Returns whether there was no error.
    fn reload_files(&mut self) -> bool {
        let old_credentials = self.credentials.clone();
        let new_config = Config::load_file(&self.config.path);
        let access_keys = match &new_config {
            Ok(config) => config.load_access_keys().map_err(|error| error.to_string()),
            Err(error) => Err(error.to_string()),
        };
        if let Ok(config) = &new_config {
            log_near_misses(config);
            self.reload_addresses(config);
            self.publish_pending_restart(config);
        }
        let results = [
            (
                "access keys",
                access_keys
                    .map(|keys| self.credentials.access_keys = keys)
                    .map_err(anyhow::Error::msg),
            ),
            ("cluster secret", self.reload_secrets(new_config.as_ref().ok())),
            ("certificate", self.reload_certificate()),
            ("webhooks and remotes", self.reload_targets(new_config.as_ref().ok())),
        ];
        audit_reloaded_credentials(&old_credentials, &self.credentials);
        self.publish_credentials();
        let mut is_complete = true;
        for (name, result) in results {
            if let Err(error) = result {
                error!(error = format!("{error:#}"), "kept the previous {name}");
                is_complete = false;
            }
        }
        if is_complete && let Ok(Err(error)) = new_config.map(|it| self.check_restart(&it)) {
            error!(
                error = format!("{error:#}"),
                "the node would not start with this configuration"
            );
            is_complete = false;
        }
        let key_count = self.credentials.access_keys.len();
        info!(key_count, is_complete, "reloaded the credentials");
        is_complete
    }

    /// Ignores a file with another layout, or with other ports for this node's listeners.
    fn reload_addresses(&mut self, new_config: &Config) {
        let find_own_ports = |config: &Config| {
            config.nodes.get(self.node.cluster.node.0 as usize).map(|it| (it.s3_port, it.rpc_port))
        };
        if check_extension(new_config, &self.node.cluster.get_map()).is_err()
            || find_own_ports(new_config) != find_own_ports(&self.config)
        {
            return;
        }
        self.transport.set_configured_count(new_config.nodes.len());
        for (id, node) in new_config.map.list_nodes().zip(&new_config.nodes) {
            let address = NodeAddress { host: node.host.clone(), port: node.rpc_port };
            self.transport.set_address(id, &node.name, address);
        }
        for (old, new) in self.config.nodes.iter().zip(&new_config.nodes) {
            if old.host != new.host {
                let description = format!("{}: from {} to {}", new.name, old.host, new.host);
                audit_layout_change("change_host", description);
            }
        }
        self.config.copy_addresses(new_config);
    }

    fn reload_secrets(&mut self, new_config: Option<&Config>) -> Result<()> {
        let secrets = new_config.unwrap_or(&self.config).load_cluster_secrets()?;
        ensure!(
            self.credentials.secrets.to_array().iter().any(|it| secrets.contains_secret(it)),
            "cluster.secret has none of the secrets in use, which would cut this node off; use \
             `barrow cluster rotate-secret`, or restart the node if its peers have the new secret"
        );
        self.credentials.secrets = secrets;
        Ok(())
    }

    /// An invalid file is reported with the access keys.
    fn reload_targets(&mut self, new_config: Option<&Config>) -> Result<()> {
        if let Some(config) = new_config {
            self.credentials.targets = load_targets(config)?;
        }
        Ok(())
    }

    fn reload_certificate(&mut self) -> Result<()> {
        if let Some(tls) = self.config.get_tls() {
            let node = self.config.get_node(self.node.cluster.node);
            self.credentials.tls = Some(load_tls_identity(tls, node)?);
        }
        Ok(())
    }

    /// Reports now what would otherwise show only at the next start.
    fn check_restart(&self, new_config: &Config) -> Result<()> {
        let node = find_node(new_config, &self.config.get_node(self.node.cluster.node).name)?;
        check_extension(new_config, &self.node.cluster.get_map())?;
        prepare_node(new_config, node).err().filter(|it| !is_port_in_use(it)).map_or(Ok(()), Err)
    }

    fn publish_pending_restart(&self, new_config: &Config) {
        let sections = self.config.list_changed_sections(new_config);
        if !sections.is_empty() {
            warn!(?sections, "the changes to these sections need a restart");
        }
        gauge!("barrow_config_restart_pending").set(u8::from(!sections.is_empty()));
        *self.node.pending_restart_sections.lock() =
            sections.into_iter().map(str::to_owned).collect();
    }

    fn publish_credentials(&self) {
        let Credentials { access_keys, secrets, tls, targets: (loaded, targets) } =
            self.credentials.clone();
        let mut summary = self.config.create_summary(&access_keys, &secrets);
        summary.sections.insert("webhooks and remotes".to_owned(), loaded.compute_digest(&secrets));
        self.node.delivery.set_targets(targets);
        if let Some(identity) = &tls {
            let authorities: BTreeSet<_> = identity.authorities.iter().map(|it| &it[..]).collect();
            let digest = SectionDigest::from_bytes(Vec::from_iter(authorities).concat());
            summary.sections.insert("tls.ca_certificate".to_owned(), digest);
            for expiry in list_expiries(identity) {
                gauge!("barrow_certificate_expiry_timestamp_seconds", "certificate" => expiry.kind)
                    .set(expiry.unix_seconds as f64);
                if expiry.is_near() {
                    warn!("{expiry}");
                }
            }
        }
        let s3_tls = self.config.get_s3_tls().and(tls.as_ref());
        self.s3_tls.send_replace(s3_tls.map(|identity| identity.server_config.clone()));
        let configured_ids = Vec::from_iter(access_keys.iter().map(|key| key.id.clone()));
        self.access_keys.send_replace(access_keys);
        let created_keys = &self.node.gateway.created_keys;
        created_keys.remove_overridden_keys(&configured_ids);
        created_keys.set_cluster_secrets(secrets.clone());
        self.transport.set_credentials(&secrets, self.config.get_rpc_tls().and(tls));
        // Last, so that status shows only what is in effect.
        *self.node.config_summary.lock() = summary;
    }
}

fn log_near_misses(config: &Config) {
    for near_miss in config.list_near_misses() {
        warn!(%near_miss, "a value in the configuration is probably mistyped");
    }
}
