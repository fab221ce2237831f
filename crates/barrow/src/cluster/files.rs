//! Writes the files of a new cluster.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use barrow_config::Config;
use rand::distr::{Alphanumeric, SampleString};

use super::certificates::Authority;
use super::document::{ADMIN_SECRET_PATH, CLUSTER_SECRET_PATH};

pub const CONFIG_FILE_NAME: &str = "cluster.toml";
/// As long as an AWS secret key, which gives 238 bits.
const SECRET_LENGTH: usize = 40;

#[derive(Clone, Copy)]
pub enum FileMode {
    Public = 0o644,
    Secret = 0o600,
}

/// Replaces the file at `path` atomically, and creates its directory if necessary.
pub fn write_file(path: &Path, contents: &str, mode: FileMode) -> Result<()> {
    let write_contents = || -> Result<()> {
        let directory = path.parent().context("the path names no file")?;
        fs::create_dir_all(directory)?;
        let permissions = Permissions::from_mode(mode as u32);
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write_contents().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes new secrets at the paths that a generated configuration in `directory` names.
pub fn write_secrets(directory: &Path) -> Result<()> {
    [CLUSTER_SECRET_PATH, ADMIN_SECRET_PATH].into_iter().try_for_each(|path| {
        let secret = Alphanumeric.sample_string(&mut rand::rng(), SECRET_LENGTH);
        write_file(&directory.join(path), &(secret + "\n"), FileMode::Secret)
    })
}

/// If `config` uses TLS, writes a new authority and a certificate for each node. A certificate is
/// valid for its node's host and for `shared_names`.
pub fn write_certificates(config: &Config, shared_names: &[&str]) -> Result<()> {
    let Some(tls) = &config.tls else { return Ok(()) };
    let (authority, authority_files) = Authority::new(config.map.cluster_id)?;
    let authority_key_path = tls.ca_certificate.with_extension("key");
    let mut outputs = vec![(authority_files, tls.ca_certificate.clone(), authority_key_path)];
    for node in &config.nodes {
        let files = authority.issue_certificate(&[&[node.host.as_str()], shared_names].concat())?;
        outputs.push((
            files,
            tls.get_certificate_path(&node.name),
            tls.get_private_key_path(&node.name),
        ));
    }
    for (files, certificate_path, private_key_path) in outputs {
        write_file(&certificate_path, &files.certificate, FileMode::Public)?;
        write_file(&private_key_path, &files.private_key, FileMode::Secret)?;
    }
    Ok(())
}
