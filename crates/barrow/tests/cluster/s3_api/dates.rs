//! `LastModified`, as sync tools and caches use it.

use anyhow::Result;
use barrow_client::{Client, Method};
use barrow_testkit::wait_until;

use super::{build_request, start_small_cluster};
use crate::BUCKET;

/// Returns `Last-Modified`, after checking that a listing shows the same time.
async fn get_modification_time(client: &Client, key: &str) -> Result<jiff::Timestamp> {
    let head = client.send(&build_request(Method::HEAD, key)).await?;
    let time = jiff::fmt::rfc2822::parse(head.get_header("last-modified").unwrap())?.timestamp();
    let listing = client.send(&build_request(Method::GET, "").with_query("prefix", key)).await?;
    assert!(listing.get_text().contains(&format!("<LastModified>{time:.3}<")), "{listing:?}");
    Ok(time)
}

#[tokio::test]
async fn last_modified_is_the_initiation_time_unless_the_replaced_object_is_newer() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let new_key = client.create_upload(BUCKET, "new").await?;
    let replacing = client.create_upload(BUCKET, "replaced").await?;
    let initiated = jiff::Timestamp::now();
    wait_until("an object has a later second", || async {
        client.put_object(BUCKET, "replaced", "earlier").await?;
        Ok(get_modification_time(&client, "replaced").await? > initiated)
    })
    .await?;
    let replaced_time = get_modification_time(&client, "replaced").await?;

    for upload in [new_key, replacing] {
        let part = client.upload_part(&upload, 1, "part").await?;
        client.complete_upload(&upload, &[part]).await?;
    }
    assert!(get_modification_time(&client, "new").await? <= initiated);
    assert!(get_modification_time(&client, "replaced").await? > replaced_time);
    Ok(())
}

#[tokio::test]
async fn rapid_replacements_are_all_noticed_and_keep_the_date_near_the_clock() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "hot", "first").await?;
    let mut seen_date = String::new();
    for index in 0..30 {
        let head = client.send(&build_request(Method::HEAD, "hot")).await?;
        seen_date = head.get_header("last-modified").unwrap().to_owned();
        client.put_object(BUCKET, "hot", index.to_string()).await?;
        let get = build_request(Method::GET, "hot").with_header("if-modified-since", &seen_date);
        assert_eq!(client.send(&get).await?.get_text(), index.to_string());
    }
    let seen_time = jiff::fmt::rfc2822::parse(&seen_date)?.timestamp();
    assert!(seen_time.as_second() <= jiff::Timestamp::now().as_second() + 5);
    wait_until("the last replacement has a new date", || async {
        let head = client.send(&build_request(Method::HEAD, "hot")).await?;
        Ok(head.get_header("last-modified") != Some(&seen_date))
    })
    .await?;
    assert!(get_modification_time(&client, "hot").await? > seen_time);
    Ok(())
}
