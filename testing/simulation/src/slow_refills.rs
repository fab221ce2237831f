//! A phase in which members move faster than their new disks are filled.
//!
//! Repair is paused. One node or drive at a time is absent until a spare has taken over, and returns
//! intact. In between, drives lose their files and the operator drains others. After each step, the
//! answers must agree with the shards on all drives:
//!
//! 1. With every drive up, whatever has 8 shards is readable, and anything else is lost.
//! 2. No erasure takes a shard, and `delete-lost` keeps whatever any drives can restore.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_maintenance::{DrainSelection, LostObjectDeletion};
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::ClaimShard;
use barrow_types::{DiskId, READ_QUORUM, SET_SIZE, UploadId, UploadRef};
use tokio::time::{sleep, timeout};

use crate::checks::all_drives::UploadShards;
use crate::checks::convergence::{StoredObject, check_convergence, wait_until_readable};
use crate::model::Key;
use crate::moves::wait_until_settled;
use crate::operations::risks::delete_lost_object;
use crate::operations::upload::resumption::abandon_upload;
use crate::operations::upload::{abort_upload, list_parts, upload_master};
use crate::wait::{wait_for_answer, wait_until};
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, DriveSet, Snapshot, World};

const SPARE_DELAY: Duration = Duration::from_secs(2);
/// A member stays on its disk for longer if it lacks a spare, or if an open upload needs it.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(20);

struct TrackedObject<'a> {
    stored: StoredObject<'a>,
    shards: UploadShards,
}

struct OpenUpload<'a> {
    key: &'a Key,
    id: UploadId,
    part_count: usize,
    shards: UploadShards,
}

struct Phase<'a> {
    workload: &'a Workload<'a>,
    /// The set that the faults choose their drives from.
    set: &'a DriveSet,
    objects: Vec<TrackedObject<'a>>,
    upload: Option<OpenUpload<'a>>,
}

/// Keeps every member from getting a shard by repair, backfill or Complete. Returns the id of the rule.
pub fn pause_repair(world: &World) -> usize {
    world.network.rules.add_rule(|message| {
        let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
        (message.get_envelope().method == ClaimShard::METHOD).then_some(loss)
    })
}

pub async fn wait_until_caught_up(world: &World) -> Result<()> {
    wait_until("all members have caught up", async || {
        let mut disks = world.list_installed_sets().iter().flat_map(|set| set.disks.iter());
        Ok(disks.all(|&disk| world.is_caught_up(disk)).then_some(()).context("some have not"))
    })
    .await
}

/// Leaves an upload of `key` open, and returns once its parts have 12 shards.
pub async fn store_open_upload(
    workload: &Workload<'_>,
    key: &Key,
) -> Result<(UploadId, UploadShards)> {
    let id = wait_for_answer("the parts are stored", async || abandon_upload(workload, key).await)
        .await?;
    let (set, upload) = (workload.world.find_set(&key.name, id), UploadRef::new(&key.name, id));
    // The stragglers of the parts finish meanwhile.
    sleep(TAKEOVER_TIMEOUT).await;
    let shards = UploadShards::from_drives(set, upload);
    ensure!(shards.count_on_members(set) == SET_SIZE, "a part of upload {id} lacks shards");
    Ok((id, shards))
}

pub async fn check_slow_refills<'a>(workload: &'a Workload<'a>) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    world.enable_spares(SPARE_DELAY);
    let mut phase = Phase::store_data(workload).await?;
    let rule = pause_repair(world);
    let mut remaining_loss_count = random.choose_item(&[0, 4, 4, 6]);
    for _ in 0..random.choose_item(&[4, 8, 16]) {
        let (counts, disk) =
            (phase.count_shards(), phase.set.disks[random.generate_in(..SET_SIZE)]);
        let mut loss_count = 0;
        match random.generate_in(..10) {
            0 => phase.start_drain(disk).await,
            1..4 if remaining_loss_count > 0 => {
                loss_count = random.generate_in(1..=remaining_loss_count.min(4));
                remaining_loss_count -= loss_count;
                phase.lose_drives(loss_count);
            }
            _ => phase.interrupt_disk(disk).await?,
        }
        wait_until_caught_up(world).await?;
        phase.check_reads(&counts, loss_count).await?;
    }
    world.network.rules.remove_rule(rule);
    phase.wait_until_refilled().await?;
    wait_until_settled(workload).await?;
    check_convergence(workload).await.map(drop)
}

