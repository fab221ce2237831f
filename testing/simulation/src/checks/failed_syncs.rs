//! P1 for concurrent parts, on drives whose failed fsync drops the unsynced data of other files too.

use anyhow::Result;
use futures::future::try_join_all;

use crate::model::Key;
use crate::operations::upload::resumption::abandon_upload;
use crate::workload::Workload;

const CLIENT_COUNT: usize = 8;

pub async fn check_failed_syncs(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let rate = workload.world.random.choose_item(&[0.02, 0.05, 0.1]);
    workload.world.has_had_faults.set(true);
    for drive in workload.world.sets.iter().flat_map(|set| &set.drives) {
        drive.change_faults(|faults| (faults.sync_error_rate, faults.drops_cache) = (rate, true));
    }
    let keys = Vec::from_iter(workload.list_keys(&key.bucket));
    let uploads = keys.iter().cycle().take(CLIENT_COUNT).map(|key| abandon_upload(workload, key));
    try_join_all(uploads).await.map(drop)
}
