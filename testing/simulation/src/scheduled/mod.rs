//! Tests with a written schedule, for interleavings that too few random seeds reach.
//!
//! Any change of the code changes the delays that a seed draws, so a test must pass with every seed.
//! `BARROW_SEED_OFFSET` is added to the seed of each test, to check that.

mod added_clocks;
mod buckets;
mod catch_up;
mod clock;
mod expansion;
mod expiry;
mod false_alarms;
mod former_disks;
mod full_disks;
mod hints;
mod holder_counts;
mod hot_keys;
mod idle_uploads;
mod inspection;
mod interrupted_repair;
mod late_copies;
mod late_members;
mod listing;
mod move_obstacles;
mod move_steps;
mod moves;
mod part_calls;
mod parts;
mod pause;
mod placement;
mod publication;
mod quotas;
mod read_only_disks;
mod reads;
mod recovery;
mod repair_order;
mod repair_pace;
mod request_order;
mod resets;
mod set_queue;
mod status;
mod timeouts;
mod undecodable_parts;
mod unreadable_directories;
mod upgrade;
mod upload_clocks;

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use barrow_gateway::{Gateway, ListedVersion};
use barrow_protocol::envelope::{Envelope, StreamCall};
use barrow_protocol::messages::WriteHint;
use barrow_protocol::records::LifecycleRule;
use barrow_protocol::reports::ClusterStatus;
use barrow_types::{NodeId, ObjectKey, ObjectLock, UploadId};
use rayon::prelude::*;

use crate::model::{Bucket, Key};
use crate::operations::list::list_key_versions;
use crate::operations::put::send_object;
use crate::operations::settings::{Setting, change_setting};
use crate::run::{prepare_cluster, run_in_world};
use crate::wait::wait_for_answer;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, Layout, Parameters, Random, World};

const LIFECYCLE_DAY: Duration = Duration::from_mins(2);
const DAY_MS: i64 = 86_400_000;
const SEARCH_BATCH_SIZE: u64 = 60;
/// These all miss a state that 2% of the seeds reach with a probability below 1e-10.
const MAX_SEARCH_SEED_COUNT: u64 = 1200;
const ONE_SET: &[Layout] = &[(12, 1)];

