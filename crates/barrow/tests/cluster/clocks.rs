//! Wrong wall clocks cost only time. The nodes run under libfaketime.

mod first_counted_time;

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use barrow_client::{Client, Method, Request};
use barrow_testkit::{Cluster, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::lost_objects::reset_set_from;
use crate::reset_sources::{replace_other_disks, stop_survivors};
use crate::{BUCKET, configure_cluster, start_cluster_with};

pub const NODE_COUNT: usize = 3;

pub async fn start_cluster_with_clocks() -> Result<(Cluster, Client)> {
    start_nodes_with_clocks(NODE_COUNT).await
}

async fn start_nodes_with_clocks(node_count: usize) -> Result<(Cluster, Client)> {
    let builder = configure_cluster().with_nodes(node_count).with_disks_per_node(12 / node_count);
    let builder = builder.with_setting("garbage.sweep_interval", "1s");
    let (mut cluster, client) = start_cluster_with(builder).await?;
    cluster.kill_nodes(0..node_count).await?;
    install_clock_files(&mut cluster)?;
    cluster.start_nodes(0..node_count).await?;
    cluster.wait_until_healthy().await?;
    // To the set, that restart is an outage of unknown length.
    cluster.run_command(&["admin", "confirm-clock", &format_time(0).to_string()]).await?;
    Ok((cluster, client))
}

/// Makes the nodes follow [`set_clock_offset`] from their next start.
pub fn install_clock_files(cluster: &mut Cluster) -> Result<()> {
    for index in 0..cluster.nodes.len() {
        let path = cluster.get_directory().join(format!("clock{index}"));
        fs::write(&path, "+0")?;
        let prefix = [
            "env",
            "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_CACHE_DURATION=1",
            &format!("FAKETIME_TIMESTAMP_FILE={}", path.display()),
        ];
        cluster.nodes[index].command.splice(..0, prefix.map(str::to_owned));
    }
    Ok(())
}

/// Gives new versions a COMPLIANCE retention of 90 days.
pub async fn enable_default_retention(client: &Client) -> Result<()> {
    client.set_versioning(BUCKET, "Enabled").await?;
    let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
                <DefaultRetention><Mode>COMPLIANCE</Mode><Days>90</Days></DefaultRetention>\
                </Rule></ObjectLockConfiguration>";
    Ok(client.configure_bucket(BUCKET, "object-lock", lock).await?)
}

pub async fn assert_locked(client: &Client, version: &str) {
    let error = client.delete_version(BUCKET, "master", version).await.unwrap_err();
    assert!(error.to_string().contains("lock protects"), "{error}");
}

/// `offset` has a sign and a unit, as in `+2h`.
pub fn set_clock_offset(cluster: &Cluster, index: usize, offset: &str) -> Result<()> {
    let path = cluster.get_directory().join(format!("clock{index}"));
    fs::write(path.with_extension("new"), offset)?;
    Ok(fs::rename(path.with_extension("new"), path)?)
}

async fn wait_for_status_text(cluster: &Cluster, text: &str) -> Result<()> {
    wait_until(&format!("status says {text:?}"), || async {
        let output = cluster.try_command(&["admin", "status"]).await?;
        Ok(String::from_utf8(output.stdout)?.contains(text))
    })
    .await
}

fn assert_current_time(time: jiff::Timestamp) {
    assert!(time.duration_until(jiff::Timestamp::now()).as_mins().abs() < 15, "{time}");
}

#[tokio::test]
async fn node_with_a_wrong_clock_serves_valid_requests_and_leaves_the_rotation() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    let client = cluster.create_node_client(1);
    let is_in_rotation =
        || async { Ok(client.send(&Request::new(Method::GET, "/_barrow/health")).await.is_ok()) };
    for (offset, direction) in [("+2h", "ahead of"), ("-400d", "behind")] {
        set_clock_offset(&cluster, 1, offset)?;
        wait_for_status_text(&cluster, &format!("{direction} those of its peers")).await?;
        wait_for_status_text(&cluster, "node1: clock differs").await?;
        client.put_object(BUCKET, "master", offset).await?;
        let response = client.send(&Request::for_object(Method::GET, BUCKET, "master")).await?;
        assert_eq!(response.body, offset);
        assert_current_time(
            jiff::fmt::rfc2822::parse(response.get_header("date").unwrap())?.timestamp(),
        );
        let head = || Request::for_object(Method::HEAD, BUCKET, "master");
        let response = client.send(&head()).await?;
        let date = response.get_header("last-modified").unwrap();
        client.send(&head().with_header("if-unmodified-since", date)).await?;
        assert!(!is_in_rotation().await?);
        set_clock_offset(&cluster, 1, "+0")?;
        wait_until("the node returns to the rotation", is_in_rotation).await?;
    }
    Ok(())
}

