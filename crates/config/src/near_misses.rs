//! Values that are valid, but probably not what their author meant, such as `Rack1` beside `rack1`.
//!
//! They are not errors of [`Config::load_file`], because a cluster may already run with them, and its
//! nodes must be able to restart. The commands that check a file or set up nodes refuse them.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use barrow_types::{NodeId, is_valid_bucket_name};

use crate::characters::{describe_character, escape_invisible, is_invisible, normalize_rack_name};
use crate::{Config, NodeConfig, Secret};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// The value may be intended.
    Warning,
    /// The value must be corrected.
    Error,
    /// The value must be corrected before this node is in the stored cluster map, which fixes it.
    ErrorUntilStored(NodeId),
}

#[derive(Debug)]
pub struct NearMiss {
    pub severity: Severity,
    /// Names the key, the value and the cause.
    message: String,
}

impl fmt::Display for NearMiss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

#[derive(Default)]
struct NearMisses(Vec<NearMiss>);

impl NearMisses {
    /// Does nothing without a `reason`.
    fn add_value(
        &mut self,
        severity: Severity,
        key: &str,
        value: impl Debug,
        reason: Option<String>,
    ) {
        let message =
            reason.map(|reason| escape_invisible(&format!("{key} = {value:?}: {reason}")));
        self.0.extend(message.map(|message| NearMiss { severity, message }));
    }
}

/// The first spelling of each normalized name, with its key.
#[derive(Default)]
struct Spellings<'a>(BTreeMap<String, (&'a str, String)>);

impl<'a> Spellings<'a> {
    /// Records `name`, and returns a reason if an earlier key spells it differently.
    fn insert_name(&mut self, key: &str, name: &'a str, normalized: String) -> Option<String> {
        let (first_name, first_key) = self.0.entry(normalized).or_insert((name, key.to_owned()));
        (*first_name != name)
            .then(|| format!("differs only in spelling from {first_key} = {first_name:?}"))
    }
}

impl Config {
    pub fn list_near_misses(&self) -> Vec<NearMiss> {
        let mut near_misses = NearMisses::default();
        self.check_node_names(&mut near_misses);
        self.check_paths(&mut near_misses);
        self.check_access_keys(&mut near_misses);
        self.check_secrets(&mut near_misses);
        for domain in &self.s3.domains {
            let reason = "ends with '.', so it matches no request";
            let reason = domain.ends_with('.').then(|| reason.to_owned());
            near_misses.add_value(Severity::Error, "s3.domains", domain, reason);
        }
        near_misses.0
    }

