//! What a set with full disks accepts and refuses.

use anyhow::Result;
use barrow_client::{Client, Content, Method, Request};
use barrow_testkit::{Cluster, wait_until};
use futures::{StreamExt, TryStreamExt, stream};

use crate::corruption::flip_bit;
use crate::repair::{upload_master, verify_master, wait_for_status};
use crate::s3_api::revocation::{KEY_ID, add_key, create_key_client};
use crate::{BUCKET, KIB, MIB, configure_cluster, start_cluster, start_cluster_with};

const CAPACITY: u64 = 32 * MIB;
/// Of a disk of up to [`CAPACITY`].
pub const RESERVE_BYTES: u64 = 2 * MIB;
const INSUFFICIENT_STORAGE: Option<u16> = Some(507);

fn get_error_status<T>(result: barrow_client::Result<T>) -> Option<u16> {
    result.err()?.get_status().map(u16::from)
}

pub async fn limit_capacity(cluster: &Cluster, disk_count: usize, capacity: u64) -> Result<()> {
    for disk in &cluster.list_disks()[..disk_count] {
        cluster.set_fault(&disk.id, &format!("--capacity {capacity}")).await?;
    }
    wait_for_status(cluster, "the capacity applies", |status| {
        (0..disk_count).all(|index| status["nodes"][index]["disks"][0]["total_bytes"] == capacity)
    })
    .await?;
    // A gateway assumes for a second that disks with over 1 GiB free are not full.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    Ok(())
}

/// Stores objects, shrinks `disk_count` disks until they are just full, and returns the keys.
async fn fill_disks(cluster: &Cluster, client: &Client, disk_count: usize) -> Result<Vec<String>> {
    fill_disks_until(cluster, client, disk_count, RESERVE_BYTES - 64 * KIB).await
}

async fn fill_disks_until(
    cluster: &Cluster,
    client: &Client,
    disk_count: usize,
    free_bytes: u64,
) -> Result<Vec<String>> {
    let keys = ["filler0", "filler1"].map(String::from);
    for key in &keys {
        client.put_object(BUCKET, key, Content::new(1, 72 * MIB)).await?;
    }
    cluster.wait_until_healthy().await?;
    limit_capacity(cluster, disk_count, CAPACITY).await?;
    shrink_disks(cluster, disk_count, free_bytes).await?;
    Ok(keys.into())
}

/// Lowers the capacity of disks that already have one, until `free_bytes` remain.
async fn shrink_disks(cluster: &Cluster, disk_count: usize, free_bytes: u64) -> Result<()> {
    let mut capacities = Vec::new();
    let status = cluster.get_status().await?;
    for (index, disk) in cluster.list_disks()[..disk_count].iter().enumerate() {
        let [total_bytes, available_bytes] = ["total_bytes", "available_bytes"].map(|name| {
            let byte_count = status["nodes"][index]["disks"][0][name].as_u64();
            byte_count.expect("a serving disk reports its space")
        });
        let capacity = total_bytes - available_bytes + free_bytes;
        capacities.push(capacity);
        cluster.set_fault(&disk.id, &format!("--capacity {capacity}")).await?;
    }
    wait_for_status(cluster, "the disks are full", |status| {
        capacities.iter().enumerate().all(|(index, &capacity)| {
            let disk = &status["nodes"][index]["disks"][0];
            disk["is_full"] == true && disk["total_bytes"] == capacity
        })
    })
    .await
}

async fn delete_objects(client: &Client, keys: &[String]) -> Result<()> {
    for key in keys {
        client.delete_object(BUCKET, key).await?;
    }
    Ok(())
}

