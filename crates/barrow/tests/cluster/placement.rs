//! The choice of a master's set, and keys whose owner is not their home.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use barrow_client::{Client, Content, Method, Request, Upload};
use barrow_config::Config;
use barrow_testkit::{Cluster, ClusterBuilder, Disk, wait_until};
use barrow_types::{ObjectKey, RegisterId, SetId, UploadId};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::full_disks::RESERVE_BYTES;
use crate::repair::wait_for_status;
use crate::s3_api::repeats::RequestExt;
use crate::{BUCKET, KIB, MIB, configure_cluster, repeat_until_conclusive, start_cluster_with};

const PART_SIZE: u64 = 64 * KIB;

/// A cluster whose sets have no node in common if it has one disk per node.
struct Site {
    cluster: Cluster,
    client: Client,
    config: Config,
}

impl Site {
    async fn start(node_count: usize, disks_per_node: usize) -> Result<Self> {
        let builder = configure_cluster().with_nodes(node_count);
        Self::start_with(builder.with_disks_per_node(disks_per_node)).await
    }

    async fn start_with(builder: ClusterBuilder) -> Result<Self> {
        let (cluster, client) = start_cluster_with(builder).await?;
        cluster.wait_until_healthy().await?;
        Ok(Self { config: Config::load_file(&cluster.config_path)?, cluster, client })
    }

    fn create_single_attempt_client(&self, node: usize) -> Result<Client> {
        Ok(self.cluster.create_node_client(node).with_options(|it| it.max_attempts = 1)?)
    }

    fn get_home(&self, key: &str) -> u32 {
        self.config.map.get_set(RegisterId::for_key(&ObjectKey::new(BUCKET, key))).0
    }

    fn list_keys(&self, prefix: &str, home: u32) -> impl Iterator<Item = String> {
        let keys = (0..).map(move |index| format!("{prefix}{index}"));
        keys.filter(move |key| self.get_home(key) == home)
    }

    fn get_owner(&self, upload: &Upload) -> u32 {
        let set = upload.id.parse::<UploadId>().unwrap().get_set();
        set.map_or(self.get_home(&upload.key), |set| set.0)
    }

    fn list_nodes(&self, set: u32) -> Vec<usize> {
        self.config.map.get_members(SetId(set)).iter().map(|disk| disk.node.0 as usize).collect()
    }

    fn list_disks(&self, set: u32) -> [String; 12] {
        self.config.map.get_members(SetId(set)).map(|disk| self.config.map.get_disk_name(disk))
    }

    /// Returns the available bytes of each disk of `set`, once all have reported the new `capacities`.
    async fn set_disk_capacities(&self, set: u32, capacities: [u64; 12]) -> Result<[u64; 12]> {
        let disk_ids = self.list_disks(set);
        let set_capacity = async |(disk, capacity): (&String, u64)| {
            self.cluster.set_fault(disk, &format!("--capacity {capacity}B")).await
        };
        try_join_all(disk_ids.iter().zip(capacities).map(set_capacity)).await?;
        let available_bytes = Cell::new([0; 12]);
        // Each disk measures its space at its own time, and a status omits a node that is late.
        wait_for_status(&self.cluster, "every disk has its capacity", |status| {
            let nodes = status["nodes"].as_array().into_iter().flatten();
            let disks = Vec::from_iter(nodes.flat_map(|node| node["disks"].as_array()).flatten());
            let read_field = |name: &str| {
                let find_disk = |id: &String| disks.iter().find(|disk| disk["id"] == *id);
                disk_ids.each_ref().map(|id| find_disk(id).and_then(|disk| disk[name].as_u64()))
            };
            available_bytes.set(read_field("available_bytes").map(Option::unwrap_or_default));
            read_field("total_bytes") == capacities.map(Some)
        })
        .await?;
        Ok(available_bytes.get())
    }

