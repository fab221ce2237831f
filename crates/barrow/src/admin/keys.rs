//! `barrow admin create-key` and `list-keys`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_admin::{CreateKey, KeyDescription, ListKeys, NewKey};
use barrow_config::{BucketRights, Right};
use clap::Args;
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

use super::output::{escape_name, print_report};
use super::{AdminClient, ReportArguments};

#[derive(Args)]
pub struct CreateKeyArguments {
    /// The new key's id, which no other key can ever have
    #[arg(value_name = "ID")]
    key_id: String,
    /// Rights in a bucket or under a prefix, such as 'masters/show-a/*=read,list'. Can be repeated
    #[arg(long, required = true, value_name = "BUCKET[/PREFIX*]=RIGHT,...", value_parser = parse_grant)]
    allow: Vec<(String, BTreeSet<Right>)>,
    /// End the key and its presigned URLs after this long, such as 14d [default: never]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    expires: Option<Duration>,
    #[command(flatten)]
    report: ReportArguments,
}

/// A prefix may contain `=`, and a right may not.
fn parse_grant(text: &str) -> Result<(String, BTreeSet<Right>), String> {
    let (pattern, rights) =
        text.rsplit_once('=').ok_or("expected '=' and rights, as in 'masters=read,list'")?;
    let parse_right = |name: &str| Right::deserialize(StrDeserializer::<Error>::new(name.trim()));
    let rights: Result<_, _> = rights.split(',').map(parse_right).collect();
    Ok((pattern.to_owned(), rights.map_err(|error| error.to_string())?))
}

pub async fn create_key(arguments: CreateKeyArguments) -> Result<()> {
    let CreateKeyArguments { key_id, allow, expires, report } = arguments;
    let mut buckets = BucketRights::new();
    for (pattern, rights) in allow {
        buckets.entry(pattern).or_default().extend(rights);
    }
    let mut config = report.config.load_config()?;
    // The nodes may not have this version of the file yet.
    ensure!(!config.remove_access_key(&key_id), "{} has the key {key_id}", config.path.display());
    let call = CreateKey { key_id, buckets, lifetime: expires };
    let key = AdminClient::new(&config)?.call_cluster(&call).await;
    let key = key.with_context(|| format!("cannot create the key {:?}", call.key_id))?;
    print_report(&key, report.json, write_new_key)
}

fn write_new_key(output: &mut dyn Write, key: &NewKey) -> io::Result<()> {
    writeln!(output, "id:      {}", key.id)?;
    writeln!(output, "secret:  {}", key.secret)?;
    writeln!(output, "rights:  {}", escape_name(&key.rights.join(" ")))?;
    writeln!(output, "expires: {}", key.expires.as_deref().unwrap_or("never"))?;
    writeln!(output, "The key works on every node. No command shows its secret again.")
}

pub async fn print_keys(report: ReportArguments) -> Result<()> {
    let keys = report.config.create_admin_client()?.call_cluster(&ListKeys).await?;
    print_report(&keys, report.json, |output, keys| write_keys(output, keys))
}

fn write_keys(output: &mut dyn Write, keys: &[KeyDescription]) -> io::Result<()> {
    let id_width = keys.iter().map(|key| key.id.len()).fold("ID".len(), usize::max);
    let mut write_row = |[id, state, source, expires, rights]: [&str; 5]| {
        writeln!(output, "{id:id_width$}  {state:13}  {source:12}  {expires:20}  {rights}")
    };
    write_row(["ID", "STATE", "SOURCE", "EXPIRES", "RIGHTS"])?;
    keys.iter().try_for_each(|key| {
        let source = if key.created.is_some() { "create-key" } else { "cluster.toml" };
        let expires = key.expires.as_deref().unwrap_or("never");
        let rights = escape_name(&key.rights.join(" "));
        write_row([&key.id, &key.state.to_string(), source, expires, &rights])
    })
}