#[tokio::test]
async fn full_set_refuses_growth_but_reads_completes_aborts_and_deletes() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    let content = Content::new(2, 64 * KIB);
    let completed = client.create_upload(BUCKET, "completed").await?;
    let part = client.upload_part(&completed, 1, content).await?;
    let aborted = client.create_upload(BUCKET, "aborted").await?;
    let keys = fill_disks(&cluster, &client, 12).await?;

    let statuses = [
        get_error_status(client.put_object(BUCKET, "small", "inline").await),
        get_error_status(client.put_object(BUCKET, "master0", "inline").await),
        get_error_status(client.create_upload(BUCKET, "new").await),
    ];
    assert_eq!(statuses, [INSUFFICIENT_STORAGE; 3]);
    client.create_bucket("new").await?;

    // Each of these deletions leaves a register, until the reserve is low.
    let client = &client;
    let deletions = stream::iter(0..50_000)
        .map(|index| async move { client.delete_object(BUCKET, &format!("absent{index}")).await });
    let flood = deletions.buffer_unordered(32).try_collect::<()>().await;
    let error = flood.expect_err("the reserve must become low");
    assert_eq!(error.get_status().map(u16::from), INSUFFICIENT_STORAGE, "{error}");

    verify_master(client, 0).await?;
    client.complete_upload(&completed, &[part]).await?;
    client.verify_object(BUCKET, "completed", content).await?;
    client.abort_upload(&aborted).await?;
    delete_objects(client, &keys).await?;
    wait_until("uploads resume", || async { upload_master(client, 1).await.map(|()| true) }).await
}

#[tokio::test]
async fn full_disks_replace_their_discarded_shards() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    upload_master(&client, 0).await?;
    cluster.wait_until_healthy().await?;
    let disks = cluster.list_disks();
    let paths = Vec::from_iter(disks[..3].iter().flat_map(|disk| disk.find_files("shard")));
    let read_shards = || Vec::from_iter(paths.iter().map(|path| std::fs::read(path).ok()));
    let expected = read_shards();
    fill_disks(&cluster, &client, 12).await?;
    paths.iter().try_for_each(|path| flip_bit(path, 0))?;
    cluster.try_command(&["admin", "scrub"]).await?;
    wait_until("every shard is intact", || async { Ok(read_shards() == expected) }).await?;
    wait_for_status(&cluster, "each object has 12 holders", |status| {
        status["objects_by_live_holders"][12] == 3
    })
    .await
}

#[tokio::test]
async fn full_disk_deletes_the_markers_of_a_published_upload() -> Result<()> {
    let builder = configure_cluster().with_setting("garbage.sweep_interval", "1s");
    let (cluster, client) = start_cluster_with(builder).await?;
    fill_disks(&cluster, &client, 1).await?;
    let (disk, content) = (cluster.list_disks()[0], Content::new(1, 640 * KIB));
    let upload = client.create_upload(BUCKET, "master").await?;
    let parts = client.upload_parts(&upload, content, 64 * KIB, 4).await?;
    let has_markers = || !disk.find_files("marker").is_empty();
    wait_until("the full disk has markers", || async { Ok(has_markers()) }).await?;
    client.complete_upload(&upload, &parts).await?;
    wait_until("the full disk has no marker", || async { Ok(!has_markers()) }).await
}

#[tokio::test]
async fn set_with_two_full_disks_takes_no_new_upload() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    limit_capacity(&cluster, 2, CAPACITY).await?;
    // This object starts with space on every disk, but its shards exceed the small ones.
    let put = client.put_object(BUCKET, "large", Content::new(1, 8 * CAPACITY)).await;
    assert_eq!(get_error_status(put), INSUFFICIENT_STORAGE);

    limit_capacity(&cluster, 2, KIB).await?;
    for index in 0..12 {
        let client = cluster.create_node_client(index);
        let put = client.put_object(BUCKET, "new", Content::new(1, MIB)).await;
        assert_eq!(get_error_status(put), INSUFFICIENT_STORAGE);
        let creation = client.create_upload(BUCKET, "new").await;
        assert_eq!(get_error_status(creation), INSUFFICIENT_STORAGE);
    }
    Ok(())
}

#[tokio::test]
async fn single_full_disk_survives_small_objects_and_recovers_after_deletions() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    let keys = fill_disks(&cluster, &client, 1).await?;
    upload_master(&client, 0).await?;

    // Together these are several times the size of the reserve.
    let client = &client;
    let puts = stream::iter(0..600).map(|index| async move {
        client.put_object(BUCKET, &format!("small{index}"), Content::new(index, 12_000)).await
    });
    puts.buffer_unordered(8).try_for_each(|_| async { Ok(()) }).await?;
    assert_eq!(cluster.get_status().await?["nodes"][0]["disks"][0]["state"], "serving");

    delete_objects(client, &keys).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test]
