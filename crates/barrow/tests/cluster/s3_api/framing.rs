//! Where a request or response ends, and requests that the HTTP parser refuses.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use super::audit_log::wait_for_line;
use super::wire::{CONTINUE, RawConnection, sign_head};
use super::{get_code, start_small_cluster};
use crate::BUCKET;

#[tokio::test]
async fn unread_body_is_never_parsed_as_a_request() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let inner_request = sign_head(&cluster, "PUT /masters/inner", &[("content-length", "0")])?;
    for line in ["DELETE /masters/object", "HEAD /masters", "HEAD /masters/absent"] {
        for length_header in [("content-length", "1000000"), ("transfer-encoding", "chunked")] {
            let head = sign_head(&cluster, line, &[length_header, ("expect", "100-continue")])?;
            let mut connection = RawConnection::open(&cluster, &head).await?;
            assert!(connection.read_head().await?.contains("connection: close"));
            connection.send_bytes(inner_request.as_bytes()).await?;
            assert_eq!(connection.read_response().await?, "", "{line} with {length_header:?}");
        }
    }
    assert_eq!(get_code(client.get_object(BUCKET, "inner").await), "NoSuchKey");
    Ok(())
}

#[tokio::test]
async fn request_that_the_parser_refuses_has_an_audit_line() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let large_value = "a".repeat(40_000);
    for (header, status, error) in [
        (("x-amz-meta-notes", &*large_value), "431", "RequestHeaderSectionTooLarge"),
        (("content-length", "-1"), "400", "BadRequest"),
    ] {
        let head = sign_head(&cluster, "PUT /masters/object", &[header])?;
        RawConnection::open(&cluster, &head).await?.expect_response(status).await?;
        let line = json!({"operation": "Unknown", "outcome": "refused", "error": error});
        assert_eq!(wait_for_line(&cluster, line).await?["client"], "127.0.0.1");
    }
    Ok(())
}

#[tokio::test]
async fn part_in_http_1_0_gets_no_interim_response() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let line = format!("PUT /masters/master?partNumber=1&uploadId={}", upload.id);
    for header in [("user-agent", "CRTS3NativeClient/0.1.x"), ("expect", "100-continue")] {
        let head = sign_head(&cluster, &line, &[header, ("content-length", "0")])?;
        let head = head.replace("HTTP/1.1", "HTTP/1.0");
        RawConnection::open(&cluster, &head).await?.expect_response("200 OK").await?;
    }
    Ok(())
}

#[tokio::test]
async fn early_200_is_sent_only_where_a_later_failure_is_noticed() -> Result<()> {
    const DOCUMENT: &str = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>\
        <ETag>0123456789abcdef0123456789abcdef</ETag></Part></CompleteMultipartUpload>";
    const EARLY_200_DELAY: Duration = Duration::from_secs(25);
    let settings = [("s3.max_body_lag", "1h"), ("s3.idle_timeout", "1h")];
    let (cluster, client) = start_small_cluster(&settings).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let line = format!("POST /masters/master?uploadId={}", upload.id);
    let length = DOCUMENT.len().to_string();
    let mut connections = Vec::new();
    for (version, agent, expected_status) in [
        ("HTTP/1.0", "aws-cli/2.31.0", "400 Bad Request"),
        ("HTTP/1.1", "aws-sdk-js/3.901.0", "400 Bad Request"),
        ("HTTP/1.1", "aws-sdk-java/2.31.0 CRTS3NativeClient/0.1.x", "400 Bad Request"),
        ("HTTP/1.1", "aws-sdk-ruby3/3.233.0", "400 Bad Request"),
        ("HTTP/1.1", "aws-sdk-java/2.57.12 md/io#sync", "400 Bad Request"),
        ("HTTP/1.1", "", "400 Bad Request"),
        // The whole response is read, so the document and its padding must fill this length.
        ("HTTP/1.1", "aws-sdk-java/2.57.12 md/io#async", "content-length: 65536"),
        ("HTTP/1.1", "aws-cli/2.31.0", "200 OK"),
        ("HTTP/1.1", "aws-cli/2.31.0 CRTS3NativeClient/0.1.x", "200 OK"),
        ("HTTP/1.1", "aiobotocore/3.12.0 botocore/1.45.11", "200 OK"),
    ] {
        let headers =
            [("user-agent", agent), ("content-length", &length), ("expect", "100-continue")];
        let first_lines = format!("{version}\r\nconnection: keep-alive");
        let head = sign_head(&cluster, &line, &headers)?.replace("HTTP/1.1", &first_lines);
        let mut connection = RawConnection::open(&cluster, &head).await?;
        if version == "HTTP/1.1" {
            connection.expect_response(CONTINUE).await?;
        }
        connections.push((connection, expected_status));
    }
    tokio::time::sleep(EARLY_200_DELAY).await;
    for (mut connection, expected_status) in connections {
        connection.send_bytes(DOCUMENT.as_bytes()).await?;
        connection.expect_response(expected_status).await?;
    }
    Ok(())
}

#[tokio::test]
async fn version_1_of_the_sdk_for_java_gets_the_header_names_of_amazon_s3() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let put = barrow_client::Request::for_object(barrow_client::Method::PUT, BUCKET, "master");
    client.send(&put.with_header("x-amz-meta-show", "a").with_body("content")).await?;
    let head = sign_head(&cluster, "HEAD /masters/master", &[("user-agent", "aws-sdk-java/1.12")])?;
    let response = RawConnection::open(&cluster, &head).await?.read_head().await?;
    for name in ["Content-Length", "Date", "ETag", "Last-Modified", "x-amz-meta-show"] {
        assert!(response.contains(&format!("\r\n{name}: ")), "{response}");
    }
    Ok(())
}

#[tokio::test]
async fn refusal_that_replaces_continue_closes_the_connection_of_an_empty_body() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let headers = [("content-length", "0"), ("expect", "100-continue")];
    let head = sign_head(&cluster, "PUT /absent/object", &headers)?;
    let response =
        RawConnection::open(&cluster, &head).await?.expect_response("NoSuchBucket").await?;
    assert!(response.contains("connection: close"), "{response}");
    Ok(())
}
