//! The phases of one seed.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::runtime::{Builder, RngSeed};
use tokio::time::timeout;

use crate::checks::addressing::check_addressing;
use crate::checks::convergence::{StoredObject, check_convergence};
use crate::checks::damaged_stripes::check_damaged_stripes;
use crate::checks::expiry::{MAX_EXPIRY_DAY, check_expiry};
use crate::checks::failed_syncs::check_failed_syncs;
use crate::checks::full_sets::{
    check_full_cluster, check_last_free_set, check_one_full_drive, check_repair_beside_full_drives,
};
use crate::checks::holders::observe_recoveries;
use crate::checks::isolated_set::check_isolated_set;
use crate::checks::lifetimes::{
    check_retentions, check_stalled_replacements, check_stopped_expiries,
};
use crate::checks::reports::{
    check_reports_of_damage, check_reports_of_known_damage, check_reports_of_late_shards,
    check_reports_of_returning_members, check_reports_with_late_messages,
};
use crate::checks::survivors::check_eight_survivors;
use crate::checks::write_delay::check_write_delay;
use crate::checks::wrong_shards::check_wrong_shards;
use crate::faults::inject_faults;
use crate::interrupted_drains::check_interrupted_drains;
use crate::lost_sets::check_lost_sets;
use crate::model::Key;
use crate::moves::check_moves;
use crate::operations::OperationMix;
use crate::operations::buckets::create_bucket;
use crate::operations::delivery::{
    add_notification_rule, remove_delivery_rules, replicate_new_versions,
};
use crate::operations::expiry::start_and_stop_expiry;
use crate::operations::membership::{expand_cluster, race_with_expansion, upgrade_nodes};
use crate::operations::put::put_object;
use crate::operations::settings::{Setting, change_object_lock, change_rules, change_setting};
use crate::operations::status::{check_status_after_faults, get_status};
use crate::operations::upload::interruptions::check_interrupted_parts;
use crate::operations::upload::upload_master;
use crate::slow_refills::check_slow_refills;
use crate::wait::{wait_for_answer, wait_until};
use crate::workload::Workload;
use crate::world::{Parameters, Random, World};

/// These seeds all check addressing and end with the check of P4. The others draw their final check.
pub const SURVIVOR_SEEDS: Range<u64> = 1_000_000_000..1_000_000_300;
/// The seeds from this one on all end with moves of members.
const FIRST_MOVE_SEED: u64 = 2_000_000_000;
/// The seeds from this one on have no rounds, and move members faster than repair fills them.
pub const FIRST_SLOW_REFILL_SEED: u64 = 3_000_000_000;
/// The seeds from this one on have no rounds, and drain disks beside full drives and during a reset.
pub const FIRST_INTERRUPTED_DRAIN_SEED: u64 = 4_000_000_000;

const ROUND_WINDOWS: [Duration; 3] =
    [Duration::from_secs(2), Duration::from_secs(8), Duration::from_secs(30)];
const FAULT_PHASE_TIMEOUT: Duration = Duration::from_mins(20);

/// Runs one simulation, and returns the first violation as an error.
///
/// The result is the next random number after the run. Two runs that differ anywhere differ in it.
pub fn run_seed(seed: u64) -> Result<u64> {
    run_in_world(
        seed,
        |parameters| parameters.has_old_programs &= seed < FIRST_SLOW_REFILL_SEED,
        async |world| {
            run_phases(&Workload::generate(world), seed).await?;
            Ok(world.random.generate_u64())
        },
    )
}

/// Starts the cluster of `seed`, after `adjust` has changed its parameters.
pub fn run_in_world<T>(
    seed: u64,
    adjust: impl FnOnce(&mut Parameters),
    run: impl AsyncFnOnce(&World) -> Result<T>,
) -> Result<T> {
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .build()?;
    runtime.block_on(async {
        let random = Random::from_seed(seed);
        let mut parameters = Parameters::generate(&random);
        adjust(&mut parameters);
        let world = &World::start_cluster(random, parameters);
        tokio::select! {
            biased;
            () = world.task_panic.cancelled() => bail!("a task of a node panicked"),
            never = world.follow_moves() => never,
            result = Box::pin(run(world)) => result,
            never = observe_recoveries(world) => never,
        }
    })
}

