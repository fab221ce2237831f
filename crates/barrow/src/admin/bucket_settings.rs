//! `barrow admin export-buckets` and `import-buckets`. The file has the XML documents of the S3 API, so
//! it does not depend on a release, and an import passes every check of a client's request.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use barrow_admin::calls::ListAvailable;
use barrow_admin::{GetQuota, SetQuota};
use barrow_client::{Error, Method, Request, Response, StatusCode};
use barrow_types::NodeId;
use bytes::Bytes;
use clap::Args;
use clap::builder::PossibleValuesParser;
use serde::{Deserialize, Serialize};

use super::AdminClient;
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

#[derive(Args)]
pub struct ImportArguments {
    /// The output of `barrow admin export-buckets`
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// Leave these settings as they are
    #[arg(long, value_name = "SETTING,...", value_delimiter = ',', value_parser = PossibleValuesParser::new(SUBRESOURCES))]
    without: Vec<String>,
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

    /// Returns the settings that have failed, each with its error.
    async fn import_bucket(&self, name: &str, bucket: &ExportedBucket) -> Vec<String> {
        let create_request = || Request::new(Method::PUT, format!("/{name}"));
        if let Err(error) = self.send_request(create_request()).await
            && error.get_code() != "BucketAlreadyOwnedByYou"
        {
            return vec![format!("creation: {error}")];
        }
        let mut failures = Vec::new();
        for subresource in SUBRESOURCES {
            let Some(document) = bucket.settings.get(subresource) else { continue };
            let request = create_request().with_query(subresource, "");
            let result = self.send_request(request.with_body(Bytes::from(document.clone()))).await;
            failures.extend(result.err().map(|error| format!("{subresource}: {error}")));
        }
        if bucket.quota_bytes.is_some() {
            let call = SetQuota { bucket: name.to_owned(), quota_bytes: bucket.quota_bytes };
            let result = self.admin.call_cluster(&call).await;
            failures.extend(result.err().map(|error| format!("quota: {error:#}")));
        }
        failures
    }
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
    ImportArguments { path, without, config }: ImportArguments,
) -> Result<()> {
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
        bucket.settings.retain(|subresource, _| !without.contains(subresource));
    }
    let (client, mut failure_count) = (BucketClient::connect(&config).await?, 0);
    for (name, bucket) in &buckets {
        let failures = client.import_bucket(name, bucket).await;
        failure_count += usize::from(!failures.is_empty());
        let outcome = if failures.is_empty() { "imported".to_owned() } else { failures.join("; ") };
        writeln!(io::stdout(), "{name}: {outcome}")?;
    }
    ensure!(
        failure_count == 0,
        "{failure_count} of {} buckets lack settings; repeat the command",
        buckets.len()
    );
    Ok(())
}
