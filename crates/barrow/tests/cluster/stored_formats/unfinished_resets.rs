//! Clusters that release 0.4.0 has reset without proof of their records.
//!
//! The ignored tests wrote the archives, with that release in `BARROW_RELEASE_BINARY`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use barrow_client::{Client, Method, Request};
use barrow_config::EXPORT_BUCKET;
use barrow_testkit::{Cluster, ClusterBuilder, Disk, wait_until};

use super::release::{get_release_binary, start_release};
use super::{generate_body, get_archive_directory, load_archive, run_tar};
use crate::expansion::{configure_one_set, list_keys, upload_master_to_set};
use crate::lost_objects::{reset_set_from, try_reset};
use crate::repair::wait_for_status;
use crate::reset_sources::{replace_other_disks, stop_survivors};
use crate::s3_api::revocation::{KEY_ID, add_key, create_key_client};
use crate::salvage::{check_salvage, list_versions, replace_disks};
use crate::salvage_export::read_index;
use crate::{BUCKET, configure_cluster, create_test_bucket, wait_for_answer};

const SUSPENDED_KEYS: &str = "0.4.0-suspended-keys";
/// The admin key that has signed the reset in that archive.
const TRUSTED_KEY_ID: &str = "BRRWF2EFD548AEB48715";
const CONTESTED_KEY: &str = "0.4.0-contested-key";
const OVERLOOKED_SET: &str = "0.4.0-overlooked-set";
const OUTDATED_IMPORT: &str = "0.4.0-outdated-import";
const IMPORTED_KEY_COUNT: usize = 200;

fn get_archive_path(name: &str) -> PathBuf {
    get_archive_directory().join(format!("resets/{name}.tar.gz"))
}

fn get_master_body() -> String {
    generate_body(100_000)
}

async fn write_archive(cluster: &Cluster, name: &str, further_paths: &[&str]) -> Result<()> {
    let path = &get_archive_path(name);
    ensure!(!path.exists(), "{path:?} exists");
    cluster.kill_nodes(cluster.list_running_nodes()).await?;
    let disks = cluster.list_disks().into_iter().map(|disk| disk.id.clone());
    let files = further_paths.iter().chain(&["cluster.toml"]).map(|path| path.to_string());
    run_tar(cluster, "-czf", path, &Vec::from_iter(disks.chain(files)))
}

#[tokio::test]
#[ignore = "writes an archive"]
async fn store_cluster_with_suspended_keys() -> Result<()> {
    let (cluster, client) = &start_release(1).await?;
    add_key(cluster).await?;
    client.put_object(BUCKET, "inline", "content").await?;
    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 0..9, "old").await?;
    wait_until("the set is reset", || async { Ok(try_reset(cluster, "0", &[]).await?.0 == 0) })
        .await?;
    wait_for_status(cluster, "all disks serve", |status| {
        status["sets"][0]["live_disk_count"] == 12
    })
    .await?;
    write_archive(cluster, SUSPENDED_KEYS, &[]).await
}

/// The nodes crash while the reset imports from 3 outdated survivors. One current old disk remains.
#[tokio::test]
#[ignore = "writes an archive"]
async fn store_cluster_with_outdated_import() -> Result<()> {
    let (cluster, client) = &start_release(1).await?;
    let put_objects = async |client: &Client, body: &'static str| {
        for index in 0..IMPORTED_KEY_COUNT {
            client.put_object(BUCKET, &index.to_string(), body).await?;
        }
        anyhow::Ok(())
    };
    put_objects(client, "earlier").await?;
    put_objects(&stop_survivors(cluster).await?, "later").await?;
    replace_other_disks(cluster).await?;
    for disk in cluster.list_disks() {
        cluster.set_fault(&disk.id, "--latency 100ms").await?;
    }
    let reset =
        wait_until("the set is reset", || async { Ok(try_reset(cluster, "0", &[]).await?.0 == 0) });
    let import = wait_until("9 disks have an imported key", || async {
        let has_key = |disk: &Disk| {
            let log = fs::read(disk.path.join("registers.redb.log")).unwrap_or_default();
            String::from_utf8_lossy(&log).contains("earlier")
        };
        Ok(cluster.list_disks().into_iter().take(9).all(has_key))
    });
    tokio::select! {
        result = reset => anyhow::bail!("the reset has ended with {result:?}"),
        result = import => result?,
    }
    write_archive(cluster, OUTDATED_IMPORT, &["node0/disk0.old"]).await
}

