//! Runs the production key records and the worker's decisions of up to three sites, without I/O.
//!
//! Each seed draws the operations of clients, the order of all requests, the crashes of workers and the
//! errors of the clocks. `BARROW_REPLICATION_SEEDS` sets the number of seeds for each scenario. Writes
//! that arrive after their retry and the errors of nodes are left to the simulation.

mod properties;
mod site;
mod worker;
mod world;

use std::collections::BTreeMap;

use self::Operation::*;
use self::site::SiteKind::{self, *};
use self::world::World;

const SEED_COUNT: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Operation {
    Put,
    /// A rule with a tag does not select the object, until [`Self::Tag`] adds that.
    PutExcluded,
    AddMarker,
    /// By a version id.
    Delete,
    /// By a lifecycle rule.
    Expire,
    Hold,
    Release,
    Tag,
    Retain,
    /// Sets a governance retention, which can be shorter than the previous one.
    Govern,
    RemoveRetention,
    DeleteRule,
    PutRule,
    /// `compare --requeue`
    Requeue,
    Upgrade,
    /// Step 2 or step 4 of the runbook's failback.
    FailBack,
}

const WRITES: &[Operation] = &[Put, Put, AddMarker];
const ORDER: &[Operation] = &[Put, Put, PutExcluded, AddMarker, Delete, Delete, Tag, Requeue];
const LOCKS: &[Operation] = &[Put, Delete, Hold, Hold, Release, Release, Tag, Retain, Requeue];
const CHANGES: &[Operation] = &[Hold, Release, Tag, Retain];
const RETENTIONS: &[Operation] = &[Govern, Govern, RemoveRetention, Tag];
const EVERYTHING: &[Operation] =
    &[Put, Put, PutExcluded, AddMarker, Delete, Delete, Expire, Hold, Release, Tag, Retain];
const RULES: &[Operation] =
    &[Put, Put, AddMarker, Delete, Expire, Hold, Release, Tag, DeleteRule, PutRule];
const UPGRADE: &[Operation] = &[Put, Put, AddMarker, Delete, Hold, Release, Tag, Upgrade];

#[derive(Clone, Copy, Debug)]
struct Scenario {
    kinds: &'static [SiteKind],
    /// Each has the index of its source and of its target.
    links: &'static [(usize, usize)],
    /// Those of each site's clients.
    operations: &'static [&'static [Operation]],
    max_operation_count: usize,
    /// How many workers can send a version to one site.
    route_count: usize,
    has_clock_errors: bool,
    has_equal_objects: bool,
    has_failback: bool,
}

const ONE_WAY: Scenario = Scenario {
    kinds: &[Barrow, Barrow],
    links: &[(0, 1)],
    operations: &[EVERYTHING, &[]],
    max_operation_count: 10,
    route_count: 1,
    has_clock_errors: true,
    has_equal_objects: true,
    has_failback: false,
};
const TO_MINIO: Scenario =
    Scenario { kinds: &[Barrow, Minio], has_equal_objects: false, ..ONE_WAY };
const TWO_WAY: Scenario = Scenario { links: &[(0, 1), (1, 0)], ..ONE_WAY };
const CHAIN: Scenario = Scenario {
    kinds: &[Barrow; 3],
    links: &[(0, 1), (1, 2)],
    operations: &[EVERYTHING, &[], &[]],
    ..ONE_WAY
};
const TRIANGLE: Scenario = Scenario { links: &[(0, 1), (0, 2), (1, 2)], route_count: 2, ..CHAIN };
const MESH: Scenario = Scenario {
    links: &[(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)],
    max_operation_count: 6,
    ..TRIANGLE
};

/// Fails with the shortest trace of each violated property. In a trace, `0:Put@3` is an operation at site
/// 0 and time 3, `[1]` the index of its version, and `01` a step of the worker from site 0 to site 1.
fn check_scenarios(scenarios: &[Scenario]) {
    let seed_count =
        std::env::var("BARROW_REPLICATION_SEEDS").map_or(SEED_COUNT, |it| it.parse().unwrap());
    let mut traces = BTreeMap::<_, Vec<String>>::new();
    for (index, scenario) in scenarios.iter().enumerate() {
        for seed in 0..seed_count {
            let mut world = World::new(scenario, seed);
            if let Err(violation) = world.run_history() {
                let shortest =
                    traces.entry((index, violation)).or_insert_with(|| world.trace.clone());
                if world.trace.len() < shortest.len() {
                    *shortest = world.trace;
                }
            }
        }
    }
    let format_trace = |((index, violation), trace): (_, Vec<String>)| {
        format!("scenario {index}: {violation}: {}\n", trace[..trace.len().min(200)].join(" "))
    };
    assert!(traces.is_empty(), "{}", String::from_iter(traces.into_iter().map(format_trace)));
}