#[tokio::test]
async fn added_nodes_whose_clocks_are_all_wrong_follow_the_cluster() -> Result<()> {
    let builder = configure_cluster().with_nodes(6).with_disks_per_node(4);
    let (mut cluster, client) = start_cluster_with(builder).await?;
    client.put_object(BUCKET, "master", "content").await?;
    cluster.expand_cluster_with(3, &["--accept-lower-tolerance"]).await?;
    cluster.kill_nodes(6..9).await?;
    install_clock_files(&mut cluster)?;
    (6..9).try_for_each(|index| set_clock_offset(&cluster, index, "-2h"))?;
    cluster.start_nodes(6..9).await?;
    wait_for_status_text(&cluster, "node6: clock differs").await?;
    wait_for_url_response(&cluster, 6, 0, &["200 OK"]).await?;
    wait_for_url_response(&cluster, 6, -2, &["its clock"]).await
}

/// Another site computes from this header when its writes expire, within seconds.
#[tokio::test]
async fn date_header_ignores_a_small_error_of_one_clock() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    let (client, start) = (cluster.create_node_client(1), jiff::Timestamp::now());
    set_clock_offset(&cluster, 1, "+50")?;
    // No metric shows so small an error. The node has read its new offset after one second.
    wait_until("the node has had its offset for 3 s", || async {
        let response = client.send(&Request::new(Method::HEAD, format!("/{BUCKET}"))).await?;
        let date = jiff::fmt::rfc2822::parse(response.get_header("date").unwrap())?.timestamp();
        let now = jiff::Timestamp::now();
        assert!(date.duration_since(now).as_secs() < 10, "{date}");
        Ok(now.duration_since(start).as_secs() >= 3)
    })
    .await
}

/// Returns the response of node `index` to a URL for `master` that expires `offset_hours` + 1 hours from now.
pub async fn fetch_presigned_url(
    cluster: &Cluster,
    index: usize,
    offset_hours: i64,
) -> Result<String> {
    let (now, offset) = (SystemTime::now(), Duration::from_hours(offset_hours.unsigned_abs()));
    let signed_at = if offset_hours < 0 { now - offset } else { now + offset };
    let port = cluster.nodes[index].get_endpoint().get_address().1;
    let address = format!("127.0.0.1:{port}");
    let (uri, lifetime) =
        (format!("http://{address}/{BUCKET}/master").parse()?, Duration::from_hours(1));
    let uri = cluster.credentials.presign_uri(&Method::GET, &uri, signed_at, lifetime)?;
    let (mut socket, mut response) = (TcpStream::connect(&address).await?, String::new());
    socket.write_all(format!("GET {uri} HTTP/1.0\r\nhost: {address}\r\n\r\n").as_bytes()).await?;
    socket.read_to_string(&mut response).await?;
    Ok(response)
}

/// Waits until the response to a URL that was signed `offset_hours` from now has one of `expected_texts`.
pub async fn wait_for_url_response(
    cluster: &Cluster,
    index: usize,
    offset_hours: i64,
    expected_texts: &[&str],
) -> Result<()> {
    wait_until(&format!("node {index} answers {expected_texts:?} at {offset_hours} h"), || async {
        let response = fetch_presigned_url(cluster, index, offset_hours).await?;
        Ok(expected_texts.iter().any(|text| response.contains(text)))
    })
    .await
}

/// Returns a cluster with `master` whose node 2 is down. The others have read their peers' clocks.
pub async fn start_cluster_with_two_clocks() -> Result<Cluster> {
    let (cluster, client) = start_cluster_with_clocks().await?;
    client.put_object(BUCKET, "master", "content").await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_node(2).await?;
    for index in 0..2 {
        wait_for_url_response(&cluster, index, 0, &["200 OK"]).await?;
    }
    Ok(cluster)
}

