//! Loses whole sets, which is beyond the promises that `model` checks.
//!
//! The operator resets them under faults, returns old drives to their positions, and salvages from
//! any drives in any order. Clients go on meanwhile. No command may change the versions of a key, and
//! in the end every version must be readable, under its key or as an export.

mod keys;
pub mod operator;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_types::{MemberSet, NodeId, READ_QUORUM, SET_SIZE, SetId};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use self::keys::{Expectation, TrackedKeys};
use self::operator::{
    MountedDrive, ResetOutcome, check_refusal, erase_retired_data, reset_sets, salvage_drives,
};
use crate::checks::addressing::check_retired_address;
use crate::faults::inject_transient_faults;
use crate::operations::revocation::revoke_key;
use crate::wait::wait_until;
use crate::workload::Workload;
use crate::world::{Disruption, Drive, DriveSet, Snapshot, World};

const FAULT_WINDOW: Duration = Duration::from_secs(6);
/// Long enough for anti-entropy and backfill to reach all 12 drives.
const SETTLING_TIME: Duration = Duration::from_secs(40);
/// A reset imports records only from this many old drives.
const MIN_DATABASE_COUNT: usize = 4;
const YEAR_MS: i64 = 365 * 24 * 3_600_000;

struct Loss<'a> {
    set: &'a DriveSet,
    /// The files of all members at the time of the loss.
    old_files: [Snapshot; SET_SIZE],
    /// The members that keep those files.
    survivors: MemberSet,
}

impl Loss<'_> {
    /// Returns copies of the old drives of `members`, each for a random node.
    fn copy_drives(&self, world: &World, members: MemberSet) -> Vec<MountedDrive> {
        let copy_drive = |member: usize| {
            let drive = Drive::new(world.random.clone(), Duration::ZERO);
            drive.restore_snapshot(self.old_files[member].clone());
            (world.choose_node(), drive)
        };
        members.iter().map(copy_drive).collect()
    }
}

pub async fn check_lost_sets(workload: &Workload<'_>) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    world.correct_clocks();
    world.has_had_faults.set(true);
    let keys = &TrackedKeys::create_buckets(workload).await?;
    revoke_key(workload, &workload.keys[0]).await?;
    // The drives of the first loss are salvaged after the second too.
    let mut drives = Vec::new();
    for round in 0..random.generate_in(1..=2) {
        let losses = &lose_sets(world, keys, round == 0).await?;
        let sets = Vec::from_iter(losses.iter().map(|loss| loss.set.id));
        reset_lost_sets(workload, keys, losses).await?;
        let expectation = Expectation { lost_sets: &sets };
        keys.check_keys(None, expectation).await.context("after the reset")?;
        keys.check_buckets().await?;
        keys.change_keys().await;
        if random.generate_bool(0.5) {
            return_old_drives(world, &losses[0], keys, expectation).await?;
        }

        for loss in losses {
            drives.extend(loss.copy_drives(world, random.choose_members(READ_QUORUM)));
        }
        for _ in 0..random.generate_in(0..=2) {
            run_partial_command(world, &drives, &sets).await?;
            keys.check_keys(None, expectation).await.context("after a partial command")?;
            keys.change_keys().await;
        }
        if random.generate_bool(0.5) {
            run_under_faults(world, || salvage_drives(world, &drives, true)).await?;
        } else {
            futures::join!(salvage_drives(world, &drives, true), keys.change_keys()).0?;
        }
        keys.change_keys().await;
        salvage_drives(world, &drives, true).await?;
        if random.generate_bool(0.6) {
            erase_retired_data(world, &sets).await?;
        }
        keys.check_keys(None, Expectation::default()).await.context("after the salvage")?;
        keys.check_exports().await?;
    }
    Ok(())
}

/// Erases the survivors' data too early, or salvages some of `drives` and may stop waiting for that.
async fn run_partial_command(world: &World, drives: &[MountedDrive], sets: &[SetId]) -> Result<()> {
    let random = &world.random;
    if random.generate_bool(0.2) {
        return erase_retired_data(world, sets).await;
    }
    let indexes = random.choose_indexes(random.generate_in(0..=drives.len()), drives.len());
    let drives = Vec::from_iter(indexes.into_iter().map(|index| drives[index].clone()));
    let salvage = salvage_drives(world, &drives, random.generate_bool(0.5));
    timeout(random.generate_delay(FAULT_WINDOW), salvage).await.unwrap_or(Ok(()))
}