async fn set_without_a_reserve_deletes_the_versions_above_inline_ones() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    // Together the inline objects exceed what the registers may grow by for other changes.
    let (content, mut markers) = (Content::new(1, 12 * KIB), Vec::new());
    for key in (0..16).map(|index| format!("small{index}")) {
        client.put_version(BUCKET, &key, content).await?;
        markers.push((client.add_delete_marker(BUCKET, &key).await?, key));
    }
    fill_disks_until(&cluster, &client, 12, RESERVE_BYTES / 8).await?;
    for (id, key) in &markers {
        client.delete_version(BUCKET, key, id).await?;
        client.verify_object(BUCKET, key, content).await?;
    }
    Ok(())
}

/// Leaves each disk an eighth of its reserve, and nothing of what its registers may still grow by.
async fn exhaust_register_growth(cluster: &Cluster, client: &Client) -> Result<()> {
    client.set_versioning(BUCKET, "Enabled").await?;
    let mut markers = Vec::new();
    for index in 0..40 {
        let (key, size) = (format!("small{index}"), if index < 24 { 12 * KIB } else { 1200 });
        client.put_object(BUCKET, &key, Content::new(index, size)).await?;
        markers.push((client.add_delete_marker(BUCKET, &key).await?, key));
    }
    let mut versions = Vec::new();
    for key in (0..12).map(|index| format!("unflushed{index}")) {
        versions.push((client.put_version(BUCKET, &key, Content::new(1, 1)).await?, key));
    }
    fill_disks_until(cluster, client, 12, RESERVE_BYTES / 8 * 5).await?;
    for (_, key) in &versions {
        client.add_delete_marker(BUCKET, key).await?;
    }
    shrink_disks(cluster, 12, RESERVE_BYTES / 8).await?;
    // Each hidden object returns to its key's record, and each unflushed version leaves an empty
    // register. No deletion frees a file, which would give the registers space again.
    for (id, key) in markers.iter().chain(&versions) {
        client.delete_version(BUCKET, key, id).await?;
    }
    Ok(())
}

#[tokio::test]
async fn delete_markers_of_small_objects_leave_the_space_that_deletions_need() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let small_id = client.put_version(BUCKET, "small", Content::new(1, 100)).await?;
    let master_id = client.put_version(BUCKET, "master", Content::new(2, 2 * MIB)).await?;
    fill_disks_until(cluster, client, 12, RESERVE_BYTES / 8).await?;
    let status = get_error_status(client.delete_object(BUCKET, "small").await);
    assert_eq!(status, INSUFFICIENT_STORAGE);
    client.add_delete_marker(BUCKET, "master").await?;
    client.delete_version(BUCKET, "small", &small_id).await?;
    client.delete_version(BUCKET, "master", &master_id).await?;
    Ok(())
}

/// Expires the objects below `prefix` after a day, and deletes them `noncurrent_days` later.
fn format_rule(prefix: &str, noncurrent_days: Option<u32>) -> String {
    let deletion = noncurrent_days.map_or(String::new(), |days| {
        format!(
            "<NoncurrentVersionExpiration><NoncurrentDays>{days}</NoncurrentDays>\
             </NoncurrentVersionExpiration>"
        )
    });
    format!(
        "<Rule><Status>Enabled</Status><Filter><Prefix>{prefix}</Prefix></Filter>\
         <Expiration><Days>1</Days></Expiration>{deletion}</Rule>"
    )
}