#[tokio::test]
async fn jump_of_one_of_two_clocks_neither_ends_nor_prolongs_a_presigned_url() -> Result<()> {
    let cluster = start_cluster_with_two_clocks().await?;
    for offset_hours in [2, -2] {
        set_clock_offset(&cluster, 1, &format!("{offset_hours:+}h"))?;
        for index in 0..2 {
            wait_for_url_response(&cluster, index, offset_hours, &["its clock"]).await?;
            wait_for_url_response(&cluster, index, 0, &["200 OK"]).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn corrected_error_of_all_clocks_decides_no_later_tie() -> Result<()> {
    let (cluster, client) = start_cluster_with_clocks().await?;
    client.put_object(BUCKET, "master", "content").await?;
    for offset_hours in [2, 0] {
        let offset = format!("{offset_hours:+}h");
        (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, &offset))?;
        for index in 0..2 {
            wait_for_url_response(&cluster, index, 2 - offset_hours, &["403 Forbidden"]).await?;
        }
    }
    cluster.kill_node(2).await?;
    set_clock_offset(&cluster, 1, "+2h")?;
    wait_until("node 1 finds that its clock is ahead", || async {
        Ok(cluster.get_node_metrics(1).await?.sum_values("barrow_clock_offset_seconds") > 7000.0)
    })
    .await?;
    wait_for_url_response(&cluster, 1, 0, &["200 OK"]).await
}

#[tokio::test]
async fn correction_of_one_of_two_clocks_ends_a_presigned_url() -> Result<()> {
    let cluster = start_cluster_with_two_clocks().await?;
    (0..2).try_for_each(|index| set_clock_offset(&cluster, index, "-2h"))?;
    wait_for_url_response(&cluster, 1, -2, &["200 OK"]).await?;
    // Node 0 then knows only the wrong time, as after a suspension of its machine.
    cluster.kill_node(0).await?;
    cluster.start_nodes([0]).await?;
    wait_for_url_response(&cluster, 0, -4, &["403 Forbidden"]).await?;
    set_clock_offset(&cluster, 1, "+0")?;
    wait_until("node 0 finds that its clock is behind", || async {
        Ok(cluster.get_node_metrics(0).await?.sum_values("barrow_clock_offset_seconds") < -7000.0)
    })
    .await?;
    for index in 0..2 {
        let response = fetch_presigned_url(&cluster, index, -2).await?;
        assert!(response.contains("its clock"), "{response}");
    }
    Ok(())
}

#[tokio::test]
async fn node_without_peers_does_not_call_a_presigned_url_expired() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    cluster.kill_nodes(0..NODE_COUNT).await?;
    set_clock_offset(&cluster, 0, "+2h")?;
    cluster.start_nodes(0..1).await?;
    let response = fetch_presigned_url(&cluster, 0, 0).await?;
    assert!(response.contains(" 503 ") && response.contains("its clock"), "{response}");
    Ok(())
}

pub fn format_time(seconds_from_now: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(seconds_from_now))
}

/// Returns the id of a version that is locked for 240 s.
pub async fn put_locked_version(client: &Client) -> Result<String> {
    enable_default_retention(client).await?;
    let request = Request::for_object(Method::PUT, BUCKET, "master")
        .with_header("x-amz-object-lock-mode", "COMPLIANCE")
        .with_header("x-amz-object-lock-retain-until-date", format_time(240));
    let response = client.send(&request.with_body("locked")).await?;
    Ok(response.headers["x-amz-version-id"].to_str()?.to_owned())
}

#[tokio::test]
async fn small_jump_during_a_restart_ends_no_retention() -> Result<()> {
    let (cluster, client) = start_cluster_with_clocks().await?;
    let version = &put_locked_version(&client).await?;
    cluster.kill_nodes(0..NODE_COUNT).await?;
    (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, "+245"))?;
    cluster.start_nodes(0..NODE_COUNT).await?;
    cluster.wait_until_healthy().await?;
    let error = client.delete_version(BUCKET, "master", version).await.unwrap_err();
    assert!(error.to_string().contains("retention"), "{error}");
    cluster.run_command(&["admin", "confirm-clock", &format_time(245).to_string()]).await?;
    Ok(client.delete_version(BUCKET, "master", version).await?)
}

#[tokio::test]
async fn confirmation_is_refused_while_the_clocks_are_behind_after_an_outage() -> Result<()> {
    let (cluster, client) = start_cluster_with_clocks().await?;
    // The outage takes 280 s, of which the clocks show none until they are corrected.
    cluster.kill_nodes(0..NODE_COUNT).await?;
    cluster.start_nodes(0..NODE_COUNT).await?;
    cluster.wait_until_healthy().await?;
    let version = &put_locked_version(&client).await?;
    let confirm_clock = async || {
        cluster.run_command(&["admin", "confirm-clock", &format_time(280).to_string()]).await
    };
    let error = confirm_clock().await.unwrap_err();
    assert!(error.to_string().contains("differ from the given time"), "{error}");

    (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, "+280"))?;
    wait_until("the corrected clocks are confirmed", || async {
        Ok(confirm_clock().await.is_ok())
    })
    .await?;
    assert_locked(&client, version).await;
    Ok(())
}