    fn check_node_names(&self, near_misses: &mut NearMisses) {
        let [mut names, mut hosts, mut racks] = <[Spellings<'_>; 3]>::default();
        for (node, NodeConfig { name, host, rack, .. }) in self.map.list_nodes().zip(&self.nodes) {
            let key = format!("nodes[{}].name", node.0);
            let reason = names.insert_name(&key, name, name.to_ascii_lowercase());
            near_misses.add_value(Severity::Warning, &key, name, reason);

            let key = format!("nodes[{}].host", node.0);
            let reason = hosts.insert_name(&key, host, normalize_host(host));
            near_misses.add_value(Severity::Error, &key, host, check_address(host).or(reason));

            let Some(rack) = rack else { continue };
            let key = format!("nodes[{}].rack", node.0);
            let reasons = [
                rack.is_empty().then(|| "is empty".to_owned()),
                find_hidden_character(rack),
                racks.insert_name(&key, rack, normalize_rack_name(rack)),
            ];
            let reasons = Vec::from_iter(reasons.into_iter().flatten());
            let reason = (!reasons.is_empty()).then(|| reasons.join(", and "));
            near_misses.add_value(Severity::ErrorUntilStored(node), &key, rack, reason);
        }
    }

    fn check_paths(&self, near_misses: &mut NearMisses) {
        let mut check_path = |key: &str, path: &Path| {
            // The directory of the file has been prepended to relative paths.
            let path = path.strip_prefix(self.path.with_file_name("")).unwrap_or(path);
            let reason = check_path_text(&path.to_string_lossy());
            near_misses.add_value(Severity::Error, key, path, reason);
        };
        for (index, node) in self.nodes.iter().enumerate() {
            for (field, directory) in node.list_keyed_directories() {
                check_path(&format!("nodes[{index}].{field}"), directory);
            }
        }
        for (index, key) in self.access_keys.iter().enumerate() {
            if let Some(path) = key.secret.get_path() {
                check_path(&format!("access_keys[{index}].secret.file"), path);
            }
        }
        let tls = self.tls.as_ref();
        for (key, path) in [
            ("cluster.secret.file", self.get_cluster_secret_path()),
            ("s3.audit_file", self.s3.audit_file.as_deref()),
            ("tls.ca_certificate", tls.map(|tls| &*tls.ca_certificate)),
            ("tls.certificate", tls.map(|tls| &*tls.certificate)),
            ("tls.private_key", tls.map(|tls| &*tls.private_key)),
        ] {
            path.into_iter().for_each(|path| check_path(key, path));
        }
        self.check_disk_overlaps(near_misses);
    }

    /// Finds the disks of one host that are the same directory but for case, or inside each other.
    fn check_disk_overlaps(&self, near_misses: &mut NearMisses) {
        let mut disks = Vec::new();
        for (index, node) in self.nodes.iter().enumerate().filter(|(_, node)| !node.removed) {
            for (field, directory) in node.list_keyed_directories() {
                let normalized = PathBuf::from(directory.to_string_lossy().to_lowercase());
                disks.push((&node.host, normalized, (index, field), directory));
            }
        }
        // A directory sorts directly before its subdirectories.
        disks.sort();
        let format_key = |(index, field): &(usize, String)| format!("nodes[{index}].{field}");
        for (outer, inner) in disks.iter().zip(&disks[1..]) {
            let (outer_host, outer_path, outer_index, outer_directory) = outer;
            let (host, path, index, directory) = inner;
            if host == outer_host && path.starts_with(outer_path) {
                let relation =
                    if path == outer_path { "differs only in spelling from" } else { "is inside" };
                let reason =
                    format!("{relation} {} = {outer_directory:?}", format_key(outer_index));
                near_misses.add_value(Severity::Error, &format_key(index), directory, Some(reason));
            }
        }
    }

    fn check_access_keys(&self, near_misses: &mut NearMisses) {
        let mut ids = Spellings::default();
        for (index, access_key) in self.access_keys.iter().enumerate() {
            let key = format!("access_keys[{index}].id");
            let reason = ids.insert_name(&key, &access_key.id, access_key.id.to_ascii_lowercase());
            near_misses.add_value(Severity::Warning, &key, &access_key.id, reason);

            let key = format!("access_keys[{index}].buckets");
            for pattern in access_key.buckets.keys() {
                let (bucket_pattern, key_pattern) =
                    pattern.split_once('/').unwrap_or((pattern, ""));
                near_misses.add_value(Severity::Error, &key, pattern, check_bucket(bucket_pattern));
                // An object key may be any text.
                near_misses.add_value(
                    Severity::Warning,
                    &key,
                    pattern,
                    check_key_pattern(key_pattern),
                );
            }
        }
    }

    /// Whoever needs a secret reports that it is unreadable.
    fn check_secrets(&self, near_misses: &mut NearMisses) {
        let secrets = self.load_cluster_secrets().ok();
        if secrets.is_some_and(|it| it.to_array().into_iter().any(Secret::has_comment)) {
            let reason = "a comment is part of the secret; replace it with `barrow cluster \
                          rotate-secret`";
            let source = &self.cluster.secret;
            near_misses.add_value(Severity::Error, "cluster.secret", source, Some(reason.into()));
        }
        let access_keys = self.access_keys.iter().enumerate();
        let sources = access_keys
            .map(|(index, it)| (format!("access_keys[{index}].secret"), &it.secret))
            .chain(self.targets.list_secrets());
        for (key, source) in sources {
            if let Ok(secret) = source.read_foreign_secret(&key)
                && let Some((severity, reason)) = check_secret(&secret)
            {
                near_misses.add_value(severity, &key, source, Some(reason));
            }
        }
    }
}

/// The other side must have exactly the same secret.
fn check_secret(secret: &Secret) -> Option<(Severity, String)> {
    let value = secret.expose_value();
    let is_quoted = ['"', '\''].iter().any(|&it| value.starts_with(it) && value.ends_with(it));
    if secret.has_comment() {
        Some((Severity::Error, "a comment is part of the secret; remove it".to_owned()))
    } else if is_quoted {
        Some((Severity::Warning, "its quotes are part of the secret".to_owned()))
    } else {
        let character = value.chars().find(|&it| is_invisible(it) || it == ' ')?;
        Some((Severity::Warning, format!("the secret contains {}", describe_character(character))))
    }
}

fn normalize_host(host: &str) -> String {
    match host.parse::<IpAddr>() {
        Ok(address) => address.to_canonical().to_string(),
        Err(_) => host.trim_end_matches('.').to_ascii_lowercase(),
    }
}

/// The resolver would read `10.0.0.010` as octal, and `10.0.1` as `10.0.0.1`.
fn check_address(host: &str) -> Option<String> {
    let is_numeric = host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    (is_numeric && host.parse::<IpAddr>().is_err()).then(|| {
        "is not an IPv4 address, which has 4 numbers up to 255 without leading zeros".to_owned()
    })
}

fn find_hidden_character(name: &str) -> Option<String> {
    match name.chars().find(|&character| is_invisible(character)) {
        Some(character) => Some(format!("contains {}", describe_character(character))),
        None => (name.trim() != name).then(|| "has a space before or after a name".to_owned()),
    }
}

fn check_path_text(path: &str) -> Option<String> {
    let reason = if path.starts_with(['~', '$']) {
        "starts with '~' or '$', which only a shell expands"
    } else if path.contains('\\') {
        "contains '\\', but directories are separated by '/'"
    } else {
        return path.split('/').find_map(find_hidden_character);
    };
    Some(reason.to_owned())
}

fn check_bucket(pattern: &str) -> Option<String> {
    let can_match = match pattern.strip_suffix('*') {
        Some(prefix) => {
            ["", "a", "aaa"].iter().any(|end| is_valid_bucket_name(&format!("{prefix}{end}")))
        }
        None => is_valid_bucket_name(pattern),
    };
    let reason = "matches no bucket, because a bucket name has 3 to 63 lower-case letters, digits, \
                  '-' and '.', and starts and ends with a letter or digit";
    (!can_match).then(|| reason.to_owned())
}

fn check_key_pattern(pattern: &str) -> Option<String> {
    let reason = if pattern.starts_with('/') || pattern.contains("//") {
        "has '//', so it matches only object keys with an empty path segment"
    } else if pattern.contains(['\\', '?']) {
        "has '\\' or '?', which matches only itself in an object key"
    } else {
        return pattern.split('/').find_map(find_hidden_character);
    };
    Some(reason.to_owned())
}
