//! PutObjects that equal the current object, from an access key without the `overwrite` right.

use anyhow::Result;
use barrow_client::{Content, Method, PayloadMode};
use futures::future::try_join_all;

use super::access::{add_key_with_rights, add_render_key};
use super::{build_request, get_code, start_small_cluster};
use crate::lost_objects::lose_set;
use crate::{BUCKET, KIB, start_cluster};

/// Of an inline object and of a sharded one.
const OBJECT_SIZES: [u64; 2] = [100, 300 * KIB];

#[tokio::test]
async fn identical_put_is_a_new_version_with_the_default_retention() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_render_key(&cluster).await?;
    for size in OBJECT_SIZES {
        render.put_object(BUCKET, &size.to_string(), Content::new(1, size)).await?;
    }
    admin.set_versioning(BUCKET, "Enabled").await?;
    let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
                <DefaultRetention><Mode>COMPLIANCE</Mode><Years>7</Years></DefaultRetention>\
                </Rule></ObjectLockConfiguration>";
    admin.configure_bucket(BUCKET, "object-lock", lock).await?;
    for size in OBJECT_SIZES {
        let (key, content) = (&size.to_string(), Content::new(1, size));
        let ids = try_join_all((0..3).map(|_| render.put_version(BUCKET, key, content))).await?;
        assert!(ids[0] != ids[1] && ids[1] != ids[2] && ids[0] != ids[2], "{ids:?}");
        admin.delete_version(BUCKET, key, "null").await?;
        for id in &ids {
            assert_eq!(get_code(admin.delete_version(BUCKET, key, id).await), "AccessDenied");
            admin.verify_version(BUCKET, key, id, content).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn identical_put_of_a_lost_object_is_not_acknowledged() -> Result<()> {
    let (cluster, _admin) = start_cluster().await?;
    let (render, content) = (add_render_key(&cluster).await?, Content::new(1, 300 * KIB));
    render.put_object(BUCKET, "master", content).await?;
    cluster.wait_until_healthy().await?;
    lose_set(&cluster).await?;
    let code = get_code(render.put_object(BUCKET, "master", content).await);
    // The proof of the loss has a timeout.
    assert!(["AccessDenied", "ServiceUnavailable"].contains(&&*code), "{code}");
    Ok(())
}

#[tokio::test]
async fn other_bytes_with_an_equal_md5_are_refused() -> Result<()> {
    let (cluster, admin) = start_small_cluster(&[]).await?;
    let render = add_render_key(&cluster).await?;
    for size in OBJECT_SIZES {
        // Marc Stevens's collision. After its MD5 padding, it holds with any common suffix.
        let [first, second] = ["A", "E"].map(|letter| {
            let tail = "cKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak";
            let text = format!("TEXTCOLLBYfGiJUETHQ4h{letter}{tail}");
            let padding = [&[0x80][..], &[0; 47], &(8 * text.len() as u64).to_le_bytes()].concat();
            [text.into_bytes(), padding, vec![0; size as usize]].concat()
        });
        let key = &size.to_string();
        let put = |body: &[u8]| build_request(Method::PUT, key).with_body(body.to_vec());
        let stored = render.send(&put(&first)).await?;
        assert_eq!(get_code(render.send(&put(&second)).await), "AccessDenied");
        assert_eq!(admin.send(&build_request(Method::GET, key)).await?.body, first);
        assert_eq!(admin.send(&put(&second)).await?.get_header("etag"), stored.get_header("etag"));
    }
    Ok(())
}

#[tokio::test]
async fn identical_put_with_a_failing_condition_is_refused() -> Result<()> {
    let (cluster, _) = start_small_cluster(&[]).await?;
    let writer = add_key_with_rights(&cluster, &["write", "read"]).await?;
    let etag = writer.put_object(BUCKET, "object", "content").await?;
    let put = build_request(Method::PUT, "object").with_body("content");
    assert_eq!(
        get_code(writer.send(&put.with_header("if-none-match", etag)).await),
        "AccessDenied"
    );
    Ok(())
}

#[tokio::test]
async fn identical_put_keeps_the_stored_checksum() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    let writer = add_key_with_rights(&cluster, &["write"]).await?;
    for size in OBJECT_SIZES {
        let (key, header) = (&size.to_string(), "x-amz-checksum-crc32");
        let put = build_request(Method::PUT, key).with_body(Content::new(1, size));
        let stored =
            client.send(&put.clone().with_payload_mode(PayloadMode::UnsignedTrailer)).await?;
        writer.send(&put.with_payload_mode(PayloadMode::Unsigned)).await?;
        let head = build_request(Method::HEAD, key).with_header("x-amz-checksum-mode", "ENABLED");
        let expected = stored.get_header(header).unwrap();
        assert_eq!(client.send(&head).await?.get_header(header), Some(expected));
    }
    Ok(())
}
