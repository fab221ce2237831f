//! `barrow bench metadata`: times the operations whose cost depends on counts and not on bytes.

use std::fmt;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Result, ensure};
use barrow_client::{Client, Content, Method, Request};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Serialize, Serializer};

use crate::output::print_result;
use crate::target::TargetArguments;

const CONCURRENCY: usize = 96;
const DIRECTORY_COUNT: usize = 100;
const HOT_KEY_WRITE_COUNT: usize = 1000;

#[derive(Args, Debug)]
pub(crate) struct MetadataArguments {
    /// Keys to write, list and delete
    #[arg(long, value_name = "COUNT", default_value_t = 100_000)]
    keys: usize,
    /// Part counts of the uploads to complete
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "100,1000,10000")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=10_000))]
    parts: Vec<u64>,
    /// Size of each part; set the store's s3.min_part_size to allow a smaller one
    #[arg(long, value_name = "SIZE", default_value = "5MiB")]
    part_size: ByteSize,
    /// Print the times as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: TargetArguments,
}

/// The name and the milliseconds of each step, in order.
#[derive(Default)]
struct Timings(Vec<(String, f64)>);

impl Timings {
    async fn time_step<T>(&mut self, name: String, step: impl Future<Output = T>) -> T {
        eprintln!("{name}");
        let started_at = Instant::now();
        let output = step.await;
        self.0.push((name, started_at.elapsed().as_micros() as f64 / 1000.0));
        output
    }
}

impl fmt::Display for Timings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, ms)| writeln!(formatter, "{name:<44}{ms:>10.1} ms"))
    }
}

impl Serialize for Timings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, ms)| (format!("{name}, ms"), ms)))
    }
}

pub(crate) async fn run_metadata(arguments: MetadataArguments) -> Result<ExitCode> {
    ensure!(arguments.part_size.as_u64() > 0, "--part-size must be at least 1 byte");
    let client = arguments.target.build_target()?.client;
    let bucket = format!("barrow-bench-{:08x}", fastrand::u32(..));
    eprintln!("Using bucket {bucket}");
    client.create_bucket(&bucket).await?;
    let mut timings = Timings::default();
    for part_count in arguments.parts {
        time_upload(&client, &bucket, part_count, arguments.part_size.as_u64(), &mut timings)
            .await?;
    }
    time_hot_key(&client, &bucket, &mut timings).await?;
    time_keys(&client, &bucket, arguments.keys, &mut timings).await?;
    timings.time_step("Delete the bucket".into(), client.delete_bucket(&bucket)).await?;
    print_result(&timings, arguments.json)?;
    Ok(ExitCode::SUCCESS)
}

async fn time_upload(
    client: &Client,
    bucket: &str,
    part_count: u64,
    part_size: u64,
    timings: &mut Timings,
) -> Result<()> {
    let content = Content::new(fastrand::u64(..), part_count * part_size);
    let upload = client.create_upload(bucket, "master").await?;
    let parts = client.upload_parts(&upload, content, part_size, 16);
    let parts = timings.time_step(format!("Upload {part_count} parts"), parts).await?;
    let listed =
        timings.time_step(format!("List {part_count} parts"), client.list_parts(&upload)).await?;
    ensure!(listed.len() == parts.len(), "{} of {part_count} parts are listed", listed.len());
    let completion = client.complete_upload(&upload, &parts);
    timings.time_step(format!("Complete {part_count} parts"), completion).await?;
    client.verify_object(bucket, "master", content).await?;
    Ok(client.delete_object(bucket, "master").await?)
}

async fn time_hot_key(client: &Client, bucket: &str, timings: &mut Timings) -> Result<()> {
    let content = Content::new(fastrand::u64(..), 4096);
    let puts = (0..HOT_KEY_WRITE_COUNT).map(|_| client.put_object(bucket, "hot", content));
    timings
        .time_step(format!("Put one key {HOT_KEY_WRITE_COUNT} times"), run_requests(puts))
        .await?;
    client.verify_object(bucket, "hot", content).await?;
    Ok(client.delete_object(bucket, "hot").await?)
}

async fn time_keys(
    client: &Client,
    bucket: &str,
    count: usize,
    timings: &mut Timings,
) -> Result<()> {
    let format_key =
        |index| format!("shot{:03}/frame{index:09}.exr", index * DIRECTORY_COUNT / count);
    let keys: Vec<_> = (0..count).map(format_key).collect();
    let puts = keys.iter().map(|key| client.put_object(bucket, key, key.clone()));
    timings.time_step(format!("Put {count} keys"), run_requests(puts)).await?;

    let objects =
        timings.time_step(format!("List {count} keys"), client.list_objects(bucket, "")).await?;
    ensure!(objects.iter().map(|object| &object.key).eq(&keys), "the listing has other keys");

    let request = Request::new(Method::GET, format!("/{bucket}"))
        .with_query("list-type", 2)
        .with_query("delimiter", "/");
    let expected_count = DIRECTORY_COUNT.min(count);
    let name = format!("List their {expected_count} common prefixes");
    let page = timings.time_step(name, client.send(&request)).await?;
    let prefix_count = page.get_text().matches("<CommonPrefixes>").count();
    ensure!(
        prefix_count == expected_count,
        "{prefix_count} of {expected_count} prefixes are listed"
    );

    let deletes = keys.iter().map(|key| client.delete_object(bucket, key));
    timings.time_step(format!("Delete {count} keys"), run_requests(deletes)).await
}

async fn run_requests<T>(
    requests: impl Iterator<Item = impl Future<Output = barrow_client::Result<T>>>,
) -> Result<()> {
    Ok(stream::iter(requests).buffer_unordered(CONCURRENCY).map_ok(drop).try_collect().await?)
}
