//! `barrow admin export-buckets` and `import-buckets`. The file has the XML documents of the S3 API, so
//! it does not depend on a release, and an import passes every check of a client's request.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use barrow_admin::calls::{GetClusterStatus, ListAvailable};
use barrow_admin::{GetQuota, SetQuota};
use barrow_client::{Error, Method, Request, Response, StatusCode};
use barrow_protocol::usage::{QuotaUsage, Usage};
use barrow_types::NodeId;
use bytes::Bytes;
use clap::Args;
use clap::builder::PossibleValuesParser;
use serde::{Deserialize, Serialize};

use super::AdminClient;
use super::output::format_bytes;
use super::usage::sum_bucket_usages;
use crate::ConfigArgument;
use crate::cluster::read_file;

/// The subresources of a bucket, in the order in which they can be set.
const SUBRESOURCES: [&str; 9] = [
    "versioning",
    "object-lock",
    "lifecycle",
    "cors",
    "tagging",
    "publicAccessBlock",
    "ownershipControls",
    "notification",
    "replication",
];
const PERMANENT_SUBRESOURCES: [&str; 2] = ["versioning", "object-lock"];
const QUOTA: &str = "quota";
/// The rule in the document of `object-lock`.
const DEFAULT_RETENTION: &str = "default-retention";
const LOCK_WITHOUT_RULE: &str = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>";

#[derive(Args)]
pub struct ImportArguments {
    /// The output of `barrow admin export-buckets`
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// Leave these settings as they are
    #[arg(long, value_name = "SETTING,...", value_delimiter = ',', value_parser = PossibleValuesParser::new(list_setting_names()))]
    without: Vec<String>,
    /// Remove these settings, like those that the file lacks
    #[arg(long, value_name = "SETTING,...", value_delimiter = ',', value_parser = PossibleValuesParser::new(list_setting_names().filter(|it| !PERMANENT_SUBRESOURCES.contains(it))))]
    clear: Vec<String>,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportedBucket {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    quota_bytes: Option<u64>,
    /// By subresource, without those that are absent or empty.
    settings: BTreeMap<String, String>,
}

struct BucketClient {
    admin: AdminClient,
    node: NodeId,
}

impl BucketClient {
    async fn connect(config: &ConfigArgument) -> Result<Self> {
        let admin = config.create_admin_client()?;
        Ok(Self { node: admin.select_node().await?, admin })
    }

    async fn send_request(&self, request: Request) -> Result<Response, Error> {
        self.admin.send_request(self.node, &request).await
    }

    async fn export_bucket(&self, name: &str) -> Result<ExportedBucket> {
        let mut settings = BTreeMap::new();
        for subresource in SUBRESOURCES {
            let request = Request::new(Method::GET, format!("/{name}")).with_query(subresource, "");
            match self.send_request(request).await {
                Ok(response) if has_child_element(&response.get_text()) => {
                    settings.insert(subresource.to_owned(), response.get_text());
                }
                Err(error) if error.get_status() != Some(StatusCode::NOT_FOUND) => {
                    return Err(anyhow!("{subresource}: {error}"));
                }
                _ => {}
            }
        }
        let quota_bytes = self.admin.call_cluster(&GetQuota { bucket: name.to_owned() }).await?;
        Ok(ExportedBucket { quota_bytes, settings })
    }

    /// Gives the bucket `name` the settings of `bucket`, except those in `without`.
    async fn import_bucket(
        &self,
        name: &str,
        bucket: &ExportedBucket,
        without: &[String],
    ) -> Result<ImportOutcome> {
        if let Err(error) = self.send_request(Request::new(Method::PUT, format!("/{name}"))).await
            && error.get_code() != "BucketAlreadyOwnedByYou"
        {
            return Err(anyhow!("creation: {error}"));
        }
        let (present, mut outcome) = (self.export_bucket(name).await?, ImportOutcome::default());
        let is_imported = |setting: &str| without.iter().all(|it| it != setting);
        // These go first, because replication rules keep versioning from being suspended.
        for subresource in SUBRESOURCES.into_iter().filter(|it| is_imported(it)) {
            if present.settings.contains_key(subresource)
                && !bucket.settings.contains_key(subresource)
                && let Some(request) = create_removal_request(name, subresource)
                && outcome.record_result(subresource, self.send_request(request).await)
            {
                outcome.notes.push(format!("removed {subresource}"));
            }
        }
        let mut has_versioning_failed = false;
        for subresource in SUBRESOURCES.into_iter().filter(|it| is_imported(it)) {
            let Some(mut document) = bucket.settings.get(subresource).map(String::as_str) else {
                continue;
            };
            match subresource {
                "object-lock" if !is_imported(DEFAULT_RETENTION) => {
                    document = present.settings.get(subresource).map_or(LOCK_WITHOUT_RULE, |it| it);
                }
                // The same rule that adds a delete marker would delete the object for good.
                "lifecycle" if has_versioning_failed => continue,
                _ => {}
            }
            let request = create_put_request(name, subresource, document);
            let has_succeeded =
                outcome.record_result(subresource, self.send_request(request).await);
            has_versioning_failed |= !has_succeeded && subresource == "versioning";
        }
        if is_imported(QUOTA) && bucket.quota_bytes != present.quota_bytes {
            let result = self.import_quota(name, bucket.quota_bytes, &mut outcome.notes).await;
            outcome.record_result(QUOTA, result);
        }
        Ok(outcome)
    }