impl<'a> Phase<'a> {
    async fn store_data(workload: &'a Workload<'a>) -> Result<Self> {
        let world = workload.world;
        for key in &workload.keys[..2] {
            let upload = async || Ok(upload_master(workload, key).await?.then_some(()));
            wait_for_answer("an upload succeeds", upload).await?;
        }
        let find_set = |it: &StoredObject| world.find_set(&it.key.name, it.info.upload_id);
        let track_object = |stored: StoredObject<'a>| {
            let upload = UploadRef::new(&stored.key.name, stored.info.upload_id);
            TrackedObject { shards: UploadShards::from_drives(find_set(&stored), upload), stored }
        };
        let objects =
            Vec::from_iter(check_convergence(workload).await?.into_iter().map(track_object));
        let (key, mut upload) = (&workload.keys[2], None);
        if world.random.generate_bool(0.5) {
            let (id, shards) = store_open_upload(workload, key).await?;
            let part_count = list_parts(workload, key, id).await.result?.len();
            upload = Some(OpenUpload { key, id, part_count, shards });
        }
        Ok(Self { workload, set: find_set(&objects[0].stored), objects, upload })
    }

    /// Returns the readable shards of each object and of the open upload, by upload id.
    fn count_shards(&self) -> Vec<(UploadId, usize)> {
        let objects = self.objects.iter().map(|it| (it.stored.info.upload_id, &it.shards));
        let all = objects.chain(self.upload.iter().map(|it| (it.id, &it.shards)));
        all.map(|(id, shards)| (id, shards.count_on_labelled_drives(self.workload.world))).collect()
    }

    async fn start_drain(&self, disk: DiskId) {
        tracing::info!(?disk, "the operator drains a disk");
        let administration =
            self.workload.world.get_endpoint(disk.node).node.administration.clone();
        _ = administration
            .start_drains(&DrainSelection { disks: vec![disk], nodes: Vec::new() })
            .await;
        sleep(TAKEOVER_TIMEOUT / 2).await;
    }

    fn lose_drives(&self, count: usize) {
        let (world, first) =
            (self.workload.world, self.workload.world.random.generate_in(..SET_SIZE));
        for member in (first..first + count).map(|index| index % SET_SIZE) {
            tracing::info!(member, "a drive is replaced");
            self.set.replace_files(member, Snapshot::new_empty());
            world.restart_node(self.set.get_node(member));
        }
    }

    /// Makes `disk` or its node absent until its member has moved, and runs `delete-lost` meanwhile.
    async fn interrupt_disk(&mut self, disk: DiskId) -> Result<()> {
        let (world, drive) = (self.workload.world, &self.workload.world.drives[&disk]);
        let kind = world.random.choose_item(&["node outage", "unmount", "I/O errors"]);
        tracing::info!(?disk, kind, "a disk is absent");
        match kind {
            "node outage" => world.kill_node(disk.node),
            "unmount" => drive.replace_mount(Some(Snapshot::new_empty())),
            _ => drive.change_faults(|faults| faults.is_dead = true),
        }
        let has_moved = async || {
            let has_left = !self.set.disks.contains(&disk);
            let is_serving = self.set.disks.iter().all(|&disk| world.is_serving(disk));
            Ok((has_left && is_serving).then_some(()).context("it has not"))
        };
        _ = timeout(TAKEOVER_TIMEOUT, wait_until("the member has moved", has_moved)).await;
        self.delete_lost_objects().await?;
        drive.replace_mount(None);
        drive.change_faults(|faults| faults.is_dead = false);
        world.start_node(disk.node);
        Ok(())
    }

    async fn delete_lost_objects(&mut self) -> Result<()> {
        for object in std::mem::take(&mut self.objects) {
            let StoredObject { key, id, ref info } = object.stored;
            let count = object.shards.count_on_all_drives(self.workload.world);
            match delete_lost_object(self.workload, key, id, info).await? {
                Some(LostObjectDeletion::Deleted | LostObjectDeletion::Changed) => {
                    ensure!(count < READ_QUORUM, "{} was deleted with {count} shards", key.name);
                }
                _ => self.objects.push(object),
            }
        }
        Ok(())
    }

    /// `previous` is the result of [`Self::count_shards`] before the loss of `loss_count` drives.
    async fn check_reads(
        &mut self,
        previous: &[(UploadId, usize)],
        loss_count: usize,
    ) -> Result<()> {
        let (workload, world) = (self.workload, self.workload.world);
        for (id, count) in self.count_shards() {
            let has_lost_shards = |it: &(UploadId, usize)| it.0 == id && it.1 > count + loss_count;
            ensure!(!previous.iter().any(has_lost_shards), "a shard of upload {id} was erased");
        }
        for TrackedObject { stored: StoredObject { key, id, info }, shards } in &self.objects {
            if shards.count_on_labelled_drives(world) >= READ_QUORUM {
                wait_until_readable(workload, key, Some(*id)).await?;
            } else if shards.count_on_all_drives(world) < READ_QUORUM {
                let is_gone = async || {
                    let result = delete_lost_object(workload, key, *id, info).await?;
                    let is_gone = matches!(
                        result,
                        Some(LostObjectDeletion::Deleted | LostObjectDeletion::Changed)
                    );
                    Ok(is_gone.then_some(()).with_context(|| format!("{result:?}")))
                };
                wait_until("the lost object is deleted", is_gone).await?;
            }
        }
        self.objects.retain(|it| it.shards.count_on_all_drives(world) >= READ_QUORUM);
        let Some(OpenUpload { key, id, part_count, ref shards }) = self.upload else {
            return Ok(());
        };
        let list = async || Ok(list_parts(workload, key, id).await.result.map_err(Into::into));
        let is_listed = wait_until("the parts are listed", list).await?.len() == part_count;
        let count = shards.count_on_labelled_drives(world);
        ensure!(is_listed == (count >= READ_QUORUM), "ListParts is wrong about {count} shards");
        if !is_listed {
            abort_upload(workload, key, id).await;
            self.upload = None;
        }
        Ok(())
    }

    async fn wait_until_refilled(&self) -> Result<()> {
        let world = self.workload.world;
        let objects =
            self.objects.iter().map(|it| (it.stored.key, it.stored.info.upload_id, &it.shards));
        for (key, id, shards) in
            objects.chain(self.upload.iter().map(|it| (it.key, it.id, &it.shards)))
        {
            wait_until("the members have their shards", async || {
                let count = shards.count_on_members(world.find_set(&key.name, id));
                let is_done =
                    count == SET_SIZE || shards.count_on_labelled_drives(world) < READ_QUORUM;
                Ok(is_done.then_some(()).with_context(|| format!("upload {id} has {count}")))
            })
            .await?;
        }
        Ok(())
    }
}
