//! The whole file: parsing, validation, and what follows from several sections.

mod summary;

use std::collections::BTreeMap;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use barrow_types::{DiskId, NodeId};
use serde::Deserialize;

use crate::error::{ErrorKind, InvalidValue};
use crate::*;
use barrow_placement::{ClusterMap, Expansion, ExpansionNumber};
pub use summary::{ConfigSummary, SecretDigests, SectionDigest};

/// The file as it is written.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    cluster: ClusterConfig,
    nodes: Vec<NodeConfig>,
    access_keys: Vec<AccessKeyConfig>,
    tls: Option<TlsConfig>,
    #[serde(default)]
    admission: AdmissionConfig,
    #[serde(default)]
    memory: MemoryConfig,
    #[serde(default)]
    s3: S3Config,
    #[serde(default)]
    faults: FaultsConfig,
    #[serde(default)]
    placement: PlacementConfig,
    #[serde(default)]
    write: WriteConfig,
    #[serde(default)]
    read: ReadConfig,
    #[serde(default)]
    repair: RepairConfig,
    #[serde(default)]
    scrub: ScrubConfig,
    #[serde(default)]
    garbage: GarbageConfig,
    #[serde(default)]
    storage: StorageConfig,
    #[serde(default)]
    webhooks: BTreeMap<String, WebhookConfig>,
    #[serde(default)]
    remotes: BTreeMap<String, RemoteConfig>,
}

const REMOVED_KEYS: [&str; 5] = [
    "admission.order",
    "write.straggler_policy",
    "write.exclude_slow_disks",
    "write.hedge_writes",
    "write.offload_late_nodes",
];

impl ConfigFile {
    fn parse_text(text: &str) -> Result<Self, ErrorKind> {
        let document = toml::Deserializer::parse(text)
            .map_err(|error| ErrorKind::from_toml(text, None, &error))?;
        serde_path_to_error::deserialize(document).map_err(|error| {
            let key = error.path().iter().next().map(|_| error.path().to_string());
            if let Some(key) = key.as_deref().filter(|key| REMOVED_KEYS.contains(key)) {
                return ErrorKind::Parse(format!(
                    "{key}: this key was removed in 0.2.0; delete it"
                ));
            }
            ErrorKind::from_toml(text, key, error.inner())
        })
    }

    fn validate_values(&self) -> Result<(), InvalidValue> {
        self.admission.validate_values()?;
        self.garbage.validate_values(self.faults.enabled)?;
        self.read.validate_values()?;
        self.repair.validate_values()?;
        self.scrub.validate_values()?;
        self.s3.validate_values()?;
        validate_access_keys(&self.access_keys)?;
        validate_nodes(&self.nodes, &self.cluster.set_expansions)
    }

    /// Returns the mean number of disks of a node that has not been removed. Every node is a gateway
    /// for all sets, so its traffic follows this mean and not its own disks. Spares count only on a node
    /// that has joined without disks, because they take members there.
    fn count_disks_per_node(&self) -> usize {
        let nodes = self.nodes.iter().filter(|node| !node.removed);
        let count_disks = |node: &NodeConfig| match node.disks.len() {
            0 => node.spares.len(),
            disk_count => disk_count,
        };
        nodes.clone().map(count_disks).sum::<usize>().div_ceil(nodes.count().max(1))
    }

    fn build_epochs(&self) -> Result<Vec<Arc<ClusterMap>>, ErrorKind> {
        let list_layouts = |nodes: &[NodeConfig]| nodes.iter().map(NodeConfig::to_layout).collect();
        let mut groups = self.nodes.chunk_by(|left, right| left.expansion == right.expansion);
        let initial_nodes = list_layouts(groups.next().unwrap_or_default());
        let mut epochs = vec![Arc::new(ClusterMap::new(self.cluster.id, initial_nodes)?)];
        for nodes in groups {
            let number = nodes[0].expansion;
            // Each skipped number has added a created set, and no node.
            let skipped = (epochs.len()..number as usize).map(|_| Vec::new());
            for layouts in skipped.chain([list_layouts(nodes)]) {
                let map = epochs[epochs.len() - 1].add_nodes(layouts);
                epochs.push(map.map_err(|error| ErrorKind::Expansion(number, error))?.into());
            }
        }
        Ok(epochs)
    }

    fn take_targets(&mut self, base_directory: &Path) -> Result<TargetsConfig, InvalidValue> {
        let mut targets =
            TargetsConfig { webhooks: take(&mut self.webhooks), remotes: take(&mut self.remotes) };
        targets.list_paths_mut().for_each(|path| *path = base_directory.join(&path));
        targets.validate_values().map(|()| targets)
    }