#[tokio::test]
async fn reset_discards_the_keys_that_release_0_4_0_has_begun_to_import() -> Result<()> {
    let cluster = &configure_cluster().start().await?;
    load_archive(cluster, &get_archive_path(OUTDATED_IMPORT)).await?;
    cluster.start_nodes(0..12).await?;
    let disk = cluster.list_disks()[0];
    let old_disk = Disk { path: disk.path.with_extension("old"), ..disk.clone() };
    reset_set_from(cluster, &[old_disk]).await?;
    let client = cluster.create_client();
    for index in 0..IMPORTED_KEY_COUNT {
        assert_eq!(client.get_object(BUCKET, &index.to_string()).await?, "later", "{index}");
    }
    Ok(())
}

/// Resets the first set while an added one is down and unknown, and writes "later" to a key of that.
async fn overlook_added_set() -> Result<(Cluster, Client)> {
    let builder = ClusterBuilder::new(get_release_binary()?).with_nodes(4).with_disks_per_node(3);
    let (mut cluster, client) = create_test_bucket(builder.start().await?).await?;
    let old_path = &cluster.config_path.with_file_name("old.toml");
    fs::copy(&cluster.config_path, old_path)?;
    cluster.expand_cluster(4).await?;
    let key = &upload_master_to_set(&cluster, &client, 1).await?;
    client.put_object(BUCKET, key, get_master_body()).await?;
    cluster.wait_until_healthy().await?;
    cluster.kill_nodes(4..8).await?;
    let config = fs::read(&cluster.config_path)?;
    fs::copy(old_path, &cluster.config_path)?;
    cluster.wipe_nodes(0..4).await?;
    wait_until("the set is reset", || async { Ok(try_reset(&cluster, "0", &[]).await?.0 == 0) })
        .await?;
    cluster.run_command(&["admin", "confirm-records"]).await?;
    let client = cluster.create_node_client(0);
    client.create_bucket(BUCKET).await?;
    client.put_object(BUCKET, key, "later").await?;
    cluster.wait_until_healthy().await?;
    fs::write(&cluster.config_path, config)?;
    Ok((cluster, client))
}

#[tokio::test]
#[ignore = "writes an archive"]
async fn store_cluster_with_overlooked_set() -> Result<()> {
    write_archive(&overlook_added_set().await?.0, OVERLOOKED_SET, &[]).await
}

#[tokio::test]
#[ignore = "writes an archive"]
async fn store_cluster_with_contested_key() -> Result<()> {
    let (cluster, client) = &overlook_added_set().await?;
    // The merge fails without these, as it does if the version does not fit.
    let paths = cluster.list_disks()[12..]
        .iter()
        .flat_map(|disk| disk.find_files("shard"))
        .collect::<Vec<_>>();
    let shards: Vec<_> = paths.iter().map(fs::read).collect::<Result<_, _>>()?;
    paths.iter().try_for_each(fs::remove_file)?;
    cluster.start_nodes(4..8).await?;
    wait_until("the merge has ended", || async { Ok(list_versions(client).await?.len() == 2) })
        .await?;
    cluster.kill_nodes(0..8).await?;
    for (path, shard) in paths.iter().zip(shards) {
        fs::write(path, shard)?;
    }
    write_archive(cluster, CONTESTED_KEY, &[]).await
}

#[tokio::test]
async fn suspended_key_stays_suspended_until_the_operator_ends_that() -> Result<()> {
    let cluster = &configure_cluster().start().await?;
    add_key(cluster).await?;
    load_archive(cluster, &get_archive_path(SUSPENDED_KEYS)).await?;
    let config = fs::read_to_string(&cluster.config_path)?;
    fs::write(
        &cluster.config_path,
        config.replace(&cluster.credentials.access_key, TRUSTED_KEY_ID),
    )?;
    cluster.start_nodes(0..12).await?;
    let client = &create_key_client(cluster, 0)?;
    let refusal = wait_for_answer(async || client.get_object(BUCKET, "inline").await).await?;
    assert!(refusal.is_err_and(|error| error.to_string().contains("--end-suspension")));
    wait_until("status names the key", || async {
        let output = cluster.try_command(&["admin", "status"]).await?;
        Ok(String::from_utf8(output.stdout)?.contains(KEY_ID))
    })
    .await?;

    wait_until("the suspension ends", || async {
        cluster.run_command(&["admin", "salvage", "--end-suspension"]).await.map(|_| true)
    })
    .await?;
    assert_eq!(client.get_object(BUCKET, "inline").await?, "content");
    cluster.wait_until_healthy().await
}