    /// Stores `key` on set 0, and shrinks each of its disks to `available_bytes`, which include the reserve.
    async fn fill_first_set(&self, key: &str, available_bytes: u64) -> Result<()> {
        self.put_object_on_home(key, Content::new(1, 8 * 20 * MIB)).await?;
        self.cluster.wait_until_healthy().await?;
        // A second attempt or a second copy of a shard would release its space later.
        wait_until("each disk has only one shard", || async {
            let files = self.cluster.list_disks().into_iter().flat_map(Disk::list_files);
            let is_data = |(path, size): &(PathBuf, u64)| {
                *size >= MIB || path.parent().is_some_and(|it| it.ends_with("tmp"))
            };
            Ok(files.filter(is_data).count() == 12 && self.cluster.find_files("shard").len() == 12)
        })
        .await?;
        let initial_bytes = self.set_disk_capacities(0, [32 * MIB; 12]).await?;
        let capacities = initial_bytes.map(|bytes| 32 * MIB - bytes + available_bytes);
        let actual_bytes = self.set_disk_capacities(0, capacities).await?;
        let is_as_expected = |bytes: &u64| bytes.abs_diff(available_bytes) < 256 * KIB;
        ensure!(actual_bytes.iter().all(is_as_expected), "{actual_bytes:?}");
        // A gateway assumes for a second that disks with over 1 GiB free are not full.
        sleep(Duration::from_secs(1)).await;
        Ok(())
    }

    /// Stores the empty `key` on its home. PutObject alone moves such a key if another set seems
    /// better, as one does after a late reply or while it has more free space.
    async fn put_object_on_home(&self, key: &str, content: Content) -> Result<()> {
        self.client.put_object(BUCKET, key, "stored in its register").await?;
        self.client.put_object(BUCKET, key, content).await?;
        Ok(())
    }

    /// Creates an upload of the empty `key` on `owner`, by making the other sets busy.
    async fn create_upload_on(&self, key: &str, owner: u32) -> Result<Upload> {
        let mut others = Vec::new();
        loop {
            let upload = self.client.create_upload(BUCKET, key).await?;
            if self.get_owner(&upload) == owner {
                try_join_all(others.iter().map(|it| self.client.abort_upload(it))).await?;
                return Ok(upload);
            }
            self.client.abort_upload(&upload).await?;
            let other = self.client.create_upload(BUCKET, &format!("busy{}", others.len())).await?;
            if self.get_owner(&other) == owner {
                self.client.abort_upload(&other).await?;
            } else {
                others.push(other);
            }
        }
    }

    async fn upload_on(&self, key: &str, owner: u32, seed: u64) -> Result<()> {
        finish_upload(&self.client, &self.create_upload_on(key, owner).await?, seed).await
    }

    /// Empties the disks of `nodes`, and resets `sets`.
    async fn reset_sets(&self, nodes: &[usize], sets: &[u32]) -> Result<()> {
        self.cluster.wipe_nodes(nodes.to_vec()).await?;
        for set in sets {
            let set = &set.to_string();
            let command = ["admin", "reset-set", set, "--omit-keys", "--accept-data-loss"];
            let reset_set = || async { self.cluster.run_command(&command).await.map(|_| true) };
            wait_until("the set is reset", reset_set).await?;
        }
        wait_until("every disk serves", || async {
            let status = self.cluster.get_status().await?;
            Ok(status["sets"].as_array().unwrap().iter().all(|set| set["live_disk_count"] == 12))
        })
        .await
    }

    async fn list_objects(&self) -> Result<Vec<String>> {
        Ok(self.client.list_objects(BUCKET, "").await?.into_iter().map(|it| it.key).collect())
    }
}

fn create_content(seed: u64) -> Content {
    Content::new(seed, 2 * PART_SIZE)
}

async fn upload_two_parts(
    client: &Client,
    upload: &Upload,
    seed: u64,
) -> Result<Vec<barrow_client::Part>> {
    let parts = create_content(seed).split_parts(PART_SIZE).zip(1..);
    Ok(try_join_all(parts.map(|(part, number)| client.upload_part(upload, number, part))).await?)
}

async fn finish_upload(client: &Client, upload: &Upload, seed: u64) -> Result<()> {
    client.complete_upload(upload, &upload_two_parts(client, upload, seed).await?).await?;
    Ok(())
}

async fn get_head_status(client: &Client, key: &str) -> Option<u16> {
    client
        .head_object(BUCKET, key)
        .await
        .map_or_else(|it| Some(it.get_status()?.into()), |_| Some(200))
}

