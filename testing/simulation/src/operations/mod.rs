//! What clients and the operator do. Each reply is checked at once or recorded in the model.
//!
//! An operation is an async function of the workload and a key. To add one, write that function and
//! list it in [`OPERATIONS`].

pub mod attributes;
pub mod buckets;
pub mod cold_starts;
pub mod created_keys;
pub mod delete;
pub mod delivery;
pub mod expiry;
pub mod get;
pub mod list;
pub mod maintenance;
pub mod membership;
mod null_versions;
pub mod outages;
mod preemption;
pub mod put;
mod quotas;
mod resumed_requests;
pub mod revocation;
pub mod risks;
pub mod settings;
pub mod status;
pub mod upload;

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{LocalBoxFuture, try_join_all};
use tokio::time::{Instant, sleep, timeout_at};

use crate::model::Key;
use crate::workload::Workload;

const MAX_OPERATIONS_PER_CLIENT: usize = 14;

struct Operation {
    name: &'static str,
    /// Its share of the operations, in the seeds that use it.
    weight: usize,
    is_applicable: fn(&Key) -> bool,
    run: for<'a> fn(&'a Workload<'a>, &'a Key) -> LocalBoxFuture<'a, Result<()>>,
}

macro_rules! list_operations {
    ($($weight:literal $is_applicable:ident $function:path,)*) => {
        &[$(Operation {
            name: stringify!($function),
            weight: $weight,
            is_applicable: $is_applicable,
            run: |workload, key| Box::pin(async { $function(workload, key).await.map(drop) }),
        }),*]
    };
}

const ANY: fn(&Key) -> bool = |_| true;
const CONFIGURABLE: fn(&Key) -> bool = |key| key.bucket.is_configurable;
const DELETABLE: fn(&Key) -> bool = |key| key.bucket.is_deletable;

/// Operations that interact.
struct Group {
    /// Prefixes of the names of the faults that matter most to them.
    favoured_faults: &'static [&'static str],
    operations: &'static [Operation],
}

/// Half of the seeds use only one group.
const OPERATIONS: &[Group] = &[
    Group {
        favoured_faults: &["processes", "state_loss"],
        operations: list_operations![
            8 ANY put::put_object,
            4 ANY put::put_conditionally,
            2 ANY upload::upload_master,
            1 ANY upload::old_formats::resume_old_upload,
            3 ANY upload::races::move_empty_key,
            4 ANY delete::delete_object,
            2 ANY delete::delete_conditionally,
            2 ANY resumed_requests::overtake_interrupted_deletion,
            2 ANY upload::copies::copy_object,
            2 ANY upload::copies::copy_part,
            5 ANY get::get_object,
            2 ANY get::get_slowly,
            2 ANY list::list_objects,
        ],
    },
    Group {
        favoured_faults: &["drives::fail_syncs", "network::disrupt", "network::crash"],
        operations: list_operations![
            4 ANY upload::races::race_with_completion,
            4 ANY upload::replacements::replace_parts,
            1 ANY upload::replacements::send_delayed_part,
            4 ANY upload::overlaps::send_overlapping_parts,
            3 ANY upload::resumption::resume_after_crash,
            2 ANY upload::old_formats::resume_old_upload,
        ],
    },
    Group {
        favoured_faults: &["clocks"],
        operations: list_operations![
            6 CONFIGURABLE delete::delete_any_version,
            5 CONFIGURABLE put::put_object,
            2 CONFIGURABLE delete::delete_object,
            3 CONFIGURABLE get::get_any_version,
            2 CONFIGURABLE list::list_key_versions,
            2 CONFIGURABLE null_versions::replace_noncurrent_null,
            4 CONFIGURABLE attributes::change_lock,
            2 CONFIGURABLE attributes::change_tags,
            3 CONFIGURABLE outages::delete_during_clock_jump,
            2 CONFIGURABLE settings::change_versioning,
            1 CONFIGURABLE settings::change_object_lock,
        ],
    },
    Group {
        favoured_faults: &["clocks::shift_all", "processes::pause"],
        operations: list_operations![
            4 CONFIGURABLE settings::change_rules,
            3 CONFIGURABLE expiry::stop_expiry,
            4 CONFIGURABLE put::put_object,
            1 CONFIGURABLE delete::delete_object,
            2 CONFIGURABLE list::list_key_versions,
        ],
    },
    Group {
        favoured_faults: &["network::disrupt", "drives::fail_operations"],
        operations: list_operations![
            2 ANY settings::change_bucket_tags,
            1 ANY settings::read_settings,
            1 ANY quotas::set_quota,
            8 DELETABLE buckets::recreate_bucket,
            2 DELETABLE buckets::delete_bucket_in_use,
            1 ANY revocation::revoke_key,
            2 ANY cold_starts::restart_gateway,
            2 ANY revocation::authenticate_request,
            1 ANY upload::complete_with_revoked_key,
        ],
    },
    Group {
        favoured_faults: &["clocks", "processes", "state_loss"],
        operations: list_operations![
            2 ANY created_keys::create_key,
            2 ANY created_keys::use_created_keys,
            2 ANY created_keys::rotate_cluster_secret,
            2 ANY put::put_object,
        ],
    },
    Group {
        favoured_faults: &["processes", "network::isolate"],
        operations: list_operations![
            2 CONFIGURABLE delivery::replicate_existing_versions,
            1 CONFIGURABLE delivery::interrupt_replication,
            6 CONFIGURABLE put::put_object,
            4 CONFIGURABLE upload::upload_master,
            1 CONFIGURABLE upload::copies::copy_object,
            2 CONFIGURABLE delete::delete_object,
            1 CONFIGURABLE delete::delete_any_version,
            2 CONFIGURABLE attributes::change_lock,
            3 CONFIGURABLE attributes::change_tags,
        ],
    },
    Group {
        favoured_faults: &["network::isolate", "damage"],
        operations: list_operations![
            3 ANY status::check_status,
            3 ANY status::check_stop,
            1 ANY outages::write_during_partition,
            3 ANY upload::races::race_with_status,
            2 ANY upload::upload_master,
            2 ANY upload::resumption::abandon_upload,
            1 ANY upload::old_formats::resume_old_upload,
            1 ANY risks::delete_if_lost,
            1 ANY maintenance::start_maintenance,
            1 ANY maintenance::verify_object,
        ],
    },
];

