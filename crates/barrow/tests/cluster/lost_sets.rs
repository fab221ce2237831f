//! What works while one of two sets is lost, and after its reset.

use std::cell::Cell;

use anyhow::Result;
use barrow_client::{Client, Content, Method, Request};
use barrow_config::Config;
use barrow_testkit::{Cluster, ClusterBuilder, Disk, wait_until};
use barrow_types::{ObjectKey, RegisterId, SetId};
use futures::future::join_all;

use crate::lost_objects::try_reset;
use crate::salvage::replace_disks;
use crate::{KIB, configure_cluster};

pub const LOST_SET: SetId = SetId(1);

/// A cluster of two sets without a common node, and a bucket whose home is [`LOST_SET`].
pub struct Site {
    pub cluster: Cluster,
    pub config: Config,
    pub bucket: String,
}

impl Site {
    pub async fn start() -> Result<Self> {
        Self::start_with(configure_cluster()).await
    }

    /// Keeps every key on the set of its hash, even if that set is degraded when the key is written.
    pub async fn start_without_placement() -> Result<Self> {
        Self::start_with(configure_cluster().with_setting("placement.sample_count", "1")).await
    }

    async fn start_with(builder: ClusterBuilder) -> Result<Self> {
        let cluster = builder.with_nodes(24).start().await?;
        let config = Config::load_file(&cluster.config_path)?;
        let is_on_lost_set =
            |name: &String| config.map.get_set(RegisterId::for_bucket(name)) == LOST_SET;
        let bucket = (0..).map(|number| format!("bucket{number}")).find(is_on_lost_set).unwrap();
        cluster.create_node_client(0).create_bucket(&bucket).await?;
        Ok(Self { cluster, config, bucket })
    }

    pub async fn wipe_lost_set(&self) -> Result<()> {
        let nodes = self.list_nodes(LOST_SET);
        self.cluster.kill_nodes(nodes).await?;
        nodes.iter().try_for_each(|&node| self.cluster.nodes[node].disks[0].wipe_files())?;
        self.cluster.start_nodes(nodes).await
    }

    /// Returns a client of a node outside [`LOST_SET`].
    pub fn create_client(&self) -> Client {
        self.cluster.create_node_client(self.list_nodes(SetId(0))[0])
    }

    /// Gives the first `member_count` members of [`LOST_SET`] empty disks, restarts all its nodes,
    /// and returns the old disks, whose paths end with `suffix`.
    pub async fn replace_members(&self, member_count: usize, suffix: &str) -> Result<Vec<Disk>> {
        let (nodes, mut old_disks) = (self.list_nodes(LOST_SET), Vec::new());
        self.cluster.kill_nodes(nodes).await?;
        for &node in &nodes[..member_count] {
            old_disks.extend(replace_disks(&self.cluster, node..node + 1, suffix).await?);
        }
        self.cluster.start_nodes(nodes[member_count..].to_vec()).await?;
        Ok(old_disks)
    }

    /// Resets [`LOST_SET`], which must keep its keys.
    pub async fn reset_lost_set(&self) -> Result<()> {
        self.wait_for_reset("1", (0, "")).await
    }

    /// Resets [`LOST_SET`], which must have too few old disks for its keys.
    pub async fn reset_without_keys(&self) -> Result<()> {
        self.wait_for_reset("1", (2, "its keys need 4")).await?;
        self.wait_for_reset("1 --omit-keys", (0, "")).await
    }

    async fn wait_for_reset(&self, sets: &str, expected: (i32, &str)) -> Result<()> {
        wait_until("the reset has the expected result", || async {
            let (status, text) = try_reset(&self.cluster, sets, &[]).await?;
            anyhow::ensure!(status == expected.0 && text.contains(expected.1), "{text}");
            Ok(true)
        })
        .await
    }

    pub fn list_nodes(&self, set: SetId) -> [usize; 12] {
        self.config.map.get_members(set).map(|disk| disk.node.0 as usize)
    }

    pub fn list_keys(&self, home: SetId) -> impl Iterator<Item = String> {
        (0..).map(|number| format!("key{number}")).filter(move |key| {
            self.config.map.get_set(RegisterId::for_key(&ObjectKey::new(&self.bucket, key))) == home
        })
    }
}

#[tokio::test]
async fn lost_home_of_a_bucket_stops_only_listings_changes_and_its_own_keys() -> Result<()> {
    let site = Site::start().await?;
    let Site { cluster, bucket, .. } = &site;
    let (keys, lost_key) = (site.list_keys(SetId(0)), site.list_keys(LOST_SET).next().unwrap());
    let keys: Vec<_> = keys.take(4).collect();
    cluster.create_client().put_object(bucket, &lost_key, "content").await?;
    cluster.kill_nodes(site.list_nodes(LOST_SET)[..5].to_vec()).await?;

    // Neither of the two gateways has seen the bucket, and one of them belongs to the lost set.
    for node in [site.list_nodes(SetId(0))[11], site.list_nodes(LOST_SET)[11]] {
        let (client, content) = (cluster.create_node_client(node), Content::new(1, 100 * KIB));
        client.put_object(bucket, &keys[0], "inline").await?;
        client.put_object(bucket, &keys[1], content).await?;
        let upload = client.create_upload(bucket, &keys[2]).await?;
        let part = client.upload_part(&upload, 1, content).await?;
        assert_eq!(client.list_parts(&upload).await?.len(), 1);
        client.complete_upload(&upload, &[part]).await?;
        client.verify_object(bucket, &keys[2], content).await?;
        client.delete_object(bucket, &keys[3]).await?;
        client.send(&Request::new(Method::HEAD, format!("/{bucket}"))).await?;
        client.create_bucket(bucket).await?;

        for error in [
            client.get_object(bucket, &lost_key).await.unwrap_err(),
            client.list_objects(bucket, "").await.unwrap_err(),
            client.delete_bucket(bucket).await.unwrap_err(),
        ] {
            assert_eq!(error.get_status().map(u16::from), Some(503), "{error}");
        }
    }

    let output = cluster.try_command(&["admin", "list", bucket]).await?;
    let text = String::from_utf8(output.stdout)?;
    let mut expected_keys = keys[..3].to_vec();
    expected_keys.sort();
    assert_eq!(text.split_whitespace().skip(1).step_by(2).collect::<Vec<_>>(), expected_keys);
    assert!(String::from_utf8(output.stderr)?.contains("set 1 is unavailable"));
    assert_eq!(output.status.code(), Some(2));
    let buckets = cluster.try_command(&["admin", "list"]).await?.stdout;
    assert_eq!(String::from_utf8(buckets)?.trim(), bucket);
    Ok(())
}