#[tokio::test]
async fn rules_free_space_with_a_bounded_number_of_delete_markers() -> Result<()> {
    const KEY_COUNT: usize = 3;
    let builder = configure_cluster().with_setting("garbage.lifecycle_day", "2s");
    let (cluster, client) = &start_cluster_with(builder).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let rules = [("hidden", None), ("retained", Some(10_000)), ("deleted", Some(1))];
    let put_versions = async |prefix: &str| {
        let puts = stream::iter(0..KEY_COUNT).map(|index| async move {
            let key = format!("{prefix}{index}");
            client.put_version(BUCKET, &key, Content::new(1, 100)).await.map(|id| (key, id))
        });
        puts.buffer_unordered(8).try_collect::<Vec<_>>().await
    };
    let (hidden, retained) = (put_versions("hidden").await?, put_versions("retained").await?);
    let deleted = put_versions("deleted").await?;
    fill_disks_until(cluster, client, 12, RESERVE_BYTES / 20).await?;
    let rules = rules.map(|(prefix, days)| format_rule(prefix, days)).concat();
    client.configure_bucket(BUCKET, "lifecycle", &format!("<C>{rules}</C>")).await?;

    for (key, id) in &deleted {
        let request = Request::for_object(Method::HEAD, BUCKET, key).with_query("versionId", id);
        wait_until("the rule deletes the version", || async {
            Ok(get_error_status(client.send(&request).await) == Some(404))
        })
        .await?;
    }
    // Below 1/16 of the reserve, only one version at a time may wait for each rule.
    for (versions, expected_counts) in [(hidden, 0..=0), (retained, 1..=KEY_COUNT - 1)] {
        let mut marker_count = 0;
        for (key, _) in &versions {
            let status = get_error_status(client.head_object(BUCKET, key).await);
            marker_count += usize::from(status == Some(404));
        }
        assert!(expected_counts.contains(&marker_count), "marker_count is {marker_count}");
    }
    Ok(())
}

#[tokio::test]
async fn logged_answers_leave_the_space_that_deletions_need() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    client.create_bucket("plain").await?;
    client.put_object("plain", "object", "content").await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    client.put_version(BUCKET, "small", Content::new(1, 100)).await?;
    let held_id = client.put_version(BUCKET, "held", Content::new(1, 100)).await?;
    client.set_legal_hold(BUCKET, "held", &held_id, true).await?;
    client.put_version(BUCKET, "master", Content::new(2, 2 * MIB)).await?;
    fill_disks_until(cluster, client, 12, RESERVE_BYTES / 8).await?;

    // Only the answer to a request with an invocation id is logged.
    let send_call = async |request: Request| {
        let request = request.with_header("amz-sdk-invocation-id", fastrand::u64(..).to_string());
        get_error_status(client.send(&request).await)
    };
    let set_hold = |key: &str, status: &str| {
        let body = format!("<LegalHold><Status>{status}</Status></LegalHold>");
        let request = Request::for_object(Method::PUT, BUCKET, key).with_query("legal-hold", "");
        send_call(request.with_body(body))
    };
    for expected in [None, INSUFFICIENT_STORAGE] {
        let deletion = Request::for_object(Method::DELETE, "plain", "object");
        assert_eq!(send_call(deletion).await, expected);
    }
    assert_eq!(set_hold("small", "ON").await, INSUFFICIENT_STORAGE);
    assert_eq!(set_hold("master", "ON").await, None);
    assert_eq!(set_hold("held", "OFF").await, None);
    for _ in 0..2 {
        let deletion = Request::for_object(Method::DELETE, BUCKET, "held");
        assert_eq!(send_call(deletion.with_query("versionId", &held_id)).await, None);
    }
    Ok(())
}

#[tokio::test]
async fn set_without_a_reserve_stores_large_lifecycle_rules() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    exhaust_register_growth(cluster, client).await?;
    let rules = ["a", "b"].map(|letter| {
        format!(
            "<Rule><Status>Enabled</Status><Filter><Prefix>{}</Prefix></Filter>\
             <Expiration><Days>1</Days></Expiration></Rule>",
            letter.repeat(1000)
        )
    });
    client.configure_bucket(BUCKET, "lifecycle", &format!("<C>{}</C>", rules.concat())).await?;
    Ok(())
}

