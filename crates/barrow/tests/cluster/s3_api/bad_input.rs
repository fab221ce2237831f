//! Bad input gets S3's error code, publishes nothing and changes no acknowledged data.

use anyhow::Result;
use barrow_client::{BodyFault, Content, Method, Part, PayloadMode, Request};

use super::wire::{RawConnection, sign_head};
use super::{build_request, get_code, start_small_cluster};
use crate::{BUCKET, KIB, MIB};

#[tokio::test]
async fn damaged_body_changes_neither_a_part_nor_an_object() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let original = Content::new(1, 300 * KIB);
    client.put_object(BUCKET, "object", original).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = client.upload_part(&upload, 1, original).await?;

    for size in [100, MIB] {
        let content = Content::new(2, size);
        let put = build_request(Method::PUT, "object").with_body(content);
        for request in [put, client.build_part_request(&upload, 1, content)] {
            let request = request.with_payload_mode(PayloadMode::Unsigned);
            for (name, value, expected) in [
                ("content-md5", "1B2M2Y8AsgTpgAmY7PhCfg==", "BadDigest"),
                ("content-md5", "short", "InvalidDigest"),
                ("x-amz-content-sha256", &"0".repeat(64), "XAmzContentSHA256Mismatch"),
                ("x-amz-checksum-crc32", "AAAAAA==", "BadDigest"),
                ("x-amz-checksum-crc32c", "AAAAAA==", "BadDigest"),
                ("x-amz-checksum-crc64nvme", "AAAAAAAAAAA=", "BadDigest"),
                ("x-amz-checksum-sha1", &("A".repeat(27) + "="), "BadDigest"),
                ("x-amz-checksum-sha256", &("A".repeat(43) + "="), "BadDigest"),
                ("x-amz-checksum-unknown", "AAAAAA==", "InvalidRequest"),
            ] {
                let result = client.send(&request.clone().with_header(name, value)).await;
                assert_eq!(get_code(result), expected, "{name} with {size} bytes");
            }
            for mode in PayloadMode::ALL {
                let fault = BodyFault::Disconnect { offset: size / 2 };
                let truncated = request.clone().with_payload_mode(mode).with_body_fault(fault);
                assert_eq!(get_code(client.send_once(&truncated).await), "Transport");
            }
        }
    }
    client.complete_upload(&upload, &[part]).await?;
    client.verify_object(BUCKET, "master", original).await?;
    Ok(client.verify_object(BUCKET, "object", original).await?)
}

#[tokio::test]
async fn only_an_intact_chunked_body_is_published() -> Result<()> {
    const UNSIGNED: &str = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
    const SIGNED: &str = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
    const BODY: &str = "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n";
    let (cluster, client) = start_small_cluster(&[]).await?;
    for (mode, decoded_length, body, expected) in [
        (UNSIGNED, "3", "3\r\nabc\r\n", "IncompleteBody"),
        (UNSIGNED, "2", BODY, "IncompleteBody"),
        (UNSIGNED, "4", BODY, "IncompleteBody"),
        (UNSIGNED, "4000000", BODY, "IncompleteBody"),
        (UNSIGNED, "5368709121", BODY, "EntityTooLarge"),
        (UNSIGNED, "3", "3\r\nabc\r\n0\r\n\r\n", "MalformedTrailerError"),
        (UNSIGNED, "3", &BODY.replace("abc", "abd"), "BadDigest"),
        ("UNSIGNED-PAYLOAD", "3", BODY, "IncompleteBody"),
        (SIGNED, "3", BODY, "SignatureDoesNotMatch"),
        (UNSIGNED, "3", BODY, "200 OK"),
    ] {
        assert_eq!(get_code(client.get_object(BUCKET, "object").await), "NoSuchKey");
        let headers = [
            ("content-length", &*body.len().to_string()),
            ("x-amz-content-sha256", mode),
            ("x-amz-decoded-content-length", decoded_length),
            ("x-amz-trailer", "x-amz-checksum-crc32"),
        ];
        let text = sign_head(&cluster, "PUT /masters/object", &headers)? + body;
        RawConnection::open(&cluster, &text).await?.expect_response(expected).await?;
    }
    let head = sign_head(&cluster, "PUT /masters/object", &[])?;
    RawConnection::open(&cluster, &head).await?.expect_response("MissingContentLength").await?;
    assert_eq!(client.get_object(BUCKET, "object").await?, "abc");
    Ok(())
}