#[tokio::test]
async fn bucket_survives_the_reset_of_its_home_and_can_be_deleted() -> Result<()> {
    let site = Site::start().await?;
    let Site { cluster, bucket, .. } = &site;
    let key = site.list_keys(SetId(0)).next().unwrap();
    let client = cluster.create_node_client(site.list_nodes(SetId(0))[0]);
    client.put_object(bucket, &key, "content").await?;
    site.wipe_lost_set().await?;
    site.reset_without_keys().await?;

    let buckets = client.send(&Request::new(Method::GET, "/")).await?.get_text();
    assert!(buckets.contains(bucket.as_str()), "{buckets}");
    client.delete_object(bucket, &key).await?;
    client.delete_bucket(bucket).await?;
    let error = client.put_object(bucket, &key, "content").await.unwrap_err();
    assert_eq!(error.get_code(), "NoSuchBucket");
    Ok(())
}

/// rclone sends CreateBucket before each upload.
#[tokio::test]
async fn create_bucket_during_the_reset_of_its_home_keeps_the_settings() -> Result<()> {
    let site = Site::start().await?;
    let Site { cluster, bucket, .. } = &site;
    let client = cluster.create_node_client(site.list_nodes(SetId(0))[0]);
    client.set_versioning(bucket, "Enabled").await?;
    site.wipe_lost_set().await?;

    let is_reset = &Cell::new(false);
    let creations = site.list_nodes(LOST_SET).map(|node| async move {
        let client = cluster.create_node_client(node);
        while !is_reset.get() {
            _ = client.create_bucket(bucket).await;
        }
    });
    let reset = async {
        let result = site.reset_without_keys().await;
        is_reset.set(true);
        result
    };
    futures::join!(reset, join_all(creations)).0?;

    let request = Request::new(Method::GET, format!("/{bucket}")).with_query("versioning", "");
    for set in [SetId(0), LOST_SET] {
        let client = cluster.create_node_client(site.list_nodes(set)[0]);
        let document = client.send(&request).await?.get_text();
        assert!(document.contains("<Status>Enabled</Status>"), "{document}");
    }
    Ok(())
}

/// A key on a healthy set keeps the versioning state of the highest bucket generation that it has seen.
#[tokio::test]
async fn bucket_created_after_a_reset_does_not_inherit_the_versioning_of_a_deleted_one()
-> Result<()> {
    let site = Site::start().await?;
    let Site { cluster, bucket, .. } = &site;
    let key = &site.list_keys(SetId(0)).next().unwrap();
    let [first_node, second_node, ..] = site.list_nodes(SetId(0));
    let client = cluster.create_node_client(first_node);
    client.set_versioning(bucket, "Enabled").await?;
    let version_id = client.put_version(bucket, key, "old").await?;
    client.delete_version(bucket, key, &version_id).await?;
    client.delete_bucket(bucket).await?;
    site.wipe_lost_set().await?;
    site.reset_without_keys().await?;
    cluster.wait_until_healthy().await?;

    // The first gateway may still remember the value that it has committed.
    let client = cluster.create_node_client(second_node);
    client.create_bucket(bucket).await?;
    client.put_object(bucket, key, "new").await?;
    client.delete_object(bucket, key).await?;
    Ok(client.delete_bucket(bucket).await?)
}

#[tokio::test]
async fn acknowledged_bucket_with_object_lock_outlives_its_home() -> Result<()> {
    let site = Site::start().await?;
    let Site { cluster, bucket, .. } = &site;
    let client = cluster.create_node_client(site.list_nodes(LOST_SET)[0]);
    client.delete_bucket(bucket).await?;
    let creation = Request::new(Method::PUT, format!("/{bucket}"))
        .with_header("x-amz-bucket-object-lock-enabled", true);
    let other_nodes = site.list_nodes(SetId(0))[..4].to_vec();
    cluster.kill_nodes(other_nodes.clone()).await?;
    let single_attempt_client = client.with_options(|options| options.max_attempts = 1)?;
    assert!(single_attempt_client.send(&creation).await.is_err_and(|error| error.is_retryable()));

    cluster.start_nodes(other_nodes).await?;
    cluster.wait_until_healthy().await?;
    client.send(&creation).await?;
    site.wipe_lost_set().await?;
    site.reset_without_keys().await?;
    let refusal = client.set_versioning(bucket, "Suspended").await.unwrap_err();
    assert_eq!(refusal.get_code(), "InvalidBucketState");
    Ok(())
}