#[tokio::test]
async fn set_without_a_reserve_revokes_a_key() -> Result<()> {
    let (cluster, client) = &start_cluster().await?;
    add_key(cluster).await?;
    exhaust_register_growth(cluster, client).await?;
    cluster.run_command(&["admin", "revoke-key", KEY_ID]).await?;
    let read = create_key_client(cluster, 0)?.list_objects(BUCKET, "").await;
    assert_eq!(get_error_status(read), Some(403));
    Ok(())
}

#[tokio::test]
async fn set_without_a_reserve_releases_and_deletes_held_inline_versions() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    let setting = "<C><ObjectLockEnabled>Enabled</ObjectLockEnabled></C>";
    client.configure_bucket(BUCKET, "object-lock", setting).await?;
    let set_hold = async |id: &str, status: &str| {
        let request = Request::for_object(Method::PUT, BUCKET, "small")
            .with_query("legal-hold", "")
            .with_query("versionId", id)
            .with_body(format!("<LegalHold><Status>{status}</Status></LegalHold>"));
        client.send(&request).await
    };
    let mut ids = Vec::new();
    for index in 0..32 {
        let id = client.put_version(BUCKET, "small", Content::new(index, 12 * KIB)).await?;
        set_hold(&id, "ON").await?;
        ids.push(id);
    }
    fill_disks_until(&cluster, &client, 12, RESERVE_BYTES / 8).await?;
    for id in &ids {
        set_hold(id, "OFF").await?;
        client.delete_version(BUCKET, "small", id).await?;
    }
    Ok(())
}

#[tokio::test]
async fn outage_beside_two_full_disks_is_not_reported_as_a_full_set() -> Result<()> {
    let builder = configure_cluster().with_setting("admission.queue_timeout", "5s");
    let (cluster, client) = start_cluster_with(builder).await?;
    let upload = client.create_upload(BUCKET, "master").await?;
    fill_disks_until(&cluster, &client, 1, RESERVE_BYTES / 8).await?;
    // The full disk has no space for the last of these registers.
    for index in 0..120 {
        let content = Content::new(index, if index < 30 { 10_000 } else { 1 });
        client.put_object(BUCKET, &format!("small{index}"), content).await?;
    }
    limit_capacity(&cluster, 2, KIB).await?;
    cluster.kill_nodes(9..12).await?;
    let client = cluster.create_node_client(2);
    let statuses = [
        get_error_status(client.upload_part(&upload, 1, Content::new(1, MIB)).await),
        get_error_status(client.get_object(BUCKET, "small119").await),
        get_error_status(client.delete_object(BUCKET, "small118").await),
    ];
    assert_eq!(statuses, [Some(503), None, Some(503)]);
    cluster.kill_node(8).await?;
    // The full disk counts in this read only if the commit was marked before the outage.
    match client.verify_object(BUCKET, "small119", Content::new(119, 1)).await {
        Ok(()) => {}
        result => assert_eq!(get_error_status(result), Some(503)),
    }
    Ok(())
}

#[tokio::test]
async fn put_objects_that_do_not_all_fit_leave_the_space_of_an_older_upload() -> Result<()> {
    let (cluster, client) = start_cluster().await?;
    limit_capacity(&cluster, 12, 16 * MIB).await?;
    cluster.set_fault("all", "--bandwidth 8MB").await?;
    let (upload, content) = (client.create_upload(BUCKET, "master").await?, Content::new(1, KIB));
    // Each disk has space for one of their shards of 9 MiB.
    let put_object = |key| client.put_object(BUCKET, key, Content::new(2, 72 * MIB));
    let send_parts = async {
        loop {
            if let Err(error) = client.upload_part(&upload, 1, content).await {
                return error;
            }
        }
    };
    let results = tokio::select! {
        results = futures::future::join_all(["a", "b"].map(put_object)) => results,
        error = send_parts => anyhow::bail!("a part of the older upload has failed: {error}"),
    };
    let mut statuses =
        Vec::from_iter(results.into_iter().map(|it| it.map_err(|it| it.get_status())));
    statuses.retain(Result::is_err);
    assert!(matches!(statuses[..], [Err(Some(status))] if status == 507), "{statuses:?}");
    Ok(())
}