    fn resolve_paths(&mut self, base_directory: &Path) {
        let key_secrets = self.access_keys.iter_mut().filter_map(|key| key.secret.get_path_mut());
        let secrets = key_secrets.chain(self.cluster.secret.get_path_mut());
        let disks =
            self.nodes.iter_mut().flat_map(|node| node.disks.iter_mut().chain(&mut node.spares));
        let tls_files = self.tls.iter_mut().flat_map(TlsConfig::list_paths_mut);
        for path in secrets.chain(disks).chain(tls_files) {
            *path = base_directory.join(&path);
        }
    }
}

/// The sections that the store uses.
#[derive(Clone, Debug, Default)]
pub struct StoreConfig {
    pub placement: PlacementConfig,
    pub write: WriteConfig,
    pub read: ReadConfig,
    pub repair: RepairConfig,
    pub scrub: ScrubConfig,
    pub garbage: GarbageConfig,
    pub storage: StorageConfig,
    /// A copy of `cluster.drain_timeout`.
    pub drain_timeout: std::time::Duration,
    /// The directories of all nodes' disks and spares, for messages.
    pub disk_directories: BTreeMap<DiskId, String>,
}

/// A validated configuration. Relative paths are resolved against the directory of `path`.
#[derive(Clone, Debug)]
pub struct Config {
    pub path: PathBuf,
    /// Includes every expansion of the file.
    pub map: Arc<ClusterMap>,
    /// The map after each expansion, indexed by its number.
    pub epochs: Vec<Arc<ClusterMap>>,
    pub cluster: ClusterConfig,
    /// Indexed by `NodeId`.
    pub nodes: Vec<NodeConfig>,
    pub tls: Option<TlsConfig>,
    pub admission: AdmissionConfig,
    pub memory: MemoryConfig,
    pub s3: S3Config,
    pub faults: FaultsConfig,
    pub store: StoreConfig,
    pub(crate) targets: TargetsConfig,
    pub(crate) access_keys: Vec<AccessKeyConfig>,
    section_digests: BTreeMap<String, SectionDigest>,
}

impl Config {
    pub fn load_file(path: &Path) -> Result<Self, ConfigError> {
        let text = read_text_file(path).map_err(|error| ConfigError::new(path, error))?;
        Self::parse_text(&text, path)
    }

    /// Parses `text` as the content of the file `path`, which need not exist.
    pub fn parse_text(text: &str, path: &Path) -> Result<Self, ConfigError> {
        let mut file = ConfigFile::parse_text(text).map_err(|kind| ConfigError::new(path, kind))?;
        file.validate_values().map_err(|error| ConfigError::new(path, error))?;
        let document: toml::Table = text.parse().expect("the text has parsed as TOML");
        file.admission.scale_defaults(document.get("admission"), file.count_disks_per_node());
        let disk_counts = file.nodes.iter().map(|node| node.list_directories().count());
        let result = file.memory.validate_values(&file.admission, disk_counts.max().unwrap_or(0));
        result.map_err(|error| ConfigError::new(path, error))?;
        let section_digests = file.compute_section_digests(&document);
        let base_directory = path.parent().unwrap_or(path);
        file.resolve_paths(base_directory);
        let targets = file.take_targets(base_directory).map_err(|it| ConfigError::new(path, it))?;
        let epochs = file.build_epochs().map_err(|kind| ConfigError::new(path, kind))?;
        let map = epochs[epochs.len() - 1].clone();
        let directories = map.list_nodes().zip(&file.nodes).flat_map(|(node, config)| {
            let disks = (0..).map(move |index| DiskId { node, index });
            disks.zip(config.list_directories().map(|path| path.display().to_string()))
        });
        let disk_directories = directories.collect();
        let drain_timeout = file.cluster.drain_timeout;
        let ConfigFile { placement, write, read, repair, scrub, garbage, storage, .. } = file;
        Ok(Self {
            path: path.to_owned(),
            map,
            epochs,
            cluster: file.cluster,
            nodes: file.nodes,
            tls: file.tls,
            admission: file.admission,
            memory: file.memory,
            s3: file.s3,
            faults: file.faults,
            store: StoreConfig {
                placement,
                write,
                read,
                repair,
                scrub,
                garbage,
                storage,
                drain_timeout,
                disk_directories,
            },
            targets,
            access_keys: file.access_keys,
            section_digests,
        })
    }

    pub fn get_node(&self, node: NodeId) -> &NodeConfig {
        &self.nodes[node.0 as usize]
    }

