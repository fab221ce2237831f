//! A seeded property: after losses with 0 to 7 survivors, no order, interruption or repetition of
//! commands changes a key's versions, and every version that no client has deleted stays readable.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_client::{Client, Content, Method, Request};
use barrow_config::EXPORT_BUCKET;
use barrow_testkit::{Disk, wait_until};
use barrow_types::{ObjectKey, RegisterId};
use fastrand::Rng;
use tokio::time::timeout;

use crate::lost_objects::try_reset;
use crate::lost_sets::{LOST_SET, Site};
use crate::repair::wait_for_status;
use crate::salvage::run_salvage;
use crate::salvage_export::read_index;
use crate::{KIB, wait_for_answer};

const BUCKETS: [&str; 3] = ["plain", "suspended", "versioned"];
const KEYS_PER_BUCKET: usize = 6;

/// A version's id, and its content unless it is a delete marker.
type Version = (String, Option<Content>);

struct History {
    site: Site,
    client: Client,
    random: Rng,
    /// What each key must list, the newest first. All keys are on [`LOST_SET`].
    keys: BTreeMap<ObjectKey, Vec<Version>>,
    /// The objects that no client has deleted, but whose set has started without its keys.
    forgotten: Vec<(ObjectKey, String, Content)>,
    /// For each loss, images of all 12 disks.
    images: Vec<Vec<Disk>>,
}

#[tokio::test]
async fn commands_change_no_history_after_losses_with_even_survivor_counts() -> Result<()> {
    check_losses(1, [6, 2, 4, 0]).await
}

#[tokio::test]
async fn commands_change_no_history_after_losses_with_odd_survivor_counts() -> Result<()> {
    check_losses(2, [3, 7, 1, 5]).await
}

async fn check_losses(seed: u64, survivor_counts: [usize; 4]) -> Result<()> {
    let mut history = History::start(seed).await?;
    for survivor_count in survivor_counts {
        history.lose_set(survivor_count).await?;
        for _ in 0..3 {
            history
                .check_versions()
                .await
                .with_context(|| format!("survivor_count={survivor_count}"))?;
            history.change_keys().await?;
            history.run_random_command().await?;
        }
    }
    // The second round replaces the exports that a later loss has destroyed.
    for images in history.images.iter().chain(&history.images) {
        run_salvage(&history.site.cluster, images, "--export --yes").await?;
        history.check_versions().await?;
    }
    history.check_contents().await
}

impl History {
    async fn start(seed: u64) -> Result<Self> {
        let site = Site::start_without_placement().await?;
        let (client, mut keys) = (site.create_client(), BTreeMap::new());
        for bucket in BUCKETS {
            client.create_bucket(bucket).await?;
            let names = (0..).map(|number| ObjectKey::new(bucket, format!("key{number}")));
            let names =
                names.filter(|key| site.config.map.get_set(RegisterId::for_key(key)) == LOST_SET);
            keys.extend(names.take(KEYS_PER_BUCKET).map(|key| (key, Vec::new())));
        }
        let random = Rng::with_seed(seed);
        let mut history =
            Self { site, client, random, keys, forgotten: Vec::new(), images: Vec::new() };
        history.change_keys().await?;
        for bucket in &BUCKETS[1..] {
            history.client.set_versioning(bucket, "Enabled").await?;
        }
        history.change_keys().await?;
        history.client.set_versioning("suspended", "Suspended").await?;
        Ok(history)
    }

    /// Writes, deletes, or deletes one version of about half of the keys.
    async fn change_keys(&mut self) -> Result<()> {
        let Self { client, random, keys, .. } = self;
        for (ObjectKey { bucket, key }, versions) in keys {
            let create_request = |method| Request::for_object(method, bucket, key);
            let content = Content::new(random.u64(..), [9, 20 * KIB][random.usize(..2)]);
            let (request, content) = match random.u8(..10) {
                0..3 => (create_request(Method::PUT).with_body(content), Some(content)),
                3 => (create_request(Method::DELETE), None),
                4 if !versions.is_empty() => {
                    let (id, _) = versions.remove(random.usize(..versions.len()));
                    client.delete_version(bucket, key, &id).await?;
                    continue;
                }
                _ => continue,
            };
            let response = client.send(&request).await?;
            let id = response.get_header("x-amz-version-id").unwrap_or("null").to_owned();
            versions.retain(|(other_id, _)| *other_id != id);
            if content.is_some() || response.get_header("x-amz-delete-marker").is_some() {
                versions.insert(0, (id, content));
            }
        }
        Ok(())
    }

