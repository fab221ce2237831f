//! Requests that arrive again, or after later ones.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Content, Method, PayloadMode, Request};

use super::access::add_render_key;
use super::privileges::build_copy;
use super::{build_request, get_code, start_small_cluster};
use crate::{BUCKET, KIB};

pub(super) const INVOCATION_HEADER: &str = "amz-sdk-invocation-id";
pub(super) const SDK_AGENT: &str = "Botocore/1.45";
/// Of an inline object and of a sharded one.
const OBJECT_SIZES: [u64; 2] = [100, 300 * KIB];

pub(crate) trait RequestExt {
    /// Makes the request an attempt of the call `id`, from an SDK whose ids are random.
    fn with_sdk_invocation(self, id: impl ToString) -> Self;
}

impl RequestExt for Request {
    fn with_sdk_invocation(self, id: impl ToString) -> Self {
        self.with_header(INVOCATION_HEADER, id).with_header("user-agent", SDK_AGENT)
    }
}

fn build_put(key: &str, content: Content) -> Request {
    build_request(Method::PUT, key).with_body(content)
}

#[tokio::test]
async fn repeated_invocation_gets_its_answer_and_undoes_no_later_write() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let deletion_list = "<Delete><Object><Key>object</Key></Object></Delete>";
    let requests = [
        build_put("object", Content::new(1, OBJECT_SIZES[0])),
        build_put("object", Content::new(1, OBJECT_SIZES[1])),
        build_put("object", Content::new(1, KIB)).with_header("if-none-match", "*"),
        build_request(Method::PUT, "object").with_header("x-amz-copy-source", "masters/source"),
        build_request(Method::DELETE, "object"),
        build_request(Method::POST, "").with_query("delete", "").with_body(deletion_list),
    ];
    for (index, request) in requests.into_iter().enumerate() {
        let request = request.with_sdk_invocation(index);
        client.put_object(BUCKET, "source", "source").await?;
        client.delete_object(BUCKET, "object").await?;
        let original = cluster.create_node_client(0).send(&request).await?;
        let later = Content::new(100 + index as u64, KIB);
        client.put_object(BUCKET, "object", later).await?;
        client.delete_object(BUCKET, "source").await?;

        let repeat = cluster.create_node_client(1).send(&request).await?;
        assert_eq!(repeat.get_header("etag"), original.get_header("etag"), "{request:?}");
        assert_eq!((repeat.status, repeat.body), (original.status, original.body));
        client.verify_object(BUCKET, "object", later).await?;
    }
    Ok(())
}

#[tokio::test]
async fn reused_invocation_id_never_drops_a_request_silently() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    for size in OBJECT_SIZES {
        let put = |seed| {
            build_put("object", Content::new(seed, size)).with_header(INVOCATION_HEADER, size)
        };
        client.send(&put(1)).await?;
        assert_eq!(get_code(client.send(&put(2)).await), "InvalidRequest");
        client.verify_object(BUCKET, "object", Content::new(1, size)).await?;

        let delete = build_request(Method::DELETE, "object").with_header(INVOCATION_HEADER, size);
        client.send(&delete).await?;
        assert_eq!(get_code(client.get_object(BUCKET, "object").await), "NoSuchKey");
    }
    Ok(())
}

fn add_attempt(request: Request, number: u32, signed_at: SystemTime) -> Request {
    request
        .with_header(INVOCATION_HEADER, "id")
        .with_header("amz-sdk-request", format!("attempt={number}"))
        .with_signing_time(signed_at)
}

/// The SDKs whose ids repeat after a fork, a proxy's own name, and a removed header.
const AGENTS_WITHOUT_UNIQUE_IDS: [&str; 4] =
    ["aws-sdk-cpp/1.11", "aws-sdk-rust/1.3", "Go-http-client/1.1", ""];

