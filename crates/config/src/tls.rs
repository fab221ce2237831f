//! The `[tls]` section. Without it, all connections are plaintext.

use std::path::{Path, PathBuf};

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TlsConfig {
    /// Serve S3 over HTTPS.
    pub s3: bool,
    /// Encrypt connections between nodes.
    pub rpc: bool,
    /// PEM file of the authorities that sign the nodes' certificates.
    pub ca_certificate: PathBuf,
    /// PEM certificate chain, valid for the node's `host`. `{node}` stands for the node's name.
    pub(crate) certificate: PathBuf,
    /// PEM private key. `{node}` stands for the node's name.
    pub(crate) private_key: PathBuf,
}

impl Default for TlsConfig {
    fn default() -> Self {
        Self {
            s3: true,
            rpc: true,
            ca_certificate: "tls/ca.crt".into(),
            certificate: "tls/nodes/{node}.crt".into(),
            private_key: "tls/nodes/{node}.key".into(),
        }
    }
}

impl TlsConfig {
    pub fn get_certificate_path(&self, node_name: &str) -> PathBuf {
        expand_node_name(&self.certificate, node_name)
    }

    pub fn get_private_key_path(&self, node_name: &str) -> PathBuf {
        expand_node_name(&self.private_key, node_name)
    }

    pub(crate) fn list_paths_mut(&mut self) -> [&mut PathBuf; 3] {
        [&mut self.ca_certificate, &mut self.certificate, &mut self.private_key]
    }
}

fn expand_node_name(template: &Path, node_name: &str) -> PathBuf {
    template.to_string_lossy().replace("{node}", node_name).into()
}