/// Starts all nodes of an archive with an added set.
async fn start_expanded_archive(name: &str) -> Result<(Cluster, Client)> {
    let mut cluster = configure_one_set().start().await?;
    cluster.expand_cluster(4).await?;
    load_archive(&cluster, &get_archive_path(name)).await?;
    cluster.start_nodes(0..8).await?;
    let client = cluster.create_node_client(0);
    Ok((cluster, client))
}

/// Returns the only key, once it is readable as "later" through nodes of both sets.
async fn read_later_key(cluster: &Cluster) -> Result<String> {
    let client = &cluster.create_node_client(0);
    let key = wait_for_answer(async || client.list_objects(BUCKET, "").await).await??.remove(0).key;
    for client in [0, 4].map(|node| cluster.create_node_client(node)) {
        assert_eq!(
            wait_for_answer(async || client.get_object(BUCKET, &key).await).await??,
            "later"
        );
    }
    Ok(key)
}

async fn salvage_successfully(cluster: &Cluster, options: &str, expected: &str) -> Result<()> {
    wait_for_status(cluster, "all disks serve", |status| {
        (0..2).all(|set| status["sets"][set]["live_disk_count"] == 12)
    })
    .await?;
    check_salvage(cluster, &[], options, (0, expected)).await
}

#[tokio::test]
async fn contested_key_survives_another_reset_and_ends_with_an_erasure() -> Result<()> {
    let (cluster, client) = &start_expanded_archive(CONTESTED_KEY).await?;
    crate::s3_api::wait_for_newest_version(cluster).await?;
    let key = &read_later_key(cluster).await?;
    salvage_successfully(cluster, "--yes", "Versions restored: 1.").await?;
    let earlier_id = &list_versions(client).await?[1];
    let request = Request::for_object(Method::GET, BUCKET, key);
    assert!(
        client.send(&request.with_query("versionId", earlier_id)).await?.get_text()
            == get_master_body()
    );
    client.delete_version(BUCKET, key, earlier_id).await?;

    cluster.wait_until_healthy().await?;
    replace_disks(cluster, 0..2, "old").await?;
    wait_until("the set is reset", || async { Ok(try_reset(cluster, "0", &[]).await?.0 == 0) })
        .await?;
    read_later_key(cluster).await?;
    salvage_successfully(cluster, "--export --yes", "exported: 1").await?;
    assert!(
        client.get_object(EXPORT_BUCKET, &read_index(client).await?[0].object).await?
            == get_master_body()
    );

    cluster.run_command(&["admin", "erase-retired", "1", "--accept-data-loss"]).await?;
    assert_eq!(list_versions(client).await?, ["null"]);
    client.delete_version(BUCKET, key, "null").await?;
    assert_eq!(list_keys(client).await?, [""; 0]);
    Ok(client.delete_bucket(BUCKET).await?)
}

#[tokio::test]
async fn set_that_was_overlooked_and_never_merged_is_retired() -> Result<()> {
    let (cluster, client) = &start_expanded_archive(OVERLOOKED_SET).await?;
    wait_for_status(cluster, "the set is retired", |status| {
        status["sets"][1]["is_reset_pending"] == true
    })
    .await?;
    wait_until("the set is reset", || async { Ok(try_reset(cluster, "1", &[]).await?.0 == 0) })
        .await?;
    let key = read_later_key(cluster).await?;

    salvage_successfully(cluster, "--export --yes", "Versions exported: 1.").await?;
    let entry = read_index(client).await?.remove(0);
    assert_eq!(entry.key.key, key);
    assert!(client.get_object(EXPORT_BUCKET, &entry.object).await? == get_master_body());
    assert_eq!(list_versions(client).await?, ["null"]);
    Ok(())
}