#[tokio::test]
async fn eight_holders_serve_a_forwarded_object_without_its_home() -> Result<()> {
    let site = Site::start(24, 1).await?;
    let [key, absent_key] = [0, 1].map(|index| site.list_keys("master", 0).nth(index).unwrap());
    site.upload_on(&key, 1, 1).await?;
    site.cluster.wait_until_healthy().await?;
    let inspection = site.cluster.inspect_object(BUCKET, &key).await?;
    assert_eq!((&inspection["home"], &inspection["set"]), (&0.into(), &1.into()));

    let (home_nodes, holders) = (site.list_nodes(0), site.list_nodes(1));
    site.cluster.kill_nodes(holders.clone()).await?;
    home_nodes.iter().for_each(|&index| site.cluster.pause_node(index));
    site.cluster.start_nodes(holders[4..].to_vec()).await?;
    let read_object = async |index: usize| {
        let client = site.cluster.create_node_client(index);
        Ok(client.verify_object(BUCKET, &key, create_content(1)).await.map(|()| true)?)
    };
    wait_until("the object is read while its home is silent", || read_object(holders[4])).await?;

    site.cluster.kill_nodes(home_nodes).await?;
    wait_until("the object is read while its home is dead", || read_object(holders[5])).await?;
    let client = site.cluster.create_node_client(holders[5]);
    assert_eq!(get_head_status(&client, &absent_key).await, Some(503));
    Ok(())
}

#[tokio::test]
async fn moved_key_keeps_its_answers_and_corrects_cached_owners() -> Result<()> {
    let site = Site::start(12, 3).await?;
    let (client, key) = (&site.client, site.list_keys("master", 0).next().unwrap());
    let [reader, writer] = [0, 1].map(|index| site.cluster.create_node_client(index));
    let delete = |invocation: usize| {
        let request = Request::for_object(Method::DELETE, BUCKET, &key);
        request.with_sdk_invocation(invocation)
    };
    let mut completions = Vec::new();
    for (index, owner) in [1, 2, 0, 1, 0, 2].into_iter().enumerate() {
        let upload = site.create_upload_on(&key, owner).await?;
        let parts = upload_two_parts(client, &upload, index as u64).await?;
        let etag = client.complete_upload(&upload, &parts).await?;
        completions.push((upload, parts, etag));
        for (upload, parts, etag) in &completions {
            assert_eq!(&client.complete_upload(upload, parts).await?, etag);
        }
        for invocation in 0..index {
            writer.send(&delete(invocation)).await?;
        }
        reader.verify_object(BUCKET, &key, create_content(index as u64)).await?;
        assert_eq!(site.list_objects().await?, [key.as_str()]);
        writer.send(&delete(index)).await?;
        assert_eq!(get_head_status(&reader, &key).await, Some(404));
    }
    Ok(())
}

#[tokio::test]
async fn reset_home_recovers_its_forwards() -> Result<()> {
    let site = Site::start(24, 1).await?;
    // The bucket must survive.
    let owner = site.config.map.get_set(RegisterId::for_bucket(BUCKET)).0;
    let keys: Vec<_> = site.list_keys("master", 1 - owner).take(2).collect();
    site.upload_on(&keys[0], owner, 1).await?;
    let open_upload = site.create_upload_on(&keys[1], owner).await?;
    let home_nodes = site.list_nodes(1 - owner);
    site.reset_sets(&home_nodes, &[1 - owner]).await?;

    // The nodes of the home have restarted, so they have no cached owner.
    let [reader, writer] = [0, 1].map(|index| site.cluster.create_node_client(home_nodes[index]));
    reader.verify_object(BUCKET, &keys[0], create_content(1)).await?;
    writer.put_object(BUCKET, &keys[1], "replaced by the open upload").await?;
    finish_upload(&site.client, &open_upload, 2).await?;
    reader.verify_object(BUCKET, &keys[1], create_content(2)).await?;
    Ok(())
}