/// Runs `test` on a formatted cluster with one bucket. A second entry of `layouts` is an expansion.
fn run_test<T>(
    seed: u64,
    layouts: &[Layout],
    test: impl AsyncFnOnce(&Workload<'_>) -> Result<T>,
) -> Result<T> {
    run_test_with_parameters(seed, layouts, |_| {}, test)
}

fn run_test_with_parameters<T>(
    seed: u64,
    layouts: &[Layout],
    change_parameters: impl FnOnce(&mut Parameters),
    test: impl AsyncFnOnce(&Workload<'_>) -> Result<T>,
) -> Result<T> {
    let adjust = |parameters: &mut Parameters| {
        // The offset changes the schedule, but not the configuration.
        *parameters = Parameters::generate(&Random::from_seed(seed));
        parameters.map = Parameters::build_map(layouts[0], layouts.get(1).copied());
        parameters.config = Default::default();
        parameters.config.garbage.sweep_interval = Duration::from_secs(10);
        parameters.config.garbage.lifecycle_day = LIFECYCLE_DAY;
        (parameters.limit_mask, parameters.sync_time, parameters.has_old_programs) =
            Default::default();
        change_parameters(parameters);
    };
    let offset = std::env::var("BARROW_SEED_OFFSET").map_or(Ok(0), |text| text.parse::<u64>());
    let offset = offset.context("BARROW_SEED_OFFSET is not a number")?;
    run_in_world(seed + offset, adjust, async |world| {
        let bucket = Bucket { name: "masters".into(), is_configurable: true, ..Default::default() };
        let name = ObjectKey::new(&bucket.name, "hot");
        let workload = &Workload::new(
            world,
            vec![Key { name, bucket: Rc::new(bucket), ..Default::default() }],
        );
        prepare_cluster(workload).await?;
        world.has_had_faults.set(true);
        test(workload).await
    })
}

/// Runs a test that only some seeds can bring into the `state` that it checks. `run_seed` returns
/// whether its seed has. After the first [`SEARCH_BATCH_SIZE`] seeds, the search ends once one has.
fn search_seeds(state: &str, run_seed: impl Fn(u64) -> Result<bool> + Sync) -> Result<()> {
    for start in (0..MAX_SEARCH_SEED_COUNT).step_by(SEARCH_BATCH_SIZE as usize) {
        let seeds = (start..start + SEARCH_BATCH_SIZE).into_par_iter();
        let results = seeds.map(|seed| run_seed(seed).with_context(|| format!("seed {seed}")));
        let results = results.collect::<Result<Vec<_>>>()?;
        if results.contains(&true) {
            return Ok(());
        }
    }
    bail!("in none of {MAX_SEARCH_SEED_COUNT} seeds, {state}")
}

/// Adds a rule that returns how much longer a call of a node takes to arrive, and returns its id.
fn delay_calls(
    world: &World,
    rule: impl Fn(NodeId, &Envelope) -> Option<Duration> + Send + 'static,
) -> usize {
    world.network.rules.add_rule(move |message| {
        let request = Disruption::Delay(rule(message.sender, &message.get_envelope())?);
        Some(Disruptions { request, ..Default::default() })
    })
}

/// Adds a rule that returns whether a call of a node is lost, and returns its id.
fn drop_calls(world: &World, rule: impl Fn(NodeId, &Envelope) -> bool + Send + 'static) -> usize {
    world.network.rules.add_rule(move |message| {
        let loss = Disruptions { request: Disruption::Loss, ..Default::default() };
        rule(message.sender, &message.get_envelope()).then_some(loss)
    })
}

/// Keeps gateways from delivering the shards that members have missed, so only a rebuild stores those.
fn drop_hints(world: &World) {
    drop_calls(world, |_, call| call.method == WriteHint::METHOD);
}

/// Makes one attempt, without a client.
async fn create_upload_on(gateway: &Gateway, key: &ObjectKey) -> Result<UploadId> {
    let deadlines = crate::client::create_deadlines(Duration::ZERO);
    Ok(gateway.create_upload(key, Default::default(), None, "client", deadlines, None).await?)
}

fn delay_method(world: &World, method: &'static str, delay: Duration) -> usize {
    delay_calls(world, move |_, call| (call.method == method).then_some(delay))
}

impl Workload<'_> {
    /// Returns the test's key.
    async fn enable_object_lock(&self) -> Result<&ObjectKey> {
        self.store_setting(Setting::IsVersioningEnabled(true)).await?;
        self.store_setting(Setting::ObjectLock(Default::default())).await?;
        Ok(&self.keys[0].name)
    }

    async fn set_rules(&self, rules: Vec<LifecycleRule>) -> Result<()> {
        self.store_setting(Setting::Rules(rules)).await
    }

    async fn store_setting(&self, setting: Setting) -> Result<()> {
        let change = async || change_setting(self, &self.keys[0].bucket, setting.clone()).await;
        wait_for_answer("the setting is stored", change).await
    }

    async fn put_version(&self, is_held: bool) -> Result<()> {
        let lock = ObjectLock { legal_hold: is_held.then_some(true), retention: None };
        send_object(self, &self.keys[0], lock, None).await?.map(drop).context("PutObject failed")
    }

    async fn list_versions(&self) -> Result<Vec<ListedVersion>> {
        list_key_versions(self, &self.keys[0]).await?.context("the listing failed")
    }

    async fn get_status(&self) -> Result<ClusterStatus> {
        wait_for_answer("a node answers", async || {
            crate::operations::status::get_status(self).await
        })
        .await
    }
}