async fn run_phases<'a>(workload: &'a Workload<'a>, seed: u64) -> Result<()> {
    let is_survivor_seed = SURVIVOR_SEEDS.contains(&seed);
    let (world, random) = (workload.world, &workload.world.random);
    prepare_cluster(workload).await?;
    if seed >= FIRST_INTERRUPTED_DRAIN_SEED {
        return Box::pin(check_interrupted_drains(workload)).await;
    }
    if seed >= FIRST_SLOW_REFILL_SEED {
        Box::pin(check_slow_refills(workload)).await?;
        return workload.check_replies();
    }
    if is_survivor_seed || random.generate_bool(0.1) {
        check_addressing(world, world.choose_node()).await?;
    }
    for keys in workload.keys.chunk_by(|a, b| a.name.bucket == b.name.bucket) {
        configure_bucket(workload, &keys[0]).await?;
    }
    let (mix, mut objects) = (OperationMix::generate(workload), Vec::new());
    world.late_start_rate.set(random.choose_item(&[0.0, 0.0, 0.5]));
    let has_stable_bucket = !workload.keys[0].bucket.is_deletable;
    for round in 0..random.choose_item(&[1, 1, 1, 2]) {
        run_round(workload, &mix).await?;
        workload.check_replies()?;
        if round == 0 && has_stable_bucket && random.generate_bool(0.2) {
            check_isolated_set(workload, &workload.keys[3]).await?;
        } else if has_stable_bucket && random.generate_bool(0.4) {
            let upload =
                async || Ok(upload_master(workload, &workload.keys[1]).await?.then_some(()));
            wait_for_answer("an upload succeeds", upload).await?;
        }
        objects = check_convergence(workload).await?;
        workload.check_replies()?;
    }
    // The final checks expect expiries at once, and count the writes and reads of drives.
    remove_delivery_rules(workload).await?;
    match is_survivor_seed {
        true => check_eight_survivors(workload, &objects).await?,
        false if seed >= FIRST_MOVE_SEED => Box::pin(check_moves(workload)).await?,
        false => run_final_check(workload, &objects).await?,
    }
    workload.check_replies()
}

/// Runs one of the checks that leave the cluster unfit for another round.
async fn run_final_check(workload: &Workload<'_>, objects: &[StoredObject<'_>]) -> Result<()> {
    let (world, bucket) = (workload.world, &workload.keys[0].bucket);
    let can_expire = bucket.is_configurable
        && world.parameters.config.garbage.lifecycle_day <= MAX_EXPIRY_DAY
        && !world.may_have_wrong_set_clock();
    tracing::info!("the final check begins");
    let (key, quiet_key) = (&workload.keys[0], &workload.keys[3]);
    match world.random.generate_in(..43) {
        0..2 => check_full_cluster(workload, objects).await,
        2 | 3 => check_wrong_shards(workload).await,
        4 | 5 if world.sets.len() > 1 => check_last_free_set(workload, bucket).await,
        6 if world.random.generate_bool(0.5) => check_write_delay(workload, key).await,
        6 => check_one_full_drive(workload, key).await,
        7 | 8 if bucket.is_configurable => check_repair_beside_full_drives(workload, key).await,
        9 => check_damaged_stripes(workload).await,
        10..13 => check_interrupted_parts(workload, key).await,
        13 => check_reports_of_late_shards(workload, key).await,
        14..17 => check_reports_of_damage(workload, key).await,
        17..21 => Box::pin(check_lost_sets(workload)).await,
        21..25 if can_expire => check_expiry(workload, bucket).await,
        25 | 26 if can_expire => check_stopped_expiries(workload, quiet_key).await,
        27 | 28 if can_expire => check_stalled_replacements(workload, quiet_key).await,
        29 if bucket.is_configurable => check_retentions(workload, quiet_key).await,
        30 => check_failed_syncs(workload, key).await,
        31 | 32 => check_reports_with_late_messages(workload, key).await,
        33 | 34 => check_reports_of_returning_members(workload, key).await,
        35 | 36 => check_reports_of_known_damage(workload, key).await,
        37..43 => Box::pin(check_moves(workload)).await,
        _ => check_eight_survivors(workload, objects).await,
    }
}

