//! The files of a cluster's certificate authority and of its nodes' certificates.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_config::{Config, NodeConfig, TlsConfig};

use super::certificates::{Authority, DEFAULT_VALIDITY, list_certificate_names, normalize_name};
use super::files::{FileMode, read_file, write_file};
use crate::server::preparation::load_tls_identity;

/// If `config` uses TLS, writes a new authority and a certificate for each node. A certificate is
/// valid for its node's host and for `shared_names`.
pub fn write_certificates(config: &Config, shared_names: &[&str]) -> Result<()> {
    let Some(tls) = &config.tls else { return Ok(()) };
    let names = shared_names.iter().copied().map(normalize_name).collect::<Result<_>>()?;
    let validity = humantime::parse_duration(DEFAULT_VALIDITY)?;
    let authority = Authority::new(validity)?;
    write_authority(&authority, tls, "")?;
    let issue = |node| issue_certificate(&authority, tls, node, &names, validity).map(drop);
    config.nodes.iter().try_for_each(issue)
}

/// If `config` uses TLS, issues a certificate to each of `nodes` that lacks a valid one.
pub fn add_certificates(config: &Config, nodes: &[NodeConfig]) -> Result<()> {
    let Some(tls) = &config.tls else { return Ok(()) };
    let (names, validity) =
        (list_shared_names(config, tls), humantime::parse_duration(DEFAULT_VALIDITY)?);
    for node in nodes.iter().filter(|node| load_tls_identity(tls, node).is_err()) {
        let authority = open_authority(tls).with_context(|| {
            let path = tls.get_certificate_path(&node.name);
            format!("{} needs the authority's key, or a valid {}", node.name, path.display())
        })?;
        issue_certificate(&authority, tls, node, &names, validity)?;
    }
    Ok(())
}

/// Returns the names of the certificate of `node`, or `None` if it has no readable one.
pub fn list_node_names(tls: &TlsConfig, node: &NodeConfig) -> Option<BTreeSet<String>> {
    list_certificate_names(&read_file(&tls.get_certificate_path(&node.name)).ok()?).ok()
}

/// Returns the names that most certificates have, other than the nodes' hosts.
pub fn list_shared_names(config: &Config, tls: &TlsConfig) -> BTreeSet<String> {
    let lists: Vec<_> = config.nodes.iter().filter_map(|node| list_node_names(tls, node)).collect();
    let mut names: BTreeSet<_> = lists.iter().flatten().cloned().collect();
    names.retain(|name| {
        2 * lists.iter().filter(|list| list.contains(name)).count() > lists.len()
            && !config.nodes.iter().any(|node| node.host.eq_ignore_ascii_case(name))
    });
    names
}

pub fn open_authority(tls: &TlsConfig) -> Result<Authority> {
    let key_path = get_authority_key_path(tls);
    Authority::from_pem(&read_file(&tls.ca_certificate)?, &read_file(&key_path)?).with_context(
        || format!("cannot use {} with {}", key_path.display(), tls.ca_certificate.display()),
    )
}

/// Writes the key last, so that after an interruption the previous one still has its certificate.
pub fn write_authority(
    authority: &Authority,
    tls: &TlsConfig,
    other_certificates: &str,
) -> Result<()> {
    let text = authority.certificate.clone() + other_certificates;
    write_file(&tls.ca_certificate, &text, FileMode::Public)?;
    write_file(&get_authority_key_path(tls), &authority.get_private_key(), FileMode::Secret)
}

/// Writes a key and a certificate for the host of `node` and `other_names`, and returns all names.
pub fn issue_certificate(
    authority: &Authority,
    tls: &TlsConfig,
    node: &NodeConfig,
    other_names: &BTreeSet<String>,
    validity: Duration,
) -> Result<Vec<String>> {
    let mut names = vec![normalize_name(&node.host)?];
    names.extend(other_names - &names.iter().cloned().collect());
    let files = authority.issue_certificate(&names, validity)?;
    write_file(&tls.get_certificate_path(&node.name), &files.certificate, FileMode::Public)?;
    write_file(&tls.get_private_key_path(&node.name), &files.private_key, FileMode::Secret)?;
    Ok(names)
}

fn get_authority_key_path(tls: &TlsConfig) -> PathBuf {
    tls.ca_certificate.with_extension("key")
}
