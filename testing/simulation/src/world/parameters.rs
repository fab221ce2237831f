//! The shape and the configuration of one seed's cluster.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use barrow_admission::Limits;
use barrow_config::StoreConfig;
use barrow_placement::{ClusterMap, NodeLayout};
use barrow_types::ClusterId;

use super::Random;
use super::admission::choose_limits;

/// The node count and the disks per node.
pub type Layout = (usize, usize);

/// Half have one set. With 18 nodes, the 3 sets share only some.
const LAYOUTS: [Layout; 10] =
    [(12, 1), (12, 1), (12, 1), (6, 2), (3, 4), (12, 2), (12, 2), (6, 4), (3, 8), (18, 2)];
const ADDED_LAYOUTS: [Layout; 3] = [(12, 1), (6, 2), (3, 4)];

#[derive(Debug)]
pub struct Parameters {
    /// The nodes beyond its first epoch can join the cluster as one expansion.
    pub map: Arc<ClusterMap>,
    pub config: StoreConfig,
    pub admission_limits: Limits,
    /// Selects the instances of [`barrow_types::Limit`] that are small.
    pub limit_mask: u64,
    /// The least time of an fsync. A disk commits in groups if that is slow.
    pub sync_time: Duration,
    /// Whether the nodes run the previous cluster version until they are upgraded.
    pub has_old_programs: bool,
}

impl Parameters {
    pub fn generate(random: &Random) -> Self {
        let choose_seconds = |values: &[u64]| Duration::from_secs(random.choose_item(values));
        let mut config = StoreConfig::default();
        // Safety must not depend on these timers, so they are short enough to race with requests.
        config.garbage.grace_period = choose_seconds(&[1, 15]);
        config.garbage.sweep_interval = choose_seconds(&[3, 10, 30]);
        config.garbage.lifecycle_day = choose_seconds(&[2, 4, 10, 120]);
        config.repair.inventory_interval = choose_seconds(&[5, 30, 30, 300]);
        config.scrub.interval = random.generate_bool(0.2).then(|| choose_seconds(&[10, 60]));
        if random.generate_bool(0.1) {
            config.placement.sample_count = NonZeroUsize::MIN;
        }
        let added = random.generate_bool(0.2).then(|| random.choose_item(&ADDED_LAYOUTS));
        Self {
            map: Self::build_map(random.choose_item(&LAYOUTS), added),
            config,
            admission_limits: choose_limits(random),
            limit_mask: random.choose_item(&[0, random.generate_u64(), u64::MAX]),
            sync_time: Duration::from_millis(random.choose_item(&[0, 0, 1, 16])),
            has_old_programs: added.is_none() && random.generate_bool(0.15),
        }
    }

    pub fn build_map(initial: Layout, added: Option<Layout>) -> Arc<ClusterMap> {
        let list_nodes = |prefix: &str, (node_count, disk_count): Layout| {
            let names = (0..node_count).map(|index| format!("{prefix}{index}"));
            names.map(|name| NodeLayout { name, rack: None, disk_count }).collect()
        };
        let mut map = ClusterMap::new(ClusterId([1; 16]), list_nodes("node", initial));
        if let Some(added) = added {
            map = map.and_then(|map| map.add_nodes(list_nodes("added", added)));
        }
        Arc::new(map.expect("each layout forms whole sets"))
    }
}