#[test]
fn one_way_keeps_its_promises() {
    for base in [ONE_WAY, TO_MINIO] {
        check_scenarios(&[
            base,
            Scenario { operations: &[RULES, &[]], ..base },
            Scenario { operations: &[ORDER, WRITES], ..base },
            Scenario { operations: &[LOCKS, CHANGES], ..base },
        ]);
    }
}

#[test]
fn two_way_keeps_its_promises() {
    check_scenarios(&[
        TWO_WAY,
        Scenario { operations: &[WRITES, WRITES], ..TWO_WAY },
        Scenario { operations: &[ORDER, ORDER], ..TWO_WAY },
        Scenario { operations: &[LOCKS, LOCKS], ..TWO_WAY },
        Scenario { operations: &[RULES, &[Hold, Tag, Requeue, DeleteRule, PutRule]], ..TWO_WAY },
    ]);
}

#[test]
fn three_sites_keep_their_promises() {
    let to_minio = Scenario { kinds: &[Barrow, Barrow, Minio], has_equal_objects: false, ..CHAIN };
    check_scenarios(&[
        CHAIN,
        to_minio,
        Scenario { operations: &[&[Put, Delete, Tag], &[], &[]], ..to_minio },
        TRIANGLE,
        Scenario { operations: &[WRITES, &[], &[]], ..TRIANGLE },
        MESH,
        Scenario { operations: &[LOCKS, CHANGES, CHANGES], ..MESH },
    ]);
}

#[test]
fn each_retention_arrives_everywhere_once() {
    const WITH_WRITES: &[Operation] = &[Put, Put, Delete, Govern, Govern, RemoveRetention, Tag];
    const WITH_PUT: &[Operation] = &[Put, Govern, Govern, RemoveRetention, Tag];
    let star = Scenario {
        links: &[(0, 1), (0, 2), (1, 0)],
        operations: &[WITH_PUT, RETENTIONS, &[]],
        ..CHAIN
    };
    let everywhere = &[WITH_PUT, RETENTIONS, RETENTIONS];
    check_scenarios(&[
        Scenario { operations: &[WITH_PUT, RETENTIONS], ..TWO_WAY },
        Scenario { operations: &[WITH_WRITES, WITH_WRITES], ..TWO_WAY },
        Scenario { operations: &[WITH_PUT, &[Govern, Requeue, DeleteRule, PutRule]], ..TWO_WAY },
        Scenario { operations: &[WITH_PUT, &[], &[]], ..CHAIN },
        star,
        Scenario { kinds: &[Barrow, Barrow, Minio], has_equal_objects: false, ..star },
        Scenario { links: &[(0, 1), (1, 0), (1, 2), (2, 1)], operations: everywhere, ..CHAIN },
        Scenario { links: &[(0, 1), (1, 2), (2, 0)], operations: everywhere, ..CHAIN },
        Scenario { operations: everywhere, ..MESH },
    ]);
}

/// Few random histories delay the second link for this long.
#[test]
fn later_changes_of_a_repeat_leave_no_difference_in_its_first_copy() {
    let scenario = &Scenario { kinds: &[Barrow, Barrow, Minio], has_equal_objects: false, ..CHAIN };
    for seed in 0..100 {
        let mut world = World::new(scenario, seed);
        let mut delayed = world.workers.remove_entry(&(1, 2));
        for operations in [&[Put, Put, Delete, Tag][..], &[Tag, Hold]] {
            for &operation in operations {
                world.run_operation(0, operation).unwrap();
                world.drain_workers().unwrap();
            }
            world.workers.extend(delayed.take());
            world.drain_workers().unwrap();
        }
        assert_eq!(world.check_idle_sites(), Ok(()), "{}", world.trace.join(" "));
    }
}

#[test]
fn two_failbacks_keep_their_promises() {
    const OPERATIONS: &[Operation] = &[Put, Put, AddMarker, Delete, Delete, Hold, Release, Tag];
    let operations = &[OPERATIONS, OPERATIONS];
    check_scenarios(&[Scenario {
        operations,
        has_failback: true,
        has_clock_errors: false,
        ..ONE_WAY
    }]);
}

#[test]
fn upgrade_in_any_order_keeps_its_promises() {
    let base = Scenario { kinds: &[BeforeUpgrade; 2], has_clock_errors: false, ..TO_MINIO };
    check_scenarios(&[
        Scenario { operations: &[UPGRADE, &[Upgrade]], ..base },
        // Without stamps, the second site can return a deleted version once.
        Scenario {
            operations: &[UPGRADE, &[Upgrade]],
            links: TWO_WAY.links,
            route_count: 2,
            ..base
        },
        Scenario { operations: &[&[Put, Hold, Release, Upgrade], &[Upgrade]], ..base },
        Scenario {
            kinds: &[Barrow, BeforeUpgrade],
            operations: &[&[Put, Hold, Release, Tag], &[Upgrade]],
            ..base
        },
        Scenario {
            kinds: &[BeforeUpgrade; 3],
            operations: &[UPGRADE, &[Upgrade], &[Upgrade]],
            links: CHAIN.links,
            ..base
        },
    ]);
}