/// Also tells `keys` which versions the successors lack.
async fn reset_lost_sets(
    workload: &Workload<'_>,
    keys: &TrackedKeys<'_>,
    losses: &[Loss<'_>],
) -> Result<()> {
    let (world, start) = (workload.world, Instant::now());
    let sets = &Vec::from_iter(losses.iter().map(|loss| loss.set.id));
    let mut small_losses =
        Vec::from_iter(losses.iter().filter(|loss| loss.survivors.len() < MIN_DATABASE_COUNT));
    let has_no_records = small_losses.len() == world.list_installed_sets().len();
    if has_no_records {
        check_refusal(world, sets).await?;
    }
    let (mut mounted, mut empty_sets) = (Vec::new(), Vec::new());
    while let Some(loss) = small_losses.pop() {
        if (has_no_records && mounted.is_empty()) || world.random.generate_bool(0.3) {
            let members = (!loss.survivors).iter().take(MIN_DATABASE_COUNT - loss.survivors.len());
            mounted.extend(loss.copy_drives(world, members.collect()));
        } else {
            empty_sets.push(loss.set.id);
        }
    }
    let outcome = &ResetOutcome::new(start, empty_sets);
    let revoked_keys = &workload.revoked_keys.borrow().clone();
    run_under_faults(world, || reset_sets(world, sets, &mounted, revoked_keys, outcome)).await?;
    // This finds a late call that has retired a successor.
    reset_sets(world, sets, &mounted, revoked_keys, outcome).await?;
    for Loss { set, .. } in losses {
        check_retired_address(world, set, world.random.generate_in(..SET_SIZE)).await?;
    }
    keys.expect_omissions(&outcome.empty_sets, &outcome.check_omitted_keys(world)?).await
}

/// Empties 5 or more members of some sets.
async fn lose_sets<'a>(
    world: &'a World,
    keys: &TrackedKeys<'_>,
    is_first_loss: bool,
) -> Result<Vec<Loss<'a>>> {
    let (random, sets) = (&world.random, world.list_installed_sets());
    let copy_files = |set: &DriveSet| set.drives.each_ref().map(Drive::copy_files);
    keys.change_keys().await;
    if is_first_loss && random.generate_bool(0.3) {
        world.list_installed_nodes().iter().for_each(|&it| world.set_wrong_clock(it, YEAR_MS));
    }
    keys.change_keys().await;
    world.correct_clocks();
    sleep(SETTLING_TIME).await;
    keys.record_owners().await?;

    let mut losses = Vec::new();
    for index in random.choose_indexes(random.generate_in(1..=sets.len()), sets.len()) {
        let survivor_count = random.generate_in(..READ_QUORUM);
        let (set, survivors) = (&sets[index], random.choose_members(survivor_count));
        tracing::info!(set = index, ?survivors, "a set is lost");
        losses.push(Loss { set, old_files: copy_files(set), survivors });
    }
    for Loss { set, survivors, .. } in &losses {
        exchange_drives(world, set, !*survivors, |_| Snapshot::new_empty());
    }
    Ok(losses)
}

/// Restarts the nodes of `members` with other files, and returns those nodes.
fn exchange_drives(
    world: &World,
    set: &DriveSet,
    members: MemberSet,
    get_files: impl Fn(usize) -> Snapshot,
) -> BTreeSet<NodeId> {
    let nodes: BTreeSet<_> = members.iter().map(|member| set.get_node(member)).collect();
    members.iter().for_each(|member| set.drives[member].lose_state(get_files(member)));
    nodes.iter().for_each(|&node| world.restart_node(node));
    nodes
}

/// Runs `command` up to three times at once, usually under faults.
async fn run_under_faults<F: Future<Output = Result<()>>>(
    world: &World,
    command: impl Fn() -> F,
) -> Result<()> {
    let random = &world.random;
    let spread = random.generate_delay(FAULT_WINDOW);
    let run_command = async |_| {
        sleep(random.generate_offset(spread)).await;
        command().await
    };
    let faults = async {
        if random.generate_bool(0.4) {
            // One command overtakes another whose calls to nodes are late.
            let (rules, delay) = (&world.network.rules, Disruption::Delay(FAULT_WINDOW));
            let rule = rules.disrupt_methods(0.4, delay, |it| it.get_envelope().address.is_none());
            rules.remove_rule_after(rule, random.generate_offset(2 * FAULT_WINDOW)).await;
        } else if random.generate_bool(0.9) {
            inject_transient_faults(world, FAULT_WINDOW).await;
        }
    };
    futures::join!(try_join_all((0..random.generate_in(1..=3)).map(run_command)), faults).0?;
    world.correct_clocks();
    wait_until_serving(world).await
}

async fn wait_until_serving(world: &World) -> Result<()> {
    wait_until("all drives serve", async || {
        let mut disks = world.list_installed_sets().iter().flat_map(|set| *set.disks);
        Ok(disks.all(|disk| world.is_serving(disk)).then_some(()).context("one does not"))
    })
    .await
}

/// Mounts old drives at their positions for a while. A node that knows of the reset must ignore them.
async fn return_old_drives(
    world: &World,
    &Loss { set, ref old_files, .. }: &Loss<'_>,
    keys: &TrackedKeys<'_>,
    expectation: Expectation<'_>,
) -> Result<()> {
    sleep(SETTLING_TIME).await;
    let witness = world.choose_node();
    let members = world.random.choose_members(world.random.choose_item(&[1, 4, 9, 12]));
    let members: MemberSet = members.iter().filter(|&it| set.get_node(it) != witness).collect();
    tracing::info!(set = set.id.0, ?members, "old drives return");
    let replacements = set.drives.each_ref().map(Drive::copy_files);
    exchange_drives(world, set, members, |member| old_files[member].clone());
    // Only its labels tell it of the reset now. While it is down, the old drives may begin to serve.
    world.kill_node(witness);
    let delays = [Duration::ZERO, Duration::from_secs(2)];
    sleep(world.random.choose_item(&delays)).await;
    world.start_node(witness);
    if world.random.generate_bool(0.5) {
        sleep(delays[1]).await;
    }
    keys.check_keys(Some(witness), expectation).await.context("with old drives")?;
    sleep(SETTLING_TIME).await;
    for member in members.iter() {
        ensure!(!world.is_serving(set.disks[member]), "the old member {member} serves again");
    }
    exchange_drives(world, set, members, |member| replacements[member].clone());
    wait_until_serving(world).await
}
