//! The `[[access_keys]]` list: credentials and their rights.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::error::{InvalidValue, UniqueValues, check_identifier};
use crate::secret::{CREATED_SECRET_PREFIX, Secret, SecretSource};

/// What an access key may do in a bucket. No right implies another. Created keys store the index of
/// each variant, so add new ones at the end.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Right {
    /// Read objects, their attributes and their tags.
    Read,
    /// List objects and uploads.
    List,
    /// Upload objects under keys that do not exist, and abort uploads.
    Write,
    /// Replace an existing object or its tags.
    Overwrite,
    /// Delete objects. With versioning that adds a delete marker.
    Delete,
    /// Create and delete the bucket.
    Manage,
    /// Delete a version or a delete marker permanently.
    DeleteVersion,
    /// Set or extend a retention, and set or release a legal hold.
    Lock,
    /// Delete a version under governance retention, or weaken that retention.
    BypassGovernance,
    /// Change the bucket's versioning, object lock and lifecycle rules.
    Configure,
}

/// The bucket to which a salvage exports the versions of all other buckets. Only admin keys have
/// rights in it.
pub const EXPORT_BUCKET: &str = "barrow-salvage";

/// Rights by `BUCKET` or `BUCKET/KEY_PREFIX*`. A bucket name that ends in `*` is a prefix too.
pub type BucketRights = BTreeMap<String, BTreeSet<Right>>;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AccessKeyConfig {
    pub(crate) id: String,
    pub(crate) secret: SecretSource,
    #[serde(default)]
    pub(crate) admin: bool,
    #[serde(default)]
    pub(crate) monitor: bool,
    #[serde(default)]
    pub(crate) buckets: BucketRights,
}

impl AccessKeyConfig {
    /// Reads the secret of this entry, which is at `index` in the list.
    pub(crate) fn load_key(&self, index: usize) -> Result<AccessKey, InvalidValue> {
        let secret = self.secret.read_secret(&format!("access_keys[{index}].secret"))?;
        Ok(AccessKey {
            id: self.id.clone(),
            secret,
            admin: self.admin,
            monitor: self.monitor,
            buckets: self.buckets.clone(),
        })
    }
}

/// An access key with its secret loaded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccessKey {
    pub id: String,
    pub secret: Secret,
    /// Grants the admin and fault calls, and every right in every bucket.
    pub admin: bool,
    /// Grants the admin calls of status and the dashboard.
    pub monitor: bool,
    pub buckets: BucketRights,
}

impl AccessKey {
    /// Whether `right` is granted for `key`, and therefore for every key that starts with it.
    pub fn has_right(&self, bucket: &str, key: &str, right: Right) -> bool {
        let mut grants = self.list_grants(bucket);
        self.admin || grants.any(|(prefix, granted)| granted == right && key.starts_with(prefix))
    }

    /// Whether one of `rights` is granted for at least some keys of `bucket`.
    pub fn has_right_for_some_keys(&self, bucket: &str, rights: &[Right]) -> bool {
        self.admin || self.list_grants(bucket).any(|(_, granted)| rights.contains(&granted))
    }

    /// Whether some right is granted in `bucket` without a key prefix.
    pub fn has_right_for_all_keys(&self, bucket: &str) -> bool {
        self.admin || self.list_grants(bucket).any(|(prefix, _)| prefix.is_empty())
    }

    pub fn has_any_right(&self, bucket: &str) -> bool {
        self.admin || self.list_grants(bucket).next().is_some()
    }

    /// Returns `admin` and `monitor` if they apply, and then the result of [`describe_bucket_rights`].
    pub fn describe_rights(&self) -> Vec<String> {
        let roles = [self.admin.then_some("admin"), self.monitor.then_some("monitor")];
        let roles = roles.into_iter().flatten().map(str::to_owned);
        roles.chain(describe_bucket_rights(&self.buckets)).collect()
    }

    /// Returns each right in `bucket` with the key prefix to which it is limited.
    fn list_grants(&self, bucket: &str) -> impl Iterator<Item = (&str, Right)> {
        self.buckets.iter().flat_map(move |(pattern, rights)| {
            let (bucket_pattern, key_pattern) = pattern.split_once('/').unwrap_or((pattern, "*"));
            let is_match = matches_bucket_pattern(bucket_pattern, bucket);
            let key_prefix =
                key_pattern.strip_suffix('*').filter(|_| is_match && bucket != EXPORT_BUCKET);
            rights.iter().filter_map(move |&right| Some((key_prefix?, right)))
        })
    }
}

