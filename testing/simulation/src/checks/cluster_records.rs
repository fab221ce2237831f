//! The records that every set stores become equal, with no change pending.

use anyhow::{Result, ensure};
use barrow_protocol::records::{BucketRecord, RevocationRecord};
use futures::future::try_join_all;

use crate::workload::Workload;

pub async fn check_cluster_records(workload: &Workload<'_>) -> Result<()> {
    let node = workload.world.get_endpoint(workload.world.choose_node()).node;
    let (gateway, sets) = (&node.gateway, node.cluster.list_active_sets());
    for name in workload.list_buckets().map(|bucket| &bucket.name) {
        let records =
            try_join_all(sets.iter().map(|set| gateway.read_record::<BucketRecord>(set, name)))
                .await?;
        let is_settled =
            records.iter().all(|it| *it == records[0] && it.get_pending_change().is_none());
        ensure!(is_settled, "the sets have these records of the bucket {name}: {records:?}");
    }
    let lists =
        try_join_all(sets.iter().map(|set| gateway.read_record::<RevocationRecord>(set, &())))
            .await?;
    ensure!(lists.iter().all(|list| *list == lists[0]), "the sets have revoked {lists:?}");
    Ok(())
}