    /// A second site keeps the versions that the first has deleted, so the same quota could stop its
    /// writers. A quota of 0 is meant to do that.
    async fn import_quota(
        &self,
        name: &str,
        quota_bytes: Option<u64>,
        notes: &mut Vec<String>,
    ) -> Result<()> {
        if let Some(quota_bytes @ 1..) = quota_bytes {
            let status = self.admin.call_cluster(&GetClusterStatus { is_sample: true }).await?;
            let used_bytes = sum_bucket_usages(&status).get(name).map_or(0, Usage::get_total_bytes);
            if (QuotaUsage { quota_bytes, used_bytes }).is_exceeded() {
                let [quota, used] = [quota_bytes, used_bytes].map(format_bytes);
                notes.push(format!(
                    "WARNING: skipped the quota of {quota}, because the bucket has {used}"
                ));
                return Ok(());
            }
        }
        self.admin.call_cluster(&SetQuota { bucket: name.to_owned(), quota_bytes }).await?;
        notes.extend(quota_bytes.is_none().then(|| format!("removed {QUOTA}")));
        Ok(())
    }
}

#[derive(Default)]
struct ImportOutcome {
    /// Each names a setting and its error.
    failures: Vec<String>,
    notes: Vec<String>,
}

impl ImportOutcome {
    /// Returns whether `result` is a success.
    fn record_result<T>(&mut self, setting: &str, result: Result<T, impl Display>) -> bool {
        result.map_err(|error| self.failures.push(format!("{setting}: {error:#}"))).is_ok()
    }
}

impl ExportedBucket {
    fn clear_setting(&mut self, setting: &str) {
        match setting {
            QUOTA => self.quota_bytes = None,
            DEFAULT_RETENTION => {
                self.settings
                    .entry("object-lock".into())
                    .and_modify(|it| *it = LOCK_WITHOUT_RULE.into());
            }
            _ => _ = self.settings.remove(setting),
        }
    }
}

fn create_put_request(bucket: &str, subresource: &str, document: &str) -> Request {
    let request = Request::new(Method::PUT, format!("/{bucket}")).with_query(subresource, "");
    request.with_body(Bytes::from(document.to_owned()))
}

/// Returns `None` for a setting that no bucket can lose.
fn create_removal_request(bucket: &str, subresource: &str) -> Option<Request> {
    match subresource {
        _ if PERMANENT_SUBRESOURCES.contains(&subresource) => None,
        "notification" => {
            Some(create_put_request(bucket, subresource, "<NotificationConfiguration/>"))
        }
        _ => Some(Request::new(Method::DELETE, format!("/{bucket}")).with_query(subresource, "")),
    }
}

fn list_setting_names() -> impl Iterator<Item = &'static str> {
    SUBRESOURCES.into_iter().chain([DEFAULT_RETENTION, QUOTA])
}

/// An empty `document` has only its declaration and the tags of its root.
fn has_child_element(document: &str) -> bool {
    document.matches("</").count() > 1
}

pub async fn export_buckets(config: ConfigArgument) -> Result<()> {
    let client = BucketClient::connect(&config).await?;
    let listing = client.admin.call_cluster(&ListAvailable::default()).await?;
    ensure!(
        listing.skipped_sets.is_empty(),
        "not all buckets can be listed while a set is unavailable"
    );
    let mut buckets = BTreeMap::new();
    for entry in listing.entries {
        let bucket = client.export_bucket(&entry.name).await;
        buckets
            .insert(entry.name.clone(), bucket.with_context(|| format!("bucket {}", entry.name))?);
    }
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&buckets)?)?)
}

pub async fn import_buckets(
    ImportArguments { path, without, clear, config }: ImportArguments,
) -> Result<()> {
    if let Some(setting) = clear.iter().find(|it| without.contains(it)) {
        return Err(anyhow!("{setting} is in both --without and --clear"));
    }
    let mut buckets: BTreeMap<String, ExportedBucket> = serde_json::from_str(&read_file(&path)?)
        .with_context(|| {
            format!("{} is not the output of `barrow admin export-buckets`", path.display())
        })?;
    for (name, bucket) in &mut buckets {
        ensure!(barrow_s3::check_bucket_name(name).is_ok(), "{name:?} is not a bucket name");
        if let Some(setting) =
            bucket.settings.keys().find(|it| !SUBRESOURCES.contains(&it.as_str()))
        {
            return Err(anyhow!("bucket {name} has the unknown setting {setting:?}"));
        }
        clear.iter().for_each(|setting| bucket.clear_setting(setting));
    }
    let (client, mut failure_count) = (BucketClient::connect(&config).await?, 0);
    for (name, bucket) in &buckets {
        let (failures, notes) = match client.import_bucket(name, bucket, &without).await {
            Ok(ImportOutcome { failures, notes }) => (failures, notes),
            Err(error) => (vec![format!("{error:#}")], Vec::new()),
        };
        failure_count += usize::from(!failures.is_empty());
        let outcome = if failures.is_empty() { vec!["imported".to_owned()] } else { failures };
        writeln!(io::stdout(), "{name}: {}", [outcome, notes].concat().join("; "))?;
    }
    ensure!(
        failure_count == 0,
        "{failure_count} of {} buckets lack settings; repeat the command",
        buckets.len()
    );
    Ok(())
}
