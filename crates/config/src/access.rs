//! The `[[access_keys]]` list: credentials and their rights.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::error::{InvalidValue, UniqueValues, check_identifier};
use crate::secret::{Secret, SecretSource};

/// What an access key may do in a bucket. No right implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, strum::Display)]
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
    /// Delete a version or a delete marker for good.
    DeleteVersion,
    /// Set or extend a retention, and set or release a legal hold.
    Lock,
    /// Delete a version under governance retention, or weaken that retention.
    BypassGovernance,
    /// Change the bucket's versioning, object lock and lifecycle rules.
    Configure,
}

/// Rights by bucket name. A name that ends in `*` matches every bucket with that prefix.
pub type BucketRights = BTreeMap<String, BTreeSet<Right>>;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AccessKeyConfig {
    pub(crate) id: String,
    pub(crate) secret: SecretSource,
    #[serde(default)]
    pub(crate) admin: bool,
    #[serde(default)]
    buckets: BucketRights,
}

impl AccessKeyConfig {
    /// Reads the secret of this entry, which is at `index` in the list.
    pub(crate) fn load_key(&self, index: usize) -> Result<AccessKey, InvalidValue> {
        let secret = self.secret.read_secret(&format!("access_keys[{index}].secret"))?;
        Ok(AccessKey {
            id: self.id.clone(),
            secret,
            admin: self.admin,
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
    pub buckets: BucketRights,
}

impl AccessKey {
    pub fn has_right(&self, bucket: &str, right: Right) -> bool {
        self.admin || self.list_rights(bucket).any(|&granted| granted == right)
    }

    pub fn has_any_right(&self, bucket: &str) -> bool {
        self.admin || self.list_rights(bucket).next().is_some()
    }

    fn list_rights(&self, bucket: &str) -> impl Iterator<Item = &Right> {
        let is_match = move |pattern: &str| match pattern.strip_suffix('*') {
            Some(prefix) => bucket.starts_with(prefix),
            None => bucket == pattern,
        };
        self.buckets
            .iter()
            .filter(move |(pattern, _)| is_match(pattern))
            .flat_map(|(_, rights)| rights)
    }
}

pub(crate) fn validate_access_keys(keys: &[AccessKeyConfig]) -> Result<(), InvalidValue> {
    let mut ids = UniqueValues::new();
    for (index, key) in keys.iter().enumerate() {
        let id_key = format!("access_keys[{index}].id");
        check_identifier(&id_key, &key.id)?;
        ids.insert_value(id_key, "", &key.id)?;
        for pattern in key.buckets.keys().filter(|&pattern| pattern != "*") {
            let prefix = pattern.strip_suffix('*').unwrap_or(pattern);
            check_identifier(&format!("access_keys[{index}].buckets"), prefix)?;
        }
    }
    Ok(())
}
