//! `LastModified`, as sync tools and caches use it.

use std::time::Duration;

use anyhow::{Context, Result};
use barrow_client::{Client, Content, Method, Response};
use barrow_testkit::wait_until;
use jiff::Timestamp;

use super::privileges::build_copy;
use super::wire::{CONTINUE, RawConnection, sign_head};
use super::{build_request, start_small_cluster};
use crate::stored_formats::release::{restart_with, start_release};
use crate::{BUCKET, KIB};

/// A client that gets dates with milliseconds.
const MC_AGENT: &str = "MinIO (linux; amd64) minio-go/v7.0.90 mc/2025-08-13";

/// Returns the first `LastModified` in the document of `response`.
fn parse_document_date(response: &Response) -> Result<Timestamp> {
    let text = response.get_text();
    let date = text.split(['<', '>']).skip_while(|it| *it != "LastModified").nth(1);
    Ok(date.context("the document has no LastModified")?.parse()?)
}

/// Returns the date in a listing, after checking that `Last-Modified` has its second.
async fn get_modification_time(client: &Client, key: &str) -> Result<Timestamp> {
    let head = client.send(&build_request(Method::HEAD, key)).await?;
    let time = jiff::fmt::rfc2822::parse(head.get_header("last-modified").unwrap())?.timestamp();
    let listing = build_request(Method::GET, "").with_query("prefix", key);
    let listing = client.send(&listing.with_header("user-agent", MC_AGENT)).await?;
    let listed_time = parse_document_date(&listing)?;
    assert_eq!(listed_time.as_second(), time.as_second());
    Ok(listed_time)
}

/// Returns the status and the body of a GET with `headers`.
async fn read_conditionally(
    client: &Client,
    key: &str,
    headers: &[(&str, &str)],
) -> Result<(u16, String)> {
    let request = build_request(Method::GET, key);
    let request = headers.iter().fold(request, |it, (name, value)| it.with_header(name, value));
    match client.send(&request).await {
        Ok(response) => Ok((response.status.as_u16(), response.get_text())),
        Err(barrow_client::Error::Service { status, .. }) => Ok((status.as_u16(), String::new())),
        Err(error) => Err(error.into()),
    }
}

async fn get_http_date(client: &Client, key: &str) -> Result<String> {
    let head = client.send(&build_request(Method::HEAD, key)).await?;
    Ok(head.get_header("last-modified").unwrap().to_owned())
}

#[tokio::test]
async fn last_modified_is_the_initiation_time_unless_the_replaced_object_is_newer() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let new_key = client.create_upload(BUCKET, "new").await?;
    let replacing = client.create_upload(BUCKET, "replaced").await?;
    let initiated = Timestamp::now();
    wait_until("an object has a later date", || async {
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
async fn rapid_replacements_have_rising_dates_that_are_never_in_the_future() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "source", "content").await?;
    let mut previous = Timestamp::UNIX_EPOCH;
    for index in 0..30 {
        match index % 3 {
            0 if index == 15 => client.set_versioning(BUCKET, "Enabled").await?,
            1 => client.delete_object(BUCKET, "hot").await?,
            _ => {}
        }
        let copy = build_copy("source", "hot").with_header("user-agent", MC_AGENT);
        let date = parse_document_date(&client.send(&copy).await?)?;
        assert!(previous < date && date <= Timestamp::now(), "{date} follows {previous}");
        assert_eq!(get_modification_time(&client, "hot").await?, date);
        previous = date;
    }
    Ok(())
}