/// The weights of one seed. Omitting operations lets the others reach states that a full mix would
/// keep resetting.
pub struct OperationMix(Vec<(&'static Operation, usize)>);

impl OperationMix {
    pub fn generate(workload: &Workload<'_>) -> Self {
        let random = &workload.world.random;
        let groups = OPERATIONS
            .iter()
            .map(|group| (group, (group.operations[0].is_applicable)(&workload.keys[0]).into()));
        let (groups, factors): (_, &[usize]) = match random.choose_weighted(groups) {
            Some(group) if random.generate_bool(0.5) => {
                workload.world.favoured_faults.set(group.favoured_faults);
                (std::slice::from_ref(group), &[0, 1, 1, 1, 4])
            }
            _ => (OPERATIONS, &[0, 0, 1, 1, 4]),
        };
        let operations = groups.iter().flat_map(|group| group.operations);
        let weights = operations.map(|it| (it, it.weight * random.choose_item(factors)));
        // PutObject applies to every key.
        Self(weights.chain([(&OPERATIONS[0].operations[0], 2)]).collect())
    }

    /// Starts operations within `window`, and returns once all have ended.
    pub async fn run_clients(&self, workload: &Workload<'_>, window: Duration) -> Result<()> {
        let (random, deadline) = (&workload.world.random, Instant::now() + window);
        let clients = (0..random.generate_in(2..=6)).map(async |_| {
            for _ in 0..MAX_OPERATIONS_PER_CLIENT {
                let pause = sleep(random.generate_delay(window / 2));
                if timeout_at(deadline, pause).await.is_ok() && Instant::now() < deadline {
                    self.run_operation(workload, choose_key(workload)).await?;
                }
            }
            Ok(())
        });
        // The clients above wait while a fault lasts. These do not, and so see its middle.
        let independent_clients = (0..random.choose_item(&[0, 10, 30])).map(async |_| {
            sleep(random.generate_offset(window)).await;
            self.run_operation(workload, choose_key(workload)).await
        });
        let observers = (0..random.choose_item(&[20, 100])).map(async |_| {
            sleep(random.generate_offset(window)).await;
            match choose_key(workload) {
                key if key.bucket.is_configurable && random.generate_bool(0.2) => {
                    list::list_key_versions(workload, key).await.map(drop)
                }
                key => status::observe_object(workload, key).await.map(drop),
            }
        });
        futures::try_join!(
            try_join_all(clients),
            try_join_all(independent_clients),
            try_join_all(observers)
        )
        .map(drop)
    }

    /// Pauses some nodes within `window`, each for a few operations.
    pub async fn run_preemptions(&self, workload: &Workload<'_>, window: Duration) -> Result<()> {
        let (random, deadline) = (&workload.world.random, Instant::now() + window);
        let preemptions = (0..random.choose_item(&[0, 2, 8])).map(async |_| {
            sleep(random.generate_offset(window)).await;
            let key = choose_key(workload);
            let operations = async {
                for _ in 0..random.generate_in(1..=3) {
                    self.run_operation(workload, key).await?;
                }
                Ok(())
            };
            preemption::preempt_node(workload, key, deadline, operations).await
        });
        try_join_all(preemptions).await.map(drop)
    }

    async fn run_operation(&self, workload: &Workload<'_>, key: &Key) -> Result<()> {
        let choices =
            self.0.iter().copied().filter(|(operation, _)| (operation.is_applicable)(key));
        let Operation { name, run, .. } =
            workload.world.random.choose_weighted(choices).expect("PutObject has a weight");
        tracing::info!(key = %key.name, "{name}");
        run(workload, key).await.with_context(|| format!("{name} on {}", key.name))
    }
}

fn choose_key<'a>(workload: &'a Workload<'_>) -> &'a Key {
    let choices = workload.keys.iter().map(|key| (key, key.weight));
    workload.world.random.choose_weighted(choices).expect("the first key has a weight")
}