    /// Returns the nodes that have not been removed.
    pub fn list_present_nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.map.list_nodes().filter(|&node| !self.get_node(node).removed)
    }

    /// Like [`Self::list_present_nodes`], and returns their entries.
    pub fn list_present_entries(&self) -> impl Iterator<Item = &NodeConfig> + Clone {
        self.nodes.iter().filter(|node| !node.removed)
    }

    /// Returns the disk or spare with the id `name`, such as `store7/disk3`.
    pub fn find_disk(&self, name: &str) -> Option<DiskId> {
        self.map.find_disk(name).filter(|disk| self.store.disk_directories.contains_key(disk))
    }

    /// Returns the map with which `node` starts, and which its disks store.
    pub fn get_start_map(&self, node: NodeId) -> &Arc<ClusterMap> {
        &self.epochs[self.get_node(node).expansion as usize]
    }

    pub fn get_audit_path(&self) -> Option<PathBuf> {
        self.s3.audit_file.as_ref().map(|file| self.path.with_file_name("").join(file))
    }

    pub fn get_expansion(&self, number: ExpansionNumber) -> Expansion {
        let nodes = self.nodes.iter().filter(|node| node.expansion == number);
        Expansion { nodes: nodes.map(NodeConfig::to_added_node).collect() }
    }

    /// Returns the TLS section if any port uses it.
    pub fn get_tls(&self) -> Option<&TlsConfig> {
        self.get_s3_tls().or(self.get_rpc_tls())
    }

    /// Returns the TLS section if the S3 port uses it.
    pub fn get_s3_tls(&self) -> Option<&TlsConfig> {
        self.tls.as_ref().filter(|tls| tls.s3)
    }

    /// Returns the TLS section if connections between nodes use it.
    pub fn get_rpc_tls(&self) -> Option<&TlsConfig> {
        self.tls.as_ref().filter(|tls| tls.rpc)
    }

    /// Returns the URL of the S3 port of `node`, such as `https://store1:9000`.
    pub fn get_endpoint(&self, node: NodeId) -> String {
        let NodeConfig { host, s3_port, .. } = self.get_node(node);
        let scheme = if self.get_s3_tls().is_some() { "https" } else { "http" };
        if host.contains(':') {
            format!("{scheme}://[{host}]:{s3_port}")
        } else {
            format!("{scheme}://{host}:{s3_port}")
        }
    }

    /// Returns `None` if the secret is in an environment variable.
    pub fn get_cluster_secret_path(&self) -> Option<&Path> {
        self.cluster.secret.get_path()
    }

    pub fn load_cluster_secrets(&self) -> Result<ClusterSecrets, ConfigError> {
        let secrets = self.cluster.secret.read_cluster_secrets("cluster.secret");
        secrets.map_err(|error| ConfigError::new(&self.path, error))
    }

    pub fn load_access_keys(&self) -> Result<Vec<AccessKey>, ConfigError> {
        let keys = self.access_keys.iter().enumerate().map(|(index, key)| key.load_key(index));
        keys.collect::<Result<_, _>>().map_err(|error| ConfigError::new(&self.path, error))
    }

    pub fn load_targets(&self) -> Result<LoadedTargets, ConfigError> {
        self.targets.load_secrets().map_err(|error| ConfigError::new(&self.path, error))
    }

    /// Returns whether the key existed.
    pub fn remove_access_key(&mut self, id: &str) -> bool {
        self.access_keys.extract_if(.., |key| key.id == id).count() > 0
    }

    pub fn has_admin_key(&self) -> bool {
        self.access_keys.iter().any(|key| key.admin)
    }

    /// Loads the admin keys and then the monitoring keys whose secrets are readable here. Fails if
    /// there is none.
    pub fn load_operator_keys(&self) -> Result<Vec<AccessKey>, ConfigError> {
        let entries = self.access_keys.iter().enumerate();
        let entries = entries.filter(|(_, key)| key.admin || key.monitor);
        let mut keys: Vec<_> =
            entries.filter_map(|(index, key)| key.load_key(index).ok()).collect();
        keys.sort_by_key(|key| !key.admin);
        if keys.is_empty() { Ok(vec![self.load_admin_key()?]) } else { Ok(keys) }
    }

    /// Loads the first access key that has `admin = true`.
    pub fn load_admin_key(&self) -> Result<AccessKey, ConfigError> {
        let index = self.access_keys.iter().position(|key| key.admin);
        let index = index.ok_or_else(|| ConfigError::new(&self.path, ErrorKind::NoAdminKey))?;
        self.access_keys[index].load_key(index).map_err(|error| ConfigError::new(&self.path, error))
    }
}