#[tokio::test]
async fn date_of_a_replaced_object_validates_nothing() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "hot", "first").await?;
    let mut seen_date = get_http_date(&client, "hot").await?;
    for index in 10..40 {
        client.put_object(BUCKET, "hot", index.to_string()).await?;
        for headers in [
            &[("if-modified-since", &*seen_date)][..],
            &[("if-range", &seen_date), ("range", "bytes=1-")],
        ] {
            assert_eq!(
                read_conditionally(&client, "hot", headers).await?,
                (200, index.to_string())
            );
        }
        let headers = [("if-unmodified-since", &*seen_date), ("range", "bytes=1-")];
        assert_eq!(read_conditionally(&client, "hot", &headers).await?.0, 412);
        seen_date = get_http_date(&client, "hot").await?;
        let headers = [("if-unmodified-since", &*seen_date)];
        assert_eq!(read_conditionally(&client, "hot", &headers).await?.0, 200);
    }

    wait_until("an object has a second of its own", || async {
        let previous_date = get_http_date(&client, "hot").await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        client.put_object(BUCKET, "hot", "last").await?;
        Ok(get_http_date(&client, "hot").await? != previous_date)
    })
    .await?;
    let date = &*get_http_date(&client, "hot").await?;
    for (headers, expected) in [
        (&[("if-modified-since", date)][..], 304),
        (&[("if-range", date), ("range", "bytes=1-")], 206),
        (&[("if-unmodified-since", date), ("range", "bytes=1-")], 206),
        (&[("if-unmodified-since", &seen_date)], 412),
    ] {
        assert_eq!(read_conditionally(&client, "hot", headers).await?.0, expected, "{headers:?}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the executable of a release"]
async fn date_of_a_replaced_object_validates_nothing_during_an_upgrade() -> Result<()> {
    let (mut cluster, _) = start_release(1).await?;
    restart_with(&mut cluster, 0, env!("CARGO_BIN_EXE_barrow")).await?;
    cluster.wait_until_healthy().await?;
    let create_client =
        |node| cluster.create_node_client(node).with_options(|it| it.max_attempts = 3);
    let (upgraded_client, old_client) = &(create_client(0)?, create_client(1)?);
    for writer_count in [1, 1, 1, 10] {
        crate::wait_for_answer(async || upgraded_client.put_object(BUCKET, "hot", "first").await)
            .await??;
        let date = get_modification_time(upgraded_client, "hot").await?;
        assert!(date <= Timestamp::now(), "{date} is in the future");
        let mut seen_date = get_http_date(upgraded_client, "hot").await?;
        let mut writers = Vec::new();
        for index in 0..writer_count {
            let client = cluster.create_node_client(0);
            let body = format!("body {index}");
            writers.push(tokio::spawn(async move { client.put_object(BUCKET, "hot", body).await }));
            wait_until("the replacement is visible", || async {
                let (_, body) = read_conditionally(old_client, "hot", &[]).await?;
                Ok(body == format!("body {index}"))
            })
            .await?;
            let date = &*seen_date;
            for headers in
                [&[("if-modified-since", date)][..], &[("if-range", date), ("range", "bytes=1-")]]
            {
                let response = read_conditionally(old_client, "hot", headers).await?;
                assert_eq!(response, (200, format!("body {index}")), "{headers:?}");
            }
            seen_date = get_http_date(upgraded_client, "hot").await?;
        }
        for writer in writers {
            writer.await??;
        }
    }
    Ok(())
}

#[tokio::test]
async fn restored_version_continues_no_range_of_its_predecessor() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let put_dated_object = async |body| {
        client.put_object(BUCKET, "object", body).await?;
        get_http_date(&client, "object").await
    };
    wait_until("two versions share a second", || async {
        Ok(put_dated_object("first").await? == put_dated_object("second").await?)
    })
    .await?;
    let (date, second) = (get_http_date(&client, "object").await?, Timestamp::now().as_second());
    wait_until("a second has passed", || async { Ok(Timestamp::now().as_second() > second + 1) })
        .await?;
    let marker = client.add_delete_marker(BUCKET, "object").await?;
    client.delete_version(BUCKET, "object", &marker).await?;
    let headers = [("if-unmodified-since", &*date), ("range", "bytes=1-")];
    assert_eq!(read_conditionally(&client, "object", &headers).await?.0, 412);
    Ok(())
}