#[tokio::test]
async fn sets_that_are_lost_together_are_reset_one_after_another() -> Result<()> {
    let site = Site::start(12, 2).await?;
    let mut keys = Vec::new();
    for home in [0, 1] {
        let key = site.list_keys("master", home).next().unwrap();
        site.upload_on(&key, 1 - home, 1).await?;
        site.client.put_object(BUCKET, &key, "stored in its register").await?;
        keys.push(key);
    }
    site.cluster.wait_until_healthy().await?;
    site.reset_sets(&Vec::from_iter(0..8), &[0, 1]).await?;
    let client = site.cluster.create_node_client(0);
    for key in &keys {
        assert_eq!(client.get_object(BUCKET, key).await?, "stored in its register");
        client.delete_object(BUCKET, key).await?;
        site.upload_on(key, site.get_home(key), 2).await?;
        client.verify_object(BUCKET, key, create_content(2)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn simultaneous_uploads_spread_evenly_whatever_their_homes() -> Result<()> {
    let site = Site::start(12, 4).await?;
    let keys: Vec<_> = site.list_keys("master", 0).take(40).collect();
    let uploads =
        try_join_all(keys.iter().map(|key| site.client.create_upload(BUCKET, key))).await?;
    let count_uploads = |set| uploads.iter().filter(|upload| site.get_owner(upload) == set).count();
    let counts = [0, 1, 2, 3].map(count_uploads);
    assert!(counts.iter().all(|count| (8..=12).contains(count)), "{counts:?}");

    try_join_all(uploads.iter().map(|upload| finish_upload(&site.client, upload, 1))).await?;
    let upload = site.client.create_upload(BUCKET, "active").await?;
    wait_until("the status counts only the unfinished upload", || async {
        upload_two_parts(&site.client, &upload, 1).await?;
        let status = site.cluster.get_status().await?;
        Ok((0..4).all(|set| {
            let load = &status["sets"][set as usize]["load"];
            let is_owner = set == site.get_owner(&upload);
            load["active_uploads"] == u32::from(is_owner)
                && (!is_owner || load["bytes_per_second"].is_u64())
        }))
    })
    .await?;

    finish_upload(&site.client, &upload, 1).await?;
    wait_until("the set is idle and still has its rate", || async {
        let status = site.cluster.get_status().await?;
        let load = &status["sets"][site.get_owner(&upload) as usize]["load"];
        Ok(load["active_uploads"] == 0 && load["bytes_per_second"].is_u64())
    })
    .await
}

#[tokio::test]
async fn idle_cluster_places_masters_on_sets_with_twelve_live_disks() -> Result<()> {
    let site = Site::start(24, 1).await?;
    site.cluster.kill_node(site.list_nodes(0)[3]).await?;
    let client = site.cluster.create_node_client(site.list_nodes(1)[0]);
    for key in site.list_keys("master", 0).take(8) {
        let upload = client.create_upload(BUCKET, &key).await?;
        assert_eq!(site.get_owner(&upload), 1);
        finish_upload(&client, &upload, 1).await?;
    }
    Ok(())
}

#[tokio::test]
async fn new_keys_leave_a_full_home() -> Result<()> {
    // With more samples, keys would leave the home long before it is full.
    let builder = configure_cluster().with_setting("placement.sample_count", 1);
    let site = Site::start_with(builder.with_disks_per_node(2)).await?;
    site.set_disk_capacities(0, [32 * MIB; 12]).await?;
    let content = Content::new(1, 4096 * KIB);
    // These are larger than the set.
    let keys: Vec<_> = site.list_keys("object", 0).take(80).collect();
    for key in &keys {
        site.client.put_object(BUCKET, key, content).await?;
    }
    for (key, owner) in [(&keys[0], 0), (&keys[79], 1)] {
        assert_eq!(site.cluster.inspect_object(BUCKET, key).await?["set"], owner);
        site.client.verify_object(BUCKET, key, content).await?;
    }
    let key = site.list_keys("master", 0).next().unwrap();
    assert_eq!(site.get_owner(&site.client.create_upload(BUCKET, &key).await?), 1);
    Ok(())
}

#[tokio::test]
async fn new_keys_leave_a_home_that_has_used_half_of_its_reserve() -> Result<()> {
    write_new_keys_of_full_home(900 * KIB).await
}

/// The home has used `used_reserve_bytes` of its reserve of 2 MiB, and the other set is empty.
pub async fn write_new_keys_of_full_home(used_reserve_bytes: u64) -> Result<()> {
    let site = Site::start(12, 2).await?;
    let (client, mut keys) = (&site.client, site.list_keys("master", 0));
    site.fill_first_set(&keys.next().unwrap(), RESERVE_BYTES - used_reserve_bytes).await?;
    client.put_object(BUCKET, &keys.next().unwrap(), "inline").await?;
    client.put_object(BUCKET, &keys.next().unwrap(), create_content(1)).await?;
    assert_eq!(site.get_owner(&client.create_upload(BUCKET, &keys.next().unwrap()).await?), 1);
    Ok(())
}

#[tokio::test]
async fn new_keys_leave_headroom_and_wait_for_the_set_that_has_space() -> Result<()> {
    let site = Site::start(24, 1).await?;
    let client = site.create_single_attempt_client(site.list_nodes(0)[0])?;
    let mut keys = site.list_keys("master", 0);
    let existing_key = keys.next().unwrap();
    site.fill_first_set(&existing_key, RESERVE_BYTES + 900 * KIB).await?;
    // The reply refreshes the gateway's view of the home's space.
    client.head_object(BUCKET, &existing_key).await?;
    let new_key = keys.next().unwrap();
    client.put_object(BUCKET, &new_key, create_content(1)).await?;
    assert_eq!(site.cluster.inspect_object(BUCKET, &new_key).await?["set"], 1);

    let stopped_nodes = site.list_nodes(1)[..4].to_vec();
    site.cluster.kill_nodes(stopped_nodes.clone()).await?;
    let end_outage = async {
        sleep(Duration::from_secs(2)).await;
        site.cluster.start_nodes(stopped_nodes).await
    };
    let create = async { Ok(client.create_upload(BUCKET, &keys.next().unwrap()).await?) };
    assert_eq!(site.get_owner(&tokio::try_join!(create, end_outage)?.0), 1);
    finish_upload(&client, &client.create_upload(BUCKET, &existing_key).await?, 2).await
}

#[tokio::test]
async fn emptied_keys_do_not_need_their_former_owner() -> Result<()> {
    let site = Site::start(24, 1).await?;
    let nodes = site.list_nodes(0);
    let (client, other_client) =
        (site.create_single_attempt_client(nodes[0])?, site.cluster.create_node_client(nodes[1]));
    let [aborted, deleted] = [0, 1].map(|index| site.list_keys("master", 0).nth(index).unwrap());
    // Uploads on the home make set 1 the better choice.
    for key in site.list_keys("stored", 0).take(4) {
        client.put_object(BUCKET, &key, "content").await?;
        client.upload_part(&client.create_upload(BUCKET, &key).await?, 1, "part").await?;
    }
    let uploads = [
        client.create_upload(BUCKET, &aborted).await?,
        client.create_upload(BUCKET, &deleted).await?,
    ];
    assert_eq!(uploads.each_ref().map(|upload| site.get_owner(upload)), [1, 1]);
    finish_upload(&client, &uploads[1], 1).await?;
    other_client.abort_upload(&uploads[0]).await?;
    other_client.delete_object(BUCKET, &deleted).await?;
    wait_until("both keys are on their home", || async {
        let metrics = site.cluster.get_node_metrics(nodes[1]).await?;
        Ok(metrics.sum_values("barrow_placement_returns_total") == 2.0)
    })
    .await?;

    // The first gateway still has both keys in its cache of owners.
    site.cluster.kill_nodes(site.list_nodes(1)[..4].to_vec()).await?;
    finish_upload(&client, &client.create_upload(BUCKET, &aborted).await?, 2).await?;
    client.put_object(BUCKET, &deleted, create_content(3)).await?;
    Ok(())
}

/// Returns the errors of `download_count` GETs from a set that has lost 5 disks. The first `failed_count`
/// of those have left service, and the others stall. GETs from the key's home must succeed meanwhile.
async fn download_from_stalled_set(
    failed_count: usize,
    download_count: usize,
) -> Result<Vec<String>> {
    let site = Site::start(3, 8).await?;
    let [master_key, healthy_key] =
        [0, 1].map(|index| site.list_keys("key", 0).nth(index).unwrap());
    let (client, content) = (site.create_single_attempt_client(0)?, Content::new(1, MIB));
    let upload = site.create_upload_on(&master_key, 1).await?;
    let part = site.client.upload_part(&upload, 1, Content::new(2, 8 * MIB)).await?;
    site.client.complete_upload(&upload, &[part]).await?;
    site.put_object_on_home(&healthy_key, content).await?;
    site.cluster.wait_until_healthy().await?;
    let disks = site.list_disks(1);
    try_join_all(
        disks[..failed_count].iter().map(|it| site.cluster.set_fault(it, "--error-rate 1")),
    )
    .await?;
    let stalled = &disks[failed_count..5];
    repeat_until_conclusive("the GETs start before a disk reports its stall", async || {
        wait_until("the failed disks have left service", || async {
            let status = site.cluster.get_status().await?;
            let disks = (0..24).map(|index| &status["nodes"][index / 8]["disks"][index % 8]);
            Ok(disks.filter(|disk| disk["state"] == "serving").count() == 24 - failed_count)
        })
        .await?;
        client.get_object(BUCKET, &master_key).await?;
        let started_at = Instant::now();
        try_join_all(stalled.iter().map(|it| site.cluster.set_fault(it, "--stall"))).await?;
        // A disk reports a stall after 3 s.
        let is_in_time = started_at.elapsed() < Duration::from_secs(2);
        if !is_in_time {
            try_join_all(stalled.iter().map(|it| site.cluster.clear_fault(it))).await?;
        }
        Ok(is_in_time)
    })
    .await?;
    let read_healthy_set = async {
        loop {
            client.verify_object(BUCKET, &healthy_key, content).await?;
            // Frequent reads would raise the credit of their set.
            sleep(Duration::from_secs(1)).await;
        }
    };
    let downloads = join_all((0..download_count).map(|_| client.get_object(BUCKET, &master_key)));
    tokio::select! {
        result = read_healthy_set => result,
        results = tokio::time::timeout(Duration::from_secs(50), downloads) => {
            let results = results.map_err(|_| anyhow::anyhow!("a GET waits for a stalled disk's reply"))?;
            let errors = Vec::from_iter(results.into_iter().map(Result::unwrap_err));
            assert!(errors.iter().all(|it| it.get_status().is_some_and(|it| it == 503)), "{errors:?}");
            Ok(errors.iter().map(ToString::to_string).collect())
        }
    }
}

#[tokio::test]
async fn downloads_from_a_stalled_set_time_out_and_use_no_credit_of_their_home() -> Result<()> {
    let errors = download_from_stalled_set(0, 6).await?;
    // The set has read credit for 5 downloads. The last may get it when those time out, and the disks
    // then refuse it, because they have been stalled for over 10 s.
    let other_errors = Vec::from_iter(errors.iter().filter(|error| !error.contains("timeout")));
    let is_refusal = |error: &&String| error.contains("set 1 has 7 usable disks");
    assert!(other_errors.len() <= 1 && other_errors.iter().all(is_refusal), "{errors:?}");
    Ok(())
}

#[tokio::test]
async fn downloads_from_a_set_without_a_write_quorum_use_no_credit_of_their_home() -> Result<()> {
    download_from_stalled_set(4, 24).await.map(drop)
}

#[tokio::test]
async fn new_masters_avoid_a_set_whose_ninth_disk_is_full() -> Result<()> {
    let site = Site::start(24, 1).await?;
    let full_disk = &site.list_disks(1)[0];
    site.cluster.set_fault(full_disk, "--capacity 100000B").await?;
    crate::repair::wait_for_status(&site.cluster, "the disk has the capacity", |status| {
        let nodes = status["nodes"].as_array().into_iter().flatten();
        let mut disks = nodes.flat_map(|node| node["disks"].as_array()).flatten();
        disks.any(|disk| disk["total_bytes"] == 100_000)
    })
    .await?;
    for node in site.list_nodes(1).split_off(9) {
        site.cluster.kill_node(node).await?;
    }
    let client = site.cluster.create_node_client(site.list_nodes(0)[0]);
    for key in site.list_keys("master", 0).take(24) {
        assert_eq!(site.get_owner(&client.create_upload(BUCKET, &key).await?), 0, "{key}");
    }
    Ok(())
}

#[tokio::test]
async fn put_object_of_a_new_key_avoids_a_degraded_home() -> Result<()> {
    let builder = configure_cluster().with_nodes(6).with_disks_per_node(4);
    // The healthy set is drawn at random, and this many draws do not miss it.
    let site = Site::start_with(builder.with_setting("placement.sample_count", 40)).await?;
    for disk in &site.list_disks(0)[..2] {
        site.cluster.set_fault(disk, "--error-rate 1").await?;
    }
    let (client, content) = (site.create_single_attempt_client(0)?, Content::new(1, PART_SIZE));
    let next_index = AtomicUsize::new(0);
    let put_object = async || {
        let key = site.list_keys("frame", 0).nth(next_index.fetch_add(1, Relaxed)).unwrap();
        client.put_object(BUCKET, &key, content).await?;
        client.verify_object(BUCKET, &key, content).await?;
        anyhow::Ok(site.cluster.get_holders(BUCKET, &key).await?.len() > 10)
    };
    wait_until("a new object gets more holders than its home has disks", put_object).await
}