#[tokio::test]
async fn jump_of_less_than_five_minutes_ends_no_retention() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    let client = cluster.create_node_client(0);
    let version = &put_locked_version(&client).await?;

    (0..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, "+250"))?;
    for client in (0..NODE_COUNT).map(|index| cluster.create_node_client(index)) {
        wait_until("the node's clock has jumped", || async {
            let response = client.send(&Request::new(Method::GET, "/_barrow/metrics")).await?;
            let date = jiff::fmt::rfc2822::parse(response.get_header("date").unwrap())?;
            Ok(date.timestamp() > format_time(120).to_string().parse()?)
        })
        .await?;
    }
    // A node keeps its last reading of the clocks for a second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_locked(&client, version).await;
    cluster.run_command(&["admin", "confirm-clock", &format_time(0).to_string()]).await?;
    assert_locked(&client, version).await;
    cluster.run_command(&["admin", "confirm-clock", &format_time(250).to_string()]).await?;
    Ok(client.delete_version(BUCKET, "master", version).await?)
}

#[tokio::test]
async fn jump_of_most_clocks_ends_no_retention_even_across_a_restart() -> Result<()> {
    let (cluster, _) = start_cluster_with_clocks().await?;
    let client = cluster.create_node_client(0).with_options(|options| options.max_attempts = 3)?;
    enable_default_retention(&client).await?;
    let mut versions = vec![client.put_version(BUCKET, "master", "before the jumps").await?];

    for (offset, direction) in [("-1y", "ahead of"), ("+1y", "behind")] {
        cluster.kill_nodes(0..NODE_COUNT).await?;
        (1..NODE_COUNT).try_for_each(|index| set_clock_offset(&cluster, index, offset))?;
        cluster.start_nodes(0..NODE_COUNT).await?;
        cluster.wait_until_healthy().await?;
        wait_for_status_text(&cluster, &format!("{direction} those of its peers")).await?;
        versions.push(client.put_version(BUCKET, "master", offset).await?);
        if offset == "-1y" {
            // A lifecycle rule counts an upload's age from this date.
            client.create_upload(BUCKET, "open").await?;
            let listing = Request::new(Method::GET, format!("/{BUCKET}")).with_query("uploads", "");
            let text = client.send(&listing).await?.get_text();
            let mut fields = text.split(['<', '>']).skip_while(|&field| field != "Initiated");
            assert_current_time(fields.nth(1).unwrap().parse()?);
        }
        for version in &versions {
            assert_locked(&client, version).await;
        }
    }
    wait_for_status_text(&cluster, "wall clocks: unconfirmed").await?;

    let confirm_clock = async |offset| {
        let time = humantime::format_rfc3339(SystemTime::now() + offset).to_string();
        cluster.run_command(&["admin", "confirm-clock", &time]).await
    };
    let error = confirm_clock(Duration::ZERO).await.unwrap_err();
    assert!(error.to_string().contains("differ from the given time"), "{error}");
    confirm_clock(Duration::from_hours(365 * 24)).await?;
    // The first outage may have lasted for the whole year.
    for version in &versions[1..] {
        assert_locked(&client, version).await;
    }
    Ok(client.delete_version(BUCKET, "master", &versions[0]).await?)
}

#[tokio::test]
async fn reset_under_wrong_clocks_imports_a_retention() -> Result<()> {
    let (cluster, client) = &start_nodes_with_clocks(12).await?;
    client.set_versioning(BUCKET, "Enabled").await?;
    client.enable_object_lock(BUCKET).await?;
    let version = &client.put_version(BUCKET, "master", "locked").await?;
    let client = &stop_survivors(cluster).await?;
    let date = format_time(86_400);
    let request = Request::for_object(Method::PUT, BUCKET, "master").with_query("retention", "");
    let document = format!(
        "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{date}</RetainUntilDate></Retention>"
    );
    client.send(&request.with_body(document)).await?;
    (1..12).try_for_each(|index| set_clock_offset(cluster, index, "+1y"))?;
    reset_set_from(cluster, &replace_other_disks(cluster).await?[..1]).await?;
    assert_locked(client, version).await;
    Ok(())
}