#[tokio::test]
async fn date_of_a_deleted_version_does_not_validate_its_predecessor() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.put_version(BUCKET, "object", "older").await?;
    let older_date = &*get_http_date(&client, "object").await?;
    let second = Timestamp::now().as_second();
    wait_until("a second has passed", || async { Ok(Timestamp::now().as_second() > second + 1) })
        .await?;
    let newer = client.put_version(BUCKET, "object", "newer").await?;
    let date = &*get_http_date(&client, "object").await?;
    client.delete_version(BUCKET, "object", &newer).await?;
    for (headers, status, body) in [
        (&[("if-modified-since", date)][..], 200, "older"),
        (&[("if-range", date), ("range", "bytes=1-")], 200, "older"),
        (&[("if-unmodified-since", date)], 412, ""),
        (&[("if-unmodified-since", older_date), ("range", "bytes=1-")], 206, "lder"),
    ] {
        let response = read_conditionally(&client, "object", headers).await?;
        assert_eq!(response, (status, body.into()), "{headers:?}");
    }
    Ok(())
}

#[tokio::test]
async fn queued_put_is_dated_at_its_arrival() -> Result<()> {
    let (cluster, client) =
        start_small_cluster(&[("admission.permits", "1"), ("s3.max_body_lag", "1h")]).await?;
    let headers = [("content-length", "1"), ("expect", "100-continue")];
    let mut holder =
        RawConnection::open(&cluster, &sign_head(&cluster, "PUT /masters/other", &headers)?)
            .await?;
    holder.expect_response(CONTINUE).await?;
    let request = sign_head(&cluster, "PUT /masters/queued", &headers[..1])? + "1";
    let mut queued = RawConnection::open(&cluster, &request).await?;
    wait_until("the request waits", || async {
        Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_admission_queue_depth") == 1.0)
    })
    .await?;
    let latest_date = Timestamp::now() + Duration::from_millis(10);
    wait_until("a second has passed", || async {
        Ok(Timestamp::now() > latest_date + Duration::from_secs(1))
    })
    .await?;
    drop(holder);
    queued.expect_response("200 OK").await?;
    assert!(get_modification_time(&client, "queued").await? <= latest_date);
    Ok(())
}

#[tokio::test]
async fn documents_have_whole_seconds_except_for_clients_that_compare_milliseconds() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    wait_until("an object's date has milliseconds", || async {
        client.put_object(BUCKET, "object", "content").await?;
        Ok(get_modification_time(&client, "object").await?.subsec_millisecond() != 0)
    })
    .await?;
    for agent in ["rclone/v1.73.3", "aws-cli/2.36.47", "aws-sdk-js/3.901.0", "other/1.0", ""] {
        let listing = build_request(Method::GET, "").with_query("prefix", "object");
        for request in [listing, build_copy("object", "copy")] {
            let response = client.send(&request.with_header("user-agent", agent)).await?;
            assert_eq!(parse_document_date(&response)?.subsec_millisecond(), 0, "{agent}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn download_of_a_large_replacement_resumes_only_with_its_own_date() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    for (key, predecessor, size) in
        [("master", "draft", KIB), ("large", "draft", 5 << 20), ("placeholder", "", 300 * KIB)]
    {
        // The replacement can then arrive in the second of its predecessor.
        let elapsed = Duration::from_millis(Timestamp::now().subsec_millisecond() as u64);
        tokio::time::sleep(Duration::from_secs(1) - elapsed).await;
        client.put_object(BUCKET, key, predecessor).await?;
        let previous_date = get_http_date(&client, key).await?;
        if key == "master" {
            let upload = client.create_upload(BUCKET, key).await?;
            let part = client.upload_part(&upload, 1, Content::new(1, size)).await?;
            client.complete_upload(&upload, &[part]).await?;
        } else {
            client.put_object(BUCKET, key, Content::new(1, size)).await?;
        }
        assert!(get_modification_time(&client, key).await? <= Timestamp::now());
        let date = get_http_date(&client, key).await?;
        for (condition, date, expected) in [
            ("if-unmodified-since", &date, 206),
            ("if-range", &date, 206),
            ("if-unmodified-since", &previous_date, 412),
        ] {
            let headers = [(condition, date.as_str()), ("range", "bytes=2-3")];
            let (status, _) = read_conditionally(&client, key, &headers).await?;
            assert_eq!(status, expected, "{key} {headers:?}");
        }
    }
    Ok(())
}