    /// The last 3 members miss the last changes, so the first 3 survivors are outdated.
    async fn lose_set(&mut self, survivor_count: usize) -> Result<()> {
        let nodes = self.site.list_nodes(LOST_SET);
        self.site.cluster.kill_nodes(nodes[9..].to_vec()).await?;
        self.change_keys().await?;
        let (site, suffix) = (&self.site, self.images.len());
        site.cluster.kill_nodes(nodes).await?;
        let copy_disk = |node: usize| {
            let disk = &site.cluster.nodes[node].disks[0];
            let path = disk.path.with_extension(format!("image{suffix}"));
            ensure!(Command::new("cp").arg("-a").args([&disk.path, &path]).status()?.success());
            Ok(Disk { path, ..disk.clone() })
        };
        let images: Vec<_> = nodes.into_iter().map(copy_disk).collect::<Result<_>>()?;
        site.replace_members(12 - survivor_count, &format!("lost{suffix}")).await?;

        // Some losses with fewer than 4 survivors have just enough further disks.
        let mounted =
            &images[..if [1, 2].contains(&survivor_count) { 4 - survivor_count } else { 0 }];
        let omits_keys = survivor_count + mounted.len() < 4;
        let sets = if omits_keys { "1 --omit-keys" } else { "1" };
        let delay = Duration::from_millis(self.random.u64(..300));
        _ = timeout(delay, try_reset(&site.cluster, sets, mounted)).await;
        wait_until("the set is reset", || async {
            let (status, text) = try_reset(&site.cluster, sets, mounted).await?;
            ensure!(status == 0 || text.contains("recovers without a reset"), "{text}");
            Ok(true)
        })
        .await?;
        wait_for_status(&site.cluster, "all disks serve", |status| {
            status["sets"][1]["live_disk_count"] == 12
        })
        .await?;
        if omits_keys {
            for (key, versions) in &mut self.keys {
                let objects = versions
                    .drain(..)
                    .filter_map(|(id, content)| Some((key.clone(), id, content?)));
                self.forgotten.extend(objects);
            }
        }
        self.images.push(images);
        Ok(())
    }

    /// Erases the survivors' data, or salvages some disks of any losses. Either may be interrupted.
    async fn run_random_command(&mut self) -> Result<()> {
        let Self { site: Site { cluster, .. }, random, images, .. } = self;
        let mut disks = images[random.usize(..images.len())].clone();
        disks.extend(images.concat().into_iter().filter(|_| random.u8(..8) == 0));
        random.shuffle(&mut disks);
        disks.truncate([3, 8, 24, 24][random.usize(..4)]);
        let duration =
            Duration::from_millis(if random.bool() { random.u64(..1000) } else { 600_000 });
        let command = async {
            match random.u8(..5) {
                0 => cluster
                    .try_command(&["admin", "erase-retired", "1", "--accept-data-loss"])
                    .await
                    .map(drop),
                1 | 2 => run_salvage(cluster, &disks, "--yes").await.map(drop),
                _ => run_salvage(cluster, &disks, "--yes --export").await.map(drop),
            }
        };
        timeout(duration, command).await.unwrap_or(Ok(()))
    }

    async fn check_versions(&self) -> Result<()> {
        for bucket in BUCKETS {
            let listed =
                wait_for_answer(async || self.client.list_versions(bucket, 1000).await).await??;
            let actual = listed
                .iter()
                .map(|version| (&version.key, &version.version_id, version.size.is_some()));
            let keys = self.keys.iter().filter(|(key, _)| key.bucket == bucket);
            let expected = keys.flat_map(|(key, versions)| {
                versions.iter().map(|(id, content)| (&key.key, id, content.is_some()))
            });
            let (actual, expected) = (Vec::from_iter(actual), Vec::from_iter(expected));
            ensure!(actual == expected, "bucket {bucket} has {actual:?}, expected {expected:?}");
        }
        Ok(())
    }

    async fn check_contents(&self) -> Result<()> {
        let client = &self.client;
        for (ObjectKey { bucket, key }, versions) in &self.keys {
            for (id, content) in versions.iter().filter_map(|(id, content)| Some((id, (*content)?)))
            {
                client.verify_version(bucket, key, id, content).await?;
            }
        }
        assert!(!self.forgotten.is_empty(), "no loss has left a version to export");
        let index = read_index(client).await?;
        for (key, id, content) in &self.forgotten {
            let mut match_count = 0;
            // Several null versions of one key can have been exported.
            for entry in index.iter().filter(|entry| entry.key == *key && entry.version_id == *id) {
                match_count += usize::from(
                    client.verify_object(EXPORT_BUCKET, &entry.object, *content).await.is_ok(),
                );
            }
            ensure!(match_count == 1, "version {id} of {key} has {match_count} exports");
        }
        Ok(())
    }
}