#[tokio::test]
async fn bad_part_list_leaves_the_upload_open() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let content = Content::new(1, 2 * KIB + 10);
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = client.upload_parts(&upload, content, KIB, 3).await?;
    let extra_part = client.upload_part(&upload, 10_000, "tail").await?;
    let first = || parts[0].clone();

    for (list, expected) in [
        (vec![], "MalformedXML"),
        (vec![parts[1].clone(), first()], "InvalidPartOrder"),
        (vec![Part { number: 2, ..first() }], "InvalidPart"),
        (vec![Part { number: 4, ..first() }], "InvalidPart"),
        (vec![Part { number: 70_000, ..first() }], "InvalidPart"),
        (vec![Part { etag: "text".into(), ..first() }], "InvalidPart"),
        (vec![parts[2].clone(), extra_part], "EntityTooSmall"),
    ] {
        assert_eq!(get_code(client.complete_upload(&upload, &list).await), expected, "{list:?}");
    }
    for (document, expected) in [
        ("<CompleteMultipartUpload><Part>".to_owned(), "MalformedXML"),
        ("<a>".repeat(1_000_000), "MalformedXML"),
        (" ".repeat(5 << 20), "MaxMessageLengthExceeded"),
    ] {
        let request = upload.build_request(Method::POST).with_body(document);
        assert_eq!(get_code(client.send(&request).await), expected);
    }
    for number in [0, 10_001] {
        assert_eq!(get_code(client.upload_part(&upload, number, "").await), "InvalidArgument");
    }
    assert_eq!(get_code(client.get_object(BUCKET, "master").await), "NoSuchKey");
    client.complete_upload(&upload, &parts).await?;
    Ok(client.verify_object(BUCKET, "master", content).await?)
}

#[tokio::test]
async fn unsupported_feature_is_refused_and_not_ignored() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.put_object(BUCKET, "object", "original").await?;
    let put = || build_request(Method::PUT, "object").with_body("replacement");
    let delete = || build_request(Method::DELETE, "object");
    let create_upload = || build_request(Method::POST, "object").with_query("uploads", "");
    let copy =
        build_request(Method::PUT, "copy").with_header("x-amz-copy-source", "masters/object");
    let directory_bucket = "<CreateBucketConfiguration><Bucket/></CreateBucketConfiguration>";
    for (request, expected) in [
        (put().with_header("x-amz-server-side-encryption", "AES256"), "NotImplemented"),
        (put().with_header("x-amz-server-side-encryption-customer-key", "a"), "NotImplemented"),
        (put().with_query("x-amz-server-side-encryption", "AES256"), "NotImplemented"),
        (put().with_header("x-amz-object-lock-mode", "COMPLIANCE"), "InvalidArgument"),
        (put().with_header("x-amz-object-lock-legal-hold", "ON"), "InvalidRequest"),
        (delete().with_header("x-amz-object-lock-legal-hold", "ON"), "NotImplemented"),
        (put().with_header("x-amz-write-offset-bytes", 8), "NotImplemented"),
        (put().with_header("content-range", "bytes 8-18/19"), "NotImplemented"),
        (put().with_header("x-amz-acl", "public-read"), "AccessControlListNotSupported"),
        (put().with_header("x-amz-storage-class", "GLACIER"), "InvalidStorageClass"),
        (put().with_header("x-amz-meta-notes", "a".repeat(2048)), "MetadataTooLarge"),
        (put().with_query("retention", ""), "MalformedXML"),
        (put().with_query("renameObject", ""), "NotImplemented"),
        (put().with_query("partNumber", 1), "MethodNotAllowed"),
        (put().with_query("partNumber", 1).with_query("uploadId", ""), "NoSuchUpload"),
        (delete().with_query("uploadId", ""), "NoSuchUpload"),
        (delete().with_query("versionId", 7), "InvalidArgument"),
        (delete().with_query("tagging", "").with_header("if-match", "other"), "NotImplemented"),
        (create_upload().with_header("if-none-match", "*"), "NotImplemented"),
        (create_upload().with_header("if-match", "other"), "NotImplemented"),
        (copy.with_header("x-amz-copy-source-range", "bytes=0-1"), "NotImplemented"),
        (build_request(Method::PUT, "").with_body(directory_bucket), "NotImplemented"),
        (build_request(Method::PUT, "").with_query("website", ""), "NotImplemented"),
        (build_request(Method::PUT, "").with_query("policy", ""), "NotImplemented"),
        (build_request(Method::POST, "").with_body("form"), "NotImplemented"),
    ] {
        assert_eq!(get_code(client.send(&request).await), expected, "{request:?}");
    }
    assert_eq!(client.get_object(BUCKET, "object").await?, "original");
    Ok(())
}

#[tokio::test]
async fn bucket_name_with_a_version_id_does_not_exist() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let id = client.put_version(BUCKET, "object", Content::new(1, 100 * KIB)).await?;
    client.put_version(BUCKET, "object", "newer").await?;
    let listing = Request::for_object(Method::GET, &format!("{BUCKET}?{id}"), "");
    assert_eq!(get_code(client.send(&listing).await), "NoSuchBucket");
    Ok(())
}

#[tokio::test]
async fn error_and_log_line_quote_only_the_ends_of_a_long_value() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let (upload, client) =
        (client.create_upload(BUCKET, "master").await?, cluster.create_node_client(0));
    let number = "€".repeat(300_000);
    let document = format!(
        "<CompleteMultipartUpload><Part><PartNumber>{number}</PartNumber><ETag>0</ETag></Part>\
         </CompleteMultipartUpload>"
    );
    let request = build_request(Method::POST, "master").with_query("uploadId", &upload.id);
    let error = client.send(&request.with_body(document)).await.err().unwrap();
    assert_eq!(error.get_code(), "MalformedXML");
    assert!(error.to_string().len() < 5000);
    assert_eq!(get_code(client.get_object(BUCKET, &"k".repeat(15_000)).await), "KeyTooLongError");
    cluster.stop_node(0).await?;
    assert!(cluster.nodes[0].read_log()?.lines().all(|line| line.len() < 10_000));
    Ok(())
}
