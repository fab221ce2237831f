//! Writes the files of a cluster.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use barrow_config::{Config, NodeConfig, TlsConfig};
use barrow_rpc::TlsIdentity;
use rand::distr::{Alphanumeric, SampleString};

use super::certificates::{Authority, CertificateFiles, list_certificate_names};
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
    let (authority, files) = Authority::new(config.map.cluster_id)?;
    write_key_pair(&files, &tls.ca_certificate, &get_authority_key_path(tls))?;
    config.nodes.iter().try_for_each(|node| issue_certificate(&authority, tls, node, shared_names))
}

/// If `config` uses TLS, issues a certificate to each of `nodes` that lacks a valid one. It has the
/// names of the first node's certificate, other than that node's host.
pub fn add_certificates(config: &Config, nodes: &[NodeConfig]) -> Result<()> {
    let Some(tls) = &config.tls else { return Ok(()) };
    let first_node = &config.nodes[0];
    for node in nodes.iter().filter(|node| check_certificate(tls, node).is_err()) {
        let authority = open_authority(tls).with_context(|| {
            let path = tls.get_certificate_path(&node.name);
            format!("{} needs the authority's key, or a valid {}", node.name, path.display())
        })?;
        let template = read_file(&tls.get_certificate_path(&first_node.name))?;
        let names = list_certificate_names(&template)?;
        let shared_names = names.iter().map(String::as_str).filter(|&it| it != first_node.host);
        issue_certificate(&authority, tls, node, &shared_names.collect::<Vec<_>>())?;
    }
    Ok(())
}

/// Fails unless `node` can load its certificate, and the other nodes would accept it now.
pub fn check_certificate(tls: &TlsConfig, node: &NodeConfig) -> Result<()> {
    let (certificate, private_key) =
        (tls.get_certificate_path(&node.name), tls.get_private_key_path(&node.name));
    Ok(TlsIdentity::check_files(&tls.ca_certificate, &certificate, &private_key, &node.host)?)
}

pub fn read_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn open_authority(tls: &TlsConfig) -> Result<Authority> {
    let certificate = read_file(&tls.ca_certificate)?;
    let private_key = read_file(&get_authority_key_path(tls))?;
    Authority::from_files(&CertificateFiles { certificate, private_key })
}

fn get_authority_key_path(tls: &TlsConfig) -> PathBuf {
    tls.ca_certificate.with_extension("key")
}

fn issue_certificate(
    authority: &Authority,
    tls: &TlsConfig,
    node: &NodeConfig,
    shared_names: &[&str],
) -> Result<()> {
    let files = authority.issue_certificate(&[&[node.host.as_str()], shared_names].concat())?;
    write_key_pair(
        &files,
        &tls.get_certificate_path(&node.name),
        &tls.get_private_key_path(&node.name),
    )
}

fn write_key_pair(files: &CertificateFiles, certificate: &Path, private_key: &Path) -> Result<()> {
    write_file(certificate, &files.certificate, FileMode::Public)?;
    write_file(private_key, &files.private_key, FileMode::Secret)
}
