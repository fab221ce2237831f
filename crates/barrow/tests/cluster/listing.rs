//! Listings over several sets, compared with a model.

use std::collections::BTreeSet;

use anyhow::Result;
use barrow_client::{Client, Method, Request, StatusCode};
use barrow_testkit::Cluster;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::flow_control::create_client_without_retries;
use crate::{BUCKET, configure_cluster, start_cluster_with};

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    contents: Vec<Entry>,
    upload: Vec<Entry>,
    common_prefixes: Vec<Entry>,
    is_truncated: bool,
    next_key_marker: String,
    next_upload_id_marker: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Entry {
    #[serde(alias = "Prefix")]
    key: String,
    upload_id: String,
}

async fn start_three_sets() -> Result<(Cluster, Client)> {
    start_cluster_with(configure_cluster().with_nodes(6).with_disks_per_node(6)).await
}

fn generate_text(random: &mut fastrand::Rng, lengths: std::ops::Range<usize>) -> String {
    (0..random.usize(lengths)).filter_map(|_| random.choice(['/', '0', 'a', '映'])).collect()
}

fn build_bucket_request() -> Request {
    Request::new(Method::GET, format!("/{BUCKET}"))
}

/// Compares pages of random listings with those that `keys` imply.
async fn check_random_pages(client: &Client, keys: &BTreeSet<String>, seed: u64) -> Result<()> {
    let mut random = fastrand::Rng::with_seed(seed);
    for _ in 0..150 {
        let [prefix, delimiter, start_after] =
            [3, 3, 4].map(|end| generate_text(&mut random, 0..end));
        let limit = 1 << random.usize(0..10);
        let get_name = |key: &String| {
            let offset =
                key.strip_prefix(&prefix)?.find(&delimiter).filter(|_| !delimiter.is_empty());
            let length = offset.map_or(key.len(), |offset| prefix.len() + offset + delimiter.len());
            Some(key[..length].to_owned()).filter(|name| *name > start_after)
        };
        let names: BTreeSet<_> = keys.iter().filter_map(get_name).collect();

        let request = build_bucket_request()
            .with_query("list-type", 2)
            .with_query("prefix", &prefix)
            .with_query("delimiter", &delimiter)
            .with_query("start-after", &start_after)
            .with_query("max-keys", limit);
        let page: Page = client.send(&request).await?.parse_xml()?;
        let entries = page.contents.iter().chain(&page.common_prefixes);
        let mut actual: Vec<_> = entries.map(|entry| &entry.key).collect();
        actual.sort();
        assert_eq!(
            (actual, page.is_truncated),
            (names.iter().take(limit).collect(), names.len() > limit),
            "prefix {prefix:?}, delimiter {delimiter:?}, start after {start_after:?}, limit {limit}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn pages_match_a_model_with_dead_and_stale_disks() -> Result<()> {
    let (cluster, _) = start_three_sets().await?;
    let client = cluster.create_node_client(0);
    let mut random = fastrand::Rng::with_seed(1);
    let mut keys: BTreeSet<_> = (0..600).map(|_| generate_text(&mut random, 1..8)).collect();
    let puts = stream::iter(&keys).map(|key| client.put_object(BUCKET, key, "content"));
    puts.buffer_unordered(16).try_collect::<Vec<_>>().await?;
    check_random_pages(&client, &keys, 2).await?;

    cluster.kill_node(5).await?;
    let deleted: Vec<_> = keys.extract_if(.., |_| random.bool()).collect();
    let deletes = stream::iter(&deleted).map(|key| client.delete_object(BUCKET, key));
    deletes.buffer_unordered(16).try_collect::<()>().await?;
    check_random_pages(&client, &keys, 3).await?;

    cluster.start_node(5).await?;
    check_random_pages(&client, &keys, 4).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(1..3).await?;
    check_random_pages(&client, &keys, 5).await?;

    cluster.kill_node(3).await?;
    let error = client.list_objects(BUCKET, "").await.unwrap_err();
    assert_eq!(error.get_status(), Some(StatusCode::SERVICE_UNAVAILABLE), "{error}");
    Ok(())
}

#[tokio::test]
async fn uploads_are_paged_by_key_and_upload_id() -> Result<()> {
    let (_cluster, client) = start_three_sets().await?;
    let mut expected = vec![("b/".to_owned(), String::new())];
    for key in ["a", "a", "a", "b/1", "b/2", "c", "c"] {
        let upload = client.create_upload(BUCKET, key).await?;
        expected.extend((!key.contains('/')).then_some((upload.key, upload.id)));
    }
    expected.sort();
    client.abort_upload(&client.create_upload(BUCKET, "d/1").await?).await?;

    for limit in 1..=7 {
        let (mut actual, mut page) = (Vec::new(), Page { is_truncated: true, ..Page::default() });
        while page.is_truncated {
            let request = build_bucket_request()
                .with_query("uploads", "")
                .with_query("delimiter", "/")
                .with_query("max-uploads", limit)
                .with_query("key-marker", &page.next_key_marker)
                .with_query("upload-id-marker", &page.next_upload_id_marker);
            page = client.send(&request).await?.parse_xml()?;
            let entries = page.upload.iter().chain(&page.common_prefixes);
            actual.extend(entries.map(|entry| (entry.key.clone(), entry.upload_id.clone())));
            assert!(actual.len() <= expected.len(), "limit {limit}: {actual:?}");
        }
        actual.sort();
        assert_eq!(actual, expected, "limit {limit}");
    }
    Ok(())
}

#[tokio::test]
async fn listings_wait_for_a_short_outage_and_delay_no_create_on_another_set() -> Result<()> {
    let builder = configure_cluster().with_nodes(8).with_disks_per_node(3);
    let (cluster, client) = start_cluster_with(builder).await?;
    let mut key_of_set_0 = String::new();
    for key in (0..).map(|index| format!("master-{index}")) {
        let upload = client.create_upload(BUCKET, &key).await?;
        let inspection = cluster.inspect_upload(&upload).await?;
        if inspection["set"] == 0 && inspection["home"] == 0 {
            key_of_set_0 = key;
            break;
        }
    }
    let disks = cluster.get_status().await?["sets"][1]["disks"].take();
    let disks = Vec::from_iter(disks.as_array().unwrap()[..5].iter().flat_map(|id| id.as_str()));
    for disk in &disks {
        cluster.set_fault(disk, "--error-rate 1").await?;
    }

    let client = &create_client_without_retries(&cluster)?;
    let request = &Request::for_object(Method::GET, BUCKET, "").with_query("list-type", "2");
    let create_and_end_outage = async {
        // If the listings need longer to get their permits, Create only finds more free ones.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        client.create_upload(BUCKET, &key_of_set_0).await?;
        cluster.clear_fault("all").await
    };
    let listings = async { Ok(try_join_all((0..500).map(|_| client.send(request))).await?) };
    tokio::try_join!(listings, create_and_end_outage).map(drop)
}

#[tokio::test]
async fn listing_of_the_sdk_for_rust_waits_longer_than_its_bodies() -> Result<()> {
    let builder = configure_cluster().with_nodes(3).with_disks_per_node(4);
    let (cluster, _) =
        start_cluster_with(builder.with_setting("admission.queue_timeout", "10s")).await?;
    for disk in &cluster.list_disks()[..5] {
        cluster.set_fault(&disk.id, "--error-rate 1").await?;
    }
    let request = Request::for_object(Method::GET, BUCKET, "").with_query("list-type", "2");
    let request = request.with_header("user-agent", "aws-sdk-rust/1.3.5");
    let (client, elapsed) = (cluster.create_client(), std::cell::Cell::default());
    barrow_testkit::wait_until("a listing fails", || async {
        let start = std::time::Instant::now();
        let status = client.send_once(&request).await?.status;
        elapsed.set(start.elapsed());
        Ok(status == 503)
    })
    .await?;
    assert!(elapsed.get() > std::time::Duration::from_secs(7), "{elapsed:?}");
    Ok(())
}