#[tokio::test]
async fn resent_request_is_never_applied_twice() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.put_object(BUCKET, "source", "source").await?;
    let agents = AGENTS_WITHOUT_UNIQUE_IDS.map(|agent| (agent, "InternalError"));
    let agents = agents.into_iter().chain([("aiobotocore/3.12.0 botocore/1.45.11", "OK")]);
    for (agent_index, (agent, expected_after_change)) in agents.enumerate() {
        for request_index in 0..4 {
            let key = &format!("object-{agent_index}-{request_index}");
            let request = match request_index {
                0 => build_put(key, Content::new(1, OBJECT_SIZES[0])),
                1 => build_put(key, Content::new(1, OBJECT_SIZES[1])),
                2 => build_copy("source", key),
                _ => build_request(Method::DELETE, key),
            };
            let request =
                add_attempt(request, 1, SystemTime::now()).with_header("user-agent", agent);
            let (original, repeat) = (client.send(&request).await?, client.send(&request).await?);
            let version = original.get_header("x-amz-version-id");
            assert_eq!(repeat.get_header("x-amz-version-id"), version, "{request:?}");

            let master = Content::new(2, KIB);
            client.put_object(BUCKET, key, master).await?;
            assert_eq!(get_code(client.send(&request).await), expected_after_change, "{request:?}");
            client.verify_object(BUCKET, key, master).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn first_attempts_that_share_an_id_and_a_signature_are_applied_once_for_each_body()
-> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    for (index, agent) in AGENTS_WITHOUT_UNIQUE_IDS.into_iter().enumerate() {
        for size in OBJECT_SIZES {
            let (key, now) = (&format!("object-{index}-{size}"), SystemTime::now());
            let build_call = |seed| {
                let put = build_put(key, Content::new(seed, size)).with_header("user-agent", agent);
                add_attempt(put, 1, now).with_payload_mode(PayloadMode::Unsigned)
            };
            for seed in [1, 2, 3] {
                client.send(&build_call(seed)).await?;
                client.verify_object(BUCKET, key, Content::new(seed, size)).await?;
            }
            assert_eq!(get_code(client.send(&build_call(1)).await), "InternalError");
            client.verify_object(BUCKET, key, Content::new(3, size)).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn forked_call_of_a_later_second_is_applied() -> Result<()> {
    let ((_cluster, client), now) = (start_small_cluster(&[]).await?, SystemTime::now());
    for (key, agent) in [("cpp", "aws-sdk-cpp/1.11"), ("rust", "aws-sdk-rust/1.3")] {
        for second in [10, 11] {
            client.put_object(BUCKET, key, "content").await?;
            let delete = build_request(Method::DELETE, key).with_header("user-agent", agent);
            client.send(&add_attempt(delete, 1, now + Duration::from_secs(second))).await?;
            assert_eq!(get_code(client.get_object(BUCKET, key).await), "NoSuchKey");
        }
    }
    Ok(())
}

#[tokio::test]
async fn ambiguous_request_gets_no_answer_that_is_wrong_for_a_new_call() -> Result<()> {
    let ((_cluster, client), now) = (start_small_cluster(&[]).await?, SystemTime::now());
    let send_call = async |request| get_code(client.send(&add_attempt(request, 1, now)).await);
    let build_lock = |key, seed| build_put(key, Content::new(seed, KIB));
    let acquire_lock = |key, seed| build_lock(key, seed).with_header("if-none-match", "*");

    assert_eq!(send_call(acquire_lock("lock", 1)).await, "OK");
    assert_eq!(send_call(acquire_lock("lock", 1)).await, "InternalError");
    assert_eq!(send_call(acquire_lock("lock", 2)).await, "PreconditionFailed");
    assert_eq!(send_call(acquire_lock("lock", 3)).await, "PreconditionFailed");
    assert_eq!(send_call(build_lock("lock", 3)).await, "InternalError");
    client.verify_object(BUCKET, "lock", Content::new(1, KIB)).await?;

    for (take, expected) in [(1, "OK"), (1, "OK"), (2, "InternalError")] {
        let put = build_lock("object", 1).with_header("x-amz-meta-take", take);
        assert_eq!(send_call(put).await, expected);
    }

    for (seed, expected) in [(1, "OK"), (2, "InternalError")] {
        client.put_object(BUCKET, "source", Content::new(seed, KIB)).await?;
        assert_eq!(send_call(build_copy("source", "copy")).await, expected);
    }
    client.delete_object(BUCKET, "source").await?;
    assert_eq!(send_call(build_copy("source", "copy")).await, "InternalError");
    client.verify_object(BUCKET, "copy", Content::new(1, KIB)).await?;
    Ok(())
}

#[tokio::test]
async fn ambiguous_put_succeeds_after_another_write_only_if_that_is_identical() -> Result<()> {
    let ((_cluster, client), now) = (start_small_cluster(&[]).await?, SystemTime::now());
    let send_call = async |request| get_code(client.send(&add_attempt(request, 1, now)).await);
    for size in [0, 100, 300 * KIB] {
        let (key, content) = (&format!("object-{size}"), Content::new(1, size));
        let put = || build_put(key, content).with_signing_time(now);
        assert_eq!(send_call(put()).await, "OK");
        client.send(&put()).await?;
        assert_eq!(send_call(put()).await, "OK");
        assert_eq!(send_call(put().with_header("if-none-match", "*")).await, "InternalError");
        assert_eq!(send_call(put().with_header("x-amz-meta-take", 2)).await, "InternalError");

        client.send(&put().with_header("x-amz-meta-take", 2)).await?;
        assert_eq!(send_call(put()).await, "InternalError");
        client.send(&build_request(Method::DELETE, key).with_signing_time(now)).await?;
        assert_eq!(send_call(put()).await, "InternalError");
        assert_eq!(get_code(client.get_object(BUCKET, key).await), "NoSuchKey");
    }

    // With versioning, a new call would add a version.
    let put = || build_put("versioned", Content::new(1, KIB)).with_signing_time(now);
    assert_eq!(send_call(put()).await, "OK");
    client.send(&put()).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    assert_eq!(send_call(put()).await, "InternalError");
    Ok(())
}

#[tokio::test]
async fn delayed_deletion_undoes_no_ambiguous_put_that_has_succeeded() -> Result<()> {
    let ((_cluster, client), now) = (start_small_cluster(&[]).await?, SystemTime::now());
    let [first, deleted, last] = [300, 200, 100].map(|age| now - Duration::from_secs(age));
    let content = Content::new(1, KIB);
    for signed_at in [first, last] {
        client.send(&add_attempt(build_put("object", content), 1, signed_at)).await?;
    }
    let deletion = build_request(Method::DELETE, "object").with_signing_time(deleted);
    assert_eq!(client.send_once(&deletion).await?.status, 503);
    Ok(client.verify_object(BUCKET, "object", content).await?)
}

#[tokio::test]
async fn earlier_and_later_attempts_change_nothing_after_many_other_calls() -> Result<()> {
    let ((_cluster, client), now) = (start_small_cluster(&[]).await?, SystemTime::now());
    let [first, later] = [1, 2].map(|seed| Content::new(seed, KIB));
    let put = build_put("object", first).with_header("user-agent", SDK_AGENT);
    client.send(&add_attempt(put.clone(), 2, now)).await?;
    for id in 0..150 {
        client.send(&build_put("object", later).with_header(INVOCATION_HEADER, id)).await?;
    }
    for (number, signed_at) in [(1, now - Duration::from_secs(1)), (3, now)] {
        client.send(&add_attempt(put.clone(), number, signed_at)).await?;
        client.verify_object(BUCKET, "object", later).await?;
    }
    Ok(())
}

#[tokio::test]
async fn upload_only_key_can_repeat_a_put_but_change_nothing() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_render_key(&cluster).await?;
    for size in OBJECT_SIZES {
        let (key, content) = (&format!("object-{size}"), Content::new(1, size));
        let put = || build_put(key, content);
        render.send(&put().with_sdk_invocation("first")).await?;
        for (request, expected) in [
            (put().with_sdk_invocation("first"), "OK"),
            (put().with_sdk_invocation("second"), "OK"),
            (put(), "OK"),
            (put().with_header("if-none-match", "*"), "PreconditionFailed"),
            (put().with_header("x-amz-meta-take", "2"), "AccessDenied"),
            (build_put(key, Content::new(2, size)), "AccessDenied"),
        ] {
            assert_eq!(get_code(render.send(&request).await), expected, "{request:?}");
        }
        admin.verify_object(BUCKET, key, content).await?;
    }
    Ok(())
}

#[tokio::test]
async fn repeated_complete_verifies_its_listed_checksums() -> Result<()> {
    const CRC32: &str = "y/Q5Jg==";
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    let part = upload.build_request(Method::PUT).with_query("partNumber", 1).with_body("123456789");
    let response = client.send(&part.with_header("x-amz-checksum-crc32", CRC32)).await?;
    let etag = response.get_header("etag").unwrap();
    let complete = async |algorithm: &str, value: &str| {
        let document = format!(
            "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag>\
             <Checksum{algorithm}>{value}</Checksum{algorithm}></Part></CompleteMultipartUpload>"
        );
        get_code(client.send(&upload.build_request(Method::POST).with_body(document)).await)
    };
    for _ in ["open", "published"] {
        assert_eq!(complete("SHA512", CRC32).await, "InvalidRequest");
        assert_eq!(complete("CRC32", "AAAAAA==").await, "InvalidPart");
        assert_eq!(complete("CRC32", CRC32).await, "OK");
        assert_eq!(complete("CRC32", "").await, "OK");
    }
    Ok(())
}

#[tokio::test]
async fn repeated_release_of_a_legal_hold_does_not_undo_a_later_hold() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let noncurrent = client.put_version(BUCKET, "object", "noncurrent").await?;
    let current = client.put_version(BUCKET, "object", "current").await?;
    for id in [noncurrent, current] {
        let release = build_request(Method::PUT, "object")
            .with_query("legal-hold", "")
            .with_query("versionId", &id)
            .with_sdk_invocation(&id)
            .with_body("<LegalHold><Status>OFF</Status></LegalHold>");
        client.send(&release).await?;
        client.set_legal_hold(BUCKET, "object", &id, true).await?;
        assert_eq!(client.send(&release).await?.get_header("x-amz-version-id"), Some(&*id));
        assert_eq!(get_code(client.delete_version(BUCKET, "object", &id).await), "AccessDenied");
    }
    Ok(())
}

#[tokio::test]
async fn refused_release_of_a_legal_hold_is_not_applied_by_a_later_attempt() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    client.add_delete_marker(BUCKET, "deleted").await?;
    for key in ["absent", "deleted"] {
        let release = build_request(Method::PUT, key)
            .with_query("legal-hold", "")
            .with_sdk_invocation(key)
            .with_body("<LegalHold><Status>OFF</Status></LegalHold>");
        let refusal = client.send(&release).await.unwrap_err();
        let id = client.put_version(BUCKET, key, "held").await?;
        client.set_legal_hold(BUCKET, key, &id, true).await?;
        assert_eq!(get_code(client.send(&release).await), refusal.get_code(), "{key}");
        assert_eq!(get_code(client.delete_version(BUCKET, key, &id).await), "AccessDenied");
    }
    Ok(())
}

#[tokio::test]
async fn copy_that_its_source_has_refused_is_not_applied_by_a_delayed_attempt() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let later = Content::new(1, KIB);
    client.put_object(BUCKET, "changed", "first").await?;
    let etag = client.put_object(BUCKET, "template", "second").await?;
    for (index, (copy, expected)) in [
        (build_copy("absent", "target"), "NoSuchKey"),
        (
            build_copy("changed", "target").with_header("x-amz-copy-source-if-match", etag),
            "PreconditionFailed",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let copy = copy.with_sdk_invocation(index);
        let build_attempt = |text| copy.clone().with_header("amz-sdk-request", text);
        let delayed = build_attempt("attempt=1").with_signing_time(SystemTime::now());
        assert_eq!(get_code(client.send(&build_attempt("attempt=2")).await), expected);
        client.put_object(BUCKET, ["absent", "changed"][index], "second").await?;
        client.put_object(BUCKET, "target", later).await?;
        assert_eq!(get_code(client.send(&delayed).await), expected);
        client.verify_object(BUCKET, "target", later).await?;
    }
    Ok(())
}

#[tokio::test]
async fn retry_with_the_number_of_the_first_attempt_undoes_no_later_write() -> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let [draft, master] = [1, 2].map(|seed| Content::new(seed, KIB));
    let crt_agent = "aws-cli/2.36.47 CRTS3NativeClient/0.1.x";
    for (key, agent, expected) in [("a", crt_agent, "OK"), ("b", "proxy/1.0", "InternalError")] {
        for request in [build_put(key, draft), build_request(Method::DELETE, key)] {
            let request = request.with_header("user-agent", agent);
            client.send(&add_attempt(request.clone(), 1, SystemTime::now())).await?;
            client.put_object(BUCKET, key, master).await?;
            let retry = add_attempt(request, 1, SystemTime::now() + Duration::from_secs(1));
            assert_eq!(get_code(client.send(&retry).await), expected);
            client.verify_object(BUCKET, key, master).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn reused_id_of_an_unknown_client_gets_its_answer_only_while_nothing_has_changed()
-> Result<()> {
    let (_cluster, client) = start_small_cluster(&[]).await?;
    let [first, later] = [1, 2].map(|seed| Content::new(seed, KIB));
    for request in [build_put("object", first), build_request(Method::DELETE, "object")] {
        let build_attempt = |number| add_attempt(request.clone(), number, SystemTime::now());
        client.send(&build_attempt(1)).await?;
        client.send(&build_attempt(2)).await?;
        client.put_object(BUCKET, "object", later).await?;
        for repeat in [build_attempt(2), request.clone().with_header(INVOCATION_HEADER, "id")] {
            assert_eq!(get_code(client.send(&repeat).await), "InternalError");
        }
        client.verify_object(BUCKET, "object", later).await?;
    }

    client.delete_object(BUCKET, "object").await?;
    let deletion = build_request(Method::DELETE, "").with_header(INVOCATION_HEADER, "id");
    client.send(&deletion).await?;
    client.send(&deletion).await?;
    client.create_bucket(BUCKET).await?;
    assert_eq!(get_code(client.send(&deletion).await), "InternalError");
    Ok(())
}