/// A `pattern` that ends in `*` is a prefix.
pub fn matches_bucket_pattern(pattern: &str, bucket: &str) -> bool {
    pattern.strip_suffix('*').map_or(bucket == pattern, |prefix| bucket.starts_with(prefix))
}

pub(crate) fn check_bucket_pattern(setting: &str, pattern: &str) -> Result<(), InvalidValue> {
    match pattern {
        "*" => Ok(()),
        _ => check_identifier(setting, pattern.strip_suffix('*').unwrap_or(pattern)),
    }
}

/// Returns each entry in the form `masters/show-a/*=read,list`.
pub fn describe_bucket_rights(buckets: &BucketRights) -> impl Iterator<Item = String> {
    buckets.iter().map(|(pattern, rights)| {
        format!("{pattern}={}", Vec::from_iter(rights.iter().map(Right::to_string)).join(","))
    })
}

/// Applies the rules of the configuration file to a key that `barrow admin create-key` defines.
pub fn validate_created_key(id: &str, buckets: &BucketRights) -> Result<(), String> {
    let check_entry = |(pattern, rights): (&String, _)| check_pattern("--allow", pattern, rights);
    let result = check_identifier("ID", id).and_then(|()| buckets.iter().try_for_each(check_entry));
    result.map_err(|error| error.to_string())
}

/// Returns `text` without the secrets of `keys` and of all created keys, also where they are quoted.
pub fn redact_secrets(text: &str, keys: &[AccessKey]) -> String {
    const PLACEHOLDER: &str = "[secret]";
    let mut text = text.to_owned();
    for secret in keys.iter().map(|key| key.secret.expose_value()) {
        let quoted_secret = secret.replace('\\', r"\\").replace('"', r#"\""#);
        text = text.replace(secret, PLACEHOLDER).replace(&quoted_secret, PLACEHOLDER);
    }
    let pieces = text.split(CREATED_SECRET_PREFIX).enumerate().map(|(index, piece)| match index {
        0 => piece,
        _ => piece.trim_start_matches(|character: char| character.is_ascii_alphanumeric()),
    });
    Vec::from_iter(pieces).join(PLACEHOLDER)
}

pub(crate) fn validate_access_keys(keys: &[AccessKeyConfig]) -> Result<(), InvalidValue> {
    let mut ids = UniqueValues::new();
    for (index, key) in keys.iter().enumerate() {
        let id_key = format!("access_keys[{index}].id");
        check_identifier(&id_key, &key.id)?;
        ids.insert_value(id_key, "", &key.id)?;
        for (pattern, rights) in &key.buckets {
            check_pattern(&format!("access_keys[{index}].buckets"), pattern, rights)?;
        }
    }
    Ok(())
}

/// `setting` names the table that has the entry `pattern = rights`.
fn check_pattern(
    setting: &str,
    pattern: &str,
    rights: &BTreeSet<Right>,
) -> Result<(), InvalidValue> {
    let (bucket_pattern, key_pattern) = pattern.split_once('/').unzip();
    let bucket_pattern = bucket_pattern.unwrap_or(pattern);
    let bucket_right =
        rights.iter().find(|right| matches!(right, Right::Manage | Right::Configure));
    let reason = match (key_pattern.map(|pattern| pattern.strip_suffix('*')), bucket_right) {
        _ if bucket_pattern.is_empty() => "must start with a bucket name".to_owned(),
        (Some(None), _) => "must end with '*', as in \"masters/show-a/*\"".to_owned(),
        (Some(Some(prefix)), _) if prefix.contains('*') => {
            "may have '*' only at the end of the bucket name and of the key prefix".to_owned()
        }
        (Some(_), Some(right)) => {
            format!("has a key prefix, but the {right} right applies to a whole bucket")
        }
        _ => return check_bucket_pattern(setting, bucket_pattern),
    };
    Err(InvalidValue::new(setting, pattern, reason))
}