/// Formats the cluster and creates the buckets.
pub async fn prepare_cluster(workload: &Workload<'_>) -> Result<()> {
    let world = workload.world;
    let administration = world.get_endpoint(world.nodes[0]).node.administration.clone();
    let format_cluster = async || Ok(administration.format_cluster().await.map_err(Into::into));
    wait_until("the cluster is formatted", format_cluster).await?;
    // Requests fail until the disks have caught up.
    world.has_had_faults.set(true);
    for bucket in workload.list_buckets() {
        wait_for_answer("the bucket exists", async || create_bucket(workload, bucket).await)
            .await?;
    }
    check_convergence(workload).await?;
    // The clocks of a new cluster must be right until it has a counted time.
    let cluster = world.get_endpoint(world.nodes[0]).node.cluster.clone();
    for set in cluster.get_map().list_sets().map(|id| cluster.get_set(id)) {
        let read_time = async || {
            let time = set.read_counted_time().await.map_err(Into::into);
            Ok(time.and_then(|it| it.context("it has none")))
        };
        wait_until("the set has a counted time", read_time).await?;
    }
    world.has_had_faults.set(false);
    Ok(())
}

/// Most configurable buckets start with versioning, and some with object lock or a rule.
async fn configure_bucket(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let random = &workload.world.random;
    if random.generate_bool(0.3) {
        add_notification_rule(workload, &key.bucket).await?;
    }
    if !key.bucket.is_configurable {
        return Ok(());
    }
    if random.generate_bool(0.4) {
        // This object is a `null` version.
        put_object(workload, key).await?;
    }
    if random.generate_bool(0.8) {
        change_setting(workload, &key.bucket, Setting::IsVersioningEnabled(true)).await?;
        if random.generate_bool(0.6) {
            change_object_lock(workload, key).await?;
        }
        if random.generate_bool(0.5) {
            replicate_new_versions(workload, &key.bucket).await?;
        }
    }
    // Beside other clients, some rule or deletion explains nearly every expiry.
    let day = workload.world.parameters.config.garbage.lifecycle_day;
    if day < MAX_EXPIRY_DAY && random.generate_bool(0.3) {
        for _ in 0..3 {
            start_and_stop_expiry(workload, key).await?;
        }
    }
    change_rules(workload, key).await.map(drop)
}

/// Clients and the operator race with faults.
async fn run_round(workload: &Workload<'_>, mix: &OperationMix) -> Result<()> {
    let world = workload.world;
    let (window, fault_level) = (
        world.random.choose_item(&ROUND_WINDOWS),
        world.random.generate_in(..18).saturating_sub(2),
    );
    let faults = async {
        if fault_level >= 4 {
            let faults = timeout(FAULT_PHASE_TIMEOUT, inject_faults(world, window));
            tokio::select! {
                biased;
                result = faults => result.context("a member that lost state never served again")?,
                result = check_status_after_faults(workload), if world.random.generate_bool(0.5) => result?,
            }
            get_status(workload).await?;
        }
        Ok(())
    };
    // Some rounds have no fault at all, and some only pauses and stalls.
    let preemptions = async {
        if fault_level > 0 { mix.run_preemptions(workload, window).await } else { Ok(()) }
    };
    let membership_changes = async {
        futures::join!(race_with_expansion(workload, window), expand_cluster(world, window)).0?;
        upgrade_nodes(world, window).await
    };
    tracing::info!(?window, "a round begins");
    world.has_unreliable_clients.set(true);
    world.favoured_node.set(world.random.generate_bool(0.2).then(|| world.choose_node()));
    world.targets.set_failure_rate(world.random.choose_item(&[0.0, 0.05, 0.3, 1.0]));
    if fault_level > 0 {
        world.stall_rate.set(world.random.choose_item(&[0.0, 0.05, 0.3]));
        world.has_had_faults.update(|it| it || world.stall_rate.get() > 0.0);
    }
    futures::try_join!(mix.run_clients(workload, window), faults, preemptions, membership_changes)?;
    world.has_unreliable_clients.set(false);
    world.stall_rate.set(0.0);
    world.targets.set_failure_rate(0.0);
    world.favoured_node.set(None);
    tracing::info!("the faults have ended");
    Ok(())
}
